"""Failover: how a gateway comes to lead, and how it goes on from the last one with no gap and little repeated."""
