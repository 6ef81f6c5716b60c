"""Every node remembers the leading gateway's last announcement for its successor, and follows only the highest term."""

from collections.abc import Callable

from micmesh.protocol.dating import Dating
from micmesh.protocol.link import Link
from micmesh.protocol.messages import ReplicaSet, Superseded, Takeover, TakeoverReply, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID

_TURNS = 4  # a whole room's long answers at once would fill the channel for 0.1 s
_TO_GATEWAY = inbox_topic(GATEWAY_ID)


class Witness:
    def __init__(self, link: Link, earliest_unix_s: Callable[[float], float | None], label: Callable[[], str]) -> None:
        self._label = label
        self._earliest_unix_s = earliest_unix_s
        self.replica_set: ReplicaSet | None = None
        self.dating = Dating(link)
        self._heard_unix_s: float | None = None  # the time in the last announcement that was no recording
        self._heard_local_s = 0.0  # when that came
        self._link = link
        self.missed: ReplicaSet | None = None  # by a leader; it is told again until one has gone on from it
        self._highest = Superseded(0, b"")

    @property
    def term(self) -> int:
        return self._highest.term

    def refuse(self) -> None:
        self._link.send(_TO_GATEWAY, self._highest)

    def answer(self, request: Takeover, local_s: float) -> None:
        last = self.replica_set
        unix_s = self._heard_unix_s and self._heard_unix_s + local_s - self._heard_local_s
        if not self._follows(request):
            self.refuse()
        elif last is None:
            earliest_s = self._earliest_unix_s(local_s)
            self._link.send(_TO_GATEWAY, TakeoverReply(self.term, False, earliest_s=earliest_s, label=self._label()))
        elif last.rank <= request.inherited:
            self._link.send(_TO_GATEWAY, TakeoverReply(self.term, True, unix_s=unix_s, label=self._label()))
        elif self._link.me in last.keepers or (self._link.me + request.number) % _TURNS == 0:
            self._link.send(_TO_GATEWAY, TakeoverReply(self.term, True, last, unix_s, label=self._label()))

    def accepts(self, replica_set: ReplicaSet, local_s: float) -> bool:
        """Whether it is the newest. A leader that has missed its predecessor's last announcement is told of it."""
        last = self.replica_set
        if not self._follows(replica_set):
            if self._link.me in replica_set.keepers:
                self.refuse()
            return False
        if last and last.rank >= replica_set.rank:
            return False
        is_new_term = last is not None and last.term < replica_set.term
        known = (self.missed, last if is_new_term else None)
        self.missed = next(
            (it for it in known if it and it.is_news_to(replica_set.inherited, replica_set.origin)), None
        )
        if self.missed and (is_new_term or (self._link.me + replica_set.number) % _TURNS == 0):
            self._link.send(_TO_GATEWAY, TakeoverReply(self.term, True, self.missed))
        self.replica_set = replica_set
        if replica_set.progress.room_s and self.dating.is_fresh(replica_set, local_s):
            self._heard_unix_s, self._heard_local_s = replica_set.progress.at, local_s
        return True

    def _follows(self, message: Takeover | ReplicaSet) -> bool:
        if message.term > self.term:
            self._highest = Superseded(message.term, message.term_stamp)
        return message.term == self.term
