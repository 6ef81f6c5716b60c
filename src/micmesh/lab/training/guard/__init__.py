"""Records rooms in the whole mesh, and trains and scores the guard on what its heads were told."""
