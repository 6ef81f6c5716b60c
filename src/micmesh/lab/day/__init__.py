"""A venue's day as one benchmark: many drawn rooms, each run on virtual time and checked."""
