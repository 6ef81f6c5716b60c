"""The limits of docs/protocol-saving.md, as code: which faults the promises are meant to survive.

A frame is *exposed* while a client has it and no archive server does. Until then it must stay with its gateway, or with
that gateway's journal, or with all of its keepers but one.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from micmesh.lab.emulation.faults import OLD_DISK_S, InjectedFault
from micmesh.lab.emulation.memory_archive import MemoryArchive
from micmesh.lab.fuzz.gateways import ROOM
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol.plan import GATEWAY_ID

_WAITED_FOR_S = 15.0  # a successor waits 20 s for a keeper, so one that is away for longer is as good as lost
_REFILLED_S = 150.0  # keepers hold a frame for 180 s after it is saved
_AUDIO_KEPT_S = 100.0  # for a gateway that a node cannot reach


@dataclass(frozen=True)
class _Loss:
    until_s: float  # it takes what was published before this
    station: int
    with_disk: bool
    is_only_silent: bool = False  # for a while; that matters only to a gateway that finds the log rolled back


class FaultModel:
    def __init__(self, archive: MemoryArchive, has_standby: bool, unsaved_since_s: Callable[[], float]) -> None:
        self._archive = archive
        self._has_standby = has_standby
        self._unsaved_since_s = unsaved_since_s
        self._losses: list[_Loss] = []
        self._unarchived_since_s = math.inf  # the archive has lost what it had confirmed from then on
        self._is_journal_sound = True

    @property
    def has_lost_batches(self) -> bool:
        return self._unarchived_since_s < math.inf

    def admits(self, strike: InjectedFault) -> bool:
        """If so, the fault is taken to have struck."""
        fault, until_s = strike.fault, strike.until_s or math.inf
        if strike.room is None:
            if fault.do != "kill" or fault.disk == "kept":
                return True
            since_s = strike.at_s - OLD_DISK_S - 1 if fault.disk == "old" else -math.inf
            return self.admits_archive_loss(strike.victims, since_s, strike.at_s)
        is_long, losses = until_s - strike.at_s > _WAITED_FOR_S, []
        for station in strike.victims:
            if station >= GATEWAY_ID and (fault.do == "kill" or self._has_standby):
                losses.append(_Loss(strike.at_s, GATEWAY_ID, fault.disk != "kept" or self._has_standby))
            elif station < GATEWAY_ID and (fault.do == "kill" or is_long):
                losses.append(_Loss(until_s if is_long else strike.at_s, station, is_long or fault.disk != "kept"))
            elif station < GATEWAY_ID:
                losses.append(_Loss(until_s, station, with_disk=False, is_only_silent=True))
        return self._admits(losses, self._unarchived_since_s)

    def admits_rival(self, now_s: float) -> bool:
        admitted = self._admits([_Loss(now_s, GATEWAY_ID, with_disk=True)], self._unarchived_since_s)
        self._is_journal_sound &= not admitted  # a rival's machine keeps none
        return admitted

    def admits_disk_fault(self, station: int, until_s: float) -> bool:
        """Rot, or a gateway's disk that is slow or full."""
        if station >= GATEWAY_ID:
            was_sound, self._is_journal_sound = self._is_journal_sound, False
            admitted = self._admits([], self._unarchived_since_s)
            self._is_journal_sound = was_sound and not admitted
            return admitted
        return self._admits([_Loss(until_s, station, with_disk=True)], self._unarchived_since_s)

    def admits_archive_loss(self, servers: tuple[int, ...], since_s: float, now_s: float) -> bool:
        """Those servers lose what was written to them since then."""
        held = [server.entries(ROOM) for server in self._archive.servers]
        safe = {
            entry.id: entry.position for index, entries in enumerate(held) if index not in servers for entry in entries
        }
        lost = [it for index in servers for it in held[index] if it.id not in safe and it.at - STARTED_AT > since_s]
        if any(entry.position < max(safe.values(), default=0) for entry in lost):
            return False  # keepers refill only the end of a log
        lost_since_s = min((entry.earliest - STARTED_AT for entry in lost), default=math.inf)
        return now_s - lost_since_s < _REFILLED_S and self._admits([], min(lost_since_s, self._unarchived_since_s))

    def _admits(self, losses: list[_Loss], unarchived_since_s: float) -> bool:
        since_s = min(self._unsaved_since_s(), unarchived_since_s)
        lost = [*losses, *(loss for loss in self._losses if loss.until_s >= since_s)]
        lost = [loss for loss in lost if unarchived_since_s < math.inf or not loss.is_only_silent]
        gateways = [loss for loss in lost if loss.station == GATEWAY_ID]
        # A journal stands in for the nodes' memory of frames, but not of where a rolled-back log had got to.
        has_journal = self._is_journal_sound and unarchived_since_s == math.inf
        has_journal &= not any(loss.with_disk for loss in gateways)
        nodes = {loss.station for loss in lost if loss.station != GATEWAY_ID and (loss.with_disk or not has_journal)}
        if gateways and len(nodes) > 1:
            return False
        self._losses += losses
        self._unarchived_since_s = unarchived_since_s
        return True


def may_lack(strike: InjectedFault, true_s: float) -> bool:
    """Whether a fault's victims may be unable to give the gateway their recording of that moment."""
    until_s = (strike.until_s or math.inf) + 0.2
    if true_s >= until_s or strike.fault.do == "radio":
        return False
    was_frozen = strike.fault.do == "pause" and strike.at_s < true_s + 0.3
    return strike.fault.do == "kill" or was_frozen or until_s - strike.at_s > _AUDIO_KEPT_S
