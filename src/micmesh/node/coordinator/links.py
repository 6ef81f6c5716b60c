"""Which links a plan carries. No gateway acknowledges one, so older ones take turns, for a gateway that was away."""

from collections.abc import Sequence

from micmesh.dsp.identity.talkers import MOST_FILTERED

Links = tuple[tuple[int, int], ...]  # each is a stream, and an earlier one of its talker

_NEWEST, _MOST_OLDER = 8, 4


def newest(links: Sequence[tuple[int, int]]) -> Links:
    """Those that every plan has."""
    return tuple(links)[-_NEWEST:]


class LinkRota:
    def __init__(self) -> None:
        self._turn = 0

    def for_a_plan(self, links: Sequence[tuple[int, int]], groups: int) -> Links:
        """Oldest first. An older link takes the room of a group in the heartbeat's datagram."""
        older = tuple(links)[:-_NEWEST]
        first = self._turn if self._turn < len(older) else 0
        self._turn = first + max(min(_MOST_OLDER, MOST_FILTERED - groups), 0)
        return older[first : self._turn] + newest(links)
