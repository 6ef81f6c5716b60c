"""A rendered room, reduced to its nodes' sketches and the truth that a tracker is scored against: some 12 MB."""

import shutil
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Self

import numpy as np
import soxr
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import signal

from micmesh.common import InputError
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S, Floats, Samples
from micmesh.dsp.tracking.sketch import SKETCH_BYTES, sketch
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Scenario, random_for
from micmesh.lab.scene import Scene
from micmesh.protocol.send_schedule import BATCH_SLOTS

_DRY_DELAYS = (100, 400, 700)  # samples: a voice is sketched as it reaches near nodes, far ones, and by loudspeaker
_JUDGED_BAND = signal.butter(2, (100, 7000), "bandpass", fs=RATE_HZ, output="sos").astype(np.float32)
_OVERSAMPLING = 4
_STRETCH_SLOTS = 192  # few enough that the scene keeps every talker's emissions from node to node


@dataclass(frozen=True)
class SketchedRoom:
    sketches: NDArray[np.uint8]  # (slot, node, byte)
    arrived: NDArray[np.bool_]  # (slot, node)
    dry_sketches: NDArray[np.uint8]  # (slot, delay and talker, byte)
    in_turn: NDArray[np.bool_]  # (slot, talker)
    amplified: NDArray[np.bool_]  # (slot, talker): holds the loudspeakers' microphone
    images: Floats  # (slot, talker, node): the energy of the talker's image
    rests: Floats  # (slot, talker, node): the energy of all else
    mouths_m: Floats  # (slot, talker, xyz)
    nodes_m: Floats  # (node, xyz)
    capture_delays: Floats  # (node), in samples
    is_desk: NDArray[np.bool_]  # (node)
    readers: NDArray[np.str_]  # (talker)

    @classmethod
    def load(cls, file: Path) -> Self:
        with np.load(file) as arrays:
            return cls(**arrays)

    def save(self, file: Path) -> None:
        unfinished = file.with_suffix(".unfinished")
        with unfinished.open("wb") as out:
            np.savez(out, **{field.name: getattr(self, field.name) for field in fields(self)})
        unfinished.rename(file)


def record(scenario: Scenario, speech: Path | None, noises: Path | None) -> SketchedRoom:
    """Renders a scenario's first room, sketches it with imperfect clocks and a lossy radio, and deletes the sound."""
    room = scenario.rooms[0]
    if room.recording is not None or not room.talkers:
        raise InputError(f"room {room.name}: only a simulated room with talkers has a truth to replay against")
    folder = render(scenario, speech, only={room.name}, noises=noises)[room.name]
    try:
        scene = Scene.load(folder)
        images, rests = _energies(scene, scene.samples // BLOCK)
        return sketch_scene(scene, images, rests, scenario.radio.loss, random_for(scenario.seed, "sketches"))
    finally:
        shutil.rmtree(folder)


def sketch_scene(scene: Scene, images: Floats, rests: Floats, loss: float, random: Generator) -> SketchedRoom:
    slots, nodes, talkers = len(images), range(scene.room.nodes), range(scene.room.talkers)
    stop = slots * BLOCK
    capture_delays = random.uniform(0, scene.room.capture_delay_ms * RATE_HZ / 1000, len(nodes))
    offsets = _clock_errors(slots, len(nodes), random) - capture_delays
    amplified = np.zeros((slots, len(talkers)), bool)
    for part in filter(None, (turn.amplified_part for turn in scene.turns)):
        amplified[round(part.start / BLOCK) : round(part.stop / BLOCK), part.talker] = True
    sketches = [_sketch(scene.mic(node, 0, stop), offsets[:, node]) for node in nodes]
    dry = [
        _sketch(scene.dry(talker, -delay, stop - delay), np.zeros(slots)) for delay in _DRY_DELAYS for talker in talkers
    ]
    return SketchedRoom(
        sketches=np.stack(sketches, axis=1),
        arrived=_arrivals(slots, len(nodes), loss, random),
        dry_sketches=np.stack(dry, axis=1),
        in_turn=np.stack([scene.in_turn(talker, 0, stop)[BLOCK // 2 :: BLOCK] for talker in talkers], axis=1),
        amplified=amplified,
        images=images,
        rests=rests,
        mouths_m=np.stack([scene.mouth_m(talker, SLOT_S * (np.arange(slots) + 0.5)) for talker in talkers], axis=1),
        nodes_m=np.array(scene.layout.nodes_m),
        capture_delays=capture_delays,
        is_desk=np.array([node == scene.truth.desk_node for node in nodes]),
        readers=np.array(scene.truth.readers),
    )


def _sketch(sound: Samples, offsets: Floats) -> NDArray[np.uint8]:
    """(slot, byte), from blocks that each start `offsets` samples late."""
    starts = np.round(_OVERSAMPLING * (BLOCK * np.arange(len(offsets)) + offsets)).astype(int)
    fine = soxr.resample(sound, 1, _OVERSAMPLING, quality="LQ")
    blocks = fine.take(starts[:, None] + _OVERSAMPLING * np.arange(BLOCK), mode="clip")
    return np.frombuffer(b"".join(sketch(blocks)), np.uint8).reshape(-1, SKETCH_BYTES)


def _clock_errors(slots: int, nodes: int, random: Generator) -> Floats:
    """(slot, node), in samples: a lasting error, a slow wander, and a start that takes some seconds to settle."""
    times_s = SLOT_S * np.arange(slots)[:, None]
    lasting, wander, start = random.standard_t(4, (3, nodes)) * random.uniform(0.3, np.array([[1.5], [1.5], [6]]))
    cycles = times_s / random.uniform(30, 120, nodes) + random.random(nodes)
    errors: Floats = lasting + wander * np.sin(2 * np.pi * cycles) + start * np.exp(-times_s / 5)
    return errors


def _arrivals(slots: int, nodes: int, loss: float, random: Generator) -> NDArray[np.bool_]:
    """Sketches are lost a batch at a time, and nodes join in the first two seconds."""
    slot, node = np.ogrid[:slots, :nodes]
    kept = random.random((slots // BATCH_SLOTS + 2, nodes)) >= loss
    return np.asarray(kept[(slot + node % BATCH_SLOTS) // BATCH_SLOTS, node] & (slot > random.uniform(12, 30, nodes)))


def _energies(scene: Scene, slots: int) -> tuple[Floats, Floats]:
    images, rests = np.zeros((2, slots, scene.room.talkers, scene.room.nodes), np.float32)
    for first in range(0, slots, _STRETCH_SLOTS):
        stretch = slice(first, min(first + _STRETCH_SLOTS, slots))
        span = stretch.start * BLOCK, stretch.stop * BLOCK
        for node in range(scene.room.nodes):
            heard = _in_band(scene.mic(node, *span))
            for talker in range(scene.room.talkers):
                image = _in_band(scene.image(talker, node, *span))
                images[stretch, talker, node] = np.square(image).sum(axis=1)
                rests[stretch, talker, node] = np.square(heard - image).sum(axis=1)
    return images, rests


def _in_band(sound: Samples) -> Samples:
    """(slot, sample). Most talkers are silent, and filtering their zeros would be most of the work."""
    return np.asarray(signal.sosfilt(_JUDGED_BAND, sound) if sound.any() else sound).reshape(-1, BLOCK)
