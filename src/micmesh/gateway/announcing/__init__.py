"""What a leader announces to its room, and when. Its lease is renewed by those announcements that are heard."""
