"""Traces each late or degraded frame of a talking stream to its cause: the rig of journal/publishing.md.

    python benchmarks/lateness.py seminar day --seconds 300 --seeds 4 --jobs 4

Such frames are too rare to count in rooms with sound. Here the gateway, keepers, coordinator, senders, jitter buffers
and channel are real, on virtual time. All that deals in sound is a stand-in of the right size and duration.
"""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cache, partial
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from micmesh import events
from micmesh.dsp import codec
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.dsp.tracking.places import Place
from micmesh.lab.emulation.channel import Channel, Reception
from micmesh.lab.fuzz import stubs
from micmesh.lab.scenario import Radio, Room, Scenario
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node import node, roles
from micmesh.node.head.assignment import assignment_of
from micmesh.node.head.jitter_buffer import JitterBuffer
from micmesh.node.sender import sketcher
from micmesh.node.settings import NodeSettings
from micmesh.protocol import messages, timing
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, FrameRequest, Message, Ready, Replicate, Topic, VoiceReport, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.send_schedule import by_rank, signal_offsets_s
from micmesh.protocol.station import Arrival, Send
from micmesh.protocol.timesync.timekeeper import Timekeeper


class Case(NamedTuple):
    radio: Radio
    nodes: int
    streams: int
    talking: int


CASES = {
    "seminar": Case(Radio(loss=0.035, burst_ms=45, delay_ms=5, jitter_ms=3), 44, 3, 1),
    "bursts": Case(
        Radio(loss=0.12, burst_ms=90, delay_ms=5, jitter_ms=3), 44, 3, 1
    ),  # the seminar's rare spells, often
    "day": Case(Radio(loss=0.025), 50, 6, 2),
    "rough": Case(Radio(loss=0.04), 50, 6, 2),
    "babble": Case(Radio(), 60, 8, 6),
    "wifi": Case(Radio(kbps=9200, toll_us=370, shared_loss=0.05), 60, 8, 3),
    "storm": Case(Radio(loss=0.25), 60, 8, 3),
}
_SETTLING_S = 10.0
_FILTER_S = 0.011
_FRAME_BYTES, _FINE_BYTES, _SKETCH_BYTES = 480, 520, 73
_FRAGILE_SHARE = 0.25
_TURN_SLOTS = 80
_REFERENCE_LASTS_S, _LEARNING_SLOTS = 20.0, 150
_encode = codec.encode


@cache
def _coded(size: int, variant: int = 0) -> bytes:
    noise = np.random.default_rng(variant).normal(0, 0.01, BLOCK).astype(np.float32)
    return next(coded for step in np.geomspace(1e-4, 0.1, 200) if len(coded := _encode(noise, step)) <= size)


