"""How a choice comes to outlive the gateway: the keepers' echoes, then their disks, then the archive."""
