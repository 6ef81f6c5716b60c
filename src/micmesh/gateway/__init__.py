"""The mains-powered end of a room: it chooses frames, saves them and serves them."""
