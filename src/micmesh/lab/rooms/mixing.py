"""Mixes a stretch (a few chunks) of every recording, and measures how well each node hears each talker in it."""

import struct
from pathlib import Path

import numpy as np
from scipy import signal

from micmesh.common import RATE_HZ, Floats, to_pcm16
from micmesh.lab.rooms.acoustics import ImageSources
from micmesh.lab.rooms.noise import Levels, Noise
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.scene.propagation import CHUNK
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import Voices

_BAND = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos").astype(np.float32)
_TINY = 1e-20
# Workers write their stretches straight into the files, in any order, which no WAV library allows.
_WAV_HEADER = struct.Struct("<4sI8sIHHIIHH4sI")
MAX_WAV_BYTES = 2**32 - _WAV_HEADER.size


def start_recording(folder: Path, truth: Truth) -> None:
    mics = truth.room.mics_per_node
    size = 2 * mics * truth.samples
    pcm_format = 16, 1, mics, RATE_HZ, 2 * mics * RATE_HZ, 2 * mics, 16
    header = _WAV_HEADER.pack(b"RIFF", _WAV_HEADER.size - 8 + size, b"WAVEfmt ", *pcm_format, b"data", size)
    for node in range(truth.room.nodes):
        (folder / f"{node}.wav").write_bytes(header)


def mix(
    spec: RoomSpec, folder: Path, truth: Truth, image_sources: ImageSources, levels: Levels, chunks: range
) -> Floats:
    """Returns (talker, node, 3): image . image, image . recording and recording . recording, in band and in turn."""
    room = truth.room
    start, stop = chunks.start * CHUNK, chunks.stop * CHUNK
    voices, noise = Voices(folder, truth), Noise(spec, folder, truth, image_sources, levels, chunks)
    turns = [turn for turn in truth.turns if turn.start < stop and turn.stop > start]
    products = np.zeros((room.talkers, room.nodes, 3))
    for node in range(room.nodes):
        recorded = np.zeros((room.mics_per_node, stop - start), np.float32)
        for mic in reversed(range(room.mics_per_node)):  # ending with the images at the first
            images = [voices.image(talker, node, start, stop, mic) for talker in range(room.talkers)]
            recorded[mic] = noise.added_to(sum(images, recorded[mic]), node, mic)
        with (folder / f"{node}.wav").open("r+b") as wav:
            wav.seek(_WAV_HEADER.size + 2 * room.mics_per_node * start)
            wav.write(to_pcm16(recorded.T[: truth.samples - start]).astype("<i2").tobytes())
        in_band = signal.sosfilt(_BAND, recorded[0])
        for turn in turns:
            span = np.s_[max(turn.start - start, 0) : turn.stop - start]
            image, heard = signal.sosfilt(_BAND, images[turn.talker][span]), in_band[span]
            products[turn.talker, node] += image @ image, image @ heard, heard @ heard
    return products


def snr_db(products: Floats) -> Floats:
    """(talker, node): scale-invariant SNR, from the sum of all stretches' products. A dead node has -100 dB."""
    image, shared, heard = np.moveaxis(products, -1, 0)
    explained = shared**2 / (image + _TINY)
    return np.asarray(10 * np.log10(explained / np.maximum(heard - explained, _TINY) + 1e-10))
