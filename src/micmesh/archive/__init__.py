"""A room's archive: the union of immutable segments, and of its orders, on servers that never talk to each other."""
