"""Other ways of doing micmesh's job. Each gets raw, synchronous audio with no loss, and is told who sits where."""
