"""The leader's side of a mirror: works out what its twin has not been told."""

from collections.abc import Sequence

from micmesh.archive.exchange import Known
from micmesh.archive.summary import Summary
from micmesh.events import Event, Groups, SameTalker
from micmesh.orders.facts import ROOM, Fact
from micmesh.orders.ledger import Document, Ledger


class OrdersSource:
    """Gives the facts of the latest meeting, and then each new fact of any. Older ones come from the proxies."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._version: int | None = None
        self._sent: dict[str, set[Fact]] = {}  # by document, of those that changed last

    @property
    def has_news(self) -> bool:
        return self._version != self._ledger.version

    def take_news(self) -> tuple[Document, ...]:
        ledger = self._ledger
        if not self.has_news:
            return ()
        current = [ROOM, ledger.latest.meeting] if ledger.latest else [ROOM]
        changed = current if self._version is None else ledger.changed_since(self._version)
        self._version = ledger.version
        news = tuple(map(self._unsent_part_of, changed))
        self._sent = {id: facts for id, facts in self._sent.items() if id in current or id in changed}
        return news

    def _unsent_part_of(self, id: str) -> Document:
        whole, sent = self._ledger.export(id), self._sent.get(id, set())
        self._sent[id] = set(whole.facts)
        facts = tuple(fact for fact in whole.facts if fact not in sent)
        return Document(id, facts, {fact.id: whole.ages[fact.id] for fact in facts if fact.id in whole.ages})


class PastSource:
    """Gives the archive's summary at first, and again whenever a stream has begun or ended there."""

    def __init__(self) -> None:
        self._seen: Known | None = None
        self._sent: dict[str, bool] | None = None  # by stream, whether it had ended

    def take_news(self, known: Known | None) -> Summary | None:
        if known is None or known is self._seen:
            return None
        sent, self._seen = self._sent, known
        self._sent = {stream: extent.ended for stream, extent in known.summary.streams.items()}
        return None if self._sent == sent else known.summary


class Standing:
    """The published events that still hold, which a twin that comes late must be told."""

    def __init__(self, most_links: int) -> None:
        self.groups: Groups | None = None
        self.links: list[SameTalker] = []
        self._most_links = most_links

    def note(self, events: Sequence[Event]) -> None:
        for event in events:
            if type(event) is Groups:
                self.groups = event
            elif type(event) is SameTalker and event not in self.links:
                self.links = [*self.links, event][-self._most_links :]
