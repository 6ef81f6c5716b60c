"""Keeps the room's record: finds what was said in the time of listening and is in no stream, and has it fetched."""
