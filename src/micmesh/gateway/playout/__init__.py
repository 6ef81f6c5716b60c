"""Playout picks a version of each frame by its deadline: the head's, or failing that one node's own signal."""
