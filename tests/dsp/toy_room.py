"""Small made-up rooms: talkers with pitched, bursty voices, heard through short random responses."""

from functools import cache
from typing import NamedTuple

import numpy as np
from scipy.signal import fftconvolve, lfilter

from micmesh.dsp.mwf.separator import Paths
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, Floats, Samples

SLOTS = 200
LATE = slice(130, SLOTS - 1)  # by now the shapes are learned, and everyone talks at once


class Room(NamedTuple):
    mics: Samples  # (mic, slot, sample); mic k is nearest to talker k modulo their number
    voice: Samples  # (frame, sample): talker 0 at mic 0
    paths: Paths


def frames_of(blocks: Samples) -> Samples:
    return np.roll(blocks.ravel(), -FRAME_OFFSET).reshape(-1, BLOCK)


def voice(random: np.random.Generator) -> Floats:
    """Syllables: a gliding pulse train through a resonance, under an envelope."""
    syllables: list[Floats] = []
    while sum(map(len, syllables)) < SLOTS * BLOCK:
        length = int(random.integers(2500, 6000))
        pitch_hz = random.uniform(100, 220) * np.linspace(1, random.uniform(0.85, 1.15), length)
        pulses = np.diff(np.floor(np.cumsum(pitch_hz / RATE_HZ)), prepend=0) + random.normal(0, 0.02, length)
        pole = 0.95 * np.exp(2j * np.pi * random.uniform(300, 900) / RATE_HZ)
        sound = lfilter([1, -1], np.poly([pole, pole.conjugate(), 0.9]).real, pulses) * np.hanning(length)
        syllables.append(sound / sound.std() * random.uniform(0.3, 1))
    return np.concatenate(syllables)[: SLOTS * BLOCK]


@cache
def room(talkers: int = 3, mics: int = 6, elsewhere: float = 0.4) -> Room:
    """After a short hush, talkers take turns of 2 s, talker 0 first; from slot 110 on, the first three all talk."""
    random, slot = np.random.default_rng(talkers), np.arange(SLOTS * BLOCK) // BLOCK
    images, paths = np.zeros((talkers, mics, SLOTS * BLOCK)), {}
    for talker in range(talkers):
        dry = voice(random) * np.where(slot < 110, (slot - 8) // 34 == talker, talker < 3)
        responses = random.normal(0, 0.02, (mics, 3000)) * np.exp(-np.arange(3000) / 700)
        delays, direct = random.integers(0, 80, mics), np.where(np.arange(mics) % talkers == talker, 1, elsewhere)
        responses[range(mics), delays] += direct
        paths[100 + talker] = {mic: (float(delays[mic]), 0.6 * direct[mic] ** 0.5) for mic in range(mics)}
        images[talker] = 0.02 * fftconvolve(dry[None], responses)[:, : SLOTS * BLOCK]
    heard = images.sum(0) + random.normal(0, 3e-4, images.shape[1:])
    return Room(heard.astype("f4").reshape(mics, SLOTS, BLOCK), frames_of(images[0, 0].astype("f4")), paths)
