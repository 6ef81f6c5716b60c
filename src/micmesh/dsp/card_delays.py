"""Finds how late each node's sound card is, from the lags at which the nodes' sketches agree.

A lag between two nodes is the difference of their cards' delays, give or take the sound's travel between them. That is
least for neighbours, which also agree best. So nodes are joined into clusters, the surest first, and each cluster then
moves as one. Cards are late wherever they lie, which keeps a far cluster from being shifted by all of its travel time.
"""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.fft import unscaled_ifft
from micmesh.dsp.primitives.sliding import blurred
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Spectra
from micmesh.dsp.tracking.levels import quantile
from micmesh.dsp.tracking.sketch import BANDS, Sketched

_REACH_MS = 112  # of a lag: 80 ms of delay, and 10 m of travel
_POINTS = 256  # of a correlation, over one block
_POINTS_A_MS = _POINTS * RATE_HZ // BLOCK // 1000
_ROWS = 4  # of the matrix of pairs at a time, so that they stay in the cache
_NOTABLE, _CLEAR = 6.0, 16.0  # a correlation's power, where chance gives 1
_LINKED_SHARE = 0.15  # of the nodes: when fewer clearly agree with another, the room was too quiet to count
_BLUR_MS = 2.5  # the travel between neighbours
_NEAR_MS = 12  # and between most nodes that clearly agree
_LATE_SPREAD_MS = 8.5  # the median deviation of fitted delays: 10 to 23 for late cards, and up to 6 for prompt ones
_LATE_SHARE = 0.8  # prompt cards leave more than this of the evidence near no lag at all
_NEIGHBOURS_MS = 3  # a metre of travel
_IN_STEP_SHARE = 0.45  # of the best agreement is within that: about 0.9 for prompt cards, and 0.2 for late ones
_LAG_WITH_FAINTNESS = 0.8  # their correlation: about 0.9 for travel, and 0.2 for late cards
_FEWEST_LINKED = 3  # nodes, since loudspeakers make a pair agree that is far apart
_LEAST_EVIDENCE = 10.0  # about one clear pair's
_SPREAD_MS = 23.0  # the standard deviation of cards that are up to 80 ms late
_RANGE_MS, _EDGE = 80, 0.15  # and what each millisecond of a wider range costs in log likelihood
_SPEECH_BANDS, _EARLIER_MS_A_DB = slice(3, 18), 1.0
_DESK_CLEARER_DB = 4.0  # than any microphone
_FLOOR, _SHARPNESS = 0.005, 8.0  # make evidence into a log likelihood


def _overlap(lags: Floats) -> Floats:
    """How alike a sound looks in two sine windows that are so many blocks apart."""
    apart = np.minimum(np.abs(lags), 1)
    return np.asarray((1 - apart) * np.cos(np.pi * apart) + np.sin(np.pi * apart) / np.pi)


_LAGS_MS = np.arange(1 - _REACH_MS, _REACH_MS)
_LAGS = np.arange(_REACH_MS * _POINTS_A_MS)
_WEIGHTS = np.array([_overlap(_LAGS / _POINTS - shift) for shift in (0, 1)], np.float32)
_WEIGHTS /= np.linalg.norm(_WEIGHTS, axis=0)  # of the same slot and of the next, for each lag


