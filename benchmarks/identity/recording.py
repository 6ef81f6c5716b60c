"""Runs a room on virtual time, and keeps what `Talkers` was told, with who was really in each track's sound."""

import tempfile
from collections import defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np
from scipy import signal

from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, SLOT_S, Floats
from micmesh.dsp.tracking.places import TrackNews
from micmesh.lab import scenario as scenarios
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.run import run_virtual
from micmesh.lab.simulator.timeline import Timeline
from micmesh.node.head.emitter import Emitter
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings

_PIECE_FRAMES, _REACH = 4, 600
_LEAST_SHARE = 0.3  # of a piece's energy, that a talker's image must explain


class Recording(NamedTuple):
    """A frame counts from the start of the run's sound. A slot is of room time."""

    told: list[tuple[int, TrackNews | tuple[int, Segment]]]  # each with the frame in which it was told
    first_slot: int  # that of frame 0
    energies: Floats  # (talker, frame): 1 on average in their turns, and 0 outside them
    carried: dict[int, np.ndarray]  # by track, (talker, frame): whether they are most of its filtered sound

    def talker_in(self, track: int, segment: Segment) -> int | None:
        frames = slice(segment.first_slot - self.first_slot, segment.last_slot - self.first_slot + 1)
        counts = self.carried[track][:, frames].sum(axis=1) if track in self.carried else np.zeros(1)
        return int(counts.argmax()) if counts.any() else None


def record(file: Path, speech: Path | None, noises: Path | None) -> Recording:
    """The scenario must have one room, and no fault that replaces its coordinator."""
    scenario, timelines, told, first_slots = scenarios.load(file), [], {}, []
    pieces: dict[tuple[int, int], tuple[int, Floats]] = {}  # by track and piece: the reference, and the sound

    def now() -> float:
        return timelines[0].now_s / SLOT_S

    def keep_sound(emitter: Emitter, _: object, slot: int, estimates: Any, __: bool) -> None:
        for group in (it for it in emitter._assignment.emits if estimates[it.track].active > 0.5):
            blank = group.reference, np.zeros((_PIECE_FRAMES, BLOCK), np.float32)
            _, sound = pieces.setdefault((group.track, slot // _PIECE_FRAMES), blank)
            sound[slot % _PIECE_FRAMES] = estimates[group.track].voice

    scenes = render(scenario, speech, noises=noises)
    with ExitStack() as taps, tempfile.TemporaryDirectory() as folder:
        for tap in (
            _tap(Timeline, "run_until", lambda timeline, _: timelines.append(timeline)),
            _tap(Head, "hear", lambda _, slot, __: first_slots.append(slot + 1 - now())),
            _tap(Emitter, "deliver", keep_sound),
            _tap(Talkers, "follow", lambda _, news: told.setdefault(news.slot, (int(now()), news))),
            _tap(Talkers, "hear", lambda _, track, it: told.setdefault((track, it[0]), (int(now()), (track, it)))),
        ):
            taps.enter_context(tap)
        run_virtual(Job(scenario, scenes, NodeSettings(), Path(folder) / "run"))
    scene, first_slot = Scene.load(*scenes.values()), float(np.quantile(first_slots, 0.9))
    energies = _energies(scene)
    return Recording([*told.values()], round(first_slot), energies, _carried(scene, pieces, first_slot, energies))


def _tap(owner: type, name: str, listener: Callable[..., object]) -> AbstractContextManager[object]:
    method = getattr(owner, name)
    return patch.object(owner, name, lambda *arguments: (listener(*arguments), method(*arguments))[1])


def _energies(scene: Scene) -> Floats:
    stop, rows = scene.samples // BLOCK * BLOCK, []
    for talker in range(scene.room.talkers):
        in_turn = scene.in_turn(talker, 0, stop)[BLOCK // 2 :: BLOCK]
        energies = np.square(scene.dry(talker, 0, stop)).reshape(-1, BLOCK).sum(axis=1) + 1e-12
        rows.append(in_turn * energies * in_turn.sum() / (energies @ in_turn + 1e-20))
    return np.array(rows)


def _carried(
    scene: Scene, pieces: dict[tuple[int, int], tuple[int, Floats]], first_slot: float, energies: Floats
) -> dict[int, np.ndarray]:
    carried = defaultdict[int, np.ndarray](lambda: np.zeros(energies.shape, bool))
    for talker in range(len(energies)):
        for (track, piece), (reference, frames) in sorted(pieces.items()):
            frame, sound = _PIECE_FRAMES * piece - first_slot, frames.ravel()
            span, start = slice(max(round(frame) - 1, 0), round(frame) + _PIECE_FRAMES + 1), int(BLOCK * frame)
            if energies[talker, span].any():
                image = scene.image(
                    talker, reference, start + FRAME_OFFSET - _REACH, start + FRAME_OFFSET + len(sound) + _REACH
                )
                products = signal.correlate(image, sound, "valid", "fft").clip(min=0)
                powers = signal.correlate(image**2, (sound != 0) * 1.0, "valid", "fft")
                explained = np.max(products**2 / (powers + 1e-4 * powers.max() + 1e-20))
                carried[track][talker, span] |= explained > _LEAST_SHARE * (sound @ sound)
    return dict(carried)
