"""Where talkers were while no gateway heard the plans, so that old sound is fetched from the nodes then near them."""

from collections.abc import Iterable, Sequence

from micmesh.protocol.messages import Lifetime

_MOST_STAYS = 1024


class Stays:
    def __init__(self) -> None:
        self._stays: dict[tuple[int, int], Lifetime] = {}  # by stream and first slot; the last that were told

    def note(self, stays: Iterable[Lifetime]) -> None:
        for stay in stays:
            self._stays[stay.stream, stay.born_slot] = stay
            if len(self._stays) > _MOST_STAYS:
                del self._stays[next(iter(self._stays))]

    def nodes_at(self, stream: int, slot: int) -> Sequence[int]:
        """The talker's best nodes in that slot, if a keeper has told of it."""
        own = (it for it in self._stays.values() if it.stream == stream)
        return next((it.nodes for it in own if it.born_slot <= slot < it.ended_slot), ())

    def moved_at(self, stream: int, slot: int) -> int:
        """The slot of the talker's last move up to that one, or -1."""
        ends = (it.ended_slot for it in self._stays.values() if it.stream == stream and it.ended_slot <= slot)
        return max(ends, default=-1)