class LagEvidence:
    def __init__(self) -> None:
        self.windows = 0  # that had sound enough
        self._later: Floats = np.zeros((0, 0, _REACH_MS), np.float32)  # (a, b, ms by which b hears later than a)
        self._levels_db: Floats = np.zeros((0, 0, BANDS), np.float32)  # (slot, node, band), of those windows

    def hear(self, sketched: Sketched) -> None:
        """Takes about a second. Later calls may have more nodes."""
        powers = _correlate(np.ascontiguousarray(sketched.phasors))
        peaks = powers.max(axis=2)
        linked = np.sum(np.maximum(peaks, peaks.T).max(axis=1) > _CLEAR)
        more = (0, len(powers) - len(self._later))
        self._later = np.pad(self._later, (more, more, (0, 0)))
        self._levels_db = np.pad(self._levels_db, ((0, 0), more, (0, 0)), constant_values=np.nan)
        if linked > _LINKED_SHARE * len(powers):
            self.windows += 1
            self._levels_db = np.concatenate([self._levels_db, sketched.levels_db])
            self._later += np.maximum(powers - _NOTABLE, 0).reshape(*self._later.shape, -1).mean(axis=3)

    def shows_lateness(self, delays_ms: Floats, nodes: NDArray[np.bool_]) -> bool:
        """Whether those nodes' fitted delays are more than the travel of sound would give to prompt cards."""
        nodes, evidence = self._clear_evidence(nodes)
        linked_ms, fitted_ms = delays_ms[nodes][evidence.any(axis=(1, 2))], delays_ms - delays_ms[nodes, None]
        if len(linked_ms) < _FEWEST_LINKED or _neighbours_are_in_step(evidence):
            return False
        if self._later_nodes_are_fainter(evidence, nodes):
            return False
        if np.median(np.abs(linked_ms - np.median(linked_ms))) < _LATE_SPREAD_MS:
            return False
        if_prompt, if_late = (
            np.sum(evidence * (np.abs(_LAGS_MS - lags_ms) <= _NEAR_MS)) + _LEAST_EVIDENCE
            for lags_ms in (0, fitted_ms[..., None])
        )
        return bool(if_prompt < _LATE_SHARE * if_late)

    def shows_promptness(self, nodes: NDArray[np.bool_]) -> bool:
        """With little sound, it may show neither this nor lateness."""
        return _neighbours_are_in_step(self._clear_evidence(nodes)[1])

    def _clear_evidence(self, nodes: NDArray[np.bool_]) -> tuple[NDArray[np.bool_], Floats]:
        """Those of the nodes that are no mixing desk, and their pairs that clearly agree."""
        is_placed = ~self._is_far_the_clearest()
        evidence = self._both_ways()[nodes & is_placed] * is_placed[:, None]
        evidence *= evidence.max(axis=2, keepdims=True) > (_CLEAR - _NOTABLE) / _POINTS_A_MS
        return nodes & is_placed, evidence

    def delays_ms(self, known_ms: Floats) -> Floats:
        """Every node's delay. `known_ms` is NaN, except for nodes whose sketches already allow for their own.

        If none is known, only the differences mean anything.
        """
        clusters = _Clusters(blurred(self._both_ways(), _BLUR_MS), np.nan_to_num(known_ms))
        known = np.flatnonzero(np.isfinite(known_ms))
        for other in known[1:]:
            clusters.join(known[0], other, 0)
        while len(clusters.members) > 1:
            clusters.join_the_surest()
        if len(known):
            return np.asarray(clusters.delays_ms + known_ms[known[0]] - clusters.delays_ms[known[0]])
        return clusters.delays_ms + self._head_starts_ms()

    def _head_starts_ms(self) -> Floats:
        """A node near a talker hears them early, so its card looks prompter than it is. Its loudness tells on it."""
        above_noise_db = self._above_noise_db()
        louder_db = np.nan_to_num(above_noise_db - quantile(above_noise_db, 0.5))
        return np.asarray(_EARLIER_MS_A_DB * louder_db.clip(-3, 10))

    def _later_nodes_are_fainter(self, evidence: Floats, nodes: NDArray[np.bool_]) -> bool:
        """Travel makes a sound both later and fainter. A card's delay does not."""
        above_noise_db, weights = np.nan_to_num(self._above_noise_db()), evidence.max(axis=2)
        fainter_db, later_ms = above_noise_db[nodes, None] - above_noise_db, _LAGS_MS[evidence.argmax(axis=2)]
        most = np.sqrt(np.sum(weights * fainter_db**2) * np.sum(weights * later_ms**2))
        return bool(np.sum(weights * fainter_db * later_ms) > _LAG_WITH_FAINTNESS * most)

    def _is_far_the_clearest(self) -> NDArray[np.bool_]:
        """A mixing desk's node agrees well with nodes at any distance, so its lags say nothing of their cards."""
        above_noise_db = np.nan_to_num(self._above_noise_db())
        return np.asarray(above_noise_db > np.sort(above_noise_db)[-2:][0] + _DESK_CLEARER_DB)

    def _above_noise_db(self) -> Floats:
        levels_db = self._levels_db[..., _SPEECH_BANDS]
        return np.asarray((quantile(levels_db, 0.9) - quantile(levels_db, 0.1)).mean(axis=1))

    def _both_ways(self) -> Floats:
        """(a, b, lag), with no lag in the middle."""
        return np.concatenate([self._later.transpose(1, 0, 2)[..., :0:-1], self._later], axis=2)


