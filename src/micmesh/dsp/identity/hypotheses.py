"""The likeliest accounts of who has spoken where, kept side by side as in multiple hypothesis tracking (Reid 1979).

Each hypothesis gives every finished turn to one of its persons, or to nobody. It has its own voiceprints and its own
seating, so a mistake spoils only itself, and its rivals take over as soon as later turns speak against it.

Arrays are (hypothesis, person). A person's number means nothing outside their hypothesis.
"""

from collections.abc import Collection, Hashable

import numpy as np
from numpy.typing import NDArray
from scipy.special import log_expit

from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.scoring import Voiceprint

NOBODY, STRANGER = -2, -1  # the last two columns of a turn's odds, after the persons
VACANT = -1
MOST_PERSONS = 64
_MOST_HYPOTHESES = 16
_LEAST_LOG_WEIGHT = -16.0
_ONE_PLACE = 5.0  # log odds that two tracks which prove to be one place were one person's
_LEAST_ASSUMED_S = 5.0  # for which a stream that was taken over counts as having carried its talker
LEAST_COMPARED_S = 3.0  # of speech, in a voiceprint that is compared as a whole
LEAST_MATCHED_S = 1.5  # and in one that counts only if it matches well
_HANDOVER_SLOTS = 32  # for which two tracks of one walker may both be heard
_WHOLE_WEIGHT = 2.0  # whole voiceprints are surer than the calibration on turns says
_REUNION = -2.0  # a log-likelihood ratio that hardly any two real people reach
_LESS_SURE = -3.0  # some voices are alike: for up to two of little speech, a kept seat, and its being far off
_ANOTHER_PLACE = -6.0  # the tracker's log odds for a seat that is far off
_LEAST_FUSED = -4.0  # log odds
_LONG_AGO = -(2**20)  # a slot
_PERSON = np.dtype(
    [("home", "i8"), ("first_slot", "f8"), ("spoke_slot", "f8"), ("turns", "f4"), ("voice", "f4", DIMENSIONS + 1)]
)

Numbers = NDArray[np.int64]


