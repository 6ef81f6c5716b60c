"""Log recovery, the first phase of Paxos: fences the nodes, and collects the standing version of each frame asked for.

Each node first lists what it holds. Each version is then fetched from one node, so its audio crosses the radio once.
"""

import contextlib
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.gateway.versions import QUORUM, Entry, with_digest
from micmesh.protocol import wal_records
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import (
    FrameVersion,
    RecoverReply,
    RecoverRequest,
    ReplicaSet,
    Topic,
    VersionsReply,
    VersionsRequest,
    inbox_topic,
)

_TAIL_FRAMES = 16
_NEVER = 1e10
_ROUND_S = 0.06
_LEAST_S = 0.2  # of hearing answers: a node that knows of newer keepers gets a few chances to say so
_STREAMS_NAMED = 48
_MOST_EXCUSED = 200
_VERSIONS_A_REQUEST = 6
_LOOK_AHEAD = 64
_VERSION_BYTES = 500
_PAGE_BYTES = 1100
_ASKS_UNANSWERED = 8

_Frame = tuple[int, int]  # stream, seq


@dataclass
class _Holdings:
    ranks: dict[_Frame, tuple[int, int]] = field(default_factory=dict)
    after: _Frame | None = None  # where its list has got to
    listed: bool = False
    was_keeper: bool = False
    to_fetch: deque[_Frame] = field(default_factory=deque)
    in_flight: set[_Frame] = field(default_factory=set)
    ask_at_s: float = -math.inf  # at once after an answer, and otherwise when the last request has timed out
    unanswered: int = 0


def unarchived(term: int, checkpoint: Checkpoint) -> RecoverRequest:
    """Asks for all that the archive lacks."""
    latest_last = sorted(checkpoint.positions.items(), key=lambda item: (not item[1].ended, item[1].reached_at))
    return RecoverRequest(term, {stream: it.seq for stream, it in latest_last[-_STREAMS_NAMED:]})


def tails(term: int, replica_set: ReplicaSet | None) -> RecoverRequest:
    """Asks only for the last frames of each stream: enough to go on, and for a client to resume."""
    if replica_set is None:
        return RecoverRequest(term, {}, since=_NEVER)
    first_seqs = {stream: max(seq - _TAIL_FRAMES, 0) for stream, seq in replica_set.progress.published.items()}
    return RecoverRequest(term, first_seqs, since=replica_set.progress.at)


