"""Where there are loudspeakers, their voice without its echo is the clear signal of whoever speaks through them."""

import asyncio
import math
import signal
from random import Random

import numpy as np
import psutil
import pytest
import uvloop
from msgspec.structs import replace

from micmesh import vital
from micmesh.dsp import codec
from micmesh.dsp.clear.loudspeaker_voice import LoudspeakerVoice
from micmesh.dsp.codec.framing import frame_start_s, join_halves
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.tracking.snapshot import encode
from micmesh.gateway.clear import ClearFrames
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.gateway.virtual_desk import process
from micmesh.gateway.virtual_desk.jobs import Answer, Claim, Job
from micmesh.gateway.virtual_desk.worker import Worker
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import ClearFrame, Frame, Signal, TrackSnapshot
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from tests.dsp.test_tracker import detection
from tests.dsp.toy_hall import NODES, directness_db, hall
from tests.gateway.test_clear import published
from tests.node.test_head import TrueTime
from tests.protocol.bare_link import BareLink

pytestmark = pytest.mark.virtual

PRESENTER, QUESTIONER = 1, 5  # each is a stream, and its head and reference
GROUPS = Group(1, 0, (1, 0, 2, 3), 1, track=101), Group(5, 0, (5, 4, 6, 7), 5, track=105)
ANSWERED = codec.encode(np.sin(np.arange(BLOCK, dtype="f4")) / 10, 1e-3)


class LockedTime(TrueTime):
    locked = property(lambda _: True, lambda *_: None)


def coded(block):
    return codec.encode(block, 1e-4)


class Bench:
    """Both heads pass their microphone on, and say that their talker speaks. `answer` stands for the worker."""

    def __init__(self, answer, groups=GROUPS) -> None:
        plans = PlanFollower(link := BareLink(GATEWAY_ID))
        plans.adopt(Plan(1, 0, 0, groups))
        self.clear = ClearFrames(link, LockedTime(link, Random(0)), plans, RepairBudget())
        self.jobs, self.slot, self.stored, self.by_heads = [], 0, {}, {}
        self.clear.desk.submit, self.answer, self.track = self.jobs.append, answer, detection(1, 8, 0)

    def play(self, slots, amplified=PRESENTER, answer_age_s=0.16, is_in_a_meeting=True, is_lost=lambda *_: False):
        for slot in range(self.slot, self.slot + slots):
            self.slot, start_s, jobs = slot + 1, frame_start_s(slot), len(self.jobs)
            for node in (it for it in range(NODES) if not is_lost(it, slot)):
                self.clear.desk.receive(Heard(node, Signal(slot + 1, coded(hall()[0][node, slot + 1])), start_s))
            for stream in PRESENTER, QUESTIONER:
                self._hear_of(stream, slot, is_amplified=stream == amplified)
            self.clear.step(start_s + 0.144, is_in_a_meeting=is_in_a_meeting)
            self.clear.desk.step(start_s + 0.144, is_wanted=self.clear.is_wanted)
            self.stored |= {(it, slot): self.clear.expect(it, slot) for it in (PRESENTER, QUESTIONER)}
            for answer in filter(None, map(self.answer, self.jobs[jobs:])):
                self.clear.take_from_the_desk(answer, frame_start_s(answer.slot) + answer_age_s)

    def _hear_of(self, stream, slot, is_amplified):
        self.by_heads[stream, slot] = own = coded(join_halves(*hall()[0][stream, slot : slot + 2]))
        self.track.hearings, self.track.held_hearings = slot // 4 + 1, (slot // 4 + 1) * is_amplified
        for message in (
            Frame(stream, slot, 1, stream, (stream,), (), own),
            TrackSnapshot(100 + stream, encode(self.track, range(NODES))),
        ):
            self.clear.desk.receive(Heard(stream, message, frame_start_s(slot) + 0.14))
        self.clear.receive(Heard(stream, ClearFrame(stream, slot, own), frame_start_s(slot) + 0.14))

    def fed(self, stream, slots):
        """How many of the last slots are to be stored with other sound than their head's."""
        keys = [(stream, slot) for slot in range(self.slot - slots, self.slot)]
        return sum(self.stored[it].coded != self.by_heads[it] for it in keys)


def at_once(job):
    return Answer(job.slot, PRESENTER, ANSWERED)


@pytest.mark.slow
@pytest.mark.parametrize(
    "is_lost",
    [lambda *_: False, lambda node, slot: (slot + 7 * node) % 29 == 0 or (node == 6 and slot > 100)],
    ids=["all signals", "losses and a dead node"],
)
def test_only_whoever_has_the_microphone_gets_the_loudspeakers_voice_and_it_has_far_less_echo(is_lost) -> None:
    def answer(job):
        answered = worker.answer(job)
        worker.learn()
        return answered

    worker, bench = Worker(), Bench(answer)
    bench.play(210, is_lost=is_lost)
    assert bench.fed(PRESENTER, 60) > 55 and bench.fed(QUESTIONER, 200) == 0
    given = [bench.clear.version_of(published(PRESENTER, slot)).waveform for slot in range(150, 210)]
    heard = [codec.decode(bench.by_heads[PRESENTER, slot]) for slot in range(150, 210)]
    assert directness_db(given, 150) > directness_db(heard, 150) + 8
    assert 0.5 < np.std(given) / np.std(heard) < 2


