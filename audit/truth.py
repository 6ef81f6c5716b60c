"""What really sounded in one of the audit's rooms. The system is given only the microphones' WAV files."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import soundfile
from numpy.typing import NDArray
from scipy import signal

RATE_HZ = 16_000
Sound = NDArray[np.float32]

_BAND = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")


def in_band(sound: NDArray[np.floating]) -> Sound:
    """Everything is compared from 100 Hz to 7 kHz, with no phase shift."""
    return signal.sosfiltfilt(_BAND, sound).astype(np.float32)


def energy(sound: Sound) -> float:
    return float(sound @ sound) + 1e-20


def decibels(ratio: float) -> float:
    return float(10 * np.log10(max(ratio, 1e-20)))


@dataclass(frozen=True)
class Truth:
    recordings: Sound  # [node, sample]
    mics: Sound  # the same, in band
    images: Sound  # [talker, node, sample], in band: each talker alone
    in_turn: NDArray[np.bool_]  # [talker, sample]
    places_m: NDArray[np.float64]  # [node, xyz]

    @classmethod
    def load(cls, folder: Path) -> "Truth":
        places_m = np.load(folder / "places.npy")
        recorded = [soundfile.read(folder / "mics" / f"{n}.wav", dtype="float32")[0] for n in range(len(places_m))]
        mics = np.stack([in_band(sound) for sound in recorded])
        images = np.load(folder / "images.npy", mmap_mode="r")
        return cls(np.stack(recorded), mics, images, np.load(folder / "turns.npy"), places_m)

    def mic_snr_db(self, talker: int, node: int, span: slice) -> float:
        image = self.images[talker, node, span]
        return decibels(energy(image) / energy(self.mics[node, span] - image))
