"""One training example: a room's recordings, its tracks as heads would be told them, and the truth about each frame.

An example is a folder of arrays that are read on demand, so that a worker can cycle through many.
"""

import pickle
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from scipy import fft

from micmesh.common import RATE_HZ, to_pcm16
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, Floats, Samples
from micmesh.lab.scene import Scene

_IMAGE_SCALE = 256  # images are stored as half floats, and this keeps them out of the subnormal range


class Track(NamedTuple):
    """What a head knows of one stream at one time, and whose stream it really is."""

    stream: int
    talker: int | None  # None for a ghost
    nodes: tuple[int, ...]  # the reference first
    paths: dict[int, tuple[float, float]]  # by node: the direct path's delay in samples, and its strength
    moves: int  # changes when the talker turns up somewhere else
    is_spare: bool = False  # another stream has taken over its talker


@dataclass(frozen=True)
class Energies:
    """Sums of squares in each frame, from 100 Hz to 7 kHz, at each node's first microphone."""

    image: Floats  # (talker, node, frame)
    noise: Floats  # (talker, node, frame): of everything but that talker
    in_turn: NDArray[np.bool_]  # (talker, frame)

    @classmethod
    def of(cls, scene: Scene) -> Self:
        nodes, talkers = range(scene.room.nodes), range(scene.room.talkers)
        recorded = [_frames(_in_band(scene.mic(node, 0, scene.samples))) for node in nodes]
        image, noise = np.empty((2, len(talkers), len(nodes), len(recorded[0])), np.float32)
        for talker in talkers:
            for node in nodes:
                own = _frames(_in_band(scene.image(talker, node, 0, scene.samples)))
                image[talker, node], noise[talker, node] = np.vecdot(own, own), np.square(recorded[node] - own).sum(1)
        return cls(image, noise, np.array([_frames(scene.in_turn(t, 0, scene.samples)).any(1) for t in talkers]))


class Example:
    def __init__(self, folder: Path) -> None:
        self._pcm = np.load(folder / "microphones.npy", mmap_mode="r")  # (node, microphone, sample)
        self._images = np.load(folder / "images.npy", mmap_mode="r")  # (pair, sample)
        self.energies: Energies
        self.tracks: dict[int, list[Track]]  # by the slot from which they hold
        self.energies, self.tracks, pairs = pickle.loads((folder / "truth.pickle").read_bytes())
        self._pairs = {pair: row for row, pair in enumerate(pairs)}
        self.nodes, self.microphones, samples = self._pcm.shape
        self.slots = samples // BLOCK
        self.has_tracks = bool(pairs)

    @staticmethod
    def is_in(folder: Path) -> bool:
        return (folder / "truth.pickle").exists()

    @staticmethod
    def write(folder: Path, scene: Scene, energies: Energies, tracks: dict[int, list[Track]]) -> None:
        pairs = sorted({(t.talker, t.nodes[0]) for each in tracks.values() for t in each if t.talker is not None})
        images = [scene.image(talker, node, 0, scene.samples) * _IMAGE_SCALE for talker, node in pairs]
        pcm = [to_pcm16(scene.recorded(node, 0, scene.samples)) for node in range(scene.room.nodes)]
        folder.mkdir(parents=True, exist_ok=True)
        np.save(folder / "images.npy", np.array(images, np.float16))
        np.save(folder / "microphones.npy", np.array(pcm))
        (folder / "truth.pickle").write_bytes(pickle.dumps((energies, tracks, pairs)))

    def block(self, node: int, microphone: int, slot: int) -> Samples:
        return np.asarray(self._pcm[node, microphone, slot * BLOCK : (slot + 1) * BLOCK] * np.float32(2**-15))

    def image_window(self, talker: int | None, node: int, slot: int) -> Samples:
        """The talker's image at a reference, over this slot and the one before."""
        if talker is None:
            return np.zeros(2 * BLOCK, np.float32)
        stored = self._images[self._pairs[talker, node], (slot - 1) * BLOCK : (slot + 1) * BLOCK]
        return np.asarray(stored.astype(np.float32) / _IMAGE_SCALE)


def _in_band(samples: Samples) -> Samples:
    spectrum = fft.rfft(samples)
    hz = fft.rfftfreq(len(samples), 1 / RATE_HZ)
    spectrum *= np.clip((hz - 75) / 50, 0, 1) * np.clip((7025 - hz) / 50, 0, 1)
    return np.asarray(fft.irfft(spectrum, len(samples)), np.float32)


def _frames(samples: NDArray[np.generic]) -> NDArray[np.float32]:
    count = (len(samples) - FRAME_OFFSET) // BLOCK
    return samples[FRAME_OFFSET : FRAME_OFFSET + count * BLOCK].reshape(count, BLOCK)  # type: ignore[return-value]
