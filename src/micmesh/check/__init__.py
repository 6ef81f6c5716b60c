"""Judges a run from what a client recorded and what really happened in the room."""
