"""The truth about a room: what its microphones recorded, and who said what, where and when."""
