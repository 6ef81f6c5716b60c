"""Trains the guard: runs the mesh in many rooms, marks each estimate against the truth, and fits the nets."""
