"""How phones and other thin microphones reach a room's bridge: the protocol, its servers, and a node for each."""
