"""Seeded fault exploration: small rooms of real nodes and gateways on virtual time, with the sound stubbed out."""
