"""Replays the tracker alone, on sketches that were recorded once, and scores it against the truth."""
