"""The four devices that are all a station has of the world. Every time is in seconds on the station's own clock."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from micmesh.protocol.station import Append, Arrival, Capture, Note, Send, Synced, Tune


class Clock(Protocol):
    def now_s(self) -> float: ...


class Microphone(Protocol):
    def read(self, now_s: float) -> Capture | None:
        """The samples taken since the last call, if any. A reader that stayed away too long finds a gap."""


class Radio(Protocol):
    """No method blocks."""

    def fileno(self) -> int:
        """Readable when `receive` has something urgent. Lazy topics leave it alone."""

    def receive(self) -> list[Arrival]:
        """All that has arrived since the last call, lazy or urgent."""

    def send(self, send: Send) -> None:
        """Queues a datagram, which is on the air by the next `rest`."""

    def tune(self, tune: Tune) -> None: ...

    def rest(self, until_s: float) -> float:
        """Says that the station would sleep until then. Returns when to call `receive`, which may be sooner."""


class Disk(Protocol):
    """Only `load` and `await_writes` block. Appends and removals take effect in the order of the calls."""

    def load(self) -> dict[str, bytes]:
        """Every file, by name: what a station boots from."""

    def append(self, append: Append) -> None: ...

    def remove(self, file: str) -> None: ...

    def await_writes(self, most_s: float) -> None:
        """Until the appends would outlive the process, though not a power cut. A stuck disk is waited for once."""

    def fileno(self) -> int:
        """Readable when `finished` has something."""

    def finished(self) -> list[Synced]: ...


@dataclass(frozen=True)
class Devices:
    clock: Clock
    radio: Radio
    disk: Disk
    log: Callable[[Note], None]
    microphone: Microphone | None = None  # a gateway has none
