"""One device's file, of any common format, as 16 kHz samples at a standard level. They stay on disk."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import av
import numpy as np
import soundfile
import soxr

from micmesh.common import InputError
from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples

SHORTEST_S = 10
MOST_RECORDINGS = 250
_SUFFIXES = re.compile(
    r"\.(wav|w64|flac|og[ga]|opus|mp[34]|aiff?|caf|m4a|aac|3gp|amr|mkv|rf64|mov|webm|wma)", re.IGNORECASE
)
_MOST_MICROPHONES = 4
_USUAL_RMS = 0.01
_OWN_SHARE = 1e-3  # of the loudest channel's power, that a channel must add to those before it to be a microphone
_CHUNK = 2**18


class Slip(NamedTuple):
    position: int  # in the recording, to within a second or so
    missing: int  # samples; negative if the device made some up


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


def sound_files(source: Path) -> list[Path]:
    if source.is_file():
        return [source]
    if not source.is_dir():
        raise InputError(f"{source} is not a folder or a file; give a folder with a sound file from each device")
    files = sorted(file for file in source.glob("[!.]*") if _SUFFIXES.fullmatch(file.suffix))
    if not 1 <= len(files) <= MOST_RECORDINGS:
        raise InputError(f"{source} holds {len(files)} sound files; give up to {MOST_RECORDINGS}, one from each device")
    return files


def load(file: Path, scratch: Path) -> Recording:
    samples, excerpts = _decode(file, scratch)
    if not (microphones := _microphones(excerpts.reshape(-1, samples.shape[1]))):
        raise InputError(f"{file} is silent; take it out")
    return Recording(file.name, samples, microphones, _gain(excerpts[..., microphones[0]]))


def load_channels(file: Path, scratch: Path) -> list[Recording]:
    """A multitrack recording, as one device for each channel that has sound of its own."""
    samples, excerpts = _decode(file, scratch)
    levelled = excerpts.reshape(-1, samples.shape[1]) / (excerpts.std(axis=(0, 1)) + 1e-20)
    channels = _microphones(levelled, MOST_RECORDINGS)
    if len(channels) < 2:
        raise InputError(f"{file} holds the sound of one microphone at most; give more channels, or more files")
    return [Recording(f"channel {each + 1}", samples, [each], _gain(excerpts[..., each])) for each in channels]


def mended(recording: Recording, slips: Sequence[Slip], raw: Path) -> Recording:
    """With silence where samples are missing, and without those that are too many."""
    channels, start = recording.samples.shape[1], 0
    with raw.open("wb") as sink:
        for position, missing in slips:
            recording.samples[start:position].tofile(sink)
            np.zeros((max(missing, 0), channels), np.float32).tofile(sink)
            start = position + max(-missing, 0)
        recording.samples[start:].tofile(sink)
    return replace(recording, samples=np.memmap(raw, np.float32, "r").reshape(-1, channels))


def _decode(file: Path, scratch: Path) -> tuple[Samples, Floats]:
    """All its samples, (sample, channel), and excerpts by which to judge its levels, (excerpt, sample, channel)."""
    raw = scratch / f"{file.name}.raw"
    try:
        channels = _convert(file, _through_libsndfile(file), raw)
    except soundfile.LibsndfileError:
        channels = _convert(file, _through_ffmpeg(file), raw)
    if (seconds := raw.stat().st_size / 4 / channels / RATE_HZ) < SHORTEST_S:
        raise InputError(f"{file} holds {seconds:.1f} s of sound, and {SHORTEST_S} s are needed; take it out")
    samples = np.memmap(raw, np.float32, "r").reshape(-1, channels)
    blocks = samples[: len(samples) // BLOCK * BLOCK].reshape(-1, BLOCK, channels)
    # Differences, so that an offset or a rumble does not count.
    return samples, np.diff(blocks[:: max(1, len(blocks) * channels // 4000)], axis=1).astype(float)


def _gain(excerpts: Floats) -> float:
    rms = excerpts.std(axis=1)
    return _USUAL_RMS / 3 / float(np.median(rms[rms > 0]))


def _convert(file: Path, chunks: Iterator[tuple[int, Samples]], raw: Path) -> int:
    """Each chunk is a rate and (sample, channel). Returns the number of channels."""
    resampler, form = None, (RATE_HZ, 1)
    with raw.open("wb") as sink:
        for rate_hz, chunk in chunks:
            if resampler is None:
                resampler, form = soxr.ResampleStream(rate_hz, RATE_HZ, chunk.shape[1]), (rate_hz, chunk.shape[1])
            if not np.isfinite(chunk).all() or (rate_hz, chunk.shape[1]) != form:
                raise InputError(f"{file} is corrupt: some samples are not numbers, or its format changes; take it out")
            sink.write(resampler.resample_chunk(chunk).tobytes())
        if resampler:
            sink.write(resampler.resample_chunk(np.zeros((0, form[1]), np.float32), last=True).tobytes())
    return form[1]


def _through_libsndfile(file: Path) -> Iterator[tuple[int, Samples]]:
    with soundfile.SoundFile(file) as source:
        while len(chunk := source.read(_CHUNK, "float32", always_2d=True)):
            yield source.samplerate, chunk


def _through_ffmpeg(file: Path) -> Iterator[tuple[int, Samples]]:
    """For what phones and cameras make."""
    try:
        with file.open("rb") as stream, av.open(stream, "r") as container:
            if not container.streams.audio:
                raise InputError(f"cannot read {file} (it holds no sound); take it out")
            to_floats = av.AudioResampler("flt")
            for decoded in container.decode(container.streams.audio[0]):
                for frame in to_floats.resample(decoded):
                    yield frame.sample_rate, np.asarray(frame.to_ndarray(), np.float32).reshape(frame.samples, -1)
    except (av.FFmpegError, OSError, ValueError) as error:
        raise InputError(f"cannot read {file} ({getattr(error, 'strerror', error)}); take it out") from None


def _microphones(samples: Floats, most: int = _MOST_MICROPHONES) -> list[int]:
    """Many a stereo file is one microphone twice, or one and silence."""
    added = np.diag(np.linalg.qr(samples, mode="r")) ** 2
    return np.flatnonzero(added > _OWN_SHARE * added.max()).tolist()[:most]
