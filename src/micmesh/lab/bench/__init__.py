"""Puts micmesh and its baselines side by side on the same simulated rooms. journal/peers.md has their tuning."""
