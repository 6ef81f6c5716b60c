"""Runs a room offline, and keeps what `Talkers` was told, with how each track's sound would score."""

import random
import shutil
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np

from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.network import FILTERED, PASSTHROUGH, SILENCE
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, Floats
from micmesh.dsp.tracking.places import TrackNews
from micmesh.lab import scenario as scenarios
from micmesh.lab.check.signals import in_band
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.scene import Scene
from micmesh.lab.training.filter.solo import SoloGuard
from micmesh.offline.stages import Stages

_KINDS = [
    *("board", "workshop", "panel", "board", "keynote", "workshop", "board", "panel", "board", "workshop"),
    *("board", "reception", "board", "workshop", "panel", "board", "keynote", "workshop", "panel", "workshop"),
]
_CROWD = 14  # talkers, in the last of those


class Recording(NamedTuple):
    """Arrays end in the frame. Energies and products are at a track's reference, and only in the talker's turns."""

    has_loudspeakers: bool
    told: list[tuple[int, TrackNews | tuple[int, Segment]]]  # each with the frame in which it was told
    rows: dict[int, int]  # by track
    in_turn: np.ndarray  # (talker)
    is_speech: np.ndarray  # (talker): in a turn, and not a pause
    best_snrs: Floats  # (talker): of all references
    active: Floats  # (track); NaN while it was not filtered
    options: np.ndarray  # (track): what its guard chose
    energies: Floats  # (option, track)
    products: Floats  # (option, track, talker): with the talker's image
    images: Floats  # (track, talker): its energy
    is_audible: np.ndarray  # (track, talker)


def scenario_of(seed: int) -> scenarios.Scenario:
    """A room of the real day, but with more changes of seat, and a quarter with `equal_voices`."""
    choices, kind = random.Random(7 * seed + 1), _KINDS[seed % len(_KINDS)]
    table = tomllib.loads(draw.scenario(kind, seed, real=True))
    (room,) = table["room"]
    room |= {"mics_per_node": 1} | ({"talkers": _CROWD} if seed % len(_KINDS) == len(_KINDS) - 1 else {})
    if "changes" not in room and room.get("pa", "none") == "none" and kind != "keynote" and choices.random() < 0.75:
        seated = sorted({*range(room["talkers"])} - {walk["talker"] for walk in room["walks"]})
        (one, other), at_s = choices.sample(seated, 2), choices.randint(30, 80)
        swap = {"talker": one, "at_s": at_s, "do": "swap", "seat_of": other}
        leave = {"talker": other, "at_s": at_s - 8, "do": "leave"}
        room["changes"] = choices.choice([[swap], [leave, swap | {"do": "arrive"}]])
    room["equal_voices"] = choices.random() < 0.25
    return scenarios.parse(table)


def record(seed: int, speech: Path | None, noises: Path | None) -> Recording:
    (folder,) = render(scenario_of(seed), speech, noises=noises).values()
    scene, stages, told = Scene.load(folder), Stages(caution=1), []
    frames = defaultdict[int, dict[int, tuple[int, int, Estimate]]](dict)  # by track and frame
    guards, talkers = defaultdict[int, SoloGuard](lambda: SoloGuard(1)), stages._talkers

    def tap(name: str) -> Any:
        method = getattr(talkers, name)
        return lambda *it: (told.append((stages._slot, it if it[1:] else it[0])), method(*it))

    def keep(_: object, estimates: dict[int, Estimate]) -> None:
        for group in stages._groups:
            if (estimate := estimates[group.track]).reference is not None:
                decision = guards[group.track].decide(estimate)
                is_muted = decision.samples is None or decision.is_degraded
                option = SILENCE if is_muted else FILTERED if decision.filtered else PASSTHROUGH
                frames[group.track][stages._slot - 2] = group.reference, option, estimate

    microphones = [scene.recorded(node, 0, scene.samples) for node in range(scene.room.nodes)]
    with patch.multiple(talkers, follow=tap("follow"), hear=tap("hear")), patch.object(stages.filter, "frames", keep):
        for start in range(0, scene.samples - BLOCK + 1, BLOCK):
            stages.push([sound[:, start : start + BLOCK] for sound in microphones])
    recording = _judged(scene, told, frames)
    shutil.rmtree(folder)
    return recording


def _judged(scene: Scene, told: Any, frames: dict[int, dict[int, tuple[int, int, Estimate]]]) -> Recording:
    count, talkers = scene.samples // BLOCK, range(scene.room.talkers)
    span, shape = (FRAME_OFFSET, FRAME_OFFSET + count * BLOCK), (len(frames), count)
    references, options, active = np.full(shape, -1), np.full(shape, SILENCE), np.full(shape, np.nan)
    voices = np.zeros((*shape, BLOCK), np.float32)
    for row, its in enumerate(frames.values()):
        for frame, (reference, option, estimate) in its.items():
            references[row, frame], options[row, frame] = reference, option
            active[row, frame], voices[row, frame] = estimate.active, estimate.voice
    voices = in_band(voices.reshape(len(frames), -1)).reshape(voices.shape)
    in_turn = np.array([scene.in_turn(talker, *span)[BLOCK // 2 :: BLOCK] for talker in talkers])
    dry = np.array([np.square(scene.dry(talker, *span)).reshape(-1, BLOCK).sum(axis=1) for talker in talkers])
    mics = {
        node: in_band(scene.mic(node, *span)).reshape(-1, BLOCK) for node in set(references[references >= 0].tolist())
    }
    energies, products = np.zeros((3, *shape), "f4"), np.zeros((3, len(frames), len(talkers), count), "f4")
    images, is_audible, best_snrs = products[0].copy(), products[0] > 0, np.zeros(in_turn.shape)
    energies[FILTERED] = np.vecdot(voices, voices)
    for talker in talkers:
        for node, mic in mics.items():
            image = in_band(scene.image(talker, node, *span)).reshape(-1, BLOCK) * in_turn[talker, :, None]
            (rows, at), energy = np.nonzero(references == node), np.vecdot(image, image)
            best_snrs[talker] = np.maximum(best_snrs[talker], energy / (np.vecdot(mic - image, mic - image) + 1e-20))
            energies[PASSTHROUGH, rows, at], images[rows, talker, at] = np.vecdot(mic, mic)[at], energy[at]
            products[PASSTHROUGH, rows, talker, at] = np.vecdot(mic, image)[at]
            products[FILTERED, rows, talker, at] = np.vecdot(voices[rows, at], image[at])
            is_audible[rows, talker, at] = energy[at] * in_turn[talker].sum() > 0.01 * energy.sum()
    is_speech = dry * in_turn.sum(axis=1, keepdims=True) > 0.05 * dry.sum(axis=1, keepdims=True)
    by_track, is_amplified = {track: row for row, track in enumerate(frames)}, scene.room.pa != "none"
    return Recording(
        is_amplified,
        told,
        by_track,
        in_turn,
        is_speech,
        best_snrs,
        active,
        options,
        energies,
        products,
        images,
        is_audible,
    )
