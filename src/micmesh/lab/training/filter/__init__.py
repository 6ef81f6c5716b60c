"""Trains the filter's and the guard's network, end to end through the Wiener solve, on simulated rooms."""
