"""Other ways to get one signal for each talker, run on a room's raw sound and scored as the mesh is."""
