"""What nodes and the gateway share: the link, plans, messages and time sync. Nothing here does I/O or reads a clock."""
