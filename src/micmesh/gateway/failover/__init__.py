"""A room has one leading gateway at a time: how one takes over, and what it does during its term."""
