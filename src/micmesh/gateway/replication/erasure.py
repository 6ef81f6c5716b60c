"""Tells the stations what is gone. It repeats that for ever, so a node that was off hears it too."""

import math
from collections.abc import Iterable, Iterator
from itertools import accumulate, islice

import msgspec

from micmesh.gateway.orders import Orders
from micmesh.orders.facts import OfATake
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import UNORDERED, label_of, term_of_take
from micmesh.orders.verdict import Cover, touched_by
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Erase, ErasedSpan, Topic
from micmesh.protocol.messages.audio import LAST_UNIX_S
from micmesh.protocol.wal import WriteAheadLog

_REPEAT_S = 2.0
_SOON_S, _URGENT_REPEATS = 0.4, 2  # after a deletion, since a node may miss any one datagram
_FRAMES_BYTES, _MOST_MOMENTS = 900, 16  # of one datagram
_AT_ONCE = 16  # documents. A gateway starts with years of them.


class ErasureBroadcast:
    def __init__(self, link: Link, journal: WriteAheadLog, orders: Orders) -> None:
        self.silenced = Moments()  # on this gateway's clock: no stream may have that sound
        self._link = link
        self._journal = journal
        self._orders = orders
        self._version = 0
        self._unread: dict[str, None] = {}  # documents, the last to change last
        self._unlisted: set[str] = set()  # takes that it has met, of which the ledger may say nothing but the order
        self._gone: dict[str, list[ErasedSpan]] = {}  # by take
        self._sound = Moments()  # on this gateway's clock: some stream's frames of it are gone
        self._frames_due: list[ErasedSpan] = []
        self._sound_due: list[Moment] = []
        self._due_at_s = -math.inf
        self._urgent_repeats = 0

    def note(self, take: str) -> None:
        """Of a frame that a station has offered, and that is gone."""
        if take not in self._unlisted:
            self._unlisted.add(take)
            self._unread[self._orders.ledger.document_for(take)] = None

    def update(self) -> None:
        ledger = self._orders.ledger
        if self._version != ledger.version:
            for id in reversed(ledger.changed_since(self._version)):
                self._unread.pop(id, None)
                self._unread[id] = None
            self._version = ledger.version
        if ids := list(islice(reversed(self._unread), _AT_ONCE)):
            for id in reversed(ids):
                del self._unread[id]
                for take in self._takes_in(id):
                    self._read(take)
            self._place()

    def step(self, now_s: float, unfetched: Iterable[Moment] = ()) -> None:
        """The latest go first, since those are what a node may still hold.

        Sound that is `unfetched` may have another's remark. Nodes keep it, unless no stream may have it.
        """
        self.update()
        if now_s >= self._due_at_s and self._gone:
            frames = self._frames_due = self._frames_due or [it for spans in self._gone.values() for it in spans]
            sound = self._sound_due = self._sound_due or [*self._sound]
            sizes = accumulate(len(msgspec.msgpack.encode(it)) for it in reversed(frames[-_FRAMES_BYTES // 16 :]))
            count = sum(size <= _FRAMES_BYTES for size in sizes)
            due = Moments(sound[-_MOST_MOMENTS:]) - (Moments(unfetched) - self.silenced)
            self._link.send(Topic.HEARTBEATS, Erase(tuple(frames[-count:]), tuple(due), now_s))
            del frames[-count:], sound[-_MOST_MOMENTS:]
            self._due_at_s = now_s + (_SOON_S if self._urgent_repeats else _REPEAT_S)
            self._urgent_repeats = max(self._urgent_repeats - 1, 0)

    def _takes_in(self, id: str) -> list[str]:
        ledger = self._orders.ledger
        takes = {it.take for it in ledger.meeting(id).facts if isinstance(it, OfATake)}
        takes.update(it.id for it in self._orders.verdicts.takes_of(ledger.meeting(id)))
        return sorted(takes.union(it for it in self._unlisted if ledger.document_for(it) == id))

    def _read(self, take: str) -> None:
        covers, known = self._orders.verdicts.take(take).gone, set(self._gone.get(take, ()))
        spans = {ErasedSpan(*_bounded(span), take, it.only): it.verdict.why for it in covers for span in it.places}
        if news := [it for it in spans if it not in known]:
            self._gone.pop(take, None)
            self._gone[take] = [*spans]
            self._journal.erase(news)
            if deleted := [it for it in news if spans[it] == "deleted"]:  # an expiry grows all the time
                self._frames_due, self._due_at_s = self._frames_due + deleted, -math.inf
                self._urgent_repeats = _URGENT_REPEATS

    def _place(self) -> None:
        placed = list(self._on_its_own_clock())
        self.silenced = Moments(span for cover, sound in placed if not cover.only for span in sound)
        known, self._sound = self._sound, Moments(_bounded(span) for _, sound in placed for span in sound)
        self._sound_due += self._sound - known

    def _on_its_own_clock(self) -> Iterator[tuple[Cover, Moments]]:
        """Only as far as the room listened by the erased take's own order. Other sound is another meeting's.

        Nodes date the sound from before a power cut by the clock of then, so that is placed whatever the take's term.
        """
        orders, family = self._orders, self._orders.ledger.family
        spans = {UNORDERED: (-math.inf, min((it.start for it in orders.spans), default=math.inf))}
        spans |= {it.listen.label: (it.start, it.stop) for it in orders.spans}
        for take in (orders.verdicts.take(it) for it in self._gone if label_of(it) in spans):
            until = math.inf if family(term_of_take(take.id)) == family(orders.term) else orders.true_from
            for piece in take.pieces:
                start, stop = spans.get(piece.listen.label if piece.listen else label_of(take.id), (0, 0))
                for cover in take.gone:
                    yield cover, Moments(map(touched_by, cover.places & [piece.span])) & [(start, min(stop, until))]


def _bounded(span: Moment) -> Moment:
    return max(span[0], -LAST_UNIX_S), min(span[1], LAST_UNIX_S)