@pytest.mark.parametrize(
    ("groups", "conditions"),
    [(GROUPS, {"amplified": None}), (GROUPS, {"is_in_a_meeting": False}), ((replace(GROUPS[0], has_desk=True),), {})],
    ids=["no loudspeakers", "nobody wants the clear signal", "a real desk"],
)
def test_the_worker_gets_no_job_where_it_has_no_use(groups, conditions) -> None:
    (bench := Bench(at_once, groups)).play(60, **conditions)
    assert not bench.jobs


@pytest.mark.parametrize("is_dead", [True, False], ids=["dead", "slow"])
def test_without_its_worker_the_clear_signal_is_the_heads_and_soon_waits_no_longer(is_dead) -> None:
    (bench := Bench(at_once)).play(60)
    assert bench.fed(PRESENTER, 20) == 20
    bench.answer, waits = (lambda _: None) if is_dead else at_once, []
    for _ in range(20):
        bench.play(1, answer_age_s=0.3)
        waits.append(bench.clear.due_at_s(published(PRESENTER, bench.slot, b"", 0)) - frame_start_s(bench.slot))
    assert bench.fed(PRESENTER, 20) == 0
    assert 0.2 < waits[0] < 0.25 and waits[6:] == [-math.inf] * 14
    bench.answer = at_once
    bench.play(30)
    assert bench.fed(PRESENTER, 15) == 15


def test_a_heads_clear_frame_that_comes_second_does_not_replace_the_workers() -> None:
    (bench := Bench(at_once)).play(60)
    late = ClearFrame(PRESENTER, 59, bench.by_heads[PRESENTER, 59])
    bench.clear.receive(Heard(PRESENTER, late, frame_start_s(59) + 0.2))
    assert bench.stored[PRESENTER, 59].coded == ANSWERED


def give(worker, slot, holders=(PRESENTER,), speaking=()):
    blocks = hall()[0][:, slot % 218 :]
    claims = [Claim(it, 100, coded(blocks[it, 0])) for it in holders]
    answer = worker.answer(Job(slot, dict(enumerate(map(coded, blocks[:, 1]))), claims, True, speaking))
    worker.learn()
    return answer


@pytest.mark.slow
def test_nobody_gets_the_voice_while_the_microphone_may_be_changing_hands() -> None:
    worker, both = Worker(), (PRESENTER, QUESTIONER)
    assert [give(worker, slot) for slot in range(90)][-1].stream == PRESENTER
    assert give(worker, 90, holders=(), speaking=(QUESTIONER,)).stream is None
    assert [give(worker, slot, both, both) for slot in range(91, 100)][-1].stream is None
    assert [give(worker, slot, (QUESTIONER,)) for slot in range(100, 115)][-1].stream == QUESTIONER


@pytest.mark.slow
def test_nodes_that_replace_others_are_soon_learned_however_long_the_past() -> None:
    voice, presences = LoudspeakerVoice(NODES), []
    for slot in range(5 * 220):
        names = range(NODES) if slot < 4 * 220 else [0, 1, 2, 3, 14, 15, 16, 17]
        presences.append(voice.push(dict(zip(names, hall()[0][:, slot % 220], strict=True))).presence)
        voice.learn(is_amplified=True)
    assert np.mean(presences[-50:]) > 0.75 * np.mean(presences[-270:-220])


def test_no_sound_from_before_a_break_comes_out_after_it_and_bytes_that_are_no_sound_do_no_harm() -> None:
    worker, blocks = Worker(), hall()[0]
    for slot in range(1, 90):
        claim = Claim(PRESENTER, 100, coded(join_halves(*blocks[1, slot - 1 : slot + 1])))
        signals = {node: coded(blocks[node, slot + 1]) for node in range(NODES)} | {9: b"\xfe"}
        answer = worker.answer(Job(slot, signals, [claim, Claim(7, 100, b"\xfe")], is_amplified=True))
        worker.learn()
    assert answer.stream == PRESENTER
    for slot in range(200, 204):
        answer = worker.answer(Job(slot, dict.fromkeys(range(NODES), b""), [claim], is_amplified=True))
        assert not codec.decode(answer.coded).any()


@pytest.mark.slow
@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_worker_is_started_by_its_first_job_and_again_after_it_fails(blow, monkeypatch) -> None:
    def workers():
        living = (it for it in psutil.Process().children() if it.pid not in others)
        return [it for it in living if it.is_running()]

    async def story() -> None:
        answers = asyncio.Queue()
        host = process.WorkerProcess(answers.put_nowait)
        async with asyncio.timeout(120), vital.alongside(host.run()):
            await asyncio.sleep(0)
            assert not workers()
            host.submit(Job(1, {0: ANSWERED}, [], is_amplified=True))
            assert await answers.get() == Answer(1)
            (first,) = workers()
            first.send_signal(blow)
            with monkeypatch.context() as impatient:
                impatient.setattr(process, "_STUCK_S", 0.1)
                for slot in range(2, 1000):
                    host.submit(Job(slot, {0: ANSWERED}, [], is_amplified=True))
                while first.is_running():
                    await asyncio.sleep(0.01)
            assert (await answers.get()).slot > 990
        assert not workers()

    others = {it.pid for it in psutil.Process().children()}
    uvloop.run(story())
