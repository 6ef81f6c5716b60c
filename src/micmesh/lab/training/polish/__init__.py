"""Trains the net that polishes the filter's frames, on the drafts that the filter makes in simulated rooms."""
