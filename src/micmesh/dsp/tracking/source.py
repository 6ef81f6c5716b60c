"""What is known of one source of sound: where it is and has been, what it sounds like, and who hears it best."""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.history import PositionHistory
from micmesh.dsp.tracking.masks import Part
from micmesh.dsp.tracking.ranking import Mean, lift_db, lifts_its_nodes, scores_db
from micmesh.dsp.tracking.rtf import RtfTemplate
from micmesh.dsp.tracking.sketch import Sketched
from micmesh.dsp.tracking.tdoa import SAME_M, TdoaVector
from micmesh.dsp.tracking.voice import Voice

RESET_CLOCKS_M = 0.8  # how far a place seems to move if many nodes restart, each up to 1 ms off
BEYOND_DOUBT = 8.0  # so much proof is never lost again

_LEAST_PROOF = 1.8  # two clear hearings, or more that are less clear
_RESTARTED_SHARE = 0.25  # of a place's nodes, by strength
_LEAST_RISE_DB, _LEAST_SLOTS = 9.0, 0.3
_PROOF_KEPT = 0.7  # at a hearing that fails
_OBVIOUS_CLARITY = 1.25
_NEARLY_ALL = 0.9
_GREAT_LIFT_DB, _GREAT_LIFT_CREDIT = 3.5, 0.75
_GHOST_HEARINGS = 8
_SEAT_M = 0.15
_VOICE_NODES = 3
_NEW_SEAT_HEARINGS = 120  # a minute of speech
_SEATED_CELLS, _WALKING_CELLS = 120.0, 2.0  # how much speech the ranking remembers: twenty seconds, or a syllable


class Sound(NamedTuple):
    """What the room's nodes heard in one refresh."""

    slot: int  # the first that is not in it
    sketched: Sketched
    excess_db: Floats  # (slot, node, band): above the node's noise floor
    prominence_db: Floats  # (slot, node, band): above the node's usual level


class Debut(NamedTuple):
    """How a source was first heard."""

    place: TdoaVector
    room_age_s: float  # since its first talker
    newcomers_per_s: float  # how common they were then


