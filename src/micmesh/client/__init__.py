"""The Python client, and the programs that are built on it."""

from micmesh.client.failover import UnconfirmedError
from micmesh.client.live import Client

__all__ = ["Client", "UnconfirmedError"]
