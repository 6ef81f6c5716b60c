"""Finds each frame's true time from its audio, to a few thousandths of a sample.

A frame that names one node is matched with that node's recording, and any other with its talker's image. Frames that
match clearly are anchors. A smooth curve through the anchors of each reference node gives the times of all frames, so a
frame cannot excuse its own errors as a delay. The curve may leave an anchor by no more than that anchor's uncertainty,
so it cannot invent errors either, even where a clock starts to slew.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import fft, interpolate

from micmesh.check.history import Stream
from micmesh.check.signals import (
    Indices,
    Mask,
    Reader,
    band_gain,
    chunks,
    radians,
    runs,
    windows,
    windows_between_samples,
)
from micmesh.check.truth import Truth
from micmesh.sound import RATE_HZ, Floats, Samples

FASTEST_SLEW = 1e-3  # beyond the clocks' own drift

_REACH = 1024  # samples either side of the rough time
_NEAR = 32  # a peak farther off may be a pitch period away from the truth, and has to be much higher
_LEAST_SIGNIFICANCE = 5.0  # standard deviations
_BAND_BINS = 16
_STIFFNESS = 300.0  # of the curve: a clock's rate is expected to change by about 4 ppm in a second
_LONGEST_BRIDGE_S = 4.0
_CHUNK_S = 16.0


@dataclass(frozen=True)
class Timing:
    offsets: Floats  # at each frame's middle: its true position less its position in the stream
    slopes: Floats  # true samples a stream sample, less one
    anchors: Mask
    starts: Floats  # each frame's true position

    def __getitem__(self, rows: slice) -> "Timing":
        return Timing(self.offsets[rows], self.slopes[rows], self.anchors[rows], self.starts[rows])

    def __setitem__(self, rows: slice, part: "Timing") -> None:
        self.offsets[rows], self.slopes[rows] = part.offsets, part.slopes
        self.anchors[rows], self.starts[rows] = part.anchors, part.starts

    @property
    def starts_s(self) -> Floats:
        return self.starts / RATE_HZ


def unplaced(stream: Stream, rough_offsets: Indices) -> Timing:
    return _timing(stream, rough_offsets.astype(float), np.zeros(len(stream)), np.zeros(len(stream), bool))


def place(stream: Stream, truth: Truth, talker: int | None, rough_offsets: Indices) -> Timing:
    timing = unplaced(stream, rough_offsets)
    for searching in (True, False):  # the second round knows the slopes
        offsets, variances, exact = np.zeros(len(stream)), np.full(len(stream), np.inf), np.zeros(len(stream), bool)
        for chunk in chunks(stream.edges, _CHUNK_S):
            rows, audio = _audible_frames(stream, chunk)
            if len(rows):
                match = _Match(stream, truth, talker, rows, audio)
                starts = timing.starts[rows] + (match.best_lags(timing.starts[rows]) if searching else 0)
                lags, variances[rows], exact[rows] = match.small_lags(starts, timing.slopes[rows])
                offsets[rows] = timing.offsets[rows] + starts - timing.starts[rows] + lags
        fastest = FASTEST_SLEW + truth.room.drift_ppm * 1e-6
        anchors = np.isfinite(variances)
        anchors &= exact | _confirmed(stream, anchors, offsets, fastest)
        if anchors.any():
            timing = _timing(stream, *_curve(stream, anchors, offsets, variances, fastest), anchors)
    return timing


def bridged(stream: Stream, truth: Truth, timing: Timing) -> Timing:
    """Places the frames of long silences by their seq, between the anchors on either side."""
    positions = middles(stream)
    knots, found = positions[timing.anchors], timing.offsets[timing.anchors]
    if not len(knots):
        return timing
    limit = truth.room.drift_ppm * 1e-6
    drift = np.clip((found[-1] - found[0]) / (knots[-1] - knots[0] + RATE_HZ), -limit, limit)
    between = np.interp(positions, knots, found - drift * knots) + drift * positions
    nearest = knots[np.rint(np.interp(positions, knots, np.arange(len(knots)))).astype(int)]
    far = np.abs(positions - nearest) > _LONGEST_BRIDGE_S / 2 * RATE_HZ
    return _timing(stream, np.where(far, between, timing.offsets), timing.slopes, timing.anchors)


def middles(stream: Stream) -> Floats:
    return (stream.edges[:-1] + stream.edges[1:] - 1) / 2


def _timing(stream: Stream, offsets: Floats, slopes: Floats, anchors: Mask) -> Timing:
    return Timing(offsets, slopes, anchors, stream.edges[:-1] + offsets - slopes * (stream.frames["samples"] - 1) / 2)


def _audible_frames(stream: Stream, chunk: slice) -> tuple[Indices, Samples]:
    lengths = stream.frames["samples"][chunk]
    audio = np.zeros((len(lengths), lengths.max()), np.float32)
    audio[np.arange(lengths.max()) < lengths[:, None]] = stream.audio(*stream.edges[[chunk.start, chunk.stop]])
    audible = audio.any(axis=1)
    return chunk.start + np.flatnonzero(audible), audio[audible]


class _Match:
    """Compares frames, under a Hann window, with what each should be."""

    def __init__(self, stream: Stream, truth: Truth, talker: int | None, rows: Indices, audio: Samples) -> None:
        self._width = audio.shape[1]
        phases = (np.arange(self._width) + 0.5) / stream.frames["samples"][rows, None]
        self._window = np.sin(np.pi * np.minimum(phases, 1).astype(np.float32)) ** 2
        self._audio = audio * self._window
        # A source is a node's number for its microphone, and the complement of that for the image there.
        references = stream.frames["reference"][rows].astype(np.int64)
        self._sources = references if talker is None else np.where(stream.single[rows], references, ~references)
        image = truth.mic if talker is None else truth.image(talker)
        self._read: Reader = lambda source, *span: truth.mic(source, *span) if source >= 0 else image(~source, *span)

    def best_lags(self, starts: Floats) -> Floats:
        size = fft.next_fast_len(self._width + 2 * _REACH, real=True)
        whole = np.rint(starts).astype(np.int64)
        targets = windows(self._read, self._sources, whole - _REACH, size)
        cross = fft.rfft(targets) * fft.rfft(self._audio, size).conj() * band_gain(size)
        correlation = fft.irfft(_whitened(cross), size)[:, : 2 * _REACH + 1]
        lags = np.arange(-_REACH + 1, _REACH)
        peaks = 1 + (correlation[:, 1:-1] * np.where(np.abs(lags) <= _NEAR, 1, np.float32(0.6))).argmax(axis=1)
        before, at, after = np.take_along_axis(correlation, peaks[:, None] + [-1, 0, 1], axis=1).T
        fractions = np.clip((after - before) / (2 * (2 * at - before - after) + 1e-20), -0.5, 0.5)
        return np.asarray(whole - starts + peaks - _REACH + fractions)

    def small_lags(self, starts: Floats, slopes: Floats) -> tuple[Floats, Floats, Mask]:
        """Lags of under a sample, their variances (infinite if there is no match), and which match beyond doubt.

        The lag is the slope of the cross-spectrum's phase, each band weighted by how well it fits.
        """
        targets = windows_between_samples(self._read, self._sources, starts, slopes, self._width) * self._window
        size = 2 * _BAND_BINS * -(-self._width // (2 * _BAND_BINS))
        omega, gain = radians(size)[:-1], band_gain(size)[:-1]
        heard, true = (fft.rfft(rows, size)[:, :-1] * gain for rows in (self._audio, targets))
        cross, true_power = heard * true.conj(), np.abs(true) ** 2
        heard_energy, true_energy = _banded(np.abs(heard) ** 2), _banded(true_power) + 1e-20
        curvature = _banded(true_power * omega**2)
        lags = np.zeros(len(starts))
        for _ in range(3):
            angles = np.outer(lags, omega).astype(np.float32)
            turned = cross * (np.cos(angles) - 1j * np.sin(angles))
            scales = np.maximum(_banded(turned.real), 0) / true_energy
            errors = np.maximum(heard_energy - scales**2 * true_energy, 1e-6 * heard_energy) + 1e-20
            weights = scales / errors * _banded(gain[None])  # a band counts for as many bins as it has in band
            information = (weights * scales * curvature).sum(axis=1) + 1e-9
            lags += np.clip((weights * _banded(turned.imag * omega)).sum(axis=1) / information, -0.5, 0.5)
        whitened = _whitened(turned)
        significance = whitened.real.sum(axis=1) / (np.linalg.norm(whitened, axis=1) + 1e-20)
        matched = significance > _LEAST_SIGNIFICANCE
        exact = whitened.real.sum(axis=1) > 0.9 * np.abs(whitened).sum(axis=1)
        return lags, np.where(matched, 1.5 / information + 1e-6, np.inf), matched & exact


def _banded(bins: NDArray[np.floating]) -> Floats:
    return np.asarray(bins.reshape(len(bins), -1, _BAND_BINS).sum(axis=2), np.float64)


def _whitened(cross: NDArray[np.complex64]) -> NDArray[np.complex64]:
    """Gives the bins of the top 40 dB an equal say, so that a few harmonics cannot pass for a match."""
    sizes = np.abs(cross)
    return np.asarray(cross / (sizes + 1e-4 * sizes.max(axis=1, keepdims=True) + 1e-20))


def _agrees(positions: Floats, offsets: Floats, fastest: float) -> Mask:
    """Whether each anchor and the next can be on one clock."""
    gaps = np.diff(positions)
    return np.asarray((np.abs(np.diff(offsets)) < 0.5 + fastest * gaps) & (gaps < _LONGEST_BRIDGE_S * RATE_HZ))


def _confirmed(stream: Stream, anchors: Mask, offsets: Floats, fastest: float) -> Mask:
    """The anchors that are three in a row on one clock."""
    confirmed, positions = np.zeros(len(stream), bool), middles(stream)
    for reference in np.unique(stream.frames["reference"][anchors]):
        rows = np.flatnonzero(anchors & (stream.frames["reference"] == reference))
        clocks = np.cumsum([0, *~_agrees(positions[rows], offsets[rows], fastest)])
        confirmed[rows] = np.bincount(clocks)[clocks] >= 3
    return confirmed


def _curve(stream: Stream, anchors: Mask, found: Floats, variances: Floats, fastest: float) -> tuple[Floats, Floats]:
    """Every frame's offset and slope. Frames far from any anchor of their reference lie between those of any."""
    positions, references = middles(stream), stream.frames["reference"]
    steady = _agrees(positions[anchors], found[anchors], fastest) & (np.diff(references[anchors]) == 0)
    spans = np.diff(positions[anchors])[steady].sum()
    drift = float(np.diff(found[anchors])[steady].sum() / (spans + RATE_HZ / 4))
    offsets = np.interp(positions, positions[anchors], (found - drift * positions)[anchors]) + drift * positions
    slopes = np.full(len(stream), drift)
    for reference in np.unique(references[anchors]):
        mine = np.flatnonzero(references == reference)
        rows = mine[anchors[mine]]
        clocks = np.cumsum([0, *~_agrees(positions[rows], found[rows], fastest)])
        nearest = np.rint(np.interp(positions[mine], positions[rows], np.arange(len(rows)))).astype(int)
        close = np.abs(positions[mine] - positions[rows[nearest]]) < _LONGEST_BRIDGE_S / 2 * RATE_HZ
        mine, nearest = mine[close], nearest[close]
        for stretch in runs(clocks):
            knots, served = rows[stretch], mine[slice(*np.searchsorted(nearest, [stretch.start, stretch.stop]))]
            residues = found[knots] - drift * positions[knots]
            level, slope = _smooth(positions[knots], residues, variances[knots], positions[served])
            offsets[served], slopes[served] = level + drift * positions[served], slope + drift
    leeway = 3 * np.sqrt(np.where(anchors, variances, np.inf))
    return np.clip(offsets, found - leeway, found + leeway), np.clip(slopes, -fastest, fastest)


def _smooth(knots: Floats, values: Floats, variances: Floats, positions: Floats) -> tuple[Floats, Floats]:
    """A smoothing spline and its slope, which goes straight on beyond the knots."""
    if len(knots) < 5:
        return np.interp(positions, knots, values), np.zeros(len(positions))
    spline = interpolate.make_smoothing_spline((knots - knots[0]) / RATE_HZ, values, 1 / variances, _STIFFNESS)
    inside = np.clip(positions, knots[0], knots[-1])
    slopes = spline((inside - knots[0]) / RATE_HZ, nu=1) / RATE_HZ
    return spline((inside - knots[0]) / RATE_HZ) + slopes * (positions - inside), slopes
