"""Sets a Python process's system clock off by the seconds in the file $CLOCK_ERROR, which may change while it runs."""

import mmap
import os
import socket
import struct
import time
from pathlib import Path
from typing import Any

_TIMESPEC, _SO_TIMESTAMPNS = struct.Struct("@ll"), 35
_true_ns, _true_recvmsg = time.time_ns, socket.socket.recvmsg

with Path(os.environ["CLOCK_ERROR"]).open("rb") as _file:
    _error = mmap.mmap(_file.fileno(), 8, access=mmap.ACCESS_READ)


def _wrong_ns(true_ns: int) -> int:
    return true_ns + round(1e9 * float(struct.unpack("d", _error)[0]))


def _recvmsg(receiver: socket.socket, *sizes: int) -> tuple[bytes, list[tuple[int, int, bytes]], int, Any]:
    """The kernel stamps a datagram by the same clock."""
    datagram, notes, flags, sender = _true_recvmsg(receiver, *sizes)
    for index, (level, kind, stamp) in enumerate(notes):
        if (level, kind) == (socket.SOL_SOCKET, _SO_TIMESTAMPNS):
            seconds, nanoseconds = _TIMESPEC.unpack(stamp)
            notes[index] = level, kind, _TIMESPEC.pack(*divmod(_wrong_ns(seconds * 10**9 + nanoseconds), 10**9))
    return datagram, notes, flags, sender


vars(time).update(time_ns=lambda: _wrong_ns(_true_ns()), time=lambda: _wrong_ns(_true_ns()) / 1e9)
socket.socket.recvmsg = _recvmsg  # type: ignore[assignment,method-assign]
