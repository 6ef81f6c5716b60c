"""A room's archive: an append-only log of batches of the same events that clients get, audio included."""
