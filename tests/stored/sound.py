"""Two synthetic voices in a small room, piped to the nodes in real time."""

import os
import subprocess
import sys
import time
from contextlib import suppress
from functools import cache
from itertools import count

import numpy as np
import pyroomacoustics as pra
from scipy import signal

from micmesh.lab.rooms import espeak

ADA, BEN, NOBODY = 0, 1, -1

_RATE_HZ, _PERIOD, _SAMPLES = 16_000, 160, 9 * 16_000
_TEXT = "The committee will now consider the budget for the northern hall and then the plans for next year " * 2
_TALKERS = ("en-us+f3", 75, [1.5, 1.5, 1.2]), ("en", 25, [4.5, 3.4, 1.2])  # voice, pitch and seat
_MICROPHONES = [1.9, 1.7, 0.8], [1.2, 2.2, 0.8], [4.1, 3.2, 0.8], [4.9, 2.8, 0.8], [3.0, 0.4, 0.8]


@cache
def voices():
    """(talker, node, sample): each talker alone, as each node hears them."""
    images = []
    for voice, pitch, seat in _TALKERS:
        pcm = subprocess.check_output([sys.executable, espeak.__file__, voice, str(pitch), "165", _TEXT])
        dry = signal.resample_poly(np.frombuffer(pcm, "<i2") / 32768, _RATE_HZ, espeak.RATE_HZ)[:_SAMPLES]
        room = pra.ShoeBox([6, 5, 3], fs=_RATE_HZ, materials=pra.Material(0.45), max_order=8)
        room.add_source(seat, signal=dry)
        room.add_microphone_array(np.array(_MICROPHONES).T)
        room.simulate()
        image = room.mic_array.signals[:, :_SAMPLES]
        images.append(0.25 * image / abs(image).max())
    return np.array(images)


def play(images, pipes, talker):
    """Runs in a process of its own, until its parent ends. `talker.value` says who speaks."""
    with suppress(PermissionError):
        os.nice(-10)
    noise, began_s, parent = np.random.default_rng(1), time.monotonic(), os.getppid()
    for pipe in pipes:
        os.set_blocking(pipe, False)
    for period in count():
        time.sleep(max(0, began_s + period * _PERIOD / _RATE_HZ - time.monotonic()))
        block, at = noise.normal(0, 6e-4, (len(_MICROPHONES), _PERIOD)), period * _PERIOD % _SAMPLES
        if (who := talker.value) != NOBODY:
            block += images[who, :, at : at + _PERIOD]
        for pipe, samples in zip(pipes, block, strict=False):
            with suppress(BlockingIOError, BrokenPipeError):
                os.write(pipe, (samples * 32767).astype("<i2").tobytes())
        if os.getppid() != parent:
            return
