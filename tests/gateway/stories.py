"""Hand-written schedules for the small rooms of the fault explorer."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any
from unittest.mock import patch

from micmesh.events import Frame
from micmesh.lab.emulation.channel import Reception
from micmesh.lab.fuzz.schedule import Moment, Schedule, ScheduledFault
from micmesh.lab.fuzz.trial import Trial
from micmesh.lab.scenario import Fault
from micmesh.lab.simulator.wire import VirtualWire
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol.plan import GATEWAY_ID


def fault_at(at_s: float, do: Any, target: Any, for_s: float, moment: Moment = "now", **details: Any) -> ScheduledFault:
    return ScheduledFault(at_s, Fault(at_s=at_s, do=do, target=target, for_s=for_s, **details), moment)


def trial(*faults: ScheduledFault, nodes: int = 6, loss: float = 0.02, heads="auto") -> Trial:
    return Trial(Schedule(1, faults, nodes, loss, heads=heads))


def frames_of(played: Trial, start_s: float = -9, stop_s: float = 99) -> list[Frame]:
    """Runs it to its end, which must break no promise. Returns the frames captured in a span of time."""
    verdict = played.run()
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)
    frames = [frame for frame in played.promises.told.values() if start_s <= frame.captured_at - STARTED_AT < stop_s]
    assert frames
    return frames


def gateway_missing(played: Trial, misses: Callable[[int, int, float], bool]) -> AbstractContextManager[object]:
    """`misses` picks datagrams by sender, topic and time."""
    transmit = played.world.channel.transmit

    def lossy(sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
        lost = misses(sender, topic, at_s)
        return [it for it in transmit(sender, topic, size, at_s) if not (lost and it[0] == GATEWAY_ID)]

    return patch.object(played.world.channel, "transmit", lossy)


def without_a_twin() -> AbstractContextManager[object]:
    """The two gateways cannot reach each other by wire, so a standby knows only what the radio tells it."""
    return patch.object(VirtualWire, "plug_in")


def keepers(played: Trial) -> list[int]:
    """The four nodes that have written the most."""
    sizes = {
        node: sum(map(len, disk.files.values())) for node, disk in played.world.disks.items() if node != GATEWAY_ID
    }
    return sorted(sizes, key=lambda node: -sizes[node])[:4]


def delay_s(frame: Frame) -> float:
    return frame.emitted_at - frame.captured_at
