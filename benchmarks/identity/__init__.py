"""The rig behind journal/identity.md. `__main__.py` says how to run it."""