def _talks(case: Case, plan: Plan, stream: int, slot: int) -> bool:
    place = sorted(group.stream for group in plan.groups).index(stream)
    return (place + slot // _TURN_SLOTS) % case.streams < case.talking


def _seat_talkers(tracker: stubs._ScriptedFinder) -> None:
    """Each talker has three near nodes, which take turns as the best."""
    places = {}
    for talker, track in tracker._tracks.items():
        best = int(tracker._true_s() / _REFERENCE_LASTS_S + 0.37 * talker) % 3
        scores = {each: Random(100 * talker + each).uniform(0, 10) for each in tracker._nodes}
        scores |= {3 * talker + each: 20.0 + 5 * (each == best) for each in range(3) if 3 * talker + each in scores}
        places[track] = Place(tuple(sorted(scores, key=lambda each: -scores[each])), scores, 0)
    tracker.places = places


class _Head:
    """Waits for signals as a head does, takes as long to filter, and sends nothing without its reference's blocks."""

    def __init__(self, case: Case, link: Link, plans: PlanFollower, time: Timekeeper, *_: object) -> None:
        self._case, self._link, self._plans, self._time = case, link, plans, time
        self._buffer = JitterBuffer(link)
        self._slots: list[int] = []
        self._blocks: defaultdict[int, set[int]] = defaultdict(set)
        self._made: list[Frame] = []
        self._emitted: dict[tuple[int, int], Frame] = {}
        self._busy_until_s = 0.0
        self._filtered = 0

    def hear(self, slot: int, block: Samples) -> None:
        self._slots.append(slot)
        self._blocks[slot].add(self._link.me)

    def receive(self, heard: Heard) -> None:
        if not isinstance(wanted := heard.message, FrameRequest):
            self._buffer.receive(heard, self._time.room_s(heard.at_s))
        elif frame := self._emitted.get((wanted.stream, wanted.slot)):
            self._link.send(Topic.FRAMES, frame)

    def take_voice_reports(self) -> list[VoiceReport]:
        return []

    def resign(self) -> None:
        self._buffer.tune({})

    def step(self, now_s: float) -> float:
        if now_s < self._busy_until_s:
            return self._busy_until_s
        while self._made:
            frame = self._made.pop()
            self._emitted[frame.stream, frame.slot] = frame
            self._link.send(Topic.FRAMES, frame)
        room_s, newest = self._time.room_s(now_s), self._plans.newest
        self._slots = [slot for slot in self._slots if room_s < (slot + 1) * SLOT_S + timing.HEAD_STALE_S]
        if not self._slots or newest is None:
            return math.inf
        slot, profile = self._slots[0], BITRATE_PROFILES[self._plans.congestion_level]
        plan = self._plans.at(slot - 1) or newest
        assignment, offsets_s = assignment_of(self._link.me, plan), signal_offsets_s(newest)
        self._buffer.tune(
            {it: offsets_s.get(it, 0) for it in assignment.nodes + assignment_of(self._link.me, newest).nodes}
        )
        sending = by_rank(plan, profile.depth)
        nodes, references = [it for it in assignment.nodes if it in sending], [it.reference for it in assignment.emits]
        if (look_at_s := self._buffer.wait(slot, nodes, references, room_s)) is not None:
            return self._time.local_s(look_at_s)
        for each in (slot - 1, self._slots.pop(0)):
            self._blocks[each].update(sender for sender, _ in self._buffer.take(each))
        self._buffer.move_on(slot, profile.repairs)
        whole = self._blocks.pop(slot - 1) & self._blocks[slot]
        for group in assignment.emits:
            if _talks(self._case, plan, group.stream, slot - 1):
                _tally.update(windows=1, channels=len(whole), thin=len(whole) < 8)
            if group.reference in whole and profile.frames:
                self._made.append(self._frame(plan, group, slot - 1))
        self._buffer.note_speech(any(_talks(self._case, plan, it.stream, slot - 1) for it in assignment.emits))
        self._filtered += 1
        for group in assignment.standby_for if self._filtered > _LEARNING_SLOTS and slot % 16 == 0 else ():
            self._link.send(inbox_topic(plan.coordinator), Ready(group.stream))
        self._busy_until_s = now_s + _FILTER_S
        return self._busy_until_s

    def _frame(self, plan: Plan, group: Group, slot: int) -> Frame:
        labels = group.stream, slot, plan.epoch, group.reference, group.nodes
        if not _talks(self._case, plan, group.stream, slot):
            return Frame(*labels[:4], group.nodes[:1], (), b"", active_percent=0)
        start, end = (Random(group.stream + each).random() < _FRAGILE_SHARE for each in (slot, slot + 1))
        start &= _talks(self._case, plan, group.stream, slot - 1)
        end &= _talks(self._case, plan, group.stream, slot + 1)
        borrowed = tuple(sorted(plan.senders - {*group.nodes}))
        return Frame(*labels, borrowed, _coded(_FRAME_BYTES, slot % 64), start, end)


@dataclass(slots=True)
class _Datagram:
    at_s: float
    sender: int
    topic: int
    message: Message
    size: int
    arrivals_s: dict[int, float]


class _Tap:
    """Records every datagram and who got it when. For speed, it also unseals them, and thins out the nodes' beacons."""

    def __init__(self, stack: ExitStack) -> None:
        self.by_slot: defaultdict[int, list[_Datagram]] = defaultdict(list)  # of true time
        self._offered: defaultdict[int, list[Message]] = defaultdict(list)
        self.busy = {GATEWAY_ID}
        self._opened: dict[bytes, Heard] = {}
        offer, transmit, unseal = Link._offer, Channel.transmit, Link.open

        def offering(link: Link, send: Send, message: Message) -> None:
            sent_bytes = link.sent_bytes
            offer(link, send, message)
            self._offered[link.me] += [message] * (link.sent_bytes > sent_bytes)

        def transmitting(channel: Channel, sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
            receptions, message = transmit(channel, sender, topic, size, at_s), self._offered[sender].pop(0)
            if isinstance(message, messages.Beacon) and at_s > _SETTLING_S:  # the idle can do with fewer
                receptions = [it for it in receptions if it[0] in self.busy or int(at_s / SLOT_S) % 4 == 0]
            arrivals_s = {receiver: arrives_s for receiver, arrives_s, *_ in receptions}
            self.by_slot[int(at_s / SLOT_S)].append(_Datagram(at_s, sender, topic, message, size + 28, arrivals_s))
            return receptions

        def opening(link: Link, arrival: Arrival) -> Heard | None:
            if known := self._opened.get(arrival.datagram):
                return Heard(known.sender, known.message, arrival.at_s)
            heard = unseal(link, arrival)
            if heard and not isinstance(heard.message, messages.Heartbeat | messages.ReplicaSet):
                self._opened[arrival.datagram] = heard
                if len(self._opened) > 2000:
                    self._opened.clear()
            return heard

        stack.enter_context(patch.object(Link, "_offer", offering))
        stack.enter_context(patch.object(Link, "open", opening))
        stack.enter_context(patch.object(Channel, "transmit", transmitting))

    def between(self, from_s: float, to_s: float) -> Iterator[_Datagram]:
        for slot in range(int(from_s / SLOT_S), int(to_s / SLOT_S) + 1):
            yield from (it for it in self.by_slot.get(slot, ()) if from_s <= it.at_s < to_s)


def _cause(tap: _Tap, frame: events.Frame, slot: int, is_late: bool, before: events.Frame) -> str:
    start_s, place = frame.captured_at - STARTED_AT, (events.plan_id_of(frame.stream), slot)
    due_s = start_s + timing.DEADLINE_S
    sent = [it for it in tap.between(start_s, due_s) if isinstance(it.message, Frame)]
    sent = [it for it in sent if isinstance(it.message, Frame) and (it.message.stream, it.message.slot) == place]
    heard = [it for it in tap.between(start_s + 0.16, due_s - 0.01) if GATEWAY_ID in it.arrivals_s]
    if is_late and not heard:
        return "the gateway was deaf from 160 to 240 ms"
    if before.reference != frame.reference or before.epoch != frame.epoch:
        return "a new plan or reference"
    if not sent:
        return "the head sent no frame"
    if not any(it.arrivals_s.get(GATEWAY_ID, math.inf) < due_s - 0.025 for it in sent):
        return "the gateway had no frame by 225 ms"
    if isinstance(first := sent[0].message, Frame) and first.fragile_end:
        return "it had the frame, with a fragile end"
    return "it had the frame"


def _print_trace(tap: _Tap, frame: events.Frame, slot: int) -> None:
    start_s = frame.captured_at - STARTED_AT
    print(f"slot {slot}, stream {events.plan_id_of(frame.stream) % 997}, reference {frame.reference}")
    for it in tap.between(start_s + 0.09, start_s + 0.26):
        message, got_s = it.message, it.arrivals_s.get(GATEWAY_ID)
        if isinstance(message, Replicate):
            about = f"{message.last_lsn} {[it.slot - slot for it, _ in message.records]}"
        elif isinstance(message, Frame | FrameRequest):
            about = f"{message.stream % 997} {message.slot - slot:+}"
        elif isinstance(message, messages.MemoryAck | messages.SignalsRequest) or it.sender == frame.reference:
            about = f"to {it.topic} {str(message)[:60]}"
        else:
            print("." if got_s else "x", end="")
            continue
        got = f"gateway {1000 * (got_s - start_s):.0f}" if got_s else f"got by {len(it.arrivals_s)}"
        print(f"\n{1000 * (it.at_s - start_s):5.0f} {it.sender:4} {type(message).__name__} {about}: {got} ", end="")
    print()


_tally: Counter[str] = Counter()


def _stand_ins(stack: ExitStack, case: Case, true_s: Callable[[], float]) -> None:
    stack.enter_context(stubs.stubbed_sound([stubs.ScriptedTalker(-math.inf, math.inf, 1)] * case.streams, true_s))
    for owner, name, stand_in in (
        (stubs._ScriptedFinder, "_publish", _seat_talkers),
        (roles, "Head", partial(_Head, case)),
        (sketcher, "sketch", lambda blocks: [bytes(_SKETCH_BYTES)] * len(blocks)),
        (codec, "encode", lambda block, step, target_bytes=_FINE_BYTES: _coded(target_bytes)),
        (Link, "can_lend", False),  # a routine would use the real codec
        (codec, "has_pre_echo", lambda block, coded: False),
    ):
        stack.enter_context(patch.object(owner, name, stand_in))


def run(case: Case, seconds: float, traced: str | None, seed: int) -> tuple[Counter[str], list[float], float]:
    """Returns counts, the talking frames' delays, and the most bytes offered in a second."""
    _tally.clear()
    spec = Room(name="rig", nodes=case.nodes)
    scenario = Scenario(seed=seed, duration_s=10**6, radio=case.radio, room_tables=(spec,))
    got: list[tuple[events.Event, float]] = []
    delays_s: list[float] = []
    last: dict[str, events.Frame] = {}
    peak_bytes = 0
    with ExitStack() as stack:
        tap = _Tap(stack)
        _stand_ins(stack, case, lambda: room.world.now_s)
        room = VirtualRoom(
            scenario,
            spec,
            lambda boot: node.Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files),
            stubs.ZigzagMicrophone,
            lambda event, at: got.append((event, at)),
        )
        for second in range(math.floor(room.world.now_s), round(_SETTLING_S + seconds)):
            room.world.run_until(second + 1)
            counted, datagrams = second >= _SETTLING_S, list(tap.between(second, second + 1))
            peak_bytes = max(peak_bytes, counted * sum(it.size for it in datagrams))
            for it in datagrams:
                kind = type(it.message).__name__
                _tally.update({f"datagrams {kind}": counted, f"bytes {kind}": counted * it.size})
            assert room.gateway
            plan = room.gateway.core._context.plans.newest
            tap.busy = {GATEWAY_ID, *(plan.senders if plan else ())}
            _tally.update(seconds=counted, level=counted * room.gateway.core._context.plans.congestion_level)
            for frame, at in got:
                if not isinstance(frame, events.Frame):
                    continue
                slot = round((room.gateway.core._context.time.room_s(frame.captured_at) - frame_start_s(0)) / SLOT_S)
                before, last[frame.stream] = last.get(frame.stream), frame
                planned = plan and any(group.stream == events.plan_id_of(frame.stream) for group in plan.groups)
                if (
                    counted
                    and before
                    and plan
                    and planned
                    and _talks(case, plan, events.plan_id_of(frame.stream), slot)
                ):
                    delays_s.append(at - frame.captured_at)
                    if (is_late := delays_s[-1] > timing.DEADLINE_S) or frame.degraded:
                        cause = f"{'late' if is_late else 'degraded'}: {_cause(tap, frame, slot, is_late, before)}"
                        _tally.update([cause])
                        if traced and traced in cause:
                            print(cause)
                            _print_trace(tap, frame, slot)
            got.clear()
            for old in [old for old in tap.by_slot if old < (second - 5) / SLOT_S]:
                del tap.by_slot[old]
    return _tally.copy(), delays_s, peak_bytes


def report(name: str, runs: list[tuple[Counter[str], list[float], float]]) -> None:
    tally, delays_s = sum((it[0] for it in runs), Counter()), np.concatenate([it[1] for it in runs])

    def of(prefix: str) -> dict[str, int]:
        return {key.removeprefix(prefix): count for key, count in tally.most_common() if key.startswith(prefix)}

    late, degraded = (100 * sum(of(kind).values()) / len(delays_s) for kind in ("late: ", "degraded: "))
    median_ms, p99_ms = 1000 * np.percentile(delays_s, [50, 99])
    seconds = tally["seconds"]
    print(
        f"{name}: {len(delays_s)} frames, {late:.3f}% late, {degraded:.3f}% degraded on time, "
        f"delay {median_ms:.0f} / {p99_ms:.0f} ms, {tally['channels'] / tally['windows']:.1f} channels "
        f"({100 * tally['thin'] / tally['windows']:.2f}% under 8), "
        f"{sum(of('bytes ').values()) / 125 / seconds:.0f} kbps (peak {max(it[2] for it in runs) / 125:.0f}), "
        f"{sum(of('datagrams ').values()) / seconds:.0f} datagrams/s, congestion level {tally['level'] / seconds:.2f}"
    )
    for kind in ("late: ", "degraded: "):
        for cause, count in of(kind).items():
            print(f"  {count:5} {kind}{cause}")
    kinds = list(of("datagrams ").items())[:10]
    print(
        "  "
        + ", ".join(
            f"{kind} {n / seconds:.0f}/s {tally[f'bytes {kind}'] / 125 / seconds:.0f} kbps" for kind, n in kinds
        )
    )


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("cases", nargs="+", choices=CASES)
    cli.add_argument("--seconds", type=float, default=120)
    cli.add_argument("--first-seed", type=int, default=1)
    cli.add_argument("--seeds", type=int, default=4)
    cli.add_argument("--jobs", type=int, default=4)
    cli.add_argument("--trace", help="print the datagrams around each frame whose cause has these words")
    args = cli.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        seeds = range(args.first_seed, args.first_seed + args.seeds)
        results = {name: pool.map(partial(run, CASES[name], args.seconds, args.trace), seeds) for name in args.cases}
        for name, runs in results.items():
            report(name, list(runs))
