"""Plays a recording to `Talkers`, and scores its answers much as the checker would.

Backfill is left out, and so is all that the guard makes of other tracks.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import combinations, count
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment

from benchmarks.identity.recording import Recording
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.mwf.network import FILTERED, PASSTHROUGH, SILENCE
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.places import TrackNews

_ONE_DB = 10**0.1
_PIECE_FRAMES, _DOUBLE_FRAMES, _FOUND_FRAMES = 4, round(2 / SLOT_S), round(5 / SLOT_S)
_NO_ROW = -1
_LATE_FRAMES = 5  # by which a mesh acts later than the offline stages, as sketches come in batches


class Score(NamedTuple):
    misses: float  # of the 1 dB promise, while the talker is at another track or the frame is not mostly theirs
    wrong_percent: float  # of speech, under another talker
    intrusion_s: float
    ghosts: float
    changes: float  # of stream
    unlinked: float
    wrong_links: float
    unfound: float  # talkers
    snr_db: float  # the mean of the talkers'
    leak_db: float


class _Stream:
    """Arrays are (talker, frame)."""

    def __init__(self, recording: Recording, rows: np.ndarray, is_waiting: np.ndarray) -> None:
        frames = np.arange(len(rows))
        self.rows, self.is_live = rows, (rows != _NO_ROW) & np.isfinite(recording.active[rows, frames])
        self.is_waiting = is_waiting
        self.options = options = np.where(self.is_live & ~is_waiting, recording.options[rows, frames], SILENCE)
        self.energies, self.products = (
            recording.energies[options, rows, frames],
            recording.products[options, rows, :, frames].T,
        )
        self.images = recording.images[rows, :, frames].T * self.is_live
        explained = _share(self.products.sum(axis=1), self.images.sum(axis=1), self.energies.sum())
        self.talker = int(explained.argmax()) if explained.max() > 1 / 3 else None


def play(recording: Recording, talkers: Talkers) -> tuple[dict[int, _Stream], set[tuple[int, int]]]:
    """The streams and the links."""
    frames, links = recording.in_turn.shape[1], set[tuple[int, int]]()
    rows = defaultdict[int, np.ndarray](lambda: np.full(frames, _NO_ROW))
    is_waiting = defaultdict[int, np.ndarray](lambda: np.zeros(frames, bool))
    stops = [frame for frame, _ in recording.told[1:]] + [frames]
    for (frame, told), stop in zip(recording.told, stops, strict=True):
        if isinstance(told, TrackNews):  # the tracker forgets the tracks that this replay forgets
            talkers.follow(told._replace(tracks=told.tracks & {*talkers.seats, *told.heard}))
        else:
            talkers.hear(*told)
        span, links = slice(frame + _LATE_FRAMES, stop + _LATE_FRAMES), links | {*talkers.links}
        for track, talker in talkers.speakers.items():
            rows[talker.last_stream][span] = recording.rows.get(track, _NO_ROW)
        for stream, track in talkers.waiting.items():
            rows[stream][span], is_waiting[stream][span] = recording.rows.get(track, _NO_ROW), True
    return {stream: _Stream(recording, its, is_waiting[stream]) for stream, its in rows.items()}, links


def replay(recording: Recording, settings: Mapping[str, float]) -> Score:
    talkers = Talkers(count(1).__next__)
    odds = {name: it for name, it in settings.items() if name in talkers.odds._fields}
    talkers.odds = talkers.odds._replace(**odds)
    talkers.thresholds = talkers.thresholds._replace(**{name: settings[name] for name in settings.keys() - odds.keys()})
    streams, links = play(recording, talkers)
    names, links = {key: key for key in streams}, {link for link in links if {*link} <= streams.keys()}
    for later, earlier in links:
        names = {key: names[earlier] if name == names[later] else name for key, name in names.items()}
    theirs = [[key for key, it in streams.items() if it.talker == talker] for talker in range(len(recording.in_turn))]
    pairs = [(streams[one], streams[other]) for keys in theirs for one, other in combinations(keys, 2)]
    doubles = sum(np.sum(one.is_live & other.is_live) > _DOUBLE_FRAMES for one, other in pairs)
    return Score(
        sum(_misses(recording, stream) for stream in streams.values()),
        *_confusion(recording, streams, names),
        doubles + sum(stream.talker is None for stream in streams.values()),
        sum(len(keys) - 1 for keys in theirs if keys),
        sum(len({names[key] for key in keys}) - 1 for keys in theirs if keys),
        sum(len({streams[key].talker for key in link} - {None}) > 1 for link in links),
        sum(not keys and its.sum() > _FOUND_FRAMES for keys, its in zip(theirs, recording.in_turn, strict=True)),
        *np.nanmean([_levels_db(recording, it, [*map(streams.get, keys)]) for it, keys in enumerate(theirs)], axis=0),
    )


def _levels_db(recording: Recording, talker: int, streams: Sequence[_Stream]) -> tuple[float, float]:
    """A talker's SNR after their first 5 s, and the leak of other talk into their streams."""
    in_turn, (product, energy), image = (
        recording.in_turn[talker],
        np.zeros((2, recording.in_turn.shape[1])),
        recording.images[:, talker].max(axis=0),
    )
    for it in streams:
        product[it.is_live], energy[it.is_live] = it.products[talker, it.is_live], it.energies[it.is_live]
        image[it.is_live] = it.images[talker, it.is_live]
    if (scored := in_turn & (in_turn.cumsum() > _FOUND_FRAMES)).sum() < _FOUND_FRAMES:
        return np.nan, np.nan
    share = float(_share(product[scored].sum(), image[scored].sum(), energy[scored].sum()))
    is_others = recording.in_turn.any(axis=0) & (np.convolve(in_turn, np.ones(9))[: len(in_turn)] == 0)
    leak = energy[is_others].mean() / (energy[in_turn].mean() + 1e-20)
    return 10 * np.log10(max(share / (1 - share), 0.1)), 10 * np.log10(max(leak, 1e-6))


