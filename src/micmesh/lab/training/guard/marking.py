"""Marks a guard's estimates against the truth, so that the outcome of any verdict can be worked out afterwards.

The DCT is orthonormal, so if a verdict takes g times what the filter removed (r) from a band whose true noise is n,
the error left in that band is nn - 2 g nr + g^2 rr.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy.fft import dct
from scipy.signal import butter, sosfiltfilt

from micmesh.dsp.guard.features import Observer, band_sums
from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats
from micmesh.lab.scene import Scene
from micmesh.lab.training.guard.observing import Stint

Mask: TypeAlias = NDArray[np.bool_]

_JUDGED_BAND = butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
_LEAST_LIKENESS = 0.3
_SHORTEST_STINT = 16
_UNSCORED_S = 5


class Lesson(NamedTuple):
    """One row a frame. Powers are relative to the talker's mean power at the reference."""

    features: Floats
    nn: Floats  # (frame, band)
    nr: Floats
    rr: Floats
    heard: Floats  # the reference's block
    image: Floats
    best_snr: Floats  # over all the nodes that shaped the estimate
    level: Floats  # the guard's own idea of the talker's mean power
    in_turn: Floats  # the share of the frame that lies in a turn
    emitted: Mask
    scored: Mask  # counts towards the gain
    joint: Mask
    resting: Mask
    talker: NDArray[np.integer]
    room_best_snr_db: Floats


def join(lessons: Sequence[Lesson]) -> Lesson:
    return Lesson(*(np.concatenate(column) for column in zip(*lessons, strict=True)))


def mark(stints: Sequence[Stint], scene: Scene, first_talker: int) -> Iterator[Lesson]:
    """A lesson for each stint that carries a talker. Of two streams at once, only the better counts."""
    dry = [_Energy(scene.dry(talker, 0, scene.samples)) for talker in range(scene.room.talkers)]
    owners = [(_owner(stint, dry), stint) for stint in stints if len(stint.estimates) >= _SHORTEST_STINT]
    for talker in range(scene.room.talkers):
        truth = _Truth(scene, talker)
        marked = [(stint, _mark(stint, truth, first_talker + talker)) for owner, stint in owners if owner == talker]
        for stint, lesson in marked:
            counts = np.ones(len(lesson.image), bool)
            for rival, theirs in marked:
                if rival.stream != stint.stream:
                    mine, shared = _within(stint, rival), _within(rival, stint)
                    counts &= ~mine | (_error_share(lesson, mine) <= _error_share(theirs, shared))
            yield Lesson._make(column[counts] for column in lesson)


def _within(stint: Stint, other: Stint) -> Mask:
    return (_starts(stint) >= other.spans[0][0]) & (_starts(stint) <= other.spans[-1][0])


def _error_share(lesson: Lesson, where: Mask) -> float:
    return float((lesson.nn - 2 * lesson.nr + lesson.rr)[where].sum() / (lesson.image[where].sum() + 1e-9))


class _Energy:
    def __init__(self, signal: Floats) -> None:
        self._sums = np.append(0, np.cumsum(np.square(signal, dtype=float)))

    def of_blocks(self, starts: NDArray[np.integer]) -> Floats:
        energy: Floats = self._sums.take(starts + BLOCK, mode="clip") - self._sums.take(starts, mode="clip")
        return energy


