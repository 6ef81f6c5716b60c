"""The one kind of error that is the user's to mend."""


class InputError(Exception):
    """Bad input. The message is one line that names what is wrong and says what to do about it."""
