"""Trains the small nets of the Wiener filter on simulated rooms."""