class _Truth:
    """One talker at any node."""

    def __init__(self, scene: Scene, talker: int) -> None:
        self._scene, self._talker = scene, talker
        self._energies: dict[int, tuple[_Energy, _Energy]] = {}
        self._images: dict[int, Floats] = {}
        turns = scene.in_turn(talker, 0, scene.samples)
        self.turns = _Energy(turns.astype(float))
        self.scored_from = int(np.searchsorted(np.cumsum(turns), _UNSCORED_S * RATE_HZ))
        self.room_best_snr_db = float(np.nanmax(scene.mic_snr_db[talker]))
        self._turn_starts = np.flatnonzero(turns[::BLOCK]) * BLOCK

    def block(self, node: int, span: tuple[float, float]) -> Floats:
        first = max(int(span[0]) - REACH, 0)
        around = self._image(node)[first : first + BLOCK + 3 * REACH].astype(np.float32)
        return read_at(around, span[0] - first, (span[1] - span[0]) / BLOCK, BLOCK)

    def snr(self, node: int, starts: NDArray[np.integer]) -> Floats:
        image, noise = self._split(node)
        return image.of_blocks(starts) / (noise.of_blocks(starts) + 1e-12)

    def mean_power(self, node: int) -> float:
        return float(self._split(node)[0].of_blocks(self._turn_starts).mean()) + 1e-12

    def _image(self, node: int) -> Floats:
        if node not in self._images:
            self._images[node] = self._scene.image(self._talker, node, 0, self._scene.samples)
        return self._images[node]

    def _split(self, node: int) -> tuple[_Energy, _Energy]:
        if node not in self._energies:
            image = self._image(node)
            noise = self._scene.mic(node, 0, self._scene.samples) - image
            self._energies[node] = _Energy(_in_band(image)), _Energy(_in_band(noise))
        return self._energies[node]


def _in_band(signal: Floats) -> Floats:
    ticking = signal.flatten()
    ticking[::BLOCK] += 1e-20  # in digital silence the filter would decay to subnormal numbers: 40 times slower
    return np.asarray(sosfiltfilt(_JUDGED_BAND, ticking)).reshape(signal.shape)


def _starts(stint: Stint) -> NDArray[np.integer]:
    return np.rint([start for start, _ in stint.spans]).astype(int)


def _owner(stint: Stint, dry: Sequence[_Energy]) -> int | None:
    """The talker whose loudness rises and falls with the estimates'."""
    loudness = np.array([estimate.voice.std() for estimate in stint.estimates])
    loudness -= loudness.mean()
    voices = np.sqrt([abs(voice.of_blocks(_starts(stint) - BLOCK // 4)) for voice in dry])
    voices -= voices.mean(1, keepdims=True)
    likeness = voices @ loudness / (np.linalg.norm(voices, axis=1) * np.linalg.norm(loudness) + 1e-20)
    return int(likeness.argmax()) if likeness.max() > _LEAST_LIKENESS else None


def _mark(stint: Stint, truth: _Truth, talker: int) -> Lesson:
    observer, starts = Observer(), _starts(stint)
    seen = [observer.look(estimate) for estimate in stint.estimates]
    heard = dct(_in_band(np.array([estimate.reference for estimate in stint.estimates])), norm="ortho")
    voice = dct(_in_band(np.array([estimate.voice for estimate in stint.estimates])), norm="ortho")
    image = dct(_in_band(np.array(list(map(truth.block, stint.references, stint.spans)))), norm="ortho")
    noise, removed = heard - image, heard - voice
    unit = np.array([truth.mean_power(node) for node in stint.references])

    used = [{node for node, _ in estimate.channels} for estimate in stint.estimates]
    snrs = [truth.snr(node, starts) * [node in nodes for nodes in used] for node in set().union(*used)]
    in_turn = truth.turns.of_blocks(starts) / BLOCK
    return Lesson(
        features=np.array([look.features for look in seen], np.float16),
        nn=(band_sums(noise * noise) / unit[:, None]).astype(np.float32),
        nr=(band_sums(noise * removed) / unit[:, None]).astype(np.float32),
        rr=(band_sums(removed * removed) / unit[:, None]).astype(np.float32),
        heard=(np.square(heard).sum(1) / unit).astype(np.float32),
        image=(np.square(image).sum(1) / unit).astype(np.float32),
        best_snr=np.max(snrs, axis=0).astype(np.float32),
        level=([look.level for look in seen] / unit).astype(np.float32),
        in_turn=in_turn.astype(np.float32),
        emitted=np.array(stint.emitted),
        scored=(in_turn > 0.5) & (starts > truth.scored_from),
        resting=np.array([look.resting for look in seen]),
        joint=np.array([estimate.joint for estimate in stint.estimates]),
        talker=np.full(len(starts), talker),
        room_best_snr_db=np.full(len(starts), truth.room_best_snr_db, np.float32),
    )