class Hypotheses:
    """The likeliest is first."""

    def __init__(self) -> None:
        self.log_weights = np.zeros(1)
        self.persons = np.zeros((1, 1), _PERSON)  # one with no turns is a free place
        self.occupants: dict[int, Numbers] = {}  # by track: who spoke there last
        self.speakers: dict[int, Numbers] = {}  # and whose its unfinished turn is, which may be nobody's
        self.carried_s: dict[Hashable, Floats] = {}  # by talker: how much of each person their streams have carried

    @property
    def rows(self) -> Numbers:
        return np.arange(len(self.persons))

    @property
    def voiceprints(self) -> Voiceprint:
        return Voiceprint(self.persons["voice"])

    def fork(self) -> "Hypotheses":
        """One that can branch without changing this. Branching replaces every array before it writes."""
        fork = Hypotheses()
        vars(fork).update(vars(self))
        return fork

    def occupant(self, track: int) -> Numbers:
        return self.occupants.get(track, np.full(len(self.persons), VACANT))

    def owners(self, talker: Hashable) -> Numbers:
        """The person whom a talker's streams have carried most."""
        if (carried_s := self.carried_s.get(talker)) is None:
            return np.full(len(self.persons), VACANT)
        return np.where(carried_s.any(axis=1), carried_s.argmax(axis=1), VACANT)

    def likeliest(self, talker: Hashable) -> tuple[Voiceprint, int]:
        """A talker's voiceprint and home."""
        if (owner := self.owners(talker)[0]) == VACANT:
            return Voiceprint(), 0
        return Voiceprint(self.persons["voice"][0, owner].astype(float)), int(self.homes()[0, owner])

    def spoke(self, talker: Hashable, turn: Turn) -> bool:
        """Whether the likeliest hypothesis has given them that turn, which was the last to be finished."""
        owner = self.owners(talker)[0]
        person = self.persons[0, owner]
        return bool(owner != VACANT and (person["home"], person["spoke_slot"]) == (turn.track, turn.last_slot))

    def purity(self, talker: Hashable) -> float:
        """The share of a talker's streams that has been their owner's, in the likeliest hypothesis."""
        carried_s = self.carried_s.get(talker, np.zeros((1, 1)))[0]
        return float(carried_s.max() / carried_s.sum()) if carried_s.any() else 1.0

    def homes(self) -> Numbers:
        """Where each person last spoke, or 0 if another has spoken there since."""
        homes, is_kept = self.persons["home"], np.zeros(self.persons.shape, bool)
        if self.occupants:
            tracks, occupants = np.array([*self.occupants]), np.column_stack([*self.occupants.values()])
            rows, columns = np.nonzero((np.take_along_axis(homes, occupants, 1) == tracks) & (occupants != VACANT))
            is_kept[rows, occupants[rows, columns]] = True
        return np.asarray(homes * is_kept)

    def branch(self, turn: Turn, log_odds: Floats, is_finished: bool = True) -> None:
        """Gives a turn to each whose it may be. `log_odds` has a column for each person, and the last two."""
        log_weights = (self.log_weights[:, None] + log_odds).ravel()
        best = np.argsort(-log_weights, kind="stable")[: 3 * _MOST_HYPOTHESES]
        best = best[log_weights[best] > log_weights[best[0]] + _LEAST_LOG_WEIGHT]
        parents, columns = np.divmod(best, log_odds.shape[1])
        self._keep(parents, log_weights[best])
        columns -= log_odds.shape[1]
        rows = np.flatnonzero(columns != NOBODY)
        speakers = columns[rows] + log_odds.shape[1]
        if (is_new := columns[rows] == STRANGER).any():
            speakers[is_new] = self._make_room(rows[is_new])
        self._give(turn, rows, speakers)
        if not is_finished:
            self.speakers[turn.track] = np.where(columns == NOBODY, VACANT, self.occupants[turn.track])
        self._recombine()

    def assume(self, talker: Hashable, track: int, voiceprint: Voiceprint) -> None:
        """In every hypothesis, the talker has spoken at that track long ago."""
        speakers, fed_s = self.owners(talker), max(float(voiceprint.seconds), _LEAST_ASSUMED_S)
        speakers[speakers == VACANT] = self._make_room(np.flatnonzero(speakers == VACANT))
        self._give(Turn(track, _LONG_AGO, _LONG_AGO, voiceprint=voiceprint, fed_s={talker: fed_s}), self.rows, speakers)

    def join(self, gone: int, kept: int, was_heard_at_gone: bool) -> None:
        """Two tracks have proved to be one place, so their occupants are probably one person."""
        pairs = np.column_stack([self.occupant(kept), self.occupant(gone)][:: -1 if was_heard_at_gone else 1])
        later, earlier = np.take_along_axis(pairs, np.argsort(pairs == VACANT, kind="stable"), 1).T
        self.occupants.pop(gone, None)
        self.occupants[kept], self.persons["home"][self.persons["home"] == gone] = later, kept
        two = np.flatnonzero((earlier != VACANT) & (earlier != later))
        voices = [Voiceprint(self.persons["voice"][two, each[two]]) for each in (later, earlier)]
        self.log_weights += _ONE_PLACE * ((earlier == later) & (earlier != VACANT))
        self._fuse(two, later[two], earlier[two], _ONE_PLACE + voices[0].log_likelihood_ratio(voices[1]))

    def reunite(self, turn: Turn) -> None:
        """Whoever is speaking there may be any other person, but one who has spoken since at a rival track.

        Turn by turn, a fresh voiceprint from this place foretells better than an old one, even of the same person.
        So the two are also compared as wholes.
        """
        persons, speakers = self.persons, self.occupant(turn.track)
        theirs = persons[self.rows, speakers, None]
        ratios = self.voiceprints.log_likelihood_ratio(Voiceprint(theirs["voice"]))
        seconds = np.minimum(self.voiceprints.seconds, theirs["voice"][..., -1])
        has_spoken_since = persons["spoke_slot"] > theirs["first_slot"] + _HANDOVER_SLOTS
        ratios[(seconds <= LEAST_MATCHED_S) | (has_spoken_since & np.isin(persons["home"], [*turn.rivals]))] = -np.inf
        ratios[self.rows, speakers] = -np.inf
        homes, far_seats = self.homes(), [track for track, it in turn.kin.items() if it < _ANOTHER_PLACE]
        reasons = np.sum([seconds <= LEAST_COMPARED_S, homes != 0, np.isin(homes, far_seats)], axis=0)
        ratios += _LESS_SURE * np.minimum(reasons, 2)
        log_odds = _WHOLE_WEIGHT * (_REUNION + ratios.max(axis=1))
        if len(rows := np.flatnonzero((speakers != VACANT) & (log_odds > _LEAST_FUSED))):
            self._fuse(rows, speakers[rows], ratios[rows].argmax(axis=1), log_odds[rows])

    def forget_all_but(self, tracks: Collection[int]) -> None:
        self.occupants = {track: it for track, it in self.occupants.items() if track in tracks}

    def _keep(self, rows: Numbers, log_weights: Floats) -> None:
        self.log_weights, self.persons = log_weights - log_weights.max(), self.persons[rows]
        self.occupants = {track: it[rows] for track, it in self.occupants.items()}
        self.speakers = {track: it[rows] for track, it in self.speakers.items()}
        self.carried_s = {talker: it[rows] for talker, it in self.carried_s.items()}

    def _make_room(self, rows: Numbers) -> Numbers:
        """A free place in each of those hypotheses. In a full one, whoever has been silent longest is forgotten."""
        if self.persons["turns"][rows].all(axis=1).any() and self.persons.shape[1] < MOST_PERSONS:
            self.persons = np.hstack([self.persons, np.zeros((len(self.persons), 1), _PERSON)])
            self.carried_s = {talker: np.pad(it, ((0, 0), (0, 1))) for talker, it in self.carried_s.items()}
        places = np.where(self.persons["turns"][rows] > 0, self.persons["spoke_slot"][rows], -np.inf).argmin(axis=1)
        self._free(rows, places)
        return np.asarray(places)

    def _give(self, turn: Turn, rows: Numbers, speakers: Numbers) -> None:
        is_new = self.persons["turns"][rows, speakers] == 0
        self.persons["first_slot"][rows[is_new], speakers[is_new]] = turn.first_slot
        self.persons["home"][rows, speakers] = turn.track
        self.persons["spoke_slot"][rows, speakers] = turn.last_slot
        self.persons["turns"][rows, speakers] += 1
        self.persons["voice"][rows, speakers] += turn.voiceprint.sums
        self.occupants.setdefault(turn.track, self.occupant(turn.track))[rows] = speakers
        for talker, seconds in turn.fed_s.items():
            self.carried_s.setdefault(talker, np.zeros(self.persons.shape))[rows, speakers] += seconds

    def _fuse(self, rows: Numbers, kept: Numbers, gone: Numbers, log_odds: Floats) -> None:
        """Each of those hypotheses shares its weight with a new rival, in which two of its persons are one."""
        log_weights = np.append(self.log_weights, self.log_weights[rows] + log_expit(log_odds))
        log_weights[rows] += log_expit(-log_odds)
        self._keep(np.append(self.rows, rows), log_weights)
        rows, firsts = self.rows[len(self.persons) - len(rows) :], self.persons["first_slot"]
        firsts[rows, kept] = np.minimum(firsts[rows, kept], firsts[rows, gone])
        for occupants in *self.occupants.values(), *self.speakers.values():
            occupants[rows] = np.where(occupants[rows] == gone, kept, occupants[rows])
        for sums in self.persons["voice"], self.persons["turns"], *self.carried_s.values():
            sums[rows, kept] += sums[rows, gone]
        self._free(rows, gone)
        self._recombine()

    def _free(self, rows: Numbers, persons: Numbers) -> None:
        for table in self.persons, *self.carried_s.values():
            table[rows, persons] = 0
        for occupants in self.occupants.values():
            occupants[rows[occupants[rows] == persons]] = VACANT

    def _recombine(self) -> None:
        """Hypotheses that differ only about the past become one, as in the Viterbi algorithm."""
        owners = np.column_stack([*self.occupants.values(), *self.speakers.values(), *map(self.owners, self.carried_s)])
        homes = np.take_along_axis(self.persons["home"], owners, 1) * (owners != VACANT)
        states = np.hstack([homes, (owners[:, :, None] == owners[:, None]).argmax(axis=2)])
        firsts: dict[bytes, int] = {}
        kept = np.array([firsts.setdefault(state.tobytes(), row) for row, state in enumerate(states)])
        weights = np.bincount(kept, np.exp(self.log_weights))
        order = np.argsort(-weights, kind="stable")[: min(len(firsts), _MOST_HYPOTHESES)]
        self._keep(order, np.log(weights[order] + 1e-300))
