"""What a run's faults destroyed or cut off. Nothing else may excuse a frame that is missing."""

import numpy as np
from numpy.typing import NDArray

from micmesh.common import Floats
from micmesh.lab.check.run import Fault, Run
from micmesh.lab.check.signals import Indices, Mask
from micmesh.lab.scenario import Room

_BOOT_S = 2.0  # before a restarted node knows what time it is
_OLD_DISK_S = 21.0  # an old disk is a copy from 20 s earlier, and copies are made once a second
_UNKEPT_S = 1.0  # a frame may go this long without two keepers
_KEEPER_S = 2.0  # a node that synced a frame this recently is a keeper


class Damage:
    def __init__(self, run: Run, room: Room) -> None:
        self._room = room
        self._duration_s = run.scenario.duration_s
        self.faults = run.faults_in(room.name)
        self._at_the_end = [fault for fault in self.faults if fault.until_s > self._duration_s]

    @property
    def can_archive(self) -> bool:
        """Whether a gateway and two of the archive's three servers were up when the sound ended."""
        stops = [fault.target for fault in self._at_the_end if fault.stops_process]
        gateways_down = stops.count("gateway") + ("standby" in stops)  # however often the one standby was struck
        servers_down = {server for fault in self._at_the_end for server in fault.servers}
        return gateways_down <= self._room.standby_gateway and len(servers_down) <= 1

    @property
    def can_save(self) -> bool:
        """Whether that gateway could also reach two nodes."""
        gateways_out = sum(fault.hits_gateway for fault in self._at_the_end)
        gateways_out += any(fault.target == "standby" for fault in self._at_the_end)
        nodes_out = {node for fault in self._at_the_end for node in fault.nodes}
        return self.can_archive and gateways_out <= self._room.standby_gateway and len(nodes_out) < self._room.nodes - 1

    def living(self, times_s: Floats) -> Indices:
        """How many nodes were neither killed nor paused at each time."""
        down = np.zeros((self._room.nodes, len(times_s)), bool)
        for fault in (fault for fault in self.faults if fault.stops_process):
            down[list(fault.nodes)] |= (times_s >= fault.at_s) & (times_s < fault.until_s)
        return np.asarray(np.sum(~down, axis=0))

    def recorded(self, spans_s: Floats, until_s: Floats | float) -> Mask:
        """The spans that some node recorded whole, and then lived until `until_s`."""
        return np.asarray(self.recorders(spans_s, until_s).any(axis=0))

    def recorders(self, spans_s: Floats, until_s: Floats | float) -> Mask:
        """(node, span): which nodes did."""
        (starts_s, stops_s), held = spans_s.T, np.zeros((self._room.nodes, len(spans_s)), bool)
        for node in range(self._room.nodes_without_microphone, self._room.nodes):
            holds = (starts_s >= 0) & (stops_s <= self._duration_s)
            for fault in (fault for fault in self.faults if fault.stops_process and node in fault.nodes):
                forgets = fault.ends_process or fault.until_s == np.inf
                holds &= ((until_s if forgets else stops_s) < fault.at_s) | (starts_s > fault.until_s + _BOOT_S)
            held[node] = holds
        return held

    def excuses(self, emitted_s: float, replaced: bool, copies: NDArray[np.void], syncs: NDArray[np.void]) -> bool:
        """Whether a live frame may be missing from the archive.

        `replaced` says that a takeover came after it, `copies` are its own syncs, and `syncs` are the whole room's.
        """
        gateway_lost_it = any(
            fault.hits_gateway and emitted_s < fault.until_s + _BOOT_S and (replaced or self._is_fatal(fault))
            for fault in self.faults
        )
        nodes_lost_it = all(self._took_copy(copy["node"], copy["at_s"]) for copy in copies)
        was_excusable = len(set(copies["node"])) >= 2 or any(
            fault.at_s - _UNKEPT_S <= emitted_s <= self._exposes_until_s(fault, syncs) for fault in self.faults
        )
        return gateway_lost_it and nodes_lost_it and was_excusable

    def _is_fatal(self, fault: Fault) -> bool:
        return fault.ends_process or fault in self._at_the_end

    def _took_copy(self, node: int, synced_s: float) -> bool:
        """A kill takes a moment to land, so a sync from within its span came before it."""
        reach_s = {"kept": -np.inf, "old": _OLD_DISK_S, "empty": np.inf}
        return any(
            fault in self._at_the_end or fault.at_s - reach_s[fault.disk] < synced_s < fault.until_s
            for fault in self.faults
            if node in fault.nodes
        )

    def _exposes_until_s(self, fault: Fault, syncs: NDArray[np.void]) -> float:
        """A gateway loses its keepers when a fault cuts them off, though it cannot tell at once."""
        if fault.target == "gateway" and fault.stops_process:
            return fault.at_s + fault.landing_s
        out = {node for other in self.faults if other.at_s <= fault.at_s < other.until_s for node in other.nodes}
        keepers = set(syncs["node"][(syncs["at_s"] > fault.at_s - _KEEPER_S) & (syncs["at_s"] <= fault.at_s)])
        takes_keepers = not keepers.isdisjoint(fault.nodes) and len(keepers - out) < 2
        exposes = fault.target == "gateway" or fault.do == "radio" or takes_keepers
        return fault.at_s if exposes else -np.inf
