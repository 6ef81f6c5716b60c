"""A rendered meeting, and the files that recorders, phones and cameras would make of it."""

import struct
from functools import cache

import av
import numpy as np
import soundfile
import soxr

from micmesh.common import RATE_HZ
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene

CODECS = {"m4a": "aac", "mp3": "libmp3lame", "ogg": "libopus", "mkv": "libopus", "ts": "ac3", "aac": "aac"}
FORMATS = {"m4a": "mp4", "mkv": "matroska", "ts": "mpegts", "aac": "adts"}


@cache
def scene(seconds=60, seed=1):
    keys = {"nodes": 6, "talkers": 3, "at_once": 1.3, "size_m": [7, 5, 3], "rt60_s": 0.3}
    return Scene.load(render(parse({"seed": seed, "duration_s": seconds, "room": [keys]}))["aspen"])


@cache
def microphones(seconds=60, seed=1):
    room = scene(seconds, seed)
    sounds = np.array([room.mic(node, 0, seconds * RATE_HZ) for node in range(room.room.nodes)])
    return sounds * (0.3 / np.abs(sounds).max())


def cut(sound, *spans_s):
    return np.concatenate([sound[..., round(a * RATE_HZ) : round(b * RATE_HZ)] for a, b in spans_s], axis=-1)


def wav(path, sound, ppm=0, subtype="PCM_24", container="WAV"):
    path.parent.mkdir(parents=True, exist_ok=True)
    sound = soxr.resample(np.ascontiguousarray(sound.T), RATE_HZ, 48_000 * (1 + ppm / 1e6))
    soundfile.write(path, sound, 48_000, subtype, format=container)
    return path


def coded(path, *sounds, kind=None, bit_rate=96_000, rate_hz=48_000, stamp=lambda at_s: at_s, options=None):
    """A stream for each sound. `stamp` gives a packet's time stamp from its time, or None if it is lost."""
    kind = kind or path.suffix[1:]
    path.parent.mkdir(parents=True, exist_ok=True)
    with av.open(path, "w", FORMATS.get(kind, kind), container_options=options) as container:
        layouts = ["mono" if sound.ndim == 1 else "stereo" for sound in sounds]
        streams = [container.add_stream(CODECS[kind], rate=rate_hz, layout=layout) for layout in layouts]
        packets = []
        for stream in streams:
            stream.codec_context.bit_rate = bit_rate
        for stream, sound, layout in zip(streams, sounds, layouts, strict=True):
            samples = soxr.resample(np.ascontiguousarray(sound.T, np.float32), RATE_HZ, rate_hz)
            frame = av.AudioFrame.from_ndarray(samples.reshape(1, -1), "flt", layout)
            frame.sample_rate, frame.pts = rate_hz, 0
            packets += [*stream.encode(frame), *stream.encode(None)]
        for packet in sorted(packets, key=lambda it: it.pts):
            if (at_s := stamp(float(packet.pts * packet.time_base))) is not None:
                packet.pts = packet.dts = round(at_s / packet.time_base)
                container.mux(packet)
    return path


def state_size(path, size):
    """Changes what a WAV's header says of its sound's size."""
    data = bytearray(path.read_bytes())
    at = data.index(b"data")
    data[4:8], data[at + 4 : at + 8] = struct.pack("<I", min(at + size, 2**32 - 1)), struct.pack("<I", size)
    path.write_bytes(data)
    return path
