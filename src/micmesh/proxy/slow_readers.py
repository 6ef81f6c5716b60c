"""Takes back what waits in the buffers for a room's listeners, since it may be sound that has just been erased."""

import fcntl
import socket
import struct
from collections import defaultdict

from micmesh.web.connections import Connection

_SIOCOUTQNSD = 0x894B  # Linux: the bytes of a socket's queue that have not been sent even once
_NO_LINGER = struct.pack("ii", 1, 0)  # closing then discards that queue


class SlowReaders:
    def __init__(self) -> None:
        self._clients = defaultdict[str, list[tuple[Connection, socket.socket]]](list)  # by room

    def watch(self, room: str, client: Connection) -> None:
        self._clients[room] = [*self._open(room), (client, client.transport.get_extra_info("socket"))]

    def reset(self, room: str) -> None:
        """Resets each client that is behind, which then resumes. One that keeps up has nothing waiting, and stays."""
        for client, its_socket in self._open(room):
            if _is_behind(client, its_socket):
                its_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
                client.abort()

    def _open(self, room: str) -> list[tuple[Connection, socket.socket]]:
        """A transport that is closing still sends what it holds, so the socket is asked."""
        return [(client, its_socket) for client, its_socket in self._clients[room] if its_socket.fileno() >= 0]


def _is_behind(client: Connection, its_socket: socket.socket) -> bool:
    try:
        return any(fcntl.ioctl(its_socket.fileno(), _SIOCOUTQNSD, bytes(4)))
    except OSError:  # another system, where only a queue that has overflowed shows
        return client.transport.get_write_buffer_size() > 0
