"""The one ranking of nodes by which heads, coordinator, time master and keepers are chosen. See journal/roles.md.

A node sums its want of speed, of a cable and of mains power into a *handicap*, which its sketches carry. One node
*outranks* another only by a clear margin, so noise in a measured speed moves no role.

Heads and keepers are appointed, from a `Ranking`. A coordinator and a time master appoint themselves, so each node has
a `Standing`, which says how long it lets others go first, and when it should give way.
"""

import math
from collections.abc import Iterable, Mapping
from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct

from micmesh.protocol.messages import Sketches

MOST_SLOWNESS = 7.5  # of a node that filters: it then takes about 42 ms for a slot
_MARGIN = 4
_PER_HALVING, _FOR_BATTERY, _FOR_WIFI, _TOO_SLOW = 2, _MARGIN, 2 * _MARGIN, 24
_GOES_FIRST_S = 0.8  # longer than equal nodes differ in standing for an office
_LEAST_PROOF_S, _MOST_PROOF_S = 5.0, 320.0


class Hardware(Struct, array_like=True, frozen=True, dict=True):
    slowness: Annotated[float, Meta(ge=0)] = 1.0  # its time for some work, against a core of a current server
    on_wifi: bool = False
    on_battery: bool = False
    machine: int = 0  # the same for nodes that share one; 0 if it shares none
    has_microphone: bool = True

    @cached_property
    def handicap(self) -> int:
        for_speed = round(_PER_HALVING * math.log2(min(max(self.slowness, 1), 1000)))
        for_speed += _TOO_SLOW * (self.slowness > MOST_SLOWNESS)
        return for_speed + _FOR_WIFI * self.on_wifi + _FOR_BATTERY * self.on_battery


def can_filter(handicap: int) -> bool:
    return handicap < _TOO_SLOW


def outranks(handicap: int, other: int) -> bool:
    return handicap + _MARGIN <= other


def tiers(handicaps: Mapping[int, int], nodes: Iterable[int]) -> dict[int, int]:
    """By node: 0 for those that none of the nodes outranks, 1 for the best of the rest, and so on."""
    found, tier, leader = {}, -1, -_MARGIN
    for handicap, node in sorted((handicaps.get(node, 0), node) for node in nodes):
        if outranks(leader, handicap):
            tier, leader = tier + 1, handicap
        found[node] = tier
    return found


class Ranking:
    """What each node last said of its hardware."""

    def __init__(self) -> None:
        self.handicaps: dict[int, int] = {}
        self.machines: dict[int, int] = {}
        self.without_microphone: set[int] = set()

    def note(self, node: int, report: Sketches) -> None:
        self.handicaps[node], self.machines[node] = report.handicap, report.machine
        if report.has_microphone:
            self.without_microphone.discard(node)
        else:
            self.without_microphone.add(node)

    def count_machines(self, nodes: Iterable[int]) -> int:
        return len({self.machines.get(node) or -node for node in nodes})

    def are_most_on(self, machine: int) -> bool:
        return bool(machine) and 2 * [*self.machines.values()].count(machine) >= len(self.machines)

    def shares_a_machine(self, node: int, others: Iterable[int]) -> bool:
        machine = self.machines.get(node)
        return bool(machine) and any(self.machines.get(other) == machine for other in others if other != node)


class Standing:
    """One node against the best of its room, of which the coordinator's heartbeats tell."""

    def __init__(self) -> None:
        self.hardware = Hardware()  # whoever watches the devices may replace it at any time
        self.machine_load = (
            0.0  # likewise: the share that all programs have lately used of the time that was not stolen
        )
        self._best = 0  # until it hears, it supposes that better nodes are booting too
        self._outranked_since_s = math.inf
        self._proof_s = _LEAST_PROOF_S

    @property
    def can_filter(self) -> bool:
        return can_filter(self.hardware.handicap)

    @property
    def wait_s(self) -> float:
        """For so much longer it leaves an empty office to better nodes."""
        is_far_behind = can_filter(self._best) and not self.can_filter
        return _GOES_FIRST_S * (outranks(self._best, self.hardware.handicap) + is_far_behind)

    def hear(self, best: int, at_s: float) -> None:
        """Better nodes that come and go must stay twice as long each time, since every change of office costs gain."""
        self._best = best
        if outranks(best, self.hardware.handicap):
            self._outranked_since_s = min(self._outranked_since_s, at_s)
        elif self._outranked_since_s < math.inf:
            had_stayed = at_s > self._outranked_since_s + 2 * _MOST_PROOF_S
            self._proof_s = _LEAST_PROOF_S if had_stayed else min(2 * self._proof_s, _MOST_PROOF_S)
            self._outranked_since_s = math.inf

    def should_give_way(self, in_office_since_s: float, now_s: float) -> bool:
        return now_s > max(in_office_since_s, self._outranked_since_s) + self._proof_s
