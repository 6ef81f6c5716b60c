"""Ports on loopback for servers that start later, or stop and start again."""

import atexit
import socket
from contextlib import ExitStack

_held = ExitStack()
atexit.register(_held.close)


def reserved_port() -> int:
    """It stays bound but not listening, so the system gives it to nobody else, and a server can still ask for it."""
    holder = _held.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return int(holder.getsockname()[1])