class Source:
    def __init__(self, fingerprint: RtfTemplate, slot: int, debut: Debut | None = None) -> None:
        self.debut = debut  # None once it cannot be anyone else
        self.came_walking = False
        self.is_obvious = False  # at its last hearing, it was the room's main sound and very clear
        self.reached_all = False  # nearly every node's sketches came, of the slots that it last led
        self.has_led = False  # it has been the room's main sound
        self.fingerprint = fingerprint
        self.voice = Voice()
        self.prominence = Mean.empty(len(fingerprint.place.delays))
        self.trail = PositionHistory()
        self.seat: TdoaVector | None = None  # where it first came to rest, or has since stayed for long
        self.disowned: TdoaVector | None = None  # where it was once thought to have gone, perhaps wrongly
        self.clocks_changed = False  # since it was last heard: its nodes have restarted, or it is another survey's
        self.born_slot = self.last_heard_slot = slot
        self.hearings = 0
        self.proof = 0.0  # hearings at which it sounded like a talker, each counting as far as it was clear
        self._failures = 0  # hearings in a row at which it did not sound like a talker
        self._rests_away = 0  # hearings since it was last in its seat
        self._restarted: set[int] = set()  # nodes, since it was last heard
        self._rise_db = 0.0
        self._most_slots = 0.0  # that it has had to itself in one hearing

    @property
    def place(self) -> TdoaVector:
        return self.fingerprint.place

    @property
    def scores_db(self) -> Floats:
        return scores_db(self.prominence, self.place.strengths)

    @property
    def is_speech(self) -> bool:
        """Unlike an echo, speech is obvious, or clear again and again. Unlike ventilation, it comes to the fore."""
        is_clear = self.is_obvious or self.proof > _LEAST_PROOF
        return is_clear and self._rise_db > _LEAST_RISE_DB and self._most_slots > _LEAST_SLOTS

    @property
    def is_seated(self) -> bool:
        return self.seat is not None and not self.trail.is_stirring

    @property
    def is_ghost(self) -> bool:
        return self._failures > _GHOST_HEARINGS

    def silence_s(self, slot: int) -> float:
        return SLOT_S * (slot - self.last_heard_slot)

    def disowns(self, place: TdoaVector) -> bool:
        return self.disowned is not None and self.disowned.distance_m(place) < SAME_M

    def note_restarts(self, nodes: list[int]) -> None:
        """A few do not move a place, and may only have lost their sketches."""
        self._restarted.update(nodes)
        weights = self.place.strengths**3
        self.clocks_changed |= bool(weights[list(self._restarted)].sum() > _RESTARTED_SHARE * weights.sum())

    def widen(self, nodes: int) -> None:
        self.fingerprint, self.prominence = self.fingerprint.widened(nodes), self.prominence.widened(nodes)

    def hear(self, fingerprint: RtfTemplate, sound: Sound, part: Part) -> None:
        self.fingerprint, self.last_heard_slot = fingerprint, sound.slot
        self.hearings += 1
        self.clocks_changed, self._restarted = False, set()
        self.trail.add(self.place, sound.slot + part.middle)
        self.came_walking |= self.trail.is_walking and self.seat is None
        if self.trail.has_settled:
            self._rests_away += 1
            if not self.seat or self.place.distance_m(self.seat) < _SEAT_M or self._rests_away > _NEW_SEAT_HEARINGS:
                self.seat, self._rests_away = self.place, 0
        memory = _WALKING_CELLS if self.trail.is_walking else _SEATED_CELLS
        self.prominence = self.prominence.updated(sound.prominence_db, part.shares**3, memory)
        self.has_led |= bool(part.leads.any())
        self.is_obvious = self._dominates(part) and self.place.clarity > _OBVIOUS_CLARITY
        self.reached_all = bool(np.isfinite(sound.sketched.peaks_db[part.leads]).any(axis=0).mean() > _NEARLY_ALL)
        self._weigh(part)
        self._listen_at(int(self.place.strengths.argmax()), sound, part)
        nodes, sketched = np.argsort(self.place.strengths)[-_VOICE_NODES:], sound.sketched
        alone = part.shares.mean(axis=1) ** 2
        self._most_slots = max(self._most_slots, float(alone.sum()))
        self.voice = self.voice.learned(sketched.pitches_hz[:, nodes], sketched.levels_db[:, nodes], alone)

    def _weigh(self, part: Part) -> None:
        if credit := self._credit(part):
            self.proof, self._failures = self.proof + credit, 0
        elif self.is_speech and self._dominates(part):
            pass  # in a young room, a talker may lift no node above the level that a neighbour has made usual
        elif self.proof < BEYOND_DOUBT:
            self.proof, self._failures = self.proof * _PROOF_KEPT, self._failures + 1

    def _dominates(self, part: Part) -> bool:
        return part.leads.sum() > 1 and not part.is_echo and self.place.clarity > 0

    def _credit(self, part: Part) -> float:
        """How much one hearing sounded like a talker, from 0 to 1: clear, and lifting the nodes that it is near.

        Either will do if it is striking. The first talker heard lifts no node above its usual level, having set that
        level; and where nodes are sparse and echoes strong, nobody is clear.
        """
        clarity, strengths, leads = self.place.clarity, self.place.strengths, part.leads.sum()
        if part.is_echo or not clarity:
            return 0
        credit = min(clarity, 1) ** 4
        if leads > 1 and lift_db(self.prominence, strengths) > _GREAT_LIFT_DB:
            return max(credit, _GREAT_LIFT_CREDIT)
        return credit if self.is_obvious or lifts_its_nodes(self.prominence, strengths) else 0

    def _listen_at(self, node: int, sound: Sound, part: Part) -> None:
        arrived = np.isfinite(sound.excess_db[:, node]).all(axis=1)
        if arrived.any():
            rise_db = float(np.average(sound.excess_db[arrived, node], weights=part.shares[arrived] ** 4 + 1e-12))
            self._rise_db += (rise_db - self._rise_db) / min(self.hearings, 10)

    def move_to(self, other: "Source") -> None:
        """Takes over all that is known of another source's place."""
        if self.clocks_changed and self.place.distance_m(other.place) < RESET_CLOCKS_M:
            self.seat = other.place
        self.seat, self.clocks_changed = self.seat or self.place, False
        comes_back = self.seat.distance_m(other.place) < SAME_M < self.seat.distance_m(self.place)
        if comes_back and not self.trail.is_walking:
            self.disowned = self.place  # if it sounds again, it was someone else
        self.fingerprint, self.prominence, self.trail = other.fingerprint, other.prominence, other.trail
        self.last_heard_slot = other.last_heard_slot
        self.trail.is_walking = not self.trail.is_still
