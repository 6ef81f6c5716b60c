"""Someone's own recordings, put in step and played through the mesh on virtual time."""
