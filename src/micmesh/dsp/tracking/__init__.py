"""Finds and follows the talkers in a room's sketches, given no positions or count. See docs/internals/tracking.md."""
