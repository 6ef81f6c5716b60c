"""TCP keepalive, by which a side that only waits learns that the other's machine has lost power."""

import socket

_PROBING = {
    "TCP_KEEPIDLE": 2,
    "TCP_KEEPALIVE": 2,  # macOS's name for that
    "TCP_KEEPINTVL": 1,
    "TCP_KEEPCNT": 8,
    "TCP_USER_TIMEOUT": 10_000,  # in ms, as long as those. No probe goes while data, such as a pong, is unacknowledged.
}


def probed(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name in _PROBING.keys() & vars(socket):
        connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), _PROBING[name])
    return connection
