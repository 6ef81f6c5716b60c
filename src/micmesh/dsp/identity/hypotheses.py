"""The likeliest accounts of who has spoken where, kept side by side as in multiple hypothesis tracking (Reid 1979).

Each hypothesis gives every finished turn to one of its persons, or to nobody. It has its own voiceprints and its own
seating, so a mistake spoils only itself, and its rivals take over as soon as later turns speak against it.

Arrays are (hypothesis, person). A person's number means nothing outside their hypothesis.
"""

from collections.abc import Collection, Hashable, Iterable, Sequence
from copy import copy
from typing import Any

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.identity.table import Table
from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.scipy_kernels import log_expit
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.scoring import SCORE_WEIGHTS, Voiceprint

_hypotheses = Kernels("identity._hypotheses")

NOBODY, STRANGER = -2, -1  # the last two columns of a turn's odds, after the persons
VACANT = -1
MOST_PERSONS = 64
_MOST_HYPOTHESES = 16
_LEAST_LOG_WEIGHT = -16.0
_ONE_PLACE = 5.0  # log odds that two tracks which prove to be one place were one person's
_LEAST_ASSUMED_S = 5.0  # for which a stream that was taken over counts as having carried its talker
LEAST_COMPARED_S = 3.0  # of speech, in a voiceprint that is compared as a whole
LEAST_MATCHED_S = 1.5  # and in one that counts only if it matches well
_WHOLE_WEIGHT = 2.0  # whole voiceprints are surer than the calibration on turns says
_REUNION = -2.0  # a log-likelihood ratio that hardly any two real people reach
ANOTHER_PLACE = -6.0  # the tracker's log odds for a seat that is far off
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
        self.occupants: Table[int] = Table(np.zeros((1, 0), np.int64))  # by track: who spoke there last
        self.speakers: Table[int] = Table(np.zeros((1, 0), np.int64))  # and whose its unfinished turn is, if anybody's
        # By talker: how much of each person their streams have carried.
        self.carried_s: Table[Hashable] = Table(np.zeros((1, 0, 1)))

    @property
    def rows(self) -> Numbers:
        return np.arange(len(self.persons))

    @property
    def voiceprints(self) -> Voiceprint:
        return Voiceprint(self.persons["voice"])

    @property
    def person_bytes(self) -> NDArray[np.int8]:
        return self.persons.view(np.int8).reshape(*self.persons.shape, -1)

    def fork(self) -> "Hypotheses":
        """One that can branch without changing this. Branching replaces every array before it writes."""
        return copy(self)

    def occupant(self, track: int) -> Numbers:
        return self.occupants[track].copy() if track in self.occupants else np.full(len(self.persons), VACANT)

    def owners(self, talkers: Sequence[Hashable]) -> Numbers:
        """(talker, hypothesis): the person whom each one's streams have carried most."""
        carried_s, owners = self.carried_s.array, np.full((len(self.carried_s) + 1, len(self.persons)), VACANT)
        np.copyto(owners[:-1].T, carried_s.argmax(axis=2), where=carried_s.any(axis=2))
        places = {talker: place for place, talker in enumerate(self.carried_s)}
        return owners[[places.get(talker, -1) for talker in talkers]]

    def _likeliest_owner(self, talker: Hashable) -> int:
        carried_s: list[float] = self.carried_s[talker][0].tolist() if talker in self.carried_s else []
        return carried_s.index(max(carried_s)) if any(carried_s) else VACANT

    def likeliest(self, talker: Hashable) -> tuple[Voiceprint, int]:
        """A talker's voiceprint and home."""
        if (owner := self._likeliest_owner(talker)) == VACANT:
            return Voiceprint(), 0
        home = int(self.persons["home"][0, owner])
        is_kept = home in self.occupants and self.occupants[home][0] == owner
        return Voiceprint(self.persons["voice"][0, owner].astype(float)), home if is_kept else 0

    def spoke(self, talker: Hashable, turn: Turn) -> bool:
        """Whether the likeliest hypothesis has given them that turn, which was the last to be finished."""
        owner = self._likeliest_owner(talker)
        person = self.persons[0, owner]
        return bool(owner != VACANT and (person["home"], person["spoke_slot"]) == (turn.track, turn.last_slot))

    def purity(self, talker: Hashable) -> float:
        """The share of a talker's streams that has been their owner's, in the likeliest hypothesis."""
        carried_s = self.carried_s.get(talker, np.zeros((1, 1)))[0]
        return float(carried_s.max() / carried_s.sum()) if carried_s.any() else 1.0

    def homes(self) -> Numbers:
        """Where each person last spoke, or 0 if another has spoken there since."""
        return np.asarray(_hypotheses.homes(self.person_bytes, as_numbers(self.occupants), self.occupants.array))

    def reunions(self, turn: Turn) -> Floats:
        """The log-likelihood ratio that each person is also whoever spoke last at a turn's track, less any doubt."""
        speakers = self.occupant(turn.track)
        seats = as_numbers(turn.rivals), as_numbers(track for track, it in turn.kin.items() if it < ANOTHER_PLACE)
        return np.asarray(_hypotheses.reunions(self.person_bytes, self.homes(), speakers, *seats, SCORE_WEIGHTS))

    def first_alike(self) -> Numbers:
        """For each hypothesis, the first that differs from it only about the past."""
        tables = self.occupants.array, self.speakers.array, self.carried_s.array
        return np.asarray(_hypotheses.first_alike(self.person_bytes, *tables))

    def branch(self, turn: Turn, log_odds: Floats, is_finished: bool = True) -> None:
        """Gives a turn to each whose it may be. `log_odds` has a column for each person, and the last two."""
        log_weights = (self.log_weights[:, None] + log_odds).ravel()
        best = (-log_weights).argsort(kind="stable")[: 3 * _MOST_HYPOTHESES]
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
        speakers, fed_s = self.owners([talker])[0], max(float(voiceprint.seconds), _LEAST_ASSUMED_S)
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
        ratios = self.reunions(turn)
        log_odds = _WHOLE_WEIGHT * (_REUNION + ratios.max(axis=1))
        if len(rows := (log_odds > _LEAST_FUSED).nonzero()[0]):
            self._fuse(rows, self.occupants[turn.track][rows], ratios[rows].argmax(axis=1), log_odds[rows])

    def forget_all_but(self, tracks: Collection[int]) -> None:
        self.occupants.keep(tracks)

    def _keep(self, rows: Numbers, log_weights: Floats) -> None:
        self.log_weights, self.persons = log_weights - log_weights.max(), self.persons.take(rows, axis=0)
        self.occupants, self.speakers = self.occupants.of_rows(rows), self.speakers.of_rows(rows)
        self.carried_s = self.carried_s.of_rows(rows)

    def _make_room(self, rows: Numbers) -> Numbers:
        """A free place in each of those hypotheses. In a full one, whoever has been silent longest is forgotten."""
        if self.persons["turns"][rows].all(axis=1).any() and self.persons.shape[1] < MOST_PERSONS:
            self.persons = _widened(self.persons.view(np.uint8), _PERSON.itemsize).view(_PERSON)
            self.carried_s.array = _widened(self.carried_s.array, 1)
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
        if turn.track not in self.occupants:
            self.occupants[turn.track] = self.occupant(turn.track)
        self.occupants[turn.track][rows] = speakers
        for talker, seconds in turn.fed_s.items():
            if talker not in self.carried_s:
                self.carried_s[talker] = np.zeros(self.persons.shape)
            self.carried_s[talker][rows, speakers] += seconds

    def _fuse(self, rows: Numbers, kept: Numbers, gone: Numbers, log_odds: Floats) -> None:
        """Each of those hypotheses shares its weight with a new rival, in which two of its persons are one."""
        log_weights = np.append(self.log_weights, self.log_weights[rows] + log_expit(log_odds))
        log_weights[rows] += log_expit(-log_odds)
        self._keep(np.append(self.rows, rows), log_weights)
        rows, firsts = self.rows[len(self.persons) - len(rows) :], self.persons["first_slot"]
        firsts[rows, kept] = np.minimum(firsts[rows, kept], firsts[rows, gone])
        for table in self.occupants.array, self.speakers.array:
            table[rows] = np.where(table[rows] == gone[:, None], kept[:, None], table[rows])
        for sums in self.persons["voice"], self.persons["turns"], self.carried_s.array.swapaxes(1, 2):
            sums[rows, kept] += sums[rows, gone]
        self._free(rows, gone)
        self._recombine()

    def _free(self, rows: Numbers, persons: Numbers) -> None:
        self.person_bytes[rows, persons] = 0
        self.carried_s.array[rows, :, persons], occupants = 0, self.occupants.array[rows]
        self.occupants.array[rows] = np.where(occupants == persons[:, None], VACANT, occupants)

    def _recombine(self) -> None:
        """Hypotheses that differ only about the past become one, as in the Viterbi algorithm."""
        kept = self.first_alike()
        weights = np.bincount(kept, np.exp(self.log_weights))
        order = (-weights).argsort(kind="stable")[: min(len({*kept.tolist()}), _MOST_HYPOTHESES)]
        self._keep(order, np.log(weights[order] + 1e-300))


def as_numbers(tracks: Iterable[int]) -> Numbers:
    return np.array([*tracks], np.int64)


def _widened(array: NDArray[Any], zeros: int) -> NDArray[Any]:
    wider = np.zeros((*array.shape[:-1], array.shape[-1] + zeros), array.dtype)
    wider[..., :-zeros] = array
    return wider
