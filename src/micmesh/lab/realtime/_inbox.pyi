from micmesh.protocol.station import Arrival

class SocketInbox:
    def __init__(self, bell: int, quiet: int, mark: bytes, arrival: type[Arrival], /) -> None: ...
    @property
    def taken_at_s(self) -> float: ...
    def take(self, true_s: float, local_s: float, rate: float, patience_s: float, /) -> list[Arrival]:
        """The station's clock reads `local_s` at `true_s`, and runs at that `rate`."""

    def rings_at_s(self) -> float: ...