def _neighbours_are_in_step(evidence: Floats) -> bool:
    """Whether the pairs that agree best do so with hardly any lag. However far apart tables are, prompt cards do."""
    in_step = evidence[..., np.abs(_LAGS_MS) <= _NEIGHBOURS_MS].max(axis=2)
    return bool(np.sum(in_step**2) >= _IN_STEP_SHARE * np.sum(evidence.max(axis=2) ** 2))


def _correlate(phasors: Spectra) -> Floats:
    """(a, b, lag): the power of each pair's correlation with the phase transform, whatever the microphones' signs."""
    earlier, nodes = phasors[:, :-1].conj().transpose(0, 2, 1), phasors.shape[2]
    powers = np.empty((nodes, nodes, len(_LAGS)), np.float32)
    for first in range(0, nodes, _ROWS):
        parts = []
        for later, weights in zip((phasors[:, :-1], phasors[:, 1:]), _WEIGHTS, strict=True):
            cross = np.ascontiguousarray((earlier[:, first : first + _ROWS] @ later).transpose(1, 2, 0))
            numbers = cross.view(np.float32)
            numbers /= np.sqrt(np.vecdot(numbers, numbers))[..., None] + np.float32(1e-6)
            sums = unscaled_ifft(cross, _POINTS)
            parts.append(np.dstack([sums, sums[..., : len(_LAGS) - _POINTS]]).view(np.float32) * weights.repeat(2))
        powers[first : first + _ROWS] = np.abs((parts[0] + parts[1]).view(np.complex64)) ** 2
    powers[range(nodes), range(nodes)] = 0
    return powers


def _log_prior(one_ms: Floats, other_ms: Floats) -> Floats:
    """For each lag by which the other cluster might be shifted: both should have one mean, and fit in one range."""
    apart = (_LAGS_MS + other_ms.mean() - one_ms.mean()) / _SPREAD_MS
    range_ms = np.maximum(one_ms.max(), other_ms.max() + _LAGS_MS) - np.minimum(one_ms.min(), other_ms.min() + _LAGS_MS)
    return np.asarray(-(apart**2) / (2 / len(one_ms) + 2 / len(other_ms)) - _EDGE * np.maximum(range_ms - _RANGE_MS, 0))


class _Clusters:
    """Agglomerative clustering. A cluster goes by its first node, whose row of evidence is then the whole cluster's."""

    def __init__(self, evidence: Floats, delays_ms: Floats) -> None:
        self.members = {node: [node] for node in range(len(evidence))}
        self.delays_ms = delays_ms
        self._evidence = evidence
        self._peaks = evidence.max(axis=2)

    def join_the_surest(self) -> None:
        names, sizes = list(self.members), np.array([len(it) for it in self.members.values()])
        sureness = self._peaks[np.ix_(names, names)] / np.sqrt(np.outer(sizes, sizes))
        np.fill_diagonal(sureness, -1)
        row, column = divmod(int(sureness.argmax()), len(names))
        a, b = names[row], names[column]
        prior = _log_prior(self.delays_ms[self.members[a]], self.delays_ms[self.members[b]])
        self.join(a, b, int(_LAGS_MS[np.argmax(_SHARPNESS * np.log(self._evidence[a, b] + _FLOOR) + prior)]))

    def join(self, a: int, b: int, lag_ms: int) -> None:
        """Cluster `b` hears that much later than `a`."""
        self.delays_ms[self.members[b]] += lag_ms
        self.members[a] += self.members.pop(b)
        width = self._evidence.shape[2]
        self._evidence[:, a] += np.pad(self._evidence[:, b], ((0, 0), (width, width)))[:, width + lag_ms :][:, :width]
        self._evidence[a] = self._evidence[:, a, ::-1]
        self._peaks[a] = self._peaks[:, a] = self._evidence[a].max(axis=1)
