"""The keeper's role: holding published frames on disk until the archive has them, and remembering who leads."""
