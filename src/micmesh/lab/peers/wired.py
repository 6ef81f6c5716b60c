"""What a sound desk does: each talker's best microphone as it is, or behind a gain-sharing automixer."""

import numpy as np
from scipy.signal import butter, lfilter, sosfilt

from micmesh.common import RATE_HZ
from micmesh.lab.peers.given import Given, Separated


def best_microphone(given: Given) -> Separated:
    nodes = given.snr_db.argmax(1).tolist()
    return Separated(given.mics[nodes], nodes, len(set(nodes)), delay_s=0)


def automixer(given: Given, exponent: float = 0.5, memory_s: float = 0.03) -> Separated:
    """Dugan's rule: a channel's gain is its share of all channels' levels. A talker gets its channel's direct out."""
    nodes = given.best_nodes(given.talkers)
    channels, kept = given.mics[nodes], np.exp(-1 / (memory_s * RATE_HZ))
    sidechain = sosfilt(butter(2, 100, "highpass", fs=RATE_HZ, output="sos"), channels)
    levels = (lfilter([1 - kept], [1, -kept], np.square(sidechain)) + 1e-20) ** (exponent / 2)
    return Separated((channels * levels / levels.sum(0)).astype(np.float32), nodes, len(nodes), delay_s=0)
