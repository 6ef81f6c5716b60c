"""A whole room whose host steals a fifth of its time, on virtual time. `benchmarks/busy_host.py` has the model."""

from collections import Counter
from dataclasses import dataclass, field
from functools import cache

import numpy as np
import pytest

from benchmarks.busy_host import Host, on_a_busy_host
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.events import Event, Frame, Saved
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.scenario import parse
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.messages import Topic, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Effect, Send
from tests.node.toy_room import ToyRoom

pytestmark = [pytest.mark.virtual, pytest.mark.slow]

STALLS_S, DURATION_S = (10, 26), 44
CALM_S, STALLED_S, CALM_AGAIN_S = range(6, 10), range(14, 26), range(40, 43)


class Sound:
    """Two talkers, who take turns."""

    def __init__(self) -> None:
        room = ToyRoom(16)
        for from_s in range(0, 16, 4):
            room.talk(from_s, from_s + 2, (1, 1))
            room.talk(from_s + 2, from_s + 4, (5, 3))
        self.sound = room.sound.astype(np.float32)

    def recorded(self, node: int, start: int, stop: int) -> Samples:
        return self.sound[node : node + 1].take(np.arange(start, stop), axis=1, mode="wrap")


@dataclass
class Seen:
    events: list[Event] = field(default_factory=list)
    sent: Counter[int] = field(default_factory=Counter)  # datagrams of frames, by the second
    sent_ahead: Counter[int] = field(default_factory=Counter)  # and of one microphone's, to the gateway
    pairs: dict[int, int] = field(default_factory=dict)  # how many heads the plan had, by the second

    def frames(self, seconds: range = range(DURATION_S)) -> list[Frame]:
        frames = [event for event in self.events if isinstance(event, Frame)]
        return [frame for frame in frames if int(frame.captured_at - STARTED_AT) in seconds]

    def copies(self, seconds: range) -> float:
        """Returns how often each frame was sent, in the mean."""
        return sum(self.sent[second] for second in seconds) / len(self.frames(seconds))


@cache
def played(load: float = 0.55, kills_the_leader: bool = False) -> Seen:
    faults = [{"do": "kill", "target": "gateway", "at_s": 20}] if kills_the_leader else []
    sound, seen = Sound(), Seen()
    room = {"nodes": len(sound.sound), "talkers": 2, "standby_gateway": kills_the_leader}
    scenario = parse({"room": [room], "duration_s": DURATION_S, "fault": faults})
    with on_a_busy_host(Host(load=load, from_s=STALLS_S[0], until_s=STALLS_S[1])):
        rig = VirtualRoom(
            scenario,
            scenario.rooms[0],
            lambda boot: Node(boot.me, boot.key, boot.random, NodeSettings(heads="2"), boot.files, boot.hardware),
            lambda node, clock: SoundCard(LabMicrophone(sound, node, clock, DURATION_S)),
            lambda event, _: seen.events.append(event),
        )

        def count(_: int, effect: Effect) -> None:
            if isinstance(effect, Send) and effect.topic == Topic.FRAMES:
                seen.sent[int(rig.world.now_s)] += 1
            elif isinstance(effect, Send) and effect.topic == inbox_topic(GATEWAY_ID) and len(effect.datagram) > 200:
                seen.sent_ahead[int(rig.world.now_s)] += 1

        rig.world.before_effect.append(count)
        for second in range(1, DURATION_S):
            rig.world.run_until(second)
            plan = rig.world.processes[0].station._plans.newest
            seen.pairs[second] = len(plan.pair) if plan else 0
        rig.run()
    return seen


def test_the_room_keeps_both_heads_and_they_send_each_others_frames_only_while_it_stalls() -> None:
    seen = played()
    assert {seen.pairs[second] for second in STALLED_S} == {2}
    assert seen.copies(STALLED_S) > 1.25
    assert max(seen.copies(CALM_S), seen.copies(CALM_AGAIN_S)) < 1.15


def test_a_speakers_reference_goes_on_sending_ahead_while_the_room_stalls() -> None:
    seen = played()
    assert sum(seen.sent_ahead[second] for second in STALLED_S) > 0.5 * len(STALLED_S) / SLOT_S


def test_a_room_that_fills_what_its_host_leaves_still_sheds_a_head() -> None:
    assert 1 in {played(load=0.85).pairs[second] for second in STALLED_S}


@pytest.mark.parametrize("kills_the_leader", [False, True])
def test_of_two_versions_the_one_that_was_published_is_saved(kills_the_leader: bool) -> None:
    seen = played(kills_the_leader=True) if kills_the_leader else played()
    published = [(frame.stream, frame.seq, frame.digest) for frame in seen.frames()]
    saved = {(event.stream, event.seq, event.digest) for event in seen.events if isinstance(event, Saved)}
    assert len({*published}) == len(published) > 500 and {*published} <= saved
    assert seen.copies(STALLED_S) > 1.25