class LogRecovery:
    def __init__(
        self, context: GatewayContext, journal: Sequence[FrameVersion], replica_set: ReplicaSet | None
    ) -> None:
        self.replica_set = replica_set  # the newest that a predecessor sent
        self.has_quorum = False  # every published version that was asked for has been fetched
        self._context = context
        self._journal = journal
        self._request = RecoverRequest(0, {})
        self._holdings: dict[int, _Holdings] = {}
        self._retrieved: dict[_Frame, FrameVersion] = {}
        self._witnesses: set[int] = set()  # the nodes that remember a predecessor
        self._unvouched = frozenset[int]()
        self._is_fetched = False
        self._round_at_s = -math.inf
        self._answering_since_s = math.inf

    @property
    def has_majority(self) -> bool:
        """Most of the room remembers a predecessor, so `replica_set` is its newest unless it led only the others."""
        return self.replica_set is not None and 2 * len(self._witnesses) > self.replica_set.progress.nodes

    @property
    def archived(self) -> int | None:
        """The position that predecessors knew the archive's log to have reached, if most of the room remembers it."""
        return self.replica_set.progress.archived if self.replica_set and self.has_majority else None

    def begin(self, request: RecoverRequest) -> None:
        """Starts with this request, in place of any earlier one."""
        self._request = replace(request, query=self._request.query + 1)
        self._holdings, self._round_at_s, self._answering_since_s = {}, -math.inf, math.inf
        self._is_fetched = self.has_quorum = False
        own = sorted(filter(request.asks_for, self._journal), key=lambda it: it.rank)
        self._retrieved = {(version.stream, version.seq): version for version in own}

    def has_waited(self, for_s: float, now_s: float) -> bool:
        """All that can be had is here, and nodes have been answering for that long."""
        return self._is_fetched and now_s - self._answering_since_s > for_s

    def receive(self, heard: Heard) -> None:
        message, request = heard.message, self._request
        if isinstance(message, RecoverReply) and (message.term, message.query) == (request.term, request.query):
            self._is_fetched = self.has_quorum = False
            self._answering_since_s = min(self._answering_since_s, heard.at_s)
            if message.replica_set and message.replica_set.term < request.term:
                self.replica_set = newest(self.replica_set, message.replica_set)
                self._witnesses.add(heard.sender)
            holdings = self._holdings.get(heard.sender, _Holdings())
            if message.after != holdings.after:  # out of turn, so it might hide a page that never came
                return
            self._holdings[heard.sender] = holdings
            page = {(stream, seq): (term, lsn) for stream, seq, term, lsn in message.versions}
            holdings.ranks |= page
            holdings.to_fetch += page
            holdings.after, holdings.ask_at_s = max(page, default=holdings.after), -math.inf
            holdings.was_keeper = message.was_keeper
            holdings.listed |= not message.more
            holdings.unanswered = 0
        elif isinstance(message, VersionsReply) and heard.sender in self._holdings:
            frame, version = (message.version.stream, message.version.seq), message.version
            self._retrieved[frame] = max(self._retrieved.get(frame, version), version, key=lambda it: it.rank)
            holdings = self._holdings[heard.sender]
            holdings.in_flight.discard(frame)
            holdings.unanswered, holdings.ask_at_s = 0, holdings.ask_at_s if holdings.in_flight else -math.inf
            self._context.budget.spend(wal_records.size_on_air(version) - _VERSION_BYTES, heard.at_s)

    def step(self, now_s: float) -> float:
        if now_s >= self._round_at_s:
            self._take_stock(now_s)
        return min(self._round_at_s, self._ask(now_s))

    def _take_stock(self, now_s: float) -> None:
        self._round_at_s = now_s + _ROUND_S + self._context.budget.rtt.timeout_s
        if not self._context.received.channel.hearing_for_s(now_s):
            self._answering_since_s = math.inf
        # A node that has stopped answering may have died, so it counts as unheard, and must start its list again.
        self._holdings = {node: it for node, it in self._holdings.items() if it.unanswered < _ASKS_UNANSWERED}
        self._is_fetched = all(it.listed and not self._owes(it) for it in self._holdings.values())
        self.has_quorum = self._has_read_quorum() and self.has_waited(_LEAST_S, now_s)
        excused = tuple(self._holdings)[:_MOST_EXCUSED] if self._answering_since_s <= now_s else ()
        self._context.link.send(Topic.NEWS, replace(self._request, excused=excused))

    @property
    def may_have_lost_frames(self) -> bool:
        """So many holders have rebooted that the last published frames may be only in another gateway's journal."""
        term = self.replica_set.term if self.replica_set else 0
        return len(self._unvouched) >= QUORUM and not any(version.term >= term for version in self._journal)

    def holders(self) -> frozenset[int]:
        """The nodes that may hold what a predecessor published and did not archive."""
        return frozenset((*self.replica_set.keepers, *self.replica_set.former) if self.replica_set else ())

    def keepers(self) -> list[int]:
        """The predecessor's keepers that have answered, and have not rebooted."""
        return [node for node in self.replica_set.keepers if node not in self._unvouched] if self.replica_set else []

    def versions(self) -> list[Entry]:
        holding = {node: it.ranks for node, it in self._holdings.items() if it.ranks}
        entries = []
        for frame, version in sorted(self._retrieved.items()):
            # An unvouched node may have held its second copy, and the next gateway must allow for that too.
            holders = self._unvouched.union(node for node, ranks in holding.items() if frame in ranks)
            with contextlib.suppress(ValueError):  # what cannot be decoded was never published
                whole = version if version.digest else with_digest(version)
                entries.append(Entry(whole, overheard=bool(holders), adopted=True, recalled_from=holders))
        return entries

    def _has_read_quorum(self) -> bool:
        """Each published version is with `QUORUM` of the holders, so fewer than that may be unheard or rebooted."""
        self._unvouched = self.holders() - {node for node, it in self._holdings.items() if it.was_keeper}
        return self.holders() <= self._holdings.keys() or len(self._unvouched) < QUORUM

    def _lacks(self, frame: _Frame, holdings: _Holdings) -> bool:
        return frame not in self._retrieved or self._retrieved[frame].rank < holdings.ranks[frame]

    def _owes(self, holdings: _Holdings) -> bool:
        """Whether that node has listed a higher version of some frame than any that has come."""
        while holdings.to_fetch and not self._lacks(holdings.to_fetch[0], holdings):
            holdings.to_fetch.popleft()
        return bool(holdings.to_fetch)

    def _ask(self, now_s: float) -> float:
        """Keeps one request in flight to each node, as far as the spare air allows. Returns when to ask again."""
        link, budget = self._context.link, self._context.budget
        busy = {node: it for node, it in self._holdings.items() if not it.listed or self._owes(it)}
        for node, holdings in sorted(busy.items(), key=lambda item: item[1].ask_at_s):
            if now_s < max(holdings.ask_at_s, budget.free_at_s):
                break
            holdings.ask_at_s, holdings.in_flight = now_s + _ROUND_S + budget.rtt.timeout_s, set()
            asked = set[_Frame]().union(*(it.in_flight for it in busy.values()))
            ahead = islice(holdings.to_fetch, _LOOK_AHEAD)
            frames = [frame for frame in ahead if frame not in asked and self._lacks(frame, holdings)]
            if not holdings.listed:
                link.send(inbox_topic(node), replace(self._request, after=holdings.after))
                budget.spend(_PAGE_BYTES, now_s)
            elif frames := frames[:_VERSIONS_A_REQUEST]:
                link.send(inbox_topic(node), VersionsRequest(self._request.term, tuple(frames)))
                budget.spend(len(frames) * _VERSION_BYTES, now_s)
                holdings.in_flight = set(frames)
            holdings.unanswered += not holdings.listed or bool(frames)
        return max(min((it.ask_at_s for it in busy.values()), default=math.inf), budget.free_at_s)


def newest(*replica_sets: ReplicaSet | None) -> ReplicaSet | None:
    return max(filter(None, replica_sets), key=lambda it: (it.term, it.number), default=None)
