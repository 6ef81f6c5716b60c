"""Counts the fallback frames that the codec, at its lowest bit rate, leaves too unlike their recording.

python benchmarks/coarse_fallbacks.py SPEECH_DIR
"""

import sys
from pathlib import Path

import numpy as np
import soundfile

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ
from micmesh.lab.check.signals import in_band

_NOISE_RMS = 1e-3
_TARGET_BYTES = 200
_FILES = 1500


def errors_per_allowed(path: Path) -> list[float]:
    """For each frame that would be offered as a fallback."""
    speech = soundfile.read(path, dtype="float32", frames=10 * RATE_HZ)[0]
    speech = speech[: len(speech) // BLOCK * BLOCK]
    sound = speech + np.random.default_rng(0).normal(0, _NOISE_RMS, len(speech)).astype(np.float32)
    blocks = sound.reshape(-1, BLOCK)
    coded = [codec.encode(block, 0.7 * _NOISE_RMS, _TARGET_BYTES) for block in blocks]
    smeared = np.array([codec.has_pre_echo(*both) for both in zip(blocks, coded, strict=True)])
    both = in_band(np.stack([np.concatenate([codec.decode(each) for each in coded]) - sound, sound]))
    error, whole = np.square(both[:, FRAME_OFFSET:-FRAME_OFFSET]).reshape(2, -1, BLOCK).sum(axis=2)
    allowed = 0.05 * whole + 0.5 * 0.8 * _NOISE_RMS**2 * BLOCK  # the band holds 0.8 of white noise
    return list((error / allowed)[~(smeared[1:] | smeared[:-1])])


if __name__ == "__main__":
    paths = sorted(path for path in Path(sys.argv[1]).rglob("*") if path.suffix in (".flac", ".ogg", ".opus", ".wav"))
    ratios = np.concatenate([errors_per_allowed(path) for path in paths[:: max(1, len(paths) // _FILES)]])
    print(f"{(ratios > 1).sum()} of {len(ratios)} frames over the limit; the worst is {ratios.max():.2f} times it")
