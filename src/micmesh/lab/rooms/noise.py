"""All that a microphone records besides the talkers: ventilation, backgrounds, short events, hiss and faults."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from scipy import signal

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.rooms.acoustics import ImageSources
from micmesh.lab.rooms.backgrounds import Background, background_levels_db
from micmesh.lab.rooms.disturbances import Disturbances, amplitude
from micmesh.lab.rooms.responses import Responses, speech_gains
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.rooms.staging import SPEECH_RMS
from micmesh.lab.rooms.suppression import suppressed
from micmesh.lab.scene.propagation import CHUNK, Spectra, chunk_of, summed, transform
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import Voices, across_sites, fixed_file

SCRATCH = "scratch"  # a subfolder for what is needed only while mixing
_VENTS_FILE = (
    f"{SCRATCH}/vents.npy"  # (site, microphone, vent, tap), scaled so that white noise comes out at a mean power of 1
)
_VENT_SHARE = 0.7  # of the noise's power; the rest is each microphone's own
_VENT_SPECTRUM = signal.butter(1, (80, 500), "bandpass", fs=RATE_HZ, output="sos")
_LEVEL_TURNS = 3  # a talker's level at its nearest nodes is measured on this many turns
_LEVEL_NODES = 2
_SELF_NOISE_DB_SPL = (24, 36)  # at `mic_spread = 1`
_SUPPRESSION_DB = (10, 25)

# Faults, relative to a talker at its best microphone. A dead microphone has a gain of 0.
_CLIPS_AT = 0.7
_HISS_WHEN_NOISY = 0.7
_HUM = 1.0
_MAINS_HZ = 50
_HUM_HARMONICS = 20


@dataclass(frozen=True)
class Levels:
    """Rms before a node's gain."""

    speech: float  # a talker at its best microphone, averaged over talkers in dB
    noise: float


def write_vents(folder: Path, truth: Truth, image_sources: ImageSources) -> None:
    responses = Responses(folder, truth, image_sources).to_all(truth.layout.vents_m, by_direction=True)
    vents = signal.sosfilt(_VENT_SPECTRUM, responses)
    np.save(folder / _VENTS_FILE, (vents / np.sqrt(np.square(vents).sum(axis=(2, 3)).mean())).astype(np.float32))


def find_levels(truth: Truth, best_levels: Iterable[float]) -> Levels:
    """The levels that give the room its `snr_db`, from each talker's `best_level`."""
    heard = [level for level in best_levels if level]
    speech = math.exp(np.log(heard).mean()) if heard else SPEECH_RMS
    return Levels(speech, speech * 10 ** (-truth.room.snr_db / 20))


def best_level(folder: Path, truth: Truth, talker: int) -> float:
    """A talker's rms at the node that hears it loudest, before that node's gain. It is 0 if the talker is silent."""
    voices = Voices(folder, truth)
    turns = [turn for turn in truth.turns if turn.talker == talker][:_LEVEL_TURNS]
    if not turns:
        return 0.0
    mouth_m = truth.routes[talker].mouth_m(np.array([turns[0].start / RATE_HZ]))
    by_distance = np.argsort(np.linalg.norm(truth.layout.nodes_m - mouth_m, axis=1)).tolist()
    if truth.room.responses is not None:
        by_distance = np.argsort(-speech_gains(np.load(fixed_file(folder, talker))[:, 0])).tolist()
    levels = [0.0]
    for node in [node for node in by_distance if truth.gains[node][0] and node != truth.desk_node][:_LEVEL_NODES]:
        image = np.concatenate([voices.image(talker, node, turn.start, turn.stop) for turn in turns])
        levels.append(float(image.std()) / truth.gains[node][0])
    return max(levels)


