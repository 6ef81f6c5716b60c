"""One device's file, of any common format, as 16 kHz samples at a standard level. They stay on disk."""

import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import soundfile
import soxr

from micmesh.common import InputError
from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples

SHORTEST_S = 10
MOST_RECORDINGS = 250
_SUFFIXES = re.compile(r"\.(wav|w64|flac|og[ga]|opus|mp[34]|aiff?|caf|m4a|aac|mov|webm|wma)", re.IGNORECASE)
_MOST_MICROPHONES = 4
_USUAL_RMS = 0.01
_OWN_SHARE = 1e-3  # of the loudest channel's power, that a channel must add to those before it to be a microphone
_CHUNK = 2**18


@dataclass(frozen=True)
class Recording:
    name: str
    samples: Samples  # (sample, channel), as recorded
    microphones: list[int]  # the channels that are neither empty nor copies
    gain: float

    def __len__(self) -> int:
        return len(self.samples)

    def read(self, start: float, step: float, count: int) -> Samples:
        """(microphone, sample) at positions start + step * i, and silence outside the file."""
        first = min(max(int(start) - REACH, 0), len(self) - 1)
        stop = max(int(start + step * count) + REACH + 1, 1)
        span = np.asarray(self.samples[first:stop])[:, self.microphones].T * np.float32(self.gain)
        return read_at(span, start - first, step, count)


def sound_files(folder: Path) -> list[Path]:
    if not folder.is_dir():
        raise InputError(f"{folder} is not a folder; give one that holds a sound file from each device")
    files = sorted(file for file in folder.glob("[!.]*") if _SUFFIXES.fullmatch(file.suffix))
    if not 2 <= len(files) <= MOST_RECORDINGS:
        raise InputError(f"{folder} holds {len(files)} sound files; give 2 to {MOST_RECORDINGS}, one from each device")
    return files


def load(file: Path, scratch: Path) -> Recording:
    raw = scratch / f"{file.name}.raw"
    try:
        channels = _convert(file, raw)
    except soundfile.LibsndfileError as error:
        channels = _convert(_through_ffmpeg(file, scratch, error.error_string), raw)
    if (seconds := raw.stat().st_size / 4 / channels / RATE_HZ) < SHORTEST_S:
        raise InputError(f"{file} holds {seconds:.1f} s of sound, and {SHORTEST_S} s are needed; take it out")
    samples = np.memmap(raw, np.float32, "r").reshape(-1, channels)
    blocks = samples[: len(samples) // BLOCK * BLOCK].reshape(-1, BLOCK, channels)
    # Differences, so that an offset or a rumble does not count.
    some = np.diff(blocks[:: max(1, len(blocks) // 2000)], axis=1).astype(float)
    if not (microphones := _microphones(some.reshape(-1, channels))):
        raise InputError(f"{file} is silent; take it out")
    rms = some[..., microphones[0]].std(axis=1)
    return Recording(file.name, samples, microphones, _USUAL_RMS / 3 / float(np.median(rms[rms > 0])))


def _convert(file: Path, raw: Path) -> int:
    with soundfile.SoundFile(file) as source, raw.open("wb") as sink:
        resampler = soxr.ResampleStream(source.samplerate, RATE_HZ, source.channels)
        while len(chunk := source.read(_CHUNK, "float32", always_2d=True)):
            if not np.isfinite(chunk).all():
                raise InputError(f"{file} is corrupt: some of its samples are not numbers; take it out")
            sink.write(resampler.resample_chunk(chunk).tobytes())
        sink.write(resampler.resample_chunk(chunk, last=True).tobytes())
        return int(source.channels)


def _through_ffmpeg(file: Path, scratch: Path, problem: str) -> Path:
    """For what phones make, which libsndfile cannot read."""
    problem = problem.rstrip(".")
    if not shutil.which("ffmpeg"):
        raise InputError(f"cannot read {file} ({problem}); if it is sound, install ffmpeg, or else take it out")
    decoded = scratch / "decoded.w64"
    command = ["ffmpeg", "-nostdin", "-y", "-i", file.resolve(), "-vn", "-c:a", "pcm_f32le", decoded]
    if subprocess.run(list(map(str, command)), capture_output=True).returncode:
        raise InputError(f"cannot read {file} ({problem}); take it out")
    return decoded


def _microphones(samples: Floats) -> list[int]:
    """Many a stereo file is one microphone twice, or one and silence."""
    added = np.diag(np.linalg.qr(samples, mode="r")) ** 2
    return np.flatnonzero(added > _OWN_SHARE * added.max()).tolist()[:_MOST_MICROPHONES]
