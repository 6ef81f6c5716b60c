"""Lets an expected failure excuse only its bug. A set-up that breaks, also by an `assert`, still fails the test."""


class BugError(Exception):
    """Give it as `raises=` of the expected failure."""


def demand(holds: object, seen: object = "") -> None:
    """States what a person may expect. It raises BugError, with what was seen, while that does not hold."""
    if not holds:
        raise BugError(seen)
