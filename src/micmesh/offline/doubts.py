"""Whether the voices that were separated are one person each, as far as their sound and the microphones' can tell."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Spectra
from micmesh.offline.programme import Programme, Voice
from micmesh.offline.recording import stft
from micmesh.offline.small_rooms.voiceprints import has_two_people

_LOUD_SHARE = 0.1  # of a voice's mean energy in a frame that has any
_WINDOW, _LOW_BINS = 1024, slice(10, 26)  # 160 to 400 Hz, whose waves are far longer than an array is wide
_GLIMPSES = 30  # of a second each
_ONE_SPOT_COHERENCE = 0.6  # about 25 cm across. See journal/time-in-files.md


@dataclass(frozen=True)
class Doubts:
    mixed: Sequence[Voice]  # each sounds like more than one person
    is_one_spot: bool  # all the microphones lie together, so that no talker is nearer to one of them


def doubts_about(voices: Sequence[Voice], programme: Programme, useful: Sequence[int]) -> Doubts:
    """`useful` are the microphones that were not set aside."""
    mixed = [voice for voice in voices if voice.is_speech and _is_mixed(voice)]
    return Doubts(mixed, len(useful) > 1 and _least_coherence(programme, useful) > _ONE_SPOT_COHERENCE)


def _is_mixed(voice: Voice) -> bool:
    energies = voice.frame_energies()[: len(voice.samples) // BLOCK]
    is_loud = energies > _LOUD_SHARE * energies.sum() / max(np.count_nonzero(energies), 1)
    return has_two_people(lambda start, count: voice.samples[start : start + count], np.flatnonzero(is_loud))


def _least_coherence(programme: Programme, microphones: Sequence[int]) -> float:
    """Returns how nearly the two least alike microphones hear the same low notes, from 0 to 1."""
    starts = np.linspace(programme.span.start, programme.span.stop - RATE_HZ, _GLIMPSES).astype(int).tolist()

    def low_notes(microphone: int) -> Spectra:
        """(frame, bin)."""
        return np.concatenate([stft(programme.read(microphone, at, RATE_HZ), _WINDOW)[:, _LOW_BINS] for at in starts])

    spectra = np.array([low_notes(microphone) for microphone in microphones])
    spectra /= np.linalg.norm(spectra, axis=1, keepdims=True) + 1e-20
    rows = spectra.reshape(len(microphones), -1)
    return float(np.abs((rows @ rows.conj().T).real).min() / spectra.shape[2])
