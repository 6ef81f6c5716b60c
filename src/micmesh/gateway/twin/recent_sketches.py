"""The sketches that a twin has lately heard. Its room track goes on by them, and need not survey the nodes."""

from collections import deque
from collections.abc import Iterator

from micmesh.protocol.link import Heard

_KEPT_S = 4.0  # a leader's room track is stored by then


class RecentSketches:
    def __init__(self) -> None:
        self._heard = deque[Heard]()

    def __iter__(self) -> Iterator[Heard]:
        return iter(self._heard)

    def receive(self, heard: Heard) -> None:
        """Nodes send sketches for as long as they live, empty ones too. So none of a stopped meeting's stay here."""
        self._heard.append(heard)
        while abs(heard.at_s - self._heard[0].at_s) > _KEPT_S:
            self._heard.popleft()

    def clear(self) -> None:
        self._heard.clear()
