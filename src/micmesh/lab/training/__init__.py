"""Trains the small nets of the filter and of the guard, both on the simulated rooms of `curriculum.py`."""
