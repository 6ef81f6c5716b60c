"""A real room's recording: a folder of 0.wav, 1.wav, ..., one for each node, at 16 kHz and in step."""

from pathlib import Path

import numpy as np
import soundfile

from micmesh.common import RATE_HZ, InputError, Samples


def inspect_recording(folder: Path, nodes: int | None) -> tuple[int, int]:
    """Checks every file. Returns the number of nodes (if not given, as many as there are) and of microphones each."""
    if not folder.is_dir():
        raise InputError(f"recording: {folder} is not a folder")
    if nodes is None:
        nodes = 1 + max((int(file.stem) for file in folder.glob("*.wav") if file.stem.isdecimal()), default=0)
    channels = [_channels_of(folder / f"{node}.wav") for node in range(nodes)]
    for node, count in enumerate(channels):
        if count != channels[0]:
            raise InputError(f"recording: {folder}/{node}.wav has {count} channels, but 0.wav has {channels[0]}")
    return nodes, channels[0]


def _channels_of(file: Path) -> int:
    if not file.is_file():
        raise InputError(f"recording: {file} is missing")
    try:
        info = soundfile.info(file)
    except soundfile.LibsndfileError as error:
        raise InputError(f"recording: {file} is not a WAV file: {error.error_string}") from error
    if info.samplerate != RATE_HZ:
        raise InputError(f"recording: {file} is at {info.samplerate} Hz; resample it to {RATE_HZ}")
    if info.frames == 0:
        raise InputError(f"recording: {file} is empty")
    if not info.subtype.startswith("PCM") and not all(np.isfinite(x).all() for x in soundfile.blocks(file, 2**18)):
        raise InputError(f"recording: {file} is corrupt: some of its samples are not numbers")
    return int(info.channels)


def read_responses(file: Path, key: str = "responses") -> Samples:
    """Measured impulse responses at 16 kHz, as (talker, node, tap)."""
    try:
        responses = np.load(file, allow_pickle=False)
    except OSError as error:
        raise InputError(f"{key}: cannot read {file}: {error.strerror}") from error
    except (ValueError, EOFError) as error:
        raise InputError(f"{key}: {file} is not a .npy file of numbers") from error
    if not isinstance(responses, np.ndarray) or responses.dtype.kind not in "fi":
        raise InputError(f"{key}: {file} is not a .npy file of numbers")
    if (
        responses.ndim != 3
        or not responses.size
        or not 16 <= responses.shape[2] <= 10 * RATE_HZ
        or responses.shape[1] > 250
    ):
        raise InputError(f"{key}: {file} has the shape {list(responses.shape)}, and must be [talker, node, tap]")
    if not np.isfinite(responses).all() or not responses.any(axis=(1, 2)).all():
        raise InputError(f"{key}: {file} has a talker whose responses are all zero, or are not numbers")
    return responses.astype(np.float32)


class Recording:
    """What each node's microphones heard, on the room's true clock. Only what is asked for is read."""

    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)

    def recorded(self, node: int, start: int, stop: int) -> Samples:
        """Samples [start, stop) as (microphone, sample), with silence outside the recording."""
        with soundfile.SoundFile(self.folder / f"{node}.wav") as file:
            samples = np.zeros((stop - start, file.channels), np.float32)
            first, last = max(start, 0), min(stop, file.frames)
            if first < last:
                file.seek(first)
                file.read(out=samples[first - start : last - start])
        return np.ascontiguousarray(samples.T)
