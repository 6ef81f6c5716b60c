"""Takes back what waits in a connection's buffers, since it may be sound that has just been erased."""

import asyncio
import fcntl
import socket
import struct

_SIOCOUTQNSD = 0x894B  # Linux: the bytes of a socket's queue that have not been sent even once
_NO_LINGER = struct.pack("ii", 1, 0)  # closing then discards that queue


class Unsent:
    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._socket: socket.socket = transport.get_extra_info("socket")

    @property
    def is_open(self) -> bool:
        """A transport that is closing still sends what it holds, so the socket is asked."""
        return self._socket.fileno() >= 0

    def __bool__(self) -> bool:
        try:
            is_queued = any(fcntl.ioctl(self._socket.fileno(), _SIOCOUTQNSD, bytes(4)))
        except OSError:  # another system, where only a queue that has overflowed shows
            is_queued = False
        return is_queued or self._transport.get_write_buffer_size() > 0

    def discard(self) -> None:
        """Resets the connection."""
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
        self._transport.abort()
