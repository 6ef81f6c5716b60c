"""A node's part in a check-up: it stamps the gateway's probes, plays its share of a room's load, and meters its sound.

The meter is the one thing that sees sound ahead of the listening gate. It keeps no samples, gives three whole numbers
for a whole check-up, and gives none if the room was muted at any time in it. The load is zeros.
"""

import math
from collections import deque
from collections.abc import Sequence
from functools import partial
from typing import Protocol

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Topic
from micmesh.protocol.messages.checkup import (
    LEAST_LEVEL_DB,
    MOST_STAMPS,
    REPLY_PADDING_BYTES,
    Checkup,
    NodeFacts,
    Probe,
    ProbeReply,
    SoundSummary,
)
from micmesh.protocol.send_schedule import BATCH_SLOTS, sketch_offset
from micmesh.protocol.station import Capture, Input
from micmesh.protocol.timesync.timekeeper import Timekeeper

_ORDER_LASTS_S = 6.0
_LEAST_METERED_S = 8.0  # so that no gateway can follow speech by asking often
_QUIET_PERCENTILE, _LOUD_PERCENTILE = 10, 95
_UNLOADED_SLOTS = 16  # between replies, when a meeting is the load
_TURN_S, _FRAMES_AT_S, _FRAMES_A_HEAD = 0.0008, 0.045, 4  # as in a full room's send schedule


class _Gate(Protocol):
    @property
    def meeting(self) -> str | None: ...
    @property
    def listens_since_s(self) -> float | None: ...


class _Meter:
    def __init__(self) -> None:
        self.samples = self.gaps = 0
        self._next_sample: int | None = None
        self._blocks: list[tuple[float, float]] | None = []  # the power and the peak of each
        self._energy = self._peak = 0.0
        self._filled = 0

    def forbid_levels(self) -> None:
        self._blocks = None

    def hear(self, capture: Capture) -> None:
        sound = capture.samples[0]
        self.gaps += self._next_sample not in (None, capture.first_sample)
        self.samples, self._next_sample = self.samples + len(sound), capture.first_sample + len(sound)
        while self._blocks is not None and len(sound):
            part, sound = np.split(sound, [BLOCK - self._filled])
            self._energy, self._peak = self._energy + float(part @ part), max(self._peak, float(np.abs(part).max()))
            self._filled += len(part)
            if self._filled == BLOCK:
                self._blocks.append((self._energy / BLOCK, self._peak))
                self._energy, self._peak, self._filled = 0.0, 0.0, 0

    def sum_up(self) -> SoundSummary | None:
        """Only once."""
        blocks, self._blocks = self._blocks, None
        if not blocks or len(blocks) * SLOT_S < _LEAST_METERED_S:
            return None
        powers, peaks = np.transpose(blocks)
        three = np.array([*np.percentile(powers, [_QUIET_PERCENTILE, _LOUD_PERCENTILE]), peaks.max() ** 2])
        return SoundSummary(*(round(10 * math.log10(it)) for it in three.clip(10 ** (LEAST_LEVEL_DB / 10), 1)))


class Examinee:
    def __init__(self, link: Link, time: Timekeeper, gate: _Gate) -> None:
        self.order: Checkup | None = None  # while there is one, the node must call `step`
        self.is_bridged = False  # its device sends sound only while the room listens
        self._link = link
        self._time = time
        self._gate = gate
        self._lives = link.boot % 2**16
        self._ordered_at_s = -math.inf
        self._begin(0.0)

    def _begin(self, at_s: float) -> None:
        self._began_s, self._due_s, self._stepped_from_s = at_s, -math.inf, math.inf
        self._lives = (self._lives + 1) % 2**16
        self._replies = self._probes = 0
        self._stamps = deque[tuple[int, int]](maxlen=MOST_STAMPS // 2)
        self._meter = _Meter()
        self._sound: SoundSummary | None = None
        self._is_asked = False

    def receive(self, heard: Heard) -> None:
        match heard.message:
            case Checkup() as order:
                if self.order is None or self.order.id != order.id:
                    self._begin(heard.at_s)
                self.order, self._ordered_at_s, self._is_asked = order, heard.at_s, self._link.me in order.asked
                if not order.wants_levels:
                    self._meter.forbid_levels()
                self._link.listen(self, lazy=[Topic.PROBES, *[Topic.PROBE_REPLIES] * (self._link.me in order.heads)])
            case Probe(number) if self.order:
                self._probes += 1
                self._stamps.append((number, self._elapsed_us(heard.at_s)))

    def step(self, now_s: float, inputs: Sequence[Input]) -> float:
        """Returns when to step again."""
        if (order := self.order) is None or abs(now_s - self._ordered_at_s) > _ORDER_LASTS_S:
            self.order, self._meter, self._sound = None, _Meter(), None
            self._link.listen(self)
            return math.inf
        is_listening = self._gate.listens_since_s is not None
        if self._gate.meeting and not is_listening:
            self._meter.forbid_levels()
        self._stepped_from_s = min(self._stepped_from_s, now_s)
        for capture in (it for it in inputs if isinstance(it, Capture)):
            self._meter.hear(capture)
        if self._is_asked:
            self._tell_the_facts(order, now_s)
        if now_s >= self._due_s:
            self._reply(order, now_s, plays_load=bool(order.heads) and not is_listening)
        return self._due_s

    def _reply(self, order: Checkup, now_s: float, *, plays_load: bool) -> None:
        """Under load every second reply is large, so that the gateway can tell the link's rate."""
        me = self._link.me
        count, slots, offset_s = 1, BATCH_SLOTS if plays_load else _UNLOADED_SLOTS, sketch_offset(me)[1]
        if plays_load and me in order.heads:
            count, slots, offset_s = _FRAMES_A_HEAD, 1, _FRAMES_AT_S
        elif plays_load and me in order.members:
            slots, offset_s = 1, _TURN_S * order.members.index(me)
        for _ in range(count):
            padding = bytes(REPLY_PADDING_BYTES * (plays_load and self._replies % 2))
            reply = partial(self._compose, order.id, self._replies, tuple(self._stamps), padding)
            self._link.send_stamped(Topic.PROBE_REPLIES, reply, now_s)
            self._replies += 1
            self._stamps.clear()
        every_s = slots * SLOT_S
        wait_s = (me % slots * SLOT_S + offset_s - self._time.room_s(now_s) - SLOT_S / 2) % every_s
        self._due_s = now_s + SLOT_S / 2 + wait_s

    def _compose(
        self, checkup: int, number: int, stamps: tuple[tuple[int, int], ...], padding: bytes, at_s: float
    ) -> ProbeReply:
        return ProbeReply(checkup, self._lives, number, self._elapsed_us(at_s), self._probes, stamps, padding)

    def _elapsed_us(self, at_s: float) -> int:
        return round(1e6 * (at_s - self._began_s))

    def _tell_the_facts(self, order: Checkup, now_s: float) -> None:
        self._is_asked = False
        if order.is_ending:
            self._sound = self._sound or self._meter.sum_up()
        it, meter = self._time.standing.hardware, self._meter
        hardware = it.handicap, float(it.slowness), it.on_wifi, it.on_battery, it.has_microphone
        percent = min(round(100 * meter.samples / RATE_HZ / max(now_s - self._stepped_from_s, SLOT_S)), 100)
        since_s = self._gate.listens_since_s
        could_record = not self.is_bridged or (since_s is not None and since_s < self._began_s)
        sound = percent if could_record else None, meter.gaps, self._sound
        self._link.send(Topic.REPORTS, NodeFacts(order.id, *hardware, order.is_ending, *sound, self.is_bridged))
