"""The bridge's UDP port.

Each device that has proved its address gets a connected socket on that port, and so a queue of its own in the kernel.
Every socket is read at a limited rate. So a flood fills only its own queue, or that of the newcomers.
"""

import asyncio
import os
import socket
from contextlib import suppress
from functools import partial
from typing import TypeAlias

from micmesh.devices.bridged_sound import host_s
from micmesh.phones.device import Device, Line
from micmesh.phones.table import Table
from micmesh.phones.wire import ID_BYTES, MOST_BYTES, NONCE_BYTES, Message, Report, Sound
from micmesh.web.chatter import Chatter

Address: TypeAlias = tuple[str, int]

_READS_AT_ONCE, _OWN_READS_PER_S, _SHARED_READS_PER_S = 300, 500, 4000
_READS_A_TURN, _REST_S = 16, 0.02


class Port:
    def __init__(self, table: Table, local: Address, peer: Address | None = None) -> None:
        """With a `peer`, it is one device's. Raises OSError."""
        self._table, self._loop = table, asyncio.get_running_loop()
        self._reads = Chatter(_READS_AT_ONCE, _OWN_READS_PER_S if peer else _SHARED_READS_PER_S)
        self._line: Line | None = None  # of that device
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        try:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            self._socket.bind(local)
            self._local: Address = self._socket.getsockname()
            if peer:
                self._socket.connect(peer)
        except OSError:
            self._socket.close()
            raise
        self._resume()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()

    def _resume(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._read)

    def _read(self) -> None:
        for _ in range(_READS_A_TURN):
            try:
                datagram, peer = self._socket.recvfrom(MOST_BYTES)
            except OSError:  # nothing waits, or its device's port has closed
                return
            if not self._reads.allows(1):
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_REST_S, self._resume)
                self._take(datagram, peer)
                return
            self._take(datagram, peer)

    def _take(self, datagram: bytes, peer: Address) -> None:
        if device := self._table.devices.get(datagram[:ID_BYTES]):
            match device.token.open(datagram):
                case Sound() as sound:
                    device.hear(sound, host_s())
                case Report() as report if self._line and self._line is device.line:
                    self._table.take_report(device, report, self._line, host_s())
                case Report() as report:
                    self._greet(device, report, peer)

    def _greet(self, device: Device, report: Report, peer: Address) -> None:
        line = Line(partial(self._send, device, peer), lambda: None)
        self._table.take_report(device, report, line, host_s())
        if device.line is line:
            with suppress(OSError):
                own = Port(self._table, self._local, peer)
                device.line = own._line = Line(partial(own._send, device, peer), own.close)

    def _send(self, device: Device, peer: Address, message: Message) -> None:
        with suppress(OSError):
            self._socket.sendto(device.token.seal(message, os.urandom(NONCE_BYTES)), peer)
