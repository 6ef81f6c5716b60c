"""The keeper's role: acknowledging frame versions, and holding them on disk until the archive has them."""
