"""How two holders bring their ledgers into step. One offers and the other replies, and neither is the truth."""

from collections.abc import Iterable
from heapq import nlargest
from itertools import islice

import msgspec
from msgspec import Struct

from micmesh.orders.facts import Count, Name
from micmesh.orders.ledger import Document, Ledger

MOST_DOCUMENT_BYTES = 8 * 2**20  # some 200,000 erased moments of one meeting
_BUDGET_BYTES = 2**17  # of documents in one message, beyond the first
_MOST_CROSSED = 8
_MOST_WANTED = 256
_AGED_IN_TURN = 16  # documents. A holder that was off learns here how much time has passed.
_AGED_ALWAYS = 2  # the last to change


class Offer(Struct, frozen=True):
    boot: Count = 0  # the replier's, when it last gave its index
    since: Count = 0  # and its ledger's version then
    documents: tuple[Document, ...] = ()
    wanted: tuple[Name, ...] = ()
    is_whole: bool = False  # with these, the replier has all that the offerer knows


class Reply(Struct, frozen=True):
    boot: Count
    version: Count
    index: dict[Name, bytes]  # the digest of each document that has changed
    documents: tuple[Document, ...]


def reply_to(offer: Offer, ledger: Ledger, boot: int) -> Reply:
    """`boot` differs for each start of this holder."""
    for document in offer.documents:
        ledger.merge(document)
    is_known = offer.boot == boot
    changed = ledger.changed_since(offer.since if is_known else 0)
    whole = _within_budget(ledger, [*changed[: None if is_known else _AGED_ALWAYS], *offer.wanted])
    aged = {it.meeting for it in offer.documents} - {it.meeting for it in whole}
    ages = (ledger.export(id, with_facts=False) for id in sorted(aged))
    return Reply(boot, ledger.version, {id: ledger.meeting(id).digest for id in changed}, (*whole, *ages))


class Peer:
    """The offering side. Its exchanges may overlap, and any may be lost."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._boot = self._since = self._noticed = self._turn = 0
        self._theirs: dict[str, bytes] = {}  # these three are digests, by document
        self._taken: dict[str, bytes] = {}  # of theirs, when it last came
        self._given: dict[str, bytes] = {}  # of ours, when they last had all of it
        self._unsettled: dict[str, None] = {}  # in order: documents of which either side may lack something

    @property
    def is_in_step(self) -> bool:
        """As of the last reply, each side had all that it would take of the other's."""
        return bool(self._boot) and not self._differing()

    def has_been_given(self, id: str) -> bool:
        return self._ledger.meeting(id).digest in (self._given.get(id), self._theirs.get(id))

    def offer(self) -> tuple[Offer, dict[str, bytes]]:
        """With a receipt, which `take` needs. The latest meeting goes first, so that a mute waits for nothing.

        Orders that may have crossed that mute go with it, since a gateway has the nodes erase for it at once.
        """
        ledger, differing = self._ledger, self._differing() if self._boot else []
        recent = [*([ledger.latest.meeting] if ledger.latest else []), *islice(reversed(ledger.changed), _AGED_ALWAYS)]
        crossed = [it.meeting for it in nlargest(_MOST_CROSSED, ledger.crossed, key=ledger.learnt.__getitem__)]
        first = *recent[:1], *crossed, *recent
        due = (id for id in (*first, *differing) if id in ledger.changed)
        whole = _within_budget(ledger, (id for id in due if not self.has_been_given(id)))
        self._turn = self._turn + _AGED_IN_TURN if self._turn + _AGED_IN_TURN < len(ledger.changed) else 0
        aged = {*recent, *islice(ledger.changed, self._turn, self._turn + _AGED_IN_TURN)} - {it.meeting for it in whole}
        ages = (ledger.export(id, with_facts=False) for id in sorted(aged))
        wanted = tuple(islice(filter(self._has_news, differing), _MOST_WANTED))
        receipt = {it.meeting: ledger.meeting(it.meeting).digest for it in whole}
        is_whole = all(id in receipt or id not in ledger.changed or self.has_been_given(id) for id in differing)
        return Offer(self._boot, self._since, (*whole, *ages), wanted, is_whole and bool(self._boot)), receipt

    def take(self, reply: Reply, receipt: dict[str, bytes]) -> None:
        if reply.boot != self._boot:  # it may have any disk now
            self._boot, self._since, self._noticed = reply.boot, 0, 0
            self._theirs, self._taken, self._given = {}, {}, {}
        self._given |= receipt
        if is_newest := reply.version >= self._since:
            self._since, self._theirs = reply.version, self._theirs | reply.index
            self._unsettled |= dict.fromkeys(reversed(reply.index))
        for document in reply.documents:
            had_all = self.has_been_given(id := document.meeting)
            self._ledger.merge(document)
            if document.facts and is_newest:
                self._taken[id] = self._theirs.get(id, b"")
                self._given |= {id: self._ledger.meeting(id).digest} if had_all else {}

    def _has_news(self, id: str) -> bool:
        return id in self._theirs and self._theirs[id] not in (self._taken.get(id), self._ledger.meeting(id).digest)

    def _differing(self) -> list[str]:
        """The last to change first."""
        ledger = self._ledger
        self._unsettled |= dict.fromkeys(reversed(ledger.changed_since(self._noticed)))
        self._noticed = ledger.version
        self._unsettled = {
            id: None
            for id in self._unsettled
            if self._has_news(id) or (id in ledger.changed and not self.has_been_given(id))
        }
        return list(reversed(self._unsettled))


def _within_budget(ledger: Ledger, ids: Iterable[str]) -> list[Document]:
    documents, size = dict[str, Document](), 0
    for id in ids:
        if id not in documents and id in ledger.changed:
            size += len(msgspec.msgpack.encode(document := ledger.export(id)))
            if documents and size > _BUDGET_BYTES:
                break
            documents[id] = document
    return list(documents.values())
