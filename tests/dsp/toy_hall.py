"""A whisper through loudspeakers, as eight nodes hear it. A steady pitch could be predicted, as an echo is."""

from functools import cache

import numpy as np
from scipy.signal import butter, fftconvolve, sosfilt

from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ

NODES, SLOTS = 8, 220


@cache
def hall():
    """What each node hears, as (node, slot, sample); and its direct sound, as (node, sample)."""
    random = np.random.default_rng(0)
    levels = np.convolve(np.repeat(random.random(SLOTS // 2) ** 3, 2 * BLOCK), np.hanning(400) / 200, "same")
    dry = sosfilt(butter(6, (300, 3500), "bandpass", fs=RATE_HZ, output="sos"), random.normal(0, 0.05, len(levels)))
    direct = 1.0 * (np.arange(6000) == random.integers(0, 60, (NODES, 1)))
    echoes = 0.06 * random.normal(0, 1, direct.shape) * np.exp(-np.arange(6000) / 1500) * (np.arange(6000) > 700)
    heard, early = (fftconvolve([dry * levels], it)[:, : len(dry)] for it in (direct + echoes, direct))
    return (heard + random.normal(0, 1e-4, heard.shape)).astype("f4").reshape(NODES, SLOTS, BLOCK), early


def directness_db(frames, first_slot):
    """Of consecutive frames, against the direct sound at whichever node fits best. No delay is allowed for."""
    sound = np.concatenate(frames)
    direct = hall()[1][:, first_slot * BLOCK + FRAME_OFFSET :][:, : len(sound)]
    share = ((direct @ sound) ** 2 / np.square(direct).sum(axis=1) / (sound @ sound)).max()
    return 10 * np.log10(share / (1 - share))
