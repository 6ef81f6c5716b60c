"""A whole room in one process, on virtual time: the same bytes for the same seed."""
