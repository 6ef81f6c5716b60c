"""The room track: one bare microphone for every moment of listening. See docs/internals/room-track.md."""
