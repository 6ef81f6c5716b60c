"""A hall's loudspeakers are one source, however many there are, and whoever holds their microphone speaks through them.

Their paths are the same for every holder, so they are no talker's place. A holder is known by their mouth, which is
looked for behind them. If none is found, their sound is a hearing of whoever the association net thinks is holding on.
"""

from collections.abc import Collection, Iterable, Sequence

import numpy as np

from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import ahead_of
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.precursor import EVEN_SUPPORT, MouthSearch, Precursor
from micmesh.dsp.tracking.tdoa import TdoaVector, aligned, followed
from micmesh.dsp.tracking.track import Track

_DESK_KEPT, _MOST_DESK_ODDS = 0.9, 3.0  # of the evidence at each hearing; and the log odds that one hearing can add
_DESK_EVIDENCE = 7.0  # from which a node is taken to be plugged into the desk
_USE_KEPT, _IN_USE = 0.95, 2.8  # three amplified windows in a row: one alone may be the net's mistake
_SUPPORT_PER_LOG_ODDS = 8.0  # that a precursor is a mouth
_FULL_SUPPORT = 400.0
_NEARNESS_DB = 12.0  # added to a node's score for a precursor of strength 1, where the net has scored only loudspeakers
_UNPLACED_WEIGHT = 0.3  # of those scores
_SAME_MOUTH_SAMPLES = 15.0
_HOLDING, _HOLDERS_SHARE = 4, 0.25  # amplified hearings, which is 1 s; and of all that track's hearings
_PRESENTING, _PRESENTERS_SHARE = 40, 0.9  # amplified hearings, which is 10 s; and of all that there have been


class Loudspeakers:
    def __init__(self) -> None:
        self.paths: TdoaVector | None = None  # once they have been heard
        self._search = MouthSearch()
        self._use = 0.0  # a fading count of the windows of speech in which they were
        self._desk_evidence: Floats = np.zeros(0, np.float32)  # (node): a fading sum of log odds

    @property
    def desk(self) -> int | None:
        """The node that is plugged into the mixing desk."""
        return int(self._desk_evidence.argmax()) if (self._desk_evidence > _DESK_EVIDENCE).any() else None

    def widen(self, nodes: int) -> None:
        self.paths, self._search = self.paths and self.paths.widened(nodes), MouthSearch()
        self._desk_evidence = np.pad(self._desk_evidence, (0, nodes - len(self._desk_evidence)))

    def sift(self, speech: list[Track], desk_odds: Floats, window: Window, known: Sequence[TdoaVector]) -> list[Track]:
        """A window's detections of speech, one for each talker. `desk_odds` is (rank, node); `known` are mouths."""
        if (desk := self.desk) is not None:
            for each in speech:
                each.amplified = max(each.amplified, _fed_by(desk, each.paths))
        loudest = max((it for it in speech if not it.has_mouth), key=lambda it: it.evidence, default=None)
        amplified = [it for it in speech if it.has_mouth and it.amplified > 0.5]
        others = [it for it in speech if it.has_mouth and it.amplified <= 0.5]
        holder = max(amplified, key=lambda it: it.amplified, default=loudest)
        if holder:
            heard = desk_odds[holder.rank].clip(-_MOST_DESK_ODDS, _MOST_DESK_ODDS) * (holder.score_weights > 0)
            self._desk_evidence = _DESK_KEPT * self._desk_evidence + holder.amplified * heard
        in_room = np.arange(len(self._desk_evidence)) != self.desk  # the desk is equally near to every holder
        for each in speech:
            each.paths.strengths[~in_room] = each.score_weights[~in_room] = 0
        if loudest:
            before = self.paths or loudest.paths  # the search adds windows up, so their delays must share one origin
            self.paths = aligned(followed(before, loudest.paths, loudest.weight), before)
        if speech:
            self._use = _USE_KEPT * self._use + bool(holder)
        if not holder:
            return others
        if self.paths and self._use > _IN_USE:
            mouth = self._search.find(ahead_of(window, self.paths, self.desk), known)
            holder = _placed(holder, loudest or holder, mouth)
            others = [each for each in others if not holder.has_mouth or each.move_to(holder) > _SAME_MOUTH_SAMPLES]
        holder.held_hearings, holder.held_slot = 1, holder.heard_slot
        return [*others, holder]


def _fed_by(desk: int, paths: TdoaVector) -> float:
    """How sure it is that a sound goes through the desk: no microphone in the room hears such a voice as well."""
    strengths = np.abs(paths.strengths)
    return float(strengths[desk] / (strengths[desk] + np.sort(np.delete(strengths, desk))[-3:].mean() + 1e-6))


def _placed(holder: Track, loudest: Track, mouth: Precursor) -> Track:
    """The holder's hearing. A mouth's own detection has many of the loudspeakers' paths, and a precursor has none."""
    if mouth.support < EVEN_SUPPORT or np.count_nonzero(mouth.paths.strengths) < 2:
        return min(holder, loudest, key=lambda it: it.rank)
    if not holder.has_mouth:
        holder.scores_db = holder.scores_db + _NEARNESS_DB * np.abs(mouth.paths.strengths)
        holder.score_weights = _UNPLACED_WEIGHT * holder.score_weights
    holder.paths, holder.mouthless_hearings, holder.evidence = mouth.paths, 0, max(holder.evidence, loudest.evidence)
    holder.directness = float(expit((mouth.support - EVEN_SUPPORT) / _SUPPORT_PER_LOG_ODDS))
    holder.weight = min(mouth.support / _FULL_SUPPORT, 1) ** 0.5
    return holder


def is_a_holder(held_hearings: int, hearings: int) -> bool:
    """Whether a track's talker uses the loudspeakers. A few hearings among many may be the net's mistakes."""
    return held_hearings >= max(_HOLDING, _HOLDERS_SHARE * hearings)


def amplified_until(tracks: Iterable[Track]) -> int:
    """The last slot in which the loudspeakers carried the talker of any of those tracks, or 0."""
    return max((it.held_slot for it in tracks if is_a_holder(it.held_hearings, it.hearings)), default=0)


def presenter_among(tracks: Collection[Track], left: Collection[int] = ()) -> Track | None:
    """Who has held the loudspeakers' microphone for some time, if nobody else has.

    `left` are the tracks whose talkers have moved on. A presenter who walks leaves some, and they are nobody else.
    """
    least = max(_PRESENTING, _PRESENTERS_SHARE * sum(track.held_hearings for track in tracks))
    least = max(least - sum(track.held_hearings for track in tracks if track.serial in left), _HOLDING)
    return next((track for track in tracks if track.held_hearings > least and track.serial not in left), None)


def holder_among(tracks: Iterable[Track]) -> Track | None:
    """Who has the loudspeakers' microphone."""
    last = max((track for track in tracks if track.held_hearings), key=lambda track: track.held_slot, default=None)
    return last if last and last.is_amplified else None
