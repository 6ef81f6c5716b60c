"""Finds the streams in which a second talker is most of the sound for a while.

A stream is cut into pieces of a quarter of a second. A talker is most of a piece if that talker's image, at each
frame's reference, explains over half of its energy at some small lag. The lag is searched because frames are timed
against their own talker, and so only roughly while another speaks.
"""

from typing import NamedTuple

import numpy as np
from scipy import fft

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.signals import Mask, chunks, in_band
from micmesh.lab.check.sound import Sound, on_stream_clock
from micmesh.lab.check.truth import Truth

_PIECE_S = 0.25
_LONGEST_INTRUSION_S = 2.0
_LOUD_DB = -15.0  # against the stream's mean power in its own talker's turns
_REACH = 128  # samples either way
_OVERSAMPLING = 4


class Mixed(NamedTuple):
    """How many streams hold a second talker."""

    at_any_level: int  # a faint leak while the stream's own talker is silent is enough
    loudly: int  # near the stream's usual level, as when it has taken another person for its own


class _Piece(NamedTuple):
    rows: slice
    seconds: float  # that are not silent
    is_loud: bool


def mixed_streams(sounds: list[Sound], truth: Truth) -> Mixed:
    unclaimed = [_unclaimed_pieces(sound) for sound in sounds]
    seconds = np.zeros((len(sounds), len(Mixed._fields), len(truth.turns)))
    for talker in range(len(truth.turns)):  # talker by talker, because a talker's first image costs most
        for sound, pieces, heard_s in zip(sounds, unclaimed, seconds, strict=True):
            for piece in pieces if talker != sound.talker else ():
                counts = np.array([True, piece.is_loud])
                if (counts & ~_is_mixed(sound, heard_s)).any() and _is_most_of(sound, truth, talker, piece.rows):
                    heard_s[counts, talker] += piece.seconds
    verdicts = [_is_mixed(sound, heard_s) for sound, heard_s in zip(sounds, seconds, strict=True)]
    return Mixed(*np.reshape(verdicts, (-1, len(Mixed._fields))).sum(axis=0, dtype=int).tolist())


def _is_mixed(sound: Sound, heard_s: Floats) -> Mask:
    """From (level, talker). In a stream of nobody, the talker who is heard longest counts as the first."""
    first_s = heard_s.max(axis=1, initial=0) if sound.talker is None else 0
    return np.asarray(heard_s.sum(axis=1) - first_s > _LONGEST_INTRUSION_S)


def _unclaimed_pieces(sound: Sound) -> list[_Piece]:
    """The pieces that are not silent, and of which the stream's own talker is not the greater part."""
    sounding = sound.stream.frames["samples"] * ~sound.silent
    usual = sound.in_turn | (sound.talker is None)
    loud_power = sound.sums["energy"][usual].sum() / max(1, sounding[usual].sum()) * 10 ** (_LOUD_DB / 10)
    pieces = []
    for rows in chunks(sound.stream.edges, _PIECE_S):
        energy, image, error = (sound.sums[name][rows].sum() for name in ("energy", "image", "error"))
        product, samples = (energy + image - error) / 2, int(sounding[rows].sum())
        if samples and product**2 <= image * energy / 2:
            pieces.append(_Piece(rows, samples / RATE_HZ, bool(energy > loud_power * samples)))
    return pieces


def _is_most_of(sound: Sound, truth: Truth, talker: int, piece: slice) -> bool:
    if not truth.in_turn(talker, sound.timing.starts[piece]).any():
        return False
    image = on_stream_clock(sound, truth.image(talker), piece, ~sound.silent[piece])
    audio, image = in_band(np.stack([sound.stream.audio(*sound.stream.edges[[piece.start, piece.stop]]), image]))
    size = fft.next_fast_len(len(audio) + _REACH, real=True)
    products = _OVERSAMPLING * fft.irfft(fft.rfft(audio, size) * fft.rfft(image, size).conj(), _OVERSAMPLING * size)
    product = max(0.0, float(products[np.arange(-_REACH * _OVERSAMPLING, _REACH * _OVERSAMPLING + 1)].max()))
    return product**2 > float(audio @ audio) * float(image @ image) / 2
