"""The coordinator's role: being elected, finding the talkers, and writing plans."""
