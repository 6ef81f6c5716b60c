"""Emulated devices and faults, shared by runs in real time and on virtual time."""
