"""What a node decides. Nothing here does I/O or reads a clock."""
