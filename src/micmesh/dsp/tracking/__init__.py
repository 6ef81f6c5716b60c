"""Finding the talkers in a room's sketches, with no positions and no count given.

`tracker` runs each refresh. It shares the bins among known `fingerprint`s (`attribution`), searches all pairs of
nodes for whatever is left (`discovery`), and asks who a new `place` is (`identity`, from `trail` and `voice`). Each
`source` ranks the nodes (`ranking`) and can be told to a successor (`signature`). `health` finds broken microphones.
"""
