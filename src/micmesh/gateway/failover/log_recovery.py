"""Collects from the nodes the standing version of every version that the archive lacks.

Each node first lists what it holds, and only then is each version fetched, from one of them: the audio crosses once.
"""

import contextlib
import math
from collections import defaultdict
from dataclasses import dataclass, field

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

GIVE_UP_ON_KEEPERS_S = 20.0
_ROUND_S = 0.06
_LEAST_S = 0.2  # of hearing answers: a node that knows of newer keepers gets a few chances to say so
_STREAMS_NAMED = 48
_MOST_EXCUSED = 200
_VERSIONS_A_REQUEST = 12
_VERSION_BYTES = 500
_PAGE_BYTES = 1300
_ASKS_UNANSWERED = 8

_Frame = tuple[int, int]  # stream, seq


@dataclass
class _Holdings:
    ranks: dict[_Frame, tuple[int, int]] = field(default_factory=dict)
    after: _Frame | None = None  # where its list has got to
    listed: bool = False
    was_keeper: bool = False
    unanswered: int = 0


class LogRecovery:
    def __init__(self, context: GatewayContext, checkpoint: Checkpoint) -> None:
        self.is_complete = False
        self._context = context
        latest_last = sorted(checkpoint.positions.items(), key=lambda item: (not item[1].ended, item[1].reached_at))
        self._request = RecoverRequest(
            checkpoint.term, {stream: it.seq for stream, it in latest_last[-_STREAMS_NAMED:]}
        )
        self._replica_set = checkpoint.replica_set
        self._holdings: dict[int, _Holdings] = {}
        self._retrieved: dict[_Frame, FrameVersion] = {}
        self._unvouched = frozenset[int]()
        self._round_at_s = -math.inf
        self._answering_since_s = math.inf

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if isinstance(message, RecoverReply) and message.term == self._request.term:
            self._answering_since_s = min(self._answering_since_s, heard.at_s)
            self._replica_set = max(self._replica_set, message.replica_set, key=_recency)
            holdings = self._holdings.get(heard.sender, _Holdings())
            if message.after != holdings.after:  # out of turn, so it might hide a page that never came
                return
            self._holdings[heard.sender] = holdings
            holdings.ranks.update({(stream, seq): (term, lsn) for stream, seq, term, lsn in message.versions})
            holdings.after = max(holdings.ranks, default=None)
            holdings.was_keeper = message.was_keeper
            holdings.listed |= not message.more
            holdings.unanswered = 0
        elif isinstance(message, VersionsReply) and heard.sender in self._holdings:
            frame, version = (message.version.stream, message.version.seq), message.version
            self._retrieved[frame] = max(self._retrieved.get(frame, version), version, key=lambda it: it.rank)
            self._holdings[heard.sender].unanswered = 0
            self._context.budget.spend(wal_records.size_on_air(version) - _VERSION_BYTES, heard.at_s)

    def step(self, now_s: float) -> float:
        if now_s < self._round_at_s:
            return self._round_at_s
        self._round_at_s = now_s + _ROUND_S + self._context.budget.rtt.timeout_s
        if not self._context.received.channel.hearing_for_s(now_s):
            self._answering_since_s = math.inf
        # A node that has stopped answering may have died, so it counts as unheard, and must start its list again.
        self._holdings = {node: it for node, it in self._holdings.items() if it.unanswered < _ASKS_UNANSWERED}
        wanted = self._wanted()
        self.is_complete = not wanted and self._has_read_quorum(now_s)
        if not self.is_complete:
            excused = tuple(self._holdings)[:_MOST_EXCUSED] if self._answering_since_s <= now_s else ()
            self._context.link.send(Topic.NEWS, replace(self._request, excused=excused))
            self._ask(wanted, now_s)
        return now_s if self.is_complete else self._round_at_s

    def keepers(self) -> list[int]:
        """The predecessor's keepers that have answered, and have not rebooted."""
        return [node for node in self._replica_set.keepers if node not in self._unvouched] if self._replica_set else []

    def versions(self) -> list[Entry]:
        holding = {node: it.ranks for node, it in self._holdings.items() if it.ranks}
        entries = []
        for frame, version in sorted(self._retrieved.items()):
            # A doubtful node may have been its second witness, and the next gateway must allow for that too.
            holders = self._unvouched.union(node for node, ranks in holding.items() if frame in ranks)
            with contextlib.suppress(ValueError):  # what cannot be decoded was never published
                whole = version if version.digest else with_digest(version)
                entries.append(Entry(whole, overheard=True, adopted=True, recalled_from=holders))
        return entries

    def _has_read_quorum(self, now_s: float) -> bool:
        """Each published version has `WITNESSES` among the last keepers, so fewer may be unheard or rebooted."""
        waited_s = now_s - self._answering_since_s
        if waited_s < _LEAST_S or not all(it.listed for it in self._holdings.values()):
            return False
        named = frozenset((*self._replica_set.keepers, *self._replica_set.former) if self._replica_set else ())
        self._unvouched = named - {node for node, it in self._holdings.items() if it.was_keeper}
        return named <= self._holdings.keys() or len(self._unvouched) < QUORUM or waited_s > GIVE_UP_ON_KEEPERS_S

    def _wanted(self) -> dict[int, list[_Frame]]:
        """By node, the frames of which it has a higher version than any that has come."""
        best = {frame: (version.rank, -1) for frame, version in self._retrieved.items()}
        for node, holdings in self._holdings.items():
            for frame, rank in holdings.ranks.items():
                if frame not in best or rank > best[frame][0]:
                    best[frame] = rank, node
        wanted = defaultdict(list)
        for frame, (_, node) in best.items():
            if node >= 0:
                wanted[node].append(frame)
        return wanted

    def _ask(self, wanted: dict[int, list[_Frame]], now_s: float) -> None:
        link, budget = self._context.link, self._context.budget
        for node, holdings in sorted(self._holdings.items(), key=lambda item: item[1].listed):
            if now_s + _ROUND_S < budget.free_at_s:
                break
            if not holdings.listed:
                link.send(inbox_topic(node), replace(self._request, after=holdings.after))
                budget.spend(_PAGE_BYTES, now_s)
            elif frames := tuple(wanted.get(node, ())[:_VERSIONS_A_REQUEST]):
                link.send(inbox_topic(node), VersionsRequest(self._request.term, frames))
                budget.spend(len(frames) * _VERSION_BYTES, now_s)
            holdings.unanswered += not holdings.listed or node in wanted


def _recency(replica_set: ReplicaSet | None) -> tuple[int, int]:
    return (replica_set.term, replica_set.number) if replica_set else (0, 0)
