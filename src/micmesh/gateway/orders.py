"""Joins a gateway's ledger to its radio and its frames. docs/internals/orders.md gives the rules."""

import math
from collections.abc import Callable, Iterable

from micmesh.events import Event, Frame, SameTalker
from micmesh.gateway.listening import FRESH_S, ListeningAnnouncer
from micmesh.gateway.live_verdicts import LiveVerdicts
from micmesh.gateway.unproved import UnprovedSound
from micmesh.orders.exchange import Reply, reply_to
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.recorder import Recorder, Span
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages.bridged import Testimony
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import SPOOL_S
from micmesh.web.status import Telling

_AGED_EVERY_S = 1.0


class Orders:
    """Anybody may merge into the ledger. Call `follow` after that, and before anything is served."""

    def __init__(self, ledger: Ledger, link: Link, time: Timekeeper) -> None:
        self.ledger, self.verdicts = ledger, LiveVerdicts(ledger)
        self.announcer = ListeningAnnouncer(link, time, ledger)
        self.term = 0  # until it leads
        self.true_from = math.inf  # see `Clock`
        self.proxy_ahead_s = -math.inf  # the date that a proxy last told, less this gateway's
        self.reaches: Callable[[int, float, float | None], bool] = lambda *_: True  # see `ReceiveBuffer.reaches`
        self.unproved = UnprovedSound(ledger, self.verdicts)
        self._time = time
        self._giver = Giver(ledger, f"g{link.boot:x}", lambda: self._now_s)
        self._recorder: Recorder | None = None
        self._noted: set[tuple[str, float]] = set()  # the frames since the last `note`
        self._version = -1
        self._now_s = self._aged_at_s = self._briefed_at_s = -math.inf

    @property
    def spans(self) -> list[Span]:
        return self._recorder.spans if self._recorder else []

    @property
    def has_news(self) -> bool:
        """The ledger has changed since `follow`."""
        return self._version != self.ledger.version

    def lead(self, term: int, in_step_with: int, now_s: float) -> None:
        """See `Clock` for `in_step_with`."""
        self.term, self._recorder, self._version = term, Recorder(self.ledger, term, in_step_with, SPOOL_S), -1
        self._recorder.brief(self._briefed_at_s)
        self._giver.term = term
        self.follow(now_s)

    def follow(self, now_s: float) -> None:
        """It is cheap while nothing has changed."""
        self._now_s, spans = now_s, self.spans
        self.true_from = min(self.true_from, now_s, self._time.began_at_s if self._time.locked else now_s)
        if overruled := self.announcer.held.settle(self.term, now_s):
            self._giver.presume(self.ledger.meeting(overruled.meeting), closes=False)
        if self._recorder:
            if now_s >= self._aged_at_s + _AGED_EVERY_S:
                self._aged_at_s = now_s
                self._giver.follow_the_ages()
            self._recorder.step(now_s, self.true_from, self._time.time_base)
            if self._version != self.ledger.version:
                self._giver.place()
        if self._version != self.ledger.version or spans != self.spans:
            self._version = self.ledger.version
            self.announcer.follow(self.term, self.spans, now_s)

    def answer(self, telling: Telling, now_s: float) -> Reply:
        """A telling may have waited for long, in a cable or for a gateway that was frozen. Then it switches none on."""
        for document in telling.offer.documents:
            self.ledger.merge(document)
        self.proxy_ahead_s = telling.date - now_s
        if abs(now_s - telling.sent_at) < FRESH_S:
            is_vouch = self.ledger.live is not None and self.ledger.live.label == telling.live
            self.announcer.hear_the_proxy(telling.live * is_vouch, now_s)
            if is_vouch and self._recorder:
                self._recorder.vouch(telling.live, min(telling.sent_at, now_s))
            if telling.offer.is_whole and telling.offer.boot == self.announcer.boot:
                self._briefed_at_s = min(telling.sent_at, now_s)
        if self._recorder:
            self._recorder.brief(self._briefed_at_s)
            self._recorder.hurry()  # ages may have risen, which is no change of the facts
        self.follow(now_s)
        return reply_to(telling.offer, self.ledger, self.announcer.boot)

    def receive(self, heard: Heard) -> None:
        """Takes what a bridged node knows of its device's sound."""
        if isinstance(heard.message, Testimony) and self._time.locked:
            doubts = [(self._time.local_s(start), self._time.local_s(stop)) for start, stop in heard.message.unproved]
            self.unproved.note_doubts(heard.sender, doubts, heard.at_s)

    def note_frame(self, stream: str, captured_at: float) -> None:
        if self._recorder:
            self._noted.add((stream, captured_at))
            self._recorder.note_frame(stream, captured_at)

    def note(self, events: Iterable[Event], now_s: float) -> None:
        """All that it is about to publish."""
        for event in events:
            if type(event) is Frame and event.audio:
                self.unproved.note_frame(event.stream, event.captured_at, (*event.nodes, *event.borrowed))
            if type(event) is Frame and (event.stream, event.captured_at) not in self._noted:
                self.note_frame(event.stream, event.captured_at)
            elif type(event) is SameTalker and self._recorder:
                self._recorder.note_link(event.stream, event.earlier)
        self._noted.clear()
        if self.has_news:
            self.follow(now_s)
