"""A multi-target tracker: global nearest neighbour assignment, with tracks confirmed by a running log-odds score.

See Blackman and Popoli, "Design and Analysis of Modern Tracking Systems", chapter 6. One learned log-likelihood
ratio, `same_talker`, decides both which track a detection belongs to and whether two tracks are one talker's.

Its mistakes are not equal. A talker taken for a newcomer goes on under another stream id, but two talkers taken for one
lose their words. So tracks are joined only at good odds, and a voice that may be anyone's soon gets its own stream.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.nets import Weights, same_talker
from micmesh.dsp.tracking.pairs import pair_features
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import Track

MOST_TALKERS = 12
FAREWELL_S = 15 * 60.0  # a talker who is silent this long has left


class Thresholds(NamedTuple):
    """`micmesh replay-tracker --set` shows what each one does."""

    detection: float = -1.0  # the log odds of speech below which a detection is dropped
    assignment: float = 0.0  # the log odds at which a detection joins a track
    confirmation: float = 7.0  # the evidence at which a track is a talker's
    relinking: float = 0.85  # the chance at which a track without a stream is joined to another
    merging: float = 0.9  # and one with a stream
    doubt: float = 0.1  # the chance from which a voice may be a silent talker's
    patience: float = 5  # hearings of such a voice before it gets its own stream
    jump: float = 15.0  # samples of `spread`: a talker who moves this far at once is somewhere else
    tentative_s: float = 4.0  # how long a track without a stream is kept unheard


class Doubt(NamedTuple):
    """A silent talker may be speaking from somewhere else."""

    stream: int
    alias: int | None  # the stream that has that voice; None if it is speaking now


class Tracker:
    def __init__(self, new_stream: Callable[[], int], weights: Weights) -> None:
        self.tracks: list[Track] = []
        self.moved: set[int] = set()  # the streams whose talkers the last update found somewhere else
        self._new_stream = new_stream
        self._weights = weights
        self.thresholds = Thresholds()
        self._suspects: dict[Track, list[Track]] = {}  # who else each track may be, as of its last hearing
        self._slot = 0

    @property
    def talkers(self) -> dict[int, Track]:
        return {track.stream: track for track in self.tracks if track.stream is not None}

    @property
    def doubts(self) -> list[Doubt]:
        return [
            Doubt(suspect.stream, None if track.heard_slot == self._slot else track.stream)
            for track, suspects in self._suspects.items()
            for suspect in suspects
            if suspect.stream is not None
            and suspect.heard_slot < track.heard_slot
            and (track.stream is not None or track.heard_slot == self._slot)
        ]

    @property
    def hints(self) -> list[TdoaVector]:
        """Where to listen first."""
        return [track.paths for track in self.tracks] + [it.mouth for it in self.tracks if it.mouth is not it.paths]

    @property
    def _room_age_s(self) -> float:
        return SLOT_S * (self._slot - min(track.born_slot for track in self.tracks))

    def update(self, detections: Sequence[Track], slot: int, may_confirm: bool = True) -> None:
        self._slot, self.moved = slot, set()
        self._assign([each for each in detections if each.evidence > self.thresholds.detection])
        if heard := [track for track in self.tracks if track.heard_slot == slot]:
            self._identify(heard, may_confirm)
        self._prune()

    def _drop(self, track: Track) -> None:
        self.tracks.remove(track)
        self._suspects.pop(track, None)
        track.stream = None

    def _log_odds(self, heard: Sequence[Track], known: Sequence[Track]) -> Floats:
        """(heard, known): that the one is the other, against its being none of them."""
        log_odds: Floats = same_talker(self._weights, *pair_features(heard, known, self._room_age_s))
        return log_odds

    def _assign(self, detections: list[Track]) -> None:
        unassigned = list(detections)
        if detections and self.tracks:
            margins = np.maximum(self._log_odds(detections, self.tracks) - self.thresholds.assignment, 0)
            for row, column in zip(*linear_sum_assignment(margins, maximize=True), strict=True):
                if margins[row, column]:
                    self._follow(self.tracks[column], detections[row])
                    unassigned.remove(detections[row])
        self.tracks += unassigned

    def _identify(self, heard: list[Track], may_confirm: bool) -> None:
        """Joins each track that was just heard to another, or gives it a stream, or waits to hear more."""
        known, limits = list(self.tracks), self.thresholds
        for track, log_odds in zip(heard, self._log_odds(heard, known), strict=True):
            if track not in self.tracks:
                continue
            odds = np.exp(log_odds.clip(max=30)) * [other is not track and other in self.tracks for other in known]
            chances = odds / (1 + odds.sum())
            if chances.max() > (limits.relinking if track.stream is None else limits.merging):
                self._merge(known[chances.argmax()], track)
                continue
            suspects = [other for other, chance in zip(known, chances, strict=True) if chance > limits.doubt]
            self._suspects[track] = suspects
            is_new = track.hearings >= limits.patience or all(other.stream is None for other in suspects)
            if track.stream is None and track.evidence > limits.confirmation and is_new and may_confirm:
                track.stream = self._new_stream()

    def _merge(self, kept: Track, heard: Track) -> None:
        """A stream that fell silent before the other began is the one to end. Of two that overlap, the later one is."""
        streams = [stream for stream in (kept.stream, heard.stream) if stream is not None]
        has_fallen_silent = heard.stream is not None and kept.heard_slot <= heard.born_slot
        kept.stream = None if has_fallen_silent or kept.stream != min(streams, default=None) else kept.stream
        self._follow(kept, heard)
        kept.stream = heard.stream if kept.stream is None else kept.stream
        self._suspects.pop(kept, None)
        self._drop(heard)

    def _follow(self, track: Track, later: Track) -> None:
        if track.absorb(later) > self.thresholds.jump and track.stream is not None:
            self.moved.add(track.stream)

    def _prune(self) -> None:
        """When there are too many talkers, the one who has said least for the longest gives way."""
        for track in list(self.tracks):
            kept_s = FAREWELL_S if track.evidence > self.thresholds.confirmation else self.thresholds.tentative_s
            if SLOT_S * (self._slot - track.heard_slot) > kept_s:
                self._drop(track)
        while len(self.talkers) > MOST_TALKERS or len(self.tracks) > 2 * MOST_TALKERS:
            crowded = (
                self.talkers.values()
                if len(self.talkers) > MOST_TALKERS
                else set(self.tracks) - {*self.talkers.values()}
            )
            self._drop(max(crowded, key=lambda track: (self._slot - track.heard_slot) / np.sqrt(track.hearings)))
