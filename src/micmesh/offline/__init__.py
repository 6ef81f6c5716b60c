"""Separates talkers from sound that is all at hand: the mesh's own stages, with no radio, clocks or deadlines."""
