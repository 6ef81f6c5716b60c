"""Which of the proxies that want a room's captions runs its recogniser. It does no I/O.

Each says its rank twice a second, and the highest that is heard leads. Two that cannot hear each other both lead. That
costs only cores, since a transcript keeps one reading of each moment.
"""

from typing import NamedTuple

from msgspec import Struct

from micmesh.proxy.transcripts.lines import Line, Read

SILENT_S = 2.5  # after which a proxy is taken to be gone


class Rank(NamedTuple):
    is_well: bool  # it reaches the gateway, and its recogniser has not just failed
    has_a_captioner: bool
    leads: bool
    has_failed: bool = False


class Notice(Struct, omit_defaults=True):
    """From one proxy to the others."""

    sender: str  # drawn for each meeting, so that rooms fall to proxies by chance
    number: int
    meeting: str
    rank: Rank
    trouble: str  # of its recogniser
    lines: list[Line] = []
    read: Read | None = None  # for a newcomer, with the latest lines


class Peers:
    def __init__(self, own_id: str) -> None:
        self._own_id = own_id
        self._heard: dict[str, tuple[int, float, Rank]] = {}  # each one's last number, when it came, its rank

    def is_news(self, notice: Notice) -> bool:
        """And not a copy, or overtaken."""
        return notice.number > self._heard.get(notice.sender, (-1,))[0]

    def hear(self, notice: Notice, now_s: float) -> bool:
        """Returns whether its sender is a newcomer, or has been out of reach."""
        is_newcomer = notice.sender not in self.present(now_s)
        self._heard[notice.sender] = notice.number, now_s, notice.rank
        return is_newcomer

    def present(self, now_s: float) -> dict[str, Rank]:
        return {id: rank for id, (_, at_s, rank) in self._heard.items() if now_s < at_s + SILENT_S}

    def is_highest(self, rank: Rank, now_s: float) -> bool:
        return all((rank, self._own_id) > (its, id) for id, its in self.present(now_s).items())
