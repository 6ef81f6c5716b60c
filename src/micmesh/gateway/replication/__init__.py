"""Saves each frame behind its publication: to two keepers' disks, and then to the archive."""
