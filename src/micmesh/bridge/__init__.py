"""The bridge's deciding part: it keeps thin microphones in step from their sound, and does no I/O."""
