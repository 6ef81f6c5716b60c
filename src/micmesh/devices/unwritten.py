"""A node that is stopping tells `micmesh host` how much sound its disk has refused. A log would be on that disk."""

import os
import struct
from contextlib import suppress

UNWRITTEN = "MICMESH_UNWRITTEN_FD"  # in the environment of what the host starts
NODE_TRIES_FOR_S = 30.0  # to write it, unless it is signalled again. systemd waits for 90.
_WORD = struct.Struct("<id")  # a process id, and seconds


def tell_the_host(unwritten_s: float) -> None:
    if UNWRITTEN in os.environ:
        with suppress(OSError):
            os.write(int(os.environ[UNWRITTEN]), _WORD.pack(os.getpid(), unwritten_s))


class UnwrittenWatch:
    """The host's end."""

    def __init__(self) -> None:
        self._reader, self.fileno = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)  # the second is for the nodes
        self._by_node: dict[int, float] = {}

    def most_s(self) -> float:
        """Returns the most that any node has last told of."""
        with suppress(BlockingIOError):
            while words := os.read(self._reader, 100 * _WORD.size):
                self._by_node.update(_WORD.iter_unpack(words))
        return max(self._by_node.values(), default=0.0)
