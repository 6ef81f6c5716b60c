class Sender:
    def __init__(self, socket: int, beat_bytes: int, every_s: float, /) -> None: ...
    def send(self, data: bytes, /) -> int:
        """Never waits. Returns how many bytes the socket has yet to take, which go with the next word or beat."""

    def schedule(self, beats: bytes, first_at_s: float, /) -> None:
        """Replaces the beats that are yet to be sent. The time is on the monotonic clock."""

    def close(self) -> None:
        """Call it before the socket is closed."""
