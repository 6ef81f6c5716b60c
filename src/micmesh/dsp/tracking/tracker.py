"""A multi-target tracker: global nearest neighbour assignment, with tracks confirmed by a running log-odds score.

See Blackman and Popoli, "Design and Analysis of Modern Tracking Systems", chapter 6. One learned log-likelihood
ratio, `same_talker`, decides both which track a detection belongs to and whether two tracks are one talker's.

Its mistakes are not equal. A talker taken for a newcomer goes on under another stream id, but two talkers taken for one
lose their words. So tracks are joined only at long odds. At lesser odds a new track *borrows* a silent talker's stream,
and the question is asked again at each hearing, with more of its voice to go on.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

from scipy.optimize import linear_sum_assignment
from scipy.special import log_expit

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.nets import Weights, same_talker
from micmesh.dsp.tracking.pairs import pair_features
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import Track

MOST_TALKERS = 12
FAREWELL_S = 15 * 60.0  # a talker who is silent this long has left
_TENTATIVE_S = 4.0  # how long a track without a stream is kept unheard
_DISBELIEF = -100.0  # two seconds of clear speech outweigh it


class Thresholds(NamedTuple):
    """`micmesh replay-tracker --set` shows what each one does."""

    detection: float = 0.0  # the log odds of speech below which a detection is dropped
    birth: float = 1.0  # and below which it starts no track
    assignment: float = 4.0  # the log odds at which a detection joins a track
    confirmation: float = 7.0  # the evidence at which a track is a talker's
    doubt: float = 0.1  # the chance from which a voice may be a silent talker's
    lending: float = 0.5  # at which it borrows that talker's stream. At half of this it gives it back.
    merging: float = 0.95  # and at which two tracks are joined
    patience: float = 6  # hearings of a doubtful voice before it gets its own stream
    loan: float = 24  # and of a borrower before it keeps the stream
    jump: float = 15.0  # samples of `spread`: a talker who moves this far at once is somewhere else


class Doubt(NamedTuple):
    """A silent talker may be speaking from somewhere else."""

    stream: int
    alias: int | None  # the stream that has that voice; None if it is speaking now


class Tracker:
    def __init__(self, new_stream: Callable[[], int], weights: Weights) -> None:
        self.tracks: list[Track] = []
        self.moved: set[int] = set()  # the streams whose talkers the last update found somewhere else
        self.thresholds = Thresholds()
        self._new_stream = new_stream
        self._weights = weights
        self._suspects: dict[Track, list[Track]] = {}  # who else each track may be, as of its last hearing
        self._borrowers: dict[Track, Track] = {}  # by the track whose stream they borrow
        self._slot = 0

    @property
    def talkers(self) -> dict[int, Track]:
        return {track.stream: self._borrowers.get(track, track) for track in self.tracks if track.stream is not None}

    @property
    def doubts(self) -> list[Doubt]:
        streams = {track: stream for stream, track in self.talkers.items()}
        return [
            Doubt(streams[suspect], None if track.heard_slot == self._slot else streams[track])
            for track, suspects in self._suspects.items()
            for suspect in suspects
            if suspect in streams and suspect.heard_slot < track.heard_slot
            if track in streams or track.heard_slot == self._slot
        ]

    @property
    def hints(self) -> list[TdoaVector]:
        """Where to listen first."""
        return [track.paths for track in self.tracks] + [it.mouth for it in self.tracks if it.mouth is not it.paths]

    def update(self, detections: Sequence[Track], slot: int, may_confirm: bool = True) -> None:
        self._slot, before = slot, {stream: replace(track) for stream, track in self.talkers.items()}
        self._assign([each for each in detections if each.evidence > self.thresholds.detection])
        heard = [track for track in self.tracks if track.heard_slot == slot]
        self._borrowers = {lender: it for lender, it in self._borrowers.items() if lender not in heard}
        known = list(self.tracks)
        for track, log_odds in zip(heard, self._log_odds(heard, known) if heard else (), strict=True):
            odds = {
                other: math.exp(min(it, 30)) for other, it in zip(known, log_odds, strict=True) if other in self.tracks
            }
            if odds.pop(track, None) is not None:
                self._identify(track, {other: it / (1 + sum(odds.values())) for other, it in odds.items()}, may_confirm)
        self._prune()
        stayed = {stream: track for stream, track in self.talkers.items() if stream in before}
        self.moved = {
            stream for stream, track in stayed.items() if before[stream].move_to(track) > self.thresholds.jump
        }

    def relabel(self, streams: Mapping[int, int | None]) -> None:
        """Gives the tracks of some streams other ids, all at once. One that is given None must earn a stream again."""
        for stream, track in self.talkers.items():
            if stream in streams:
                for lender in [lender for lender, borrower in self._borrowers.items() if borrower is track]:
                    del self._borrowers[lender]  # it keeps its stream, unless that goes to a third track
                    if stream in streams.values():
                        self._drop(lender)
                track.stream = streams[stream]
                track.evidence = _DISBELIEF if track.stream is None else track.evidence

    def _log_odds(self, heard: Sequence[Track], known: Sequence[Track]) -> Floats:
        """(heard, known): that the one is the other, against its being none of them."""
        log_odds: Floats = same_talker(self._weights, *pair_features(heard, known))
        return log_odds

    def _assign(self, detections: list[Track]) -> None:
        unassigned, limits = list(detections), self.thresholds
        if detections and self.tracks:
            margins = self._log_odds(detections, self.tracks) - limits.assignment
            margins += log_expit([each.evidence for each in detections])[:, None]
            for row, column in zip(*linear_sum_assignment(margins.clip(min=0), maximize=True), strict=True):
                if margins[row, column] > 0:
                    self.tracks[column].absorb(detections[row])
                    unassigned.remove(detections[row])
        self.tracks += [each for each in unassigned if each.evidence > limits.birth]

    def _identify(self, track: Track, chances: dict[Track, float], may_confirm: bool) -> None:
        """Joins a track that was just heard to another, or lends it a stream, or gives it one, or waits."""
        limits, likeliest = self.thresholds, max(chances, key=chances.__getitem__, default=track)
        chance, was_lent = chances.get(likeliest, 0), self._borrowers.get(likeliest) is track
        self._borrowers = {lender: it for lender, it in self._borrowers.items() if it is not track}
        self._suspects[track] = suspects = [other for other, it in chances.items() if it > limits.doubt]
        may_borrow = (
            track.stream is None and likeliest.heard_slot < self._slot and chance > limits.lending / (1 + was_lent)
        )
        is_settled = track.hearings >= limits.patience or all(other.stream is None for other in suspects)
        if chance > limits.merging or (may_borrow and (likeliest.stream is None or track.hearings > limits.loan)):
            self._merge(likeliest, track)
        elif may_borrow:
            if track.evidence > limits.confirmation / 2:
                self._borrowers[likeliest] = track
        elif track.stream is None and track.evidence > limits.confirmation and is_settled and may_confirm:
            track.stream = self._new_stream()

    def _merge(self, kept: Track, heard: Track) -> None:
        """A stream that fell silent before the other began is the one to end. Of two that overlap, the later one is."""
        streams = [stream for stream in (heard.stream, kept.stream) if stream is not None]
        kept.stream = min(streams[:1] if kept.heard_slot <= heard.born_slot else streams, default=None)
        kept.absorb(heard)
        self._suspects.pop(kept, None)
        self._drop(heard)
        self._borrowers = {
            lender: it for lender, it in self._borrowers.items() if lender is not kept and it.stream is None
        }

    def _prune(self) -> None:
        """When there are too many, the one who has said least for the longest gives way."""
        for track in list(self.tracks):
            is_kept = track.stream is not None or track in self._borrowers.values()
            if self._silence_s(track) > (FAREWELL_S if is_kept else _TENTATIVE_S):
                self._drop(track)
        for has_stream in True, False:
            tracks = [track for track in self.tracks if (track.stream is not None) == has_stream]
            for track in sorted(tracks, key=lambda it: self._silence_s(it) / math.sqrt(it.hearings))[MOST_TALKERS:]:
                self._drop(track)

    def _drop(self, track: Track) -> None:
        self.tracks.remove(track)
        self._suspects.pop(track, None)
        self._borrowers = {lender: it for lender, it in self._borrowers.items() if track not in (lender, it)}

    def _silence_s(self, track: Track) -> float:
        return SLOT_S * (self._slot - track.heard_slot)
