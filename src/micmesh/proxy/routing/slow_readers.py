"""Takes back what waits in the buffers for a room's listeners, since it may be sound that has just been erased."""

from collections import defaultdict

from micmesh.web.connections import Connection
from micmesh.web.unsent import Unsent


class SlowReaders:
    def __init__(self) -> None:
        self._clients = defaultdict[str, list[tuple[Connection, Unsent]]](list)  # by room

    def watch(self, room: str, client: Connection) -> None:
        self._clients[room] = [*self._open(room), (client, Unsent(client.transport))]

    def reset(self, room: str) -> None:
        """Resets each client that is behind, which then resumes. One that keeps up has nothing waiting, and stays."""
        for client, unsent in self._open(room):
            if unsent:
                unsent.discard()
                client.abort()

    def _open(self, room: str) -> list[tuple[Connection, Unsent]]:
        return [it for it in self._clients[room] if it[1].is_open]
