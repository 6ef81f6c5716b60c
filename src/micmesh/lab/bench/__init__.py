"""Puts micmesh and its peers side by side on the same simulated rooms. journal/peers.md has how each peer was tuned."""
