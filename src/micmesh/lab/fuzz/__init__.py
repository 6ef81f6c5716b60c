"""Deterministic simulation testing: small rooms of real nodes and gateways under seeded faults, with stubbed sound."""
