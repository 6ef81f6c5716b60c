"""Which version of each frame a stream gets: its head's, or failing that one node's own signal."""
