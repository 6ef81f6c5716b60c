"""Finds and follows the talkers in a room's sketches, with no positions and no count given. See docs/tracking.md."""
