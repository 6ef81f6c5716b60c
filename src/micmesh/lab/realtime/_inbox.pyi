from collections.abc import Callable

from micmesh.protocol.station import Arrival, Send

class SocketInbox:
    def __init__(self, bell: int, quiet: int, mark: bytes, arrival: type[Arrival], /) -> None: ...
    @property
    def taken_at_s(self) -> float: ...
    def take(self, true_s: float, local_s: float, rate: float, patience_s: float, /) -> list[Arrival]:
        """The station's clock reads `local_s` at `true_s`, and runs at that `rate`."""

    def rings_at_s(self) -> float: ...

class SocketRadio:
    def __init__(
        self,
        inbox: tuple[int, int, bytes, type[Arrival]],
        me: int,
        quiet_port: int,
        relay: tuple[str, int],
        now_s: Callable[[], float],
        local_s: Callable[[float], float],
        true_s: Callable[[float], float],
        /,
    ) -> None: ...
    def listen(self, topics: bytes, patience_s: float, /) -> None:
        """`topics` are the last two fields of a `Resting`, encoded."""

    def receive(self) -> list[Arrival]: ...
    def send(self, send: Send) -> None: ...
    def rest(self, until_s: float) -> float: ...
