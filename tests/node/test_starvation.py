"""A room whose machine stalls, on virtual time: the stall costs gain, and ends when it ends."""

from collections import Counter
from functools import cache
from itertools import count
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.tracking.places import TrackNews
from micmesh.events import Frame, Saved
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.scenario import parse
from micmesh.lab.simulator.process import SimulatedProcess
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT, World
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.node.coordinator.lateness import Lateness
from micmesh.node.coordinator.pace import Pace
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.starvation import Starvation
from micmesh.protocol.station import Append, Note, Overslept
from tests.node.toy_room import ToyRoom

pytestmark = pytest.mark.virtual

STALL_S = 12, 20
DURATION_S = 34
QUEUE_S, REFRESH_S = 0.08, 1.2  # in the stall: the mean wait for a processor, and what the tracker's work then takes


class Sound:
    def __init__(self):
        room = ToyRoom(20)
        room.talk(0, 20, (1, 1))
        self._sound = room.sound[np.argsort(-room.sound.std(axis=1))[:10]].astype(np.float32)

    def recorded(self, node, start, stop):
        return self._sound[node : node + 1].take(np.arange(start, stop), axis=1, mode="wrap")


def stall(patch, seed, span_s=STALL_S, queue_s=QUEUE_S, refresh_s=REFRESH_S, slow=((Coordinator, "_refresh"),)):
    """Each node waits for a processor whenever it is due. As the driver does, the lab says when one has overslept.

    Each call of a `slow` method takes `refresh_s`.
    """
    random, step, gather = Random(seed), World._step, SimulatedProcess.gather
    due_s, refreshed = {}, []

    def queue_and_step(world, me):
        process, is_stalled = world.processes[me], span_s[0] <= world.now_s < span_s[1]
        if is_stalled and isinstance(process.station, Node) and process not in due_s:
            due_s[process] = world.now_s
            process.busy_until_s = world.now_s + random.expovariate(1 / queue_s) * (process not in running)
            process.wake(process.busy_until_s)
            return
        refreshed.clear()
        step(world, me)
        running.discard(process)
        if process._due_s < world.now_s + 0.001:  # it has not slept, so it still has its processor
            running.add(process)
        if is_stalled and refreshed:
            process.busy_until_s, process._due_s = world.now_s + refresh_s * len(refreshed), np.inf
            process.wake(process.busy_until_s)

    def gather_late(process):
        now_s, inputs = gather(process)
        late_s = process._timeline.now_s - due_s.pop(process, np.inf)
        return now_s, [*inputs, *[Overslept(late_s)] * (late_s > 0.003)]

    def counted(refresh):
        return lambda *its: refreshed.append(refresh(*its))

    running = set()
    patch.setattr(World, "_step", queue_and_step)
    patch.setattr(SimulatedProcess, "gather", gather_late)
    for owner, name in slow:
        patch.setattr(owner, name, counted(getattr(owner, name)))


@cache
def stalled_room(seed):
    scenario = parse({"seed": seed, "room": [{"nodes": 10, "talkers": 1}], "duration_s": DURATION_S})
    sound, seen = Sound(), SimpleNamespace(frames=[], saved=0, notes=[], files=Counter())

    def receive(event, at):
        seen.saved += isinstance(event, Saved)
        if isinstance(event, Frame):
            seen.frames.append((event.captured_at - STARTED_AT, at - event.captured_at, event))

    def watch(_, effect):
        if isinstance(effect, Note) and room.world.now_s > 0:
            seen.notes.append(effect)
        elif isinstance(effect, Append):
            seen.files[effect.file.partition("-")[0]] += room.world.now_s > STALL_S[0]

    with pytest.MonkeyPatch.context() as patch:
        stall(patch, seed)
        room = VirtualRoom(
            scenario,
            scenario.rooms[0],
            lambda boot: Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files),
            lambda node, clock: SoundCard(LabMicrophone(sound, node, clock, DURATION_S)),
            receive,
        )
        room.world.before_effect.append(watch)
        room.run()
    return seen


def logged(seen, kind, field):
    return [note.fields[field] for note in seen.notes if note.kind == kind]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_stall_puts_no_sound_on_the_nodes_disks(seed):
    assert not stalled_room(seed).files["audio"]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_a_stall_costs_gain_and_nothing_else(seed):
    seen = stalled_room(seed)
    assert len(set(logged(seen, "plan", "coordinator"))) == 1, "a late coordinator was taken for dead"
    assert max(logged(seen, "congestion", "congestion_level"), default=0) < 4, "late senders were taken for a jam"
    assert len({frame.stream for *_, frame in seen.frames}) == 1
    assert seen.saved == len(seen.frames)
    assert max(delay_s for at_s, delay_s, _ in seen.frames if at_s > STALL_S[0]) < 2

    after = [delay_s for at_s, delay_s, _ in seen.frames if at_s > STALL_S[1] + 1]
    assert len(after) > 190 and np.mean(np.array(after) > 0.25) < 0.02
    assert np.mean([frame.degraded for at_s, _, frame in seen.frames if at_s > DURATION_S - 3]) < 0.2
    shortages = logged(seen, "processors", "shortage")
    assert "severe" in shortages and shortages[-1] == "none"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O303: a node with no processor cannot send in time")
def test_a_stall_makes_no_frame_late():
    assert max(delay_s for at_s, delay_s, _ in stalled_room(1).frames if at_s > STALL_S[0]) <= 0.25


@pytest.mark.parametrize(("load", "slack_s"), [(0.0, 0.0), (0.1, 0.0), (0.7, 1.5)])
def test_followers_are_told_to_wait_out_the_first_survey_on_a_busy_machine(load, slack_s):
    pace = Pace(Starvation())
    pace.expect_a_survey(load, 0)
    pace.review(Lateness(), 0)
    assert pace.slack_s == slack_s
    pace.review(Lateness(), 4)
    assert pace.slack_s == 0


@pytest.mark.parametrize("stride_slots", [4, 8, 12])
def test_a_tracker_that_looks_less_often_names_a_talker_as_soon(stride_slots):
    talkers, first_slot = Talkers(count(100).__next__), 1000
    talkers.follow(TrackNews(first_slot))
    for slot in count(first_slot + stride_slots, stride_slots):
        talkers.follow(TrackNews(slot, frozenset({7}), {7: {}}))
        if talkers.streams.get(7):
            break
    assert slot - first_slot <= 36