def _share(products: Floats, images: Floats, energies: Floats) -> Floats:
    """Of a sound's energy, that an image explains."""
    return np.asarray(products.clip(min=0) ** 2 / (images * energies + 1e-20))


def _misses(recording: Recording, stream: _Stream) -> int:
    if (talker := stream.talker) is None:
        return 0
    at = stream.rows, np.arange(len(stream.rows))
    image, product, is_silent = stream.images[talker], stream.products[talker], stream.options == SILENCE
    mic_error = recording.energies[PASSTHROUGH][at] - 2 * recording.products[PASSTHROUGH, :, talker][at] + image
    is_worse = _ONE_DB * image < recording.best_snrs[talker] * (stream.energies - 2 * product + image)
    is_other = (stream.options == FILTERED) & is_worse & (_share(product, image, stream.energies) < 0.5)
    shares = _share(recording.products[FILTERED, :, talker], recording.images[:, talker], recording.energies[FILTERED])
    is_carried = (shares > 0.5) & (recording.active > 0.5)
    is_carried[at] &= stream.is_waiting
    is_elsewhere = np.convolve(is_carried.any(axis=0), np.ones(5), "same") > 0
    is_muted = is_silent & (is_elsewhere | ~(recording.active[at] > 0.1)) & (image > _ONE_DB * mic_error)
    return int(np.sum((is_muted | is_other) & stream.is_live & recording.is_audible[:, talker][at]))


def _confusion(recording: Recording, streams: Mapping[int, _Stream], names: Mapping[int, int]) -> tuple[float, float]:
    """The percentage of speech that is under the wrong talker, and the seconds of intrusion."""
    is_speech, intrusions = _by_piece(recording.is_speech) >= 2, 0
    claims = np.zeros((len(streams), *is_speech.shape))
    for claim, stream in zip(claims, streams.values(), strict=True):
        products, images, energies = map(_by_piece, (stream.products, stream.images, stream.energies))
        is_usual = (energies > 0) & (stream.talker is None or _by_piece(recording.in_turn[stream.talker]) >= 2)
        is_loud, shares = (
            energies * is_usual.sum() > 10**-1.5 * (energies @ is_usual),
            _share(products, images, energies),
        )
        claim[:] = shares.clip(max=1) * ((shares > 0.5) & (products > 0.4 * images) & is_loud)
        if stream.talker is not None:
            intrusions += np.delete(claim, stream.talker, axis=0).any(axis=0).sum()
            claim[stream.talker] = (products > 0.5 * images)[stream.talker] * (2 + stream.is_live.mean())
    carries = (claims > 0) & (claims.argmax(axis=0) == np.arange(len(streams))[:, None, None]) & is_speech
    spoken = np.zeros((len(streams), len(is_speech)))  # by name, then talker
    np.add.at(spoken, [[*streams].index(names[key]) for key in streams], carries.sum(axis=2))
    wrong = spoken.sum() - spoken[linear_sum_assignment(-spoken)].sum()
    return 100 * wrong / is_speech.sum(), SLOT_S * _PIECE_FRAMES * intrusions


def _by_piece(values: np.ndarray) -> Floats:
    return np.add.reduceat(values.astype(float), range(0, values.shape[-1], _PIECE_FRAMES), axis=-1)
