"""Mixes a stretch of every microphone's recording, and measures how well each node hears each talker in it."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import signal

from micmesh.lab.rooms.noise import Levels, Noise
from micmesh.lab.rooms.staging import Order
from micmesh.scene.propagation import CHUNK
from micmesh.scene.truth import Truth
from micmesh.scene.voices import Voices
from micmesh.sound import RATE_HZ, Floats, to_pcm16

_BAND = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos").astype(np.float32)
_TINY = 1e-20


class Stretch(NamedTuple):
    pcm: NDArray[np.int16]  # (node, sample, microphone)
    products: Floats  # (talker, node, 3): image . image, image . recording, recording . recording, in band and in turn


def mix(order: Order, folder: Path, truth: Truth, levels: Levels, chunks: range) -> Stretch:
    room = truth.room
    start, stop = chunks.start * CHUNK, chunks.stop * CHUNK
    voices, noise = Voices(folder, truth), Noise(order, folder, truth, levels, chunks)
    in_turn = [voices.in_turn(talker, start, stop) for talker in range(room.talkers)]
    pcm = np.empty((room.nodes, stop - start, room.mics_per_node), np.int16)
    products = np.zeros((room.talkers, room.nodes, 3))
    for node, mic in np.ndindex(room.nodes, room.mics_per_node):
        images = [voices.image(talker, node, start, stop, mic) for talker in range(room.talkers)]
        recorded = noise.added_to(sum(images, np.zeros(stop - start, np.float32)), node, mic)
        pcm[node, :, mic] = to_pcm16(recorded)
        for talker, turns in enumerate(in_turn):
            if mic == 0 and turns.any():
                image, heard = signal.sosfilt(_BAND, [images[talker][turns], recorded[turns]])
                products[talker, node] = image @ image, image @ heard, heard @ heard
    return Stretch(pcm[:, : truth.samples - start], products)


def snr_db(products: Floats) -> Floats:
    """(talker, node): scale-invariant SNR, from the sum of all stretches' products. A dead node has -100 dB."""
    image, shared, heard = np.moveaxis(products, -1, 0)
    explained = shared**2 / (image + _TINY)
    return np.asarray(10 * np.log10(explained / np.maximum(heard - explained, _TINY) + 1e-10))
