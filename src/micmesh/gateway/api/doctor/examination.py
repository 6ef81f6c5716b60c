"""Leads a check-up: sends probes, has the nodes play a room's load, and gathers what they saw.

Probes go in trains of three, of which the last is large. Its extra time on the air shows the multicast rate.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Protocol

from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Sketches, Topic
from micmesh.protocol.messages.checkup import PROBE_PADDING_BYTES, Checkup, NodeFacts, Probe, ProbeReply
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Tune
from micmesh.protocol.timesync.timekeeper import Timekeeper

TRAIN = 3
_TRAIN_EVERY_S, _ORDER_EVERY_S = 0.3, 0.5
_ENDING_S = 10.0  # at most, for the last answers
_HEADS, _MEMBERS = 2, 24  # of a full room
_SILENT_S, _AWAY_S = 4.0, 0.3
_MOST_REPLIES_A_SECOND = 100


@dataclass
class NodeRecord:
    """Of one life of a node."""

    life: int | None = None
    replies: list[tuple[int, float, float, int]] = field(default_factory=list)  # number, sent, arrived, padding
    stamps_s: dict[int, float] = field(default_factory=dict)  # by probe. These and `sent` are by the node's clock
    counts: list[tuple[int, int]] = field(default_factory=list)  # a probe, and how many it had heard up to that one
    facts: NodeFacts | None = None
    has_restarted: bool = False


@dataclass
class Evidence:
    """Times are the gateway's."""

    id: int
    names: dict[int, str]  # of the nodes that should answer
    began_s: float
    ends_s: float
    joined_s: float  # its multicast groups
    trains_s: list[float] = field(default_factory=list)  # when each left
    records: dict[int, NodeRecord] = field(default_factory=dict)
    heard_at_s: dict[int, float] = field(default_factory=dict)  # first, by node, with any message
    card_delays_ms: dict[int, int] = field(default_factory=dict)
    sketched_at_s: float = math.inf  # first, by any node
    rejoined_at_s: float = math.inf
    hold_s: float = 0.0
    was_listening: bool = False
    was_muted: bool = False
    is_complete: bool = False

    @property
    def light_for_s(self) -> float:
        """So long the load is half, or weak links would fill the channel and hide their own rate."""
        return (self.ends_s - self.began_s) / 4


class _Gateway(Protocol):
    link: Link
    time: Timekeeper
    listening: ListeningAnnouncer
    observers: list[Callable[[Heard], None]]
    errands: list[Callable[[float], float]]


