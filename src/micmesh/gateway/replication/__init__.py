"""Makes each frame outlive the gateway: a quorum write to keepers' memory, then their disks, then the archive."""