class Noise:
    """The noise of some chunks. Each chunk has its own draws, so chunks can be made in any order and still join up."""

    def __init__(
        self, spec: RoomSpec, folder: Path, truth: Truth, image_sources: ImageSources, levels: Levels, chunks: range
    ) -> None:
        self._spec = spec
        self._truth = truth
        self._levels = levels
        self._chunks = chunks
        self._responses = np.load(folder / _VENTS_FILE, mmap_mode="r")
        self._taps = self._responses.shape[-1]
        self._vents = {chunk: self._vent_spectra(chunk) for chunk in chunks}
        self._vent_responses = lru_cache(2)(lambda site, mic: transform(self._responses[site, mic], self._taps))
        span = chunks.start * CHUNK, chunks.stop * CHUNK
        self._others: list[Background | Disturbances] = [
            Disturbances(spec, truth, Responses(folder, truth, image_sources), *span),
            *(Background(folder / SCRATCH, truth, kind, chunks) for kind in background_levels_db(truth.room)),
        ]

    def added_to(self, voices: Samples, node: int, mic: int) -> Samples:
        """What the microphone records, given the sum of the talkers' images."""
        faults = {bad.kind for bad in self._truth.room.bad_mics if bad.node == node}
        speech, noise, gain = self._levels.speech, self._levels.noise, self._truth.gains[node][mic]
        vents = np.concatenate(
            [across_sites(self._truth, node, chunk, partial(self._vents_at, mic, chunk)) for chunk in self._chunks]
        )
        hiss = np.concatenate([self._white("hiss", node, mic, chunk) for chunk in self._chunks])
        self_noise = self._truth.room.mic_spread * amplitude(
            self._spec.random("self-noise", node, mic).uniform(*_SELF_NOISE_DB_SPL)
        )
        hiss *= math.hypot(noise * math.sqrt(1 - _VENT_SHARE), speech * self_noise) + speech * _HISS_WHEN_NOISY * (
            "noisy" in faults
        )
        if spread_db := self._truth.room.floor_spread_db:
            hiss *= 10 ** (self._spec.random("floor", node).uniform(0, spread_db) / 20)
        steady = gain * (noise * math.sqrt(_VENT_SHARE) * vents + hiss)
        recorded = voices + steady
        for other in self._others:
            recorded += gain * speech * other.heard(node, mic)
        if "hum" in faults:
            recorded += gain * speech * _HUM * self._hum(node)
        if "clipping" in faults:
            recorded = recorded.clip(-gain * speech * _CLIPS_AT, gain * speech * _CLIPS_AT)
        if depth_db := self._suppression_db(node):
            recorded = suppressed(recorded, steady, depth_db)
        return np.asarray(recorded, np.float32)

    def _suppression_db(self, node: int) -> float:
        """Returns by how much the node turns its noise down, which is 0 unless it is one of the `suppressors`."""
        room, random = self._truth.room, self._spec.random("suppressors")
        if not room.suppressors:
            return 0.0
        ranks, depths_db = random.permutation(room.nodes), random.uniform(*_SUPPRESSION_DB, room.nodes)
        return float(depths_db[node]) if ranks[node] < round(room.suppressors * room.nodes) else 0.0

    def _vents_at(self, mic: int, chunk: int, site: int) -> Samples:
        return chunk_of(summed(self._vents[chunk], self._vent_responses(site, mic)), self._taps)

    def _vent_spectra(self, chunk: int) -> Spectra:
        reach = range(chunk - math.ceil(self._taps / CHUNK), chunk + 1)
        vents = range(len(self._truth.layout.vents_m))
        white = np.array([np.concatenate([self._white("vent", vent, each) for each in reach]) for vent in vents])
        return transform(white[:, -CHUNK - self._taps :], self._taps)

    def _white(self, *purpose: str | int) -> Samples:
        return self._spec.random(*purpose).standard_normal(CHUNK, np.float32)

    def _hum(self, node: int) -> Samples:
        """Mains and its harmonics, at an rms of 1."""
        period = RATE_HZ // _MAINS_HZ
        harmonics = np.arange(1, _HUM_HARMONICS + 1)[:, None]
        phases = self._spec.random("hum", node).random(harmonics.shape)
        cycle = (np.sin(math.tau * (harmonics * np.arange(period) / period + phases)) / harmonics).sum(axis=0)
        samples = np.arange(self._chunks.start * CHUNK, self._chunks.stop * CHUNK)
        return np.asarray(cycle[samples % period] / cycle.std(), np.float32)
