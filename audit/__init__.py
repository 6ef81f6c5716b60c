"""An audit of micmesh from outside, written from its documents alone. PROMISES.md says what it holds the system to."""
