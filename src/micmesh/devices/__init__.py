"""Microphone, clock, radio and disk, and the loop that joins them to a node."""
