"""Sounds that go on for the whole run from fixed places: a murmuring crowd, and music from the ceiling.

Each is a loop for every source, (source, sample), and responses, (site, microphone, source, tap). The responses are
scaled so that the median node hears the level that was asked for, with a talker's rms as 1.
"""

from functools import lru_cache, partial
from itertools import islice
from pathlib import Path
from typing import Literal, TypeAlias

import numpy as np
import soxr
from numpy.random import Generator
from scipy import signal

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.rooms.acoustics import ImageSources
from micmesh.lab.rooms.responses import Responses
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.rooms.speech import pieces
from micmesh.lab.scenario import Room
from micmesh.lab.scene.propagation import CHUNK, Spectra, chunk_of, summed, transform
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import across_sites

Kind: TypeAlias = Literal["crowd", "music"]

_CROWD_LOOP_S = 23
_MUSIC_LOOP_S = 60
_PIECES_PER_READER = 5


def background_levels_db(room: Room) -> dict[Kind, float]:
    levels_db: dict[Kind, float | None] = {"crowd": room.crowd_db, "music": room.music_db}
    return {kind: level_db for kind, level_db in levels_db.items() if level_db is not None}


def write_background(
    spec: RoomSpec, folder: Path, scratch: Path, truth: Truth, image_sources: ImageSources, kind: Kind
) -> None:
    random, room = spec.random(kind), Responses(folder, truth, image_sources)
    if kind == "crowd":
        loops, responses = _murmurs(spec, len(truth.layout.crowd_m), random), room.to_all(truth.layout.crowd_m)
    else:
        loops = spec.sounds.draw("music", _MUSIC_LOOP_S, random)[None].astype(np.float32)
        responses = room.from_ceiling(random)[:, :, None]
    sampled = random.permutation(truth.room.nodes)[:7]
    heard = [
        signal.oaconvolve(loops, responses[node, 0], axes=1).sum(axis=0)[: loops.shape[1]].std() for node in sampled
    ]
    responses *= 10 ** (background_levels_db(truth.room)[kind] / 20) / np.median(heard)
    np.save(scratch / f"{kind}-loops.npy", loops)
    np.save(scratch / f"{kind}-responses.npy", responses)


def _murmurs(spec: RoomSpec, people: int, random: Generator) -> Samples:
    """A few readers make many people, each at another speed and from another point of the text."""
    texts = [
        np.concatenate(
            [piece.samples for piece in islice(pieces(reader.utterances(random), random), _PIECES_PER_READER)]
        )
        for reader in spec.crowd_readers
    ]
    loops = np.zeros((people, _CROWD_LOOP_S * RATE_HZ), np.float32)
    for person, loop in enumerate(loops):
        voice = soxr.resample(texts[person % len(texts)], random.uniform(0.85, 1.15), 1, "LQ")
        loop[:] = np.resize(np.roll(voice, random.integers(len(voice))), len(loop)) * random.uniform(0.6, 1.4)
    return loops


class Background:
    """Some chunks of one background."""

    def __init__(self, scratch: Path, truth: Truth, kind: Kind, chunks: range) -> None:
        self._truth = truth
        self._responses = np.load(scratch / f"{kind}-responses.npy", mmap_mode="r")
        self._taps = self._responses.shape[-1]
        loops = np.load(scratch / f"{kind}-loops.npy")
        spans = {chunk: np.arange(chunk * CHUNK - self._taps, (chunk + 1) * CHUNK) for chunk in chunks}
        self._sources = {chunk: transform(loops[:, span % loops.shape[1]], self._taps) for chunk, span in spans.items()}
        self._spectra = lru_cache(2)(self._load_responses)

    def heard(self, node: int, mic: int) -> Samples:
        chunks = [across_sites(self._truth, node, each, partial(self._at_site, mic, each)) for each in self._sources]
        return np.concatenate(chunks)

    def _at_site(self, mic: int, chunk: int, site: int) -> Samples:
        return chunk_of(summed(self._sources[chunk], self._spectra(site, mic)), self._taps)

    def _load_responses(self, site: int, mic: int) -> Spectra:
        return transform(self._responses[site, mic], self._taps)
