"""Who is in each stream, in pieces of a quarter of a second of true time.

A piece of a stream is held against each talker's image at the frames' references, at the best of some small lags. The
lag is searched because frames are timed against their own talker, and so only roughly while another speaks.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy import fft

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.check.signals import SETTLE, Indices, Mask, in_band
from micmesh.lab.check.sound import Sound, on_stream_clock
from micmesh.lab.check.truth import Truth

PIECE = 4096
MOST = 0.5  # the share of a sound's energy above which it is mostly one talker
_WINDOW_PIECES = 480  # a scene keeps about this much of a talker's sound at hand
_ECHO_S = 0.4
_LOUD_DB = -15.0  # against the stream's mean level in its own talker's turns
_LEAST_OWN_GAIN = 0.5
_LEAST_INTRUDING_GAIN = 0.4
_REACH = 128  # samples either way
_OVERSAMPLING = 4


@dataclass(frozen=True)
class Presence:
    owners: Indices  # (stream): its talker, or -1
    in_turn: Mask  # (talker, piece)
    energies: Floats  # (stream, piece)
    gains: Samples  # (stream, talker, piece): with which the stream carries that talker's image
    shares: Samples  # (stream, talker, piece): of the stream's energy, which that image explains

    @cached_property
    def is_own(self) -> Mask:
        """(stream, talker, 1)."""
        return np.asarray(self.owners[:, None] == np.arange(len(self.in_turn)))[..., None]

    @cached_property
    def loud(self) -> Mask:
        """(stream, piece): near the stream's usual level."""
        usual = (self.energies > 0) & ((self.owners < 0)[:, None] | (self.is_own[..., 0] @ self.in_turn))
        means = (self.energies * usual).sum(axis=1) / np.maximum(usual.sum(axis=1), 1)
        return np.asarray(self.energies > 10 ** (_LOUD_DB / 10) * means[:, None])

    @cached_property
    def dominates(self) -> Mask:
        """(stream, talker, piece): another talker than the stream's own is most of its sound, at any level."""
        return ~self.is_own & (self.shares > MOST)

    @cached_property
    def intrudes(self) -> Mask:
        """(stream, talker, piece): another talker is most of the stream's sound, and is no faint leak."""
        return self.dominates & (self.gains > _LEAST_INTRUDING_GAIN) & self.loud[:, None]

    @cached_property
    def at_home(self) -> Mask:
        """(stream, talker, piece): the stream carries its own talker."""
        return self.is_own & (self.gains > _LEAST_OWN_GAIN)


def pieces_of(sound: Sound, count: int) -> Indices:
    """The piece that holds each frame's middle."""
    middles = sound.timing.starts + sound.stream.frames["samples"] / 2
    return np.asarray(np.maximum.accumulate(np.clip(middles // PIECE, 0, count - 1).astype(np.int64)))


def find_presence(sounds: list[Sound], truth: Truth) -> Presence:
    count, talkers = max(1, int(truth.duration_s * RATE_HZ) // PIECE), range(len(truth.turns))
    middles = (np.arange(count) + 0.5) * PIECE
    in_turn = np.array([truth.in_turn(talker, middles) for talker in talkers], bool).reshape(-1, count)
    heard = [truth.in_turn(t, middles, _ECHO_S) | truth.in_turn(t, middles + 0.45 * PIECE) for t in talkers]
    energies = np.zeros((len(sounds), count))
    gains, shares = np.zeros((2, len(sounds), len(talkers), count), np.float32)
    for first in range(0, count if talkers else 0, _WINDOW_PIECES):
        windows = [_Window(sound, count, first) for sound in sounds]
        for stream, window in enumerate(windows):
            energies[stream, list(window.audio)] = [audio @ audio for audio in window.audio.values()]
        for talker in talkers:  # talker by talker, because a talker's first image costs most
            for stream, window in enumerate(windows):
                for piece, image in window.images(truth, talker, heard[talker]).items():
                    product = _largest_product(window.audio[piece], image)
                    gains[stream, talker, piece] = gain = product / (float(image @ image) + 1e-20)
                    shares[stream, talker, piece] = gain * product / (energies[stream, piece] + 1e-20)
    owners = np.array([-1 if sound.talker is None else sound.talker for sound in sounds], np.int64)
    return Presence(owners, in_turn, energies, gains, shares)


class _Window:
    """Those of a stream's pieces, from `first` on, that are not silent."""

    def __init__(self, sound: Sound, count: int, first: int) -> None:
        pieces = pieces_of(sound, count)
        start, stop = np.searchsorted(pieces, [first, first + _WINDOW_PIECES]).tolist()
        self._sound, self._rows, self._pieces = sound, slice(start, stop), pieces[start:stop]
        edges = sound.stream.edges[start : stop + 1]
        self._spans = {
            piece: slice(*(edges[np.searchsorted(self._pieces, [piece, piece + 1])] - edges[0]))
            for piece in np.unique(self._pieces[~sound.silent[start:stop]]).tolist()
        }
        whole = in_band(sound.stream.audio(edges[0] - SETTLE, edges[-1] + SETTLE))[SETTLE:]
        self.audio = {piece: whole[span] for piece, span in self._spans.items()}

    def images(self, truth: Truth, talker: int, heard: Mask) -> dict[int, Samples]:
        """The talker's image on the stream's clock, in the pieces in which that talker can be heard."""
        if not (wanted := [piece for piece in self._spans if heard[piece]]):
            return {}
        whole = in_band(on_stream_clock(self._sound, truth.image(talker), self._rows, np.isin(self._pieces, wanted)))
        return {piece: whole[self._spans[piece]] for piece in wanted}


def _largest_product(audio: Samples, image: Samples) -> float:
    size = fft.next_fast_len(len(audio) + _REACH, real=True)
    products = _OVERSAMPLING * fft.irfft(fft.rfft(audio, size) * fft.rfft(image, size).conj(), _OVERSAMPLING * size)
    return max(0.0, float(products[np.arange(-_REACH * _OVERSAMPLING, _REACH * _OVERSAMPLING + 1)].max()))
