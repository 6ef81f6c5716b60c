"""`micmesh doctor`: an examination gathers stamps, measurements turn them into figures, and a diagnosis into words."""
