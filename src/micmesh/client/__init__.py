"""The Python client, and the programs that are built on it."""

from micmesh.client.live import Client

__all__ = ["Client"]
