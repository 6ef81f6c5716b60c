"""Finds roughly when each frame of a stream was captured, and whose voice the stream is most like.

Both come from cross-correlating pieces of 2 s: partly whitened (GCC-PHAT) with the reference microphone, and plainly
with each dry voice.
"""

from dataclasses import dataclass

import numpy as np
from scipy import fft, ndimage

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.check.history import Stream
from micmesh.lab.check.signals import Indices, band_gain, chunks, in_band
from micmesh.lab.check.truth import Truth

_PIECE_S = 2.0
_REACH = 8192  # samples either side of a guess
_LEAST_PEAK = 9.0  # standard deviations of the correlation; chance reaches about 5
_NEARBY = 512  # lags. A knock in the recording raises all of them, so that chance looks like a match
_LEAST_NEARBY_PEAK = 5.0
_PIECES_THAT_VOTE = 5
_LONGEST_TRAVEL = 2048  # samples from a mouth to a microphone
_CONTENDERS, _LEAST_LIKENESS = 3, 0.2  # of the best


@dataclass(frozen=True)
class Rough:
    offsets: Indices  # for each frame: its true position less its position in the stream
    talkers: list[int]  # whose dry voice the stream resembles, best first


def search(stream: Stream, truth: Truth) -> Rough:
    """Correlates pieces of the stream with their reference microphones. A frame's own times say only where to look."""
    frames, edges = stream.frames, stream.edges
    claimed = np.rint(frames["claimed_s"] * RATE_HZ - edges[:-1]).astype(np.int64)
    by_receipt = np.rint(frames["received_s"] * RATE_HZ - edges[:-1]).astype(np.int64) - _REACH
    found: list[tuple[int, int]] = []
    likeness = np.zeros(len(truth.turns))
    for piece in chunks(edges, _PIECE_S):
        audio = stream.audio(edges[piece.start], edges[piece.stop])
        if not audio.any():
            continue
        audio = in_band(audio)
        references = np.repeat(frames["reference"][piece], frames["samples"][piece])
        reference = int(np.bincount(references, np.square(audio)).argmax())
        guesses = [offset for _, offset in found[-1:]] + [int(claimed[piece.start]), int(by_receipt[piece].min())]
        position = int(edges[piece.start])
        offset = _first_match(audio * (references == reference), truth, reference, position, guesses)
        if offset is not None:
            found.append((piece.start, offset))
            likeness += _likeness(audio, truth, position + offset)
    if not found:
        return Rough(claimed, [])
    firsts, offsets = np.array(found).T
    offsets = ndimage.median_filter(offsets, _PIECES_THAT_VOTE, mode="nearest")
    nearest = np.rint(np.interp(np.arange(len(stream)), firsts, np.arange(len(firsts)))).astype(int)
    ranking = np.argsort(-likeness)[:_CONTENDERS].tolist()
    return Rough(offsets[nearest], [t for t in ranking if likeness[t] > _LEAST_LIKENESS * likeness.max()])


def _first_match(audio: Samples, truth: Truth, node: int, position: int, guesses: list[int]) -> int | None:
    size = fft.next_fast_len(len(audio) + 2 * _REACH, real=True)
    spectrum = fft.rfft(audio, size).conj()
    for index, guess in enumerate(guesses):
        if any(abs(guess - tried) < _REACH / 2 for tried in guesses[:index]):
            continue
        start = position + guess - _REACH
        cross = spectrum * fft.rfft(truth.mic(node, start, start + len(audio) + 2 * _REACH), size)
        whitened = cross * band_gain(size) / (np.abs(cross) ** 0.8 + 1e-12)
        correlation = fft.irfft(whitened, size)[: 2 * _REACH + 1]
        peak = int(correlation.argmax())
        nearby = correlation[max(peak - _NEARBY, 0) : peak + _NEARBY]
        if correlation[peak] > max(_LEAST_PEAK * correlation.std(), _LEAST_NEARBY_PEAK * nearby.std()):
            return guess - _REACH + peak
    return None


def _likeness(audio: Samples, truth: Truth, start: int) -> Floats:
    """For each talker, the energy that its dry voice explains by any one path. Images would cost far more to make."""
    energies = np.zeros(len(truth.turns))
    size = fft.next_fast_len(len(audio) + _LONGEST_TRAVEL, real=True)
    spectrum = fft.rfft(audio, size).conj()
    for talker in range(len(truth.turns)):
        assert truth.scene is not None
        dry = truth.scene.dry(talker, start - _LONGEST_TRAVEL, start + len(audio))
        if dry.any():
            correlation = fft.irfft(spectrum * fft.rfft(dry, size), size)[: _LONGEST_TRAVEL + 1]
            energies[talker] = np.square(correlation).max() / (dry @ dry)
    return energies
