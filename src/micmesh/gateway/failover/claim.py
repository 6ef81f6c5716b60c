"""A gateway's claim on its room's log: a compare-and-set append of its term, which shuts out other writers."""

import math

from msgspec.structs import replace

from micmesh.archive.log import AppendRequest, LogHead, NoAnswer
from micmesh.gateway.replication.checkpoint import Checkpoint

_RETRY_S = 0.2
_LOOK_EVERY_S = 2.0  # once it has won: if its nodes have left it, only the log shows that it has been replaced
_IN_USE_S = 0.8  # a leader with a stream appends four times a second
_TICKS_PER_S, _BOOT_BITS = 1024, 10


def next_term(after: int, boot: int, now_s: float) -> int:
    """Made of the Unix time and a random number, so that it is new even if the archive is away or has lost the last."""
    return max((after >> _BOOT_BITS) + 1, int(now_s * _TICKS_PER_S)) << _BOOT_BITS | boot % (1 << _BOOT_BITS)


class Claim:
    def __init__(self, term: int, boot: int, yields: bool) -> None:
        """One that `yields` waits for as long as another gateway is appending."""
        self.term = term
        self.head: LogHead | None = None  # once it has won
        self.rival_term = 0  # the highest that the log has shown
        self.answered_at_s = -math.inf
        self.confirmed: int | None = None  # how far the log had got, if the nodes remember
        self._boot = boot
        self._yields = yields
        self._seen: LogHead | None = None
        self._due_at_s = -math.inf

    @property
    def is_outbid(self) -> bool:
        return self.rival_term > self.term

    def due_at_s(self) -> float:
        return math.inf if self.is_outbid else self._due_at_s

    def request(self, now_s: float) -> AppendRequest:
        self._due_at_s = math.inf
        if self._seen is None:
            return AppendRequest(confirmed=self.confirmed, is_hearsay=True)
        mine = replace(Checkpoint.at(self._seen), term=self.term, writer=self._boot, number=0)
        return AppendRequest(mine.batch(now_s), self._seen.position, self.confirmed, is_hearsay=True)

    def is_won_by(self, head: LogHead) -> bool:
        last = Checkpoint.at(head)
        return self.head is None and (last.writer, last.term) == (self._boot, self.term)

    def answered(self, answer: LogHead | NoAnswer, now_s: float) -> None:
        self._seen, self._due_at_s = None, now_s + _RETRY_S
        if isinstance(answer, NoAnswer):
            return
        self.answered_at_s, last = now_s, Checkpoint.at(answer)
        is_in_use = answer.batch is not None and abs(now_s - answer.batch.at) < _IN_USE_S and last.writer != self._boot
        if self.head or self.is_won_by(answer):
            self.head, self._due_at_s = self.head or answer, now_s + _LOOK_EVERY_S
            self.rival_term = max(self.rival_term, last.term)
        elif not (self._yields and is_in_use):
            self._seen, self._due_at_s, self.rival_term = answer, now_s, max(self.rival_term, last.term)

    def raise_to(self, term: int) -> None:
        self.term = term
        if self.head is not None:
            self.head, self._seen, self._due_at_s = None, None, -math.inf

    def insist(self) -> None:
        """The nodes have been fenced, so no other gateway has a future."""
        self._yields = False
