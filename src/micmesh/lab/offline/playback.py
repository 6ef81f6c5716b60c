"""Plays aligned recordings to a mesh on virtual time, a node for each, and writes what it makes of each talker.

A live mesh needs some seconds of a talker to find and learn them. So it first rehearses on the beginning, and only
what it makes of the second playing is kept.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from micmesh.dsp.primitives.units import RATE_HZ, Samples
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.events import Event, Frame
from micmesh.lab import scenario as scenarios
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.equipment import Boot, SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.offline.alignment import Alignment
from micmesh.lab.offline.recordings import Recording
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings

REHEARSAL_S = 90
_PERFECT_RADIO = {"kbps": 1e6, "loss": 0, "delay_ms": 1, "jitter_ms": 0}
_TAIL_S = 0.5


@dataclass
class Voice:
    """One stream, as 16-bit samples in a file that spans the whole programme."""

    samples: np.memmap
    first_sample: int  # of its seq 0
    references: Counter[int] = field(default_factory=Counter)  # frames with sound, by recording
    first_sound: float = math.inf


class Programme:
    """The rehearsal, then all from the first device's start to the last one's end, as one recording."""

    def __init__(self, recordings: Sequence[Recording], alignment: Alignment, rehearsal_s: float = REHEARSAL_S) -> None:
        self.recordings = recordings
        self._alignment = alignment
        ends = [alignment.common(index, len(recording)) for index, recording in enumerate(recordings)]
        self.begins = round(min(alignment.common(index, 0) for index in range(len(recordings))))  # in common time
        self.length = round(max(ends)) - self.begins
        self.rehearsal = round(min(rehearsal_s * RATE_HZ, *ends))
        self.duration_s = (self.rehearsal + self.length) / RATE_HZ + _TAIL_S

    def recorded(self, node: int, start: int, stop: int) -> Samples:
        if start < self.rehearsal < stop:
            return np.hstack([self.recorded(node, start, self.rehearsal), self.recorded(node, self.rehearsal, stop)])
        common = start if start < self.rehearsal else start - self.rehearsal + self.begins
        return self._alignment.read(self.recordings, node, common, stop - start)


def play(
    programme: Programme, settings: NodeSettings, scratch: Path, advance: Callable[[float], object]
) -> list[Voice]:
    """The streams that had sound, in the order in which they first did. `advance` gets shares of the work."""
    room = {"nodes": len(programme.recordings), "drift_ppm": 0, "wander_ppm": 0}
    scenario = scenarios.parse({"duration_s": programme.duration_s, "radio": _PERFECT_RADIO, "room": [room]})
    voices: dict[str, Voice] = {}

    def make_node(boot: Boot) -> Node:
        return Node(boot.me, boot.key, boot.random, settings, boot.files)

    def make_microphone(node: int, clock: Clock) -> SoundCard:
        return SoundCard(LabMicrophone(programme, node, clock, scenario.duration_s))

    def receive(event: Event, _: float) -> None:
        if not isinstance(event, Frame):
            return
        if event.stream not in voices:
            samples = np.memmap(scratch / f"{event.stream}.pcm", np.int16, "w+", shape=programme.length)
            first_sample = round((event.captured_at - STARTED_AT) * RATE_HZ) - programme.rehearsal
            voices[event.stream] = Voice(samples, first_sample)
        _place(event, voices[event.stream])

    rig = VirtualRoom(scenario, scenario.rooms[0], make_node, make_microphone, receive, trained_net())
    seconds = math.floor(scenario.duration_s)
    with threadpool_limits(1):
        for second in range(1, seconds + 1):
            rig.world.run_until(second)
            advance(1 / seconds)
        rig.run()
    return sorted((voice for voice in voices.values() if voice.references), key=lambda voice: voice.first_sound)


def _place(frame: Frame, voice: Voice) -> None:
    start = voice.first_sample + frame.seq * frame.samples
    first, stop = max(start, 0), min(start + frame.samples, len(voice.samples))
    if frame.audio and first < stop:
        voice.samples[first:stop] = np.frombuffer(frame.audio, "<i2")[first - start : stop - start]
        voice.references[frame.reference] += 1
        voice.first_sound = min(voice.first_sound, first)
