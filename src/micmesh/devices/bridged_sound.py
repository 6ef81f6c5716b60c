"""A pipe from the bridge as a node's microphone. The bridge and its nodes are on one machine, and share its clock."""

import fcntl
import os
import time
from contextlib import suppress

import msgspec

from micmesh.bridge.dated import Awaited, Dated, Notice, Playout, packed
from micmesh.common import InputError
from micmesh.devices.sound import SoundEndedError
from micmesh.protocol.bridging import BridgeNotice
from micmesh.protocol.station import Capture

_PIPE_BYTES = 2**19  # 8 s. A device that has just been found in step brings the seconds that this took.
_decode_notice = msgspec.msgpack.Decoder(BridgeNotice).decode


def host_s() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def write_dated(fileno: int, dated: Dated | Awaited | Notice) -> None:
    """To a pipe that does not block. A node that is stuck or dead goes without."""
    with suppress(BlockingIOError, BrokenPipeError):
        for record in packed(dated):
            os.write(fileno, record)


def write_notice(fileno: int, notice: BridgeNotice) -> None:
    write_dated(fileno, Notice(msgspec.msgpack.encode(notice)))


class BridgedMicrophone(Playout):
    @property
    def notice(self) -> BridgeNotice:
        """The bridge's last."""
        return _decode_notice(self._notice) if self._notice else BridgeNotice()

    def read(self, now_s: float) -> Capture | None:
        return Capture(due.first, due.samples[None], due.wait_s) if (due := self.take(now_s)) else None


class BridgedSound(BridgedMicrophone):
    def __init__(self, fileno: int) -> None:
        super().__init__()
        self._fileno = fileno
        try:
            with suppress(PermissionError):  # this user's pipes hold too much already
                fcntl.fcntl(fileno, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        except OSError:
            raise InputError("--bridged needs a pipe from the bridge; `micmesh host` starts such nodes") from None
        os.set_blocking(fileno, False)

    def settle(self) -> None:
        """The bridge has found the rate."""

    def now_s(self) -> float:
        return host_s()

    def local_s(self, unix_ns: int) -> float:
        age_s = max(time.time_ns() - unix_ns, 0) / 1e9
        return host_s() - age_s

    def read(self, now_s: float) -> Capture | None:
        with suppress(BlockingIOError):
            while data := os.read(self._fileno, 2**16):
                self.feed(data)
            raise SoundEndedError
        return super().read(now_s)