class Doctor:
    def __init__(self, gateway: _Gateway, random: Random, started_s: float) -> None:
        """It is among the gateway's observers and errands only during a check-up."""
        self.evidence: Evidence | None = None  # of the last one
        self._gateway = gateway
        self._link = gateway.link
        self._random = random
        self._joined_s, self._back_at_s = started_s, math.inf
        self._order_at_s = self._train_at_s = -math.inf

    def begin(self, names: dict[int, str], for_s: float, now_s: float) -> Evidence:
        """One that is under way goes on instead."""
        if self.evidence is None or self.evidence.is_complete:
            self.evidence = Evidence(self._random.getrandbits(31), names, now_s, now_s + for_s, self._joined_s)
            self._gateway.observers.append(self._receive)
            self._gateway.errands.append(self._step)
            self._listen()
        return self.evidence

    def _step(self, now_s: float) -> float:
        """Returns when to step again."""
        if (seen := self.evidence) is None or seen.is_complete:
            return math.inf
        state = self._gateway.listening.state
        is_listening = bool(state.label) and state.stop is None
        seen.was_listening |= is_listening
        seen.was_muted |= bool(state.meeting) and state.stop is not None
        seen.hold_s = max(seen.hold_s, self._gateway.time.hold_s)
        if now_s > seen.ends_s + _ENDING_S * bool(_asked(seen, is_ending=True)):
            seen.is_complete = True
            self._gateway.observers.remove(self._receive)
            self._gateway.errands.remove(self._step)
            self._link.listen(self)
            return math.inf
        self._rejoin_if_deaf(seen, now_s)
        if now_s >= self._order_at_s:
            self._order_at_s = now_s + _ORDER_EVERY_S
            is_light = now_s < seen.began_s + seen.light_for_s
            order = _order(seen, now_s > seen.ends_s, is_listening=is_listening, is_light=is_light)
            self._link.send(Topic.HEARTBEATS, order)
        elif seen.ends_s > now_s >= self._train_at_s:
            self._train_at_s = now_s + _TRAIN_EVERY_S * self._random.uniform(0.5, 1.5)
            self._send_a_train(seen, now_s)
        return min(self._order_at_s, self._back_at_s, self._train_at_s if now_s < seen.ends_s else math.inf)

    def _listen(self) -> None:
        self._link.listen(self, lazy=[Topic.PROBE_REPLIES, Topic.REPORTS])

    def _rejoin_if_deaf(self, seen: Evidence, now_s: float) -> None:
        """If that brings the nodes back, the network had forgotten the gateway's groups."""
        if now_s > seen.began_s + _SILENT_S and seen.sketched_at_s == seen.rejoined_at_s == math.inf:
            seen.rejoined_at_s, self._back_at_s, self._joined_s = now_s, now_s + _AWAY_S, now_s
            self._link.listen(self)
            self._link.emit(Tune(frozenset(), frozenset()))
        elif now_s >= self._back_at_s:
            self._back_at_s = math.inf
            self._listen()

    def _send_a_train(self, seen: Evidence, now_s: float) -> None:
        train = len(seen.trains_s)
        seen.trains_s.append(now_s)
        self._link.send_stamped(Topic.PROBES, partial(_first_of_a_train, seen, train), now_s)
        self._link.send(Topic.PROBES, Probe(TRAIN * train + 1))
        self._link.send(Topic.PROBES, Probe(TRAIN * train + 2, bytes(PROBE_PADDING_BYTES)))

    def _receive(self, heard: Heard) -> None:
        seen, node = self.evidence, heard.sender
        if seen is None or node == GATEWAY_ID:
            return
        seen.heard_at_s.setdefault(node, heard.at_s)
        match heard.message:
            case Sketches(card_delay_ms=delay_ms):
                seen.sketched_at_s = min(seen.sketched_at_s, heard.at_s)
                if delay_ms is not None:
                    seen.card_delays_ms[node] = delay_ms
            case NodeFacts(seen.id) as facts:
                seen.records.setdefault(node, NodeRecord()).facts = facts
            case ProbeReply(seen.id) as reply:
                _note(seen, node, reply, heard.at_s)


def _first_of_a_train(seen: Evidence, train: int, leaves_s: float) -> Probe:
    seen.trains_s[train] = leaves_s
    return Probe(TRAIN * train)


def _note(seen: Evidence, node: int, reply: ProbeReply, at_s: float) -> None:
    record = seen.records.setdefault(node, NodeRecord())
    if record.life not in (None, reply.life):
        record = seen.records[node] = NodeRecord(facts=record.facts, has_restarted=True)
    record.life = reply.life
    if len(record.replies) < _MOST_REPLIES_A_SECOND * (seen.ends_s - seen.began_s):
        record.replies.append((reply.number, reply.sent_us / 1e6, at_s - seen.began_s, len(reply.padding)))
        if stamps_s := {probe: at_us / 1e6 for probe, at_us in reply.stamps if probe < TRAIN * len(seen.trains_s)}:
            record.stamps_s |= stamps_s
            record.counts.append((max(stamps_s), reply.probes))


def _asked(seen: Evidence, is_ending: bool) -> tuple[int, ...]:
    return tuple(node for node, it in seen.records.items() if not it.facts or it.facts.is_final < is_ending)


def _order(seen: Evidence, is_ending: bool, *, is_listening: bool, is_light: bool) -> Checkup:
    """A meeting is its own load. Otherwise the fittest nodes play the heads, as they would in one."""
    fittest = sorted((it.facts.handicap, node) for node, it in seen.records.items() if it.facts)
    cast = () if is_listening or is_ending else tuple(node for _, node in fittest)
    members = () if is_light else cast[_HEADS:][-_MEMBERS:]
    return Checkup(seen.id, cast[:_HEADS], members, _asked(seen, is_ending), not seen.was_muted, is_ending)
