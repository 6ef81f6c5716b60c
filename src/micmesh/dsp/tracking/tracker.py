"""A multi-target tracker: global nearest neighbour assignment, with tracks confirmed by a running log-odds score.

See Blackman and Popoli, "Design and Analysis of Modern Tracking Systems", chapter 6. One learned log-likelihood
ratio, `same_talker`, decides both which track a detection belongs to and whether two tracks are one talker's.

A track is a place. One that may be a silent talker's, who has moved, is not joined to theirs: the tracker only gives
the odds, and `dsp/identity` weighs them with the voice. Nor are two tracks joined whose voices it has found to differ.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from copy import copy
from statistics import median_low
from typing import NamedTuple

from micmesh.dsp.primitives.scipy_kernels import linear_sum_assignment, log_expit
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.loudspeakers import holder_among, presenter_among
from micmesh.dsp.tracking.nets import Weights, same_talker
from micmesh.dsp.tracking.pairs import pair_features
from micmesh.dsp.tracking.tdoa import TdoaVector, overlap
from micmesh.dsp.tracking.track import Track

MOST_TRACKS = 48  # that are confirmed
FAREWELL_S = 15 * 60.0  # a talker who is silent this long has left
_MOST_TENTATIVE = 12
_TENTATIVE_S = 4.0  # how long a track that is not confirmed is kept unheard


class Likeness(NamedTuple):
    """Log odds that two mouths are one, from the overlap of their paths."""

    sway: float  # samples by which one talker's paths may differ
    even: float  # the overlap that says nothing either way
    slope: float

    def log_odds(self, one: Track, other: Track) -> float:
        return self.slope * (overlap(one.paths, other.paths, self.sway) - self.even)


_AMPLIFIED = Likeness(5.0, 0.4, 9.0)  # a mouth behind loudspeakers has few paths, and may share only one with another
_FAR = Likeness(1.5, 0.65, 12.0)  # a talker far from every node changes their paths very little by leaning
_SWAYS = 3.0  # but one who has been seen to sway may stray so many times as far before that counts against them


class Thresholds(NamedTuple):
    """`micmesh replay tracker --set` shows what each one does."""

    detection: float = 0.0  # the log odds of speech below which a detection is dropped
    birth: float = 1.0  # and below which it starts no track
    stray: float = 4.0  # the evidence at which a track that is not confirmed yet is told of
    assignment: float = 4.0  # the log odds at which a detection joins a track
    confirmation: float = 7.0  # the evidence at which a track is worth filtering
    doubt: float = 0.1  # the chance from which a new track may be the one beside it
    patience: float = 6  # and for how many hearings that keeps it from being confirmed
    going_on: float = 0.5  # the chance at which it is joined to that one, if that is silent
    merging: float = 0.95  # and at which any two tracks of one place are
    stride_s: float = 1.0  # a track that falls silent this shortly before another begins may have walked there
    jump: float = 15.0  # samples of `spread`: a mouth that is this far off is at another place
    leap: float = 2  # hearings there, before a confirmed track is joined to it. One faint one may be anybody's
    far_db: float = 4.0  # a talker is far if their `nearness_db` is less
    another_mouth: float = -2.25  # a `Likeness` below which no track is joined to a confirmed one


class Tracker:
    def __init__(self, new_serial: Callable[[], int], weights: Weights) -> None:
        self.tracks: list[Track] = []
        self.moved: set[int] = set()  # the tracks that the last update found somewhere else
        self.merged: dict[int, int] = {}  # those that it joined to others, and to which
        self.kin: dict[int, dict[int, float]] = {}  # those that it heard: the log odds that each is another's talker
        self.strays: dict[int, float] = {}  # by track: the log odds that speech at no known place was its talker's
        self.thresholds = Thresholds()
        self.two_people: Collection[frozenset[int]] = ()  # pairs of tracks whose voices differ
        self.left: Collection[int] = ()  # tracks whose talkers have moved on
        self._new_serial = new_serial
        self._weights = weights
        self._slot = 0
        self._usual_sway = 0.0  # of the room's talkers: one who has not yet been seen to sway may do as they do

    @property
    def confirmed(self) -> dict[int, Track]:
        return {track.serial: track for track in self.tracks if track.serial is not None}

    @property
    def mouths(self) -> list[TdoaVector]:
        """Where to listen first."""
        return [track.paths for track in self.tracks if track.has_mouth]

    @property
    def presenter(self) -> Track | None:
        return presenter_among(self.tracks, self.left)

    @property
    def holder(self) -> int | None:
        """The track that has the loudspeakers' microphone. A stray hearing does not take it from a presenter."""
        presenter, steady = self.presenter, [it for it in self.confirmed.values() if it.is_steady]
        holder = holder_among([presenter, *steady] if presenter else self.tracks)
        return holder.serial if holder else None

    def update(self, hearings: Sequence[Track], slot: int, may_confirm: bool = True) -> None:
        """`hearings` are a window's detections of speech, one for each talker."""
        self._slot, self.merged = slot, {}
        before = {serial: copy(track) for serial, track in self.confirmed.items()}
        self._usual_sway = median_low([track.sway for track in before.values()] or [0.0])
        self._assign(list(hearings))
        rows = self._compare()
        while self._join_one(rows):
            rows = self._compare()
        for track, row in rows.items():
            if may_confirm and track.serial is None and self._is_ready(track, row):
                track.serial = self._new_serial()
        self._prune()
        self.kin = {
            track.serial: {other.serial: it for other, it in row.items() if other.serial is not None}
            for track, row in rows.items()
            if track.serial is not None
        }
        strays = [row for it, row in rows.items() if it.serial is None and it.evidence > self.thresholds.stray]
        self.strays = {serial: max(row[it] for row in strays) for serial, it in self.confirmed.items() if strays}
        stayed = {serial: track for serial, track in self.confirmed.items() if serial in before}
        self.moved = {serial for serial, track in stayed.items() if self._has_jumped(before[serial], track)}

    def _log_odds(self, heard: Sequence[Track], known: Sequence[Track]) -> Floats:
        """(heard, known): that the one is the other, against its being none of them."""
        log_odds: Floats = same_talker(self._weights, *pair_features(heard, known))
        return log_odds

    def _likeness(self, heard: Track, known: Track) -> float:
        """Added to the net's log odds of one place, for the two kinds of mouth that it confuses. It is not in `kin`."""
        if not (heard.has_mouth and known.has_mouth):
            return 0.0
        if heard.is_amplified and known is self.presenter:  # who may have walked anywhere
            return 0.0
        if heard.is_amplified or known.is_amplified:
            return _AMPLIFIED.log_odds(heard, known)
        if any(track.nearness_db >= self.thresholds.far_db for track in (heard, known)):
            return 0.0
        swaying = _FAR._replace(sway=max(_FAR.sway, _SWAYS * max(heard.sway, known.sway, self._usual_sway)))
        return max(_FAR.log_odds(heard, known), min(swaying.log_odds(heard, known), 0))

    def _assign(self, detections: list[Track]) -> None:
        unassigned, limits = list(detections), self.thresholds
        if detections and self.tracks:
            margins = self._log_odds(detections, self.tracks) - limits.assignment
            margins += [[self._likeness(each, track) for track in self.tracks] for each in detections]
            margins += log_expit([each.evidence for each in detections])[:, None]
            for row, column in zip(*linear_sum_assignment(margins.clip(min=0), maximize=True), strict=True):
                if margins[row, column] > 0:
                    self.tracks[column].absorb(detections[row])
                    unassigned.remove(detections[row])
        self.tracks += [each for each in unassigned if each.evidence > limits.birth]

    def _compare(self) -> dict[Track, dict[Track, float]]:
        """For each track that has just been heard: the log odds that it is each of the others."""
        heard = [track for track in self.tracks if track.heard_slot == self._slot]
        rows = self._log_odds(heard, self.tracks).tolist() if heard else []
        return {
            track: {other: it for other, it in zip(self.tracks, row, strict=True) if other is not track}
            for track, row in zip(heard, rows, strict=True)
        }

    def _rivals(self, track: Track, log_odds: Mapping[Track, float]) -> dict[Track, float]:
        """The tracks that one may yet be joined to, with the chance of each."""
        placed = [it + self._likeness(track, other) for other, it in log_odds.items()]
        most = max([0, *placed])
        total = sum(odds := [math.exp(it - most) for it in (*placed, 0)])
        chances = zip(log_odds, (it / total for it in odds), strict=False)
        return {other: it for other, it in chances if it > self.thresholds.doubt and not self._is_apart(other, track)}

    def _join_one(self, rows: Mapping[Track, Mapping[Track, float]]) -> bool:
        """Returns whether two tracks were found to be one. The odds for that one are then out of date."""
        limits = self.thresholds
        for track, row in rows.items():
            for other, chance in self._rivals(track, row).items():
                is_one_place = chance > (limits.going_on if self._may_go_on(other, track) else limits.merging)
                if is_one_place and frozenset({track.serial, other.serial}) not in self.two_people:
                    self._merge(other, track)
                    return True
        return False

    def _may_go_on(self, other: Track, heard: Track) -> bool:
        """Whether a new track may be joined to a silent one at short odds.

        Not if the loudspeakers' microphone may have changed hands, since a mouth behind them is placed only roughly.
        Nor to a presenter if they do not carry the new voice: that is as likely somebody in the front row.
        """
        is_first_use = not other.held_hearings and other.hearings > self.thresholds.patience
        is_elsewhere = other.is_amplified and other.move_to(heard) > self.thresholds.jump
        is_doubtful = heard.is_amplified and (is_first_use or is_elsewhere)
        is_doubtful |= other is self.presenter and other.is_amplified and not heard.is_amplified
        return heard.serial is None and other.heard_slot < self._slot and not is_doubtful

    def _is_ready(self, track: Track, log_odds: Mapping[Track, float]) -> bool:
        """To be confirmed."""
        limits, is_in_doubt = self.thresholds, any(it.serial is not None for it in self._rivals(track, log_odds))
        is_in_doubt |= track.is_amplified and self.presenter is not None
        return track.evidence > limits.confirmation and (track.hearings >= limits.patience or not is_in_doubt)

    def _is_apart(self, other: Track, heard: Track) -> bool:
        """Whether, to be one talker's, a confirmed track must have been left for the other, in silence or at a leap."""
        if other.serial is None:
            return False
        if self._likeness(heard, other) < self.thresholds.another_mouth:
            return True
        is_silent = SLOT_S * (heard.born_slot - other.heard_slot) > self.thresholds.stride_s
        return (is_silent or heard.hearings < self.thresholds.leap) and self._has_jumped(other, heard)

    def _has_jumped(self, before: Track, after: Track) -> bool:
        """Most of an amplified voice is the loudspeakers', so what a filter has learned of it is true anywhere."""
        return not (before.is_amplified and after.is_amplified) and before.move_to(after) > self.thresholds.jump

    def _merge(self, kept: Track, heard: Track) -> None:
        """The older serial lasts, since the filters have learned more of it."""
        serials = sorted(serial for serial in (heard.serial, kept.serial) if serial is not None)
        kept.serial = min(serials, default=None)
        self.merged |= dict(zip(serials[1:], serials, strict=False))
        kept.absorb(heard)
        self.tracks.remove(heard)

    def _prune(self) -> None:
        """When there are too many, the one that has said least for the longest gives way."""
        by_worth = sorted(self.tracks, key=lambda it: self._silence_s(it) / math.sqrt(it.hearings))
        confirmed = [it for it in by_worth if it.serial is not None and self._silence_s(it) <= FAREWELL_S]
        tentative = [it for it in by_worth if it.serial is None and self._silence_s(it) <= _TENTATIVE_S]
        kept = {*confirmed[:MOST_TRACKS], *tentative[:_MOST_TENTATIVE]}
        self.tracks = [track for track in self.tracks if track in kept]

    def _silence_s(self, track: Track) -> float:
        return SLOT_S * (self._slot - track.heard_slot)
