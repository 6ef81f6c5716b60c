"""What the coordinator's doubts (`dsp/identity/doubts.py`) mean for one frame of a stream."""

from typing import NamedTuple

from micmesh.dsp.identity.doubts import NO_TRACK
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.plan import Group
from micmesh.protocol.plan_follower import PlanFollower

MAYBE_SPEAKING = 0.1
_LASTING_SLOTS = round(2 / SLOT_S)  # by then a voice is known, and a talker who has changed seats has been followed


class Doubt(NamedTuple):
    may_be_elsewhere: bool  # the talker may be speaking, though the stream's filter does not hear them
    passes_the_gate: bool  # that is likely enough to put the words under their name. Most doubts are wrong.


class Doubts:
    def __init__(self, plans: PlanFollower, separator: Separator) -> None:
        self._plans = plans
        self._separator = separator
        self._spoken_slots: dict[tuple[int, int], int] = {}  # by each doubt: for how long its place has, in all

    def count_a_slot(self) -> None:
        """Only speech makes a voice known, so a place that may just be sounding does not use up its doubt."""
        before, chance = self._spoken_slots, self._separator.speaking_chance
        self._spoken_slots = {it: before.get(it, 0) + (chance(it[1]) > 0.5) for it in self._plans.doubts}

    def of(self, group: Group) -> Doubt:
        """Doubts go with the newest plan, which may already have sent the stream to another track."""
        coming = self._plans.newest.published if self._plans.newest else ()
        slots = {track: slots for (stream, track), slots in self._spoken_slots.items() if stream == group.stream}
        is_speaking = not group.is_waiting and self._separator.speaking_chance(group.track) > 0.5
        next_tracks = {it.track for it in coming if it.stream == group.stream and not it.is_waiting}
        slots |= dict.fromkeys(next_tracks, 0)
        # While this place speaks, the tracker has only not yet matched a stray sound with it.
        here = (group.track, NO_TRACK) if is_speaking else (group.track,)
        sounding = {track for track in slots if track not in here and self._sounds(track)}
        shared = {it.track for it in coming if it.track in sounding and slots[it.track] > _LASTING_SLOTS}
        likely = next_tracks | {group.place}  # it is about to move there, or waits there
        return Doubt(bool(sounding), bool((sounding - shared) & likely))

    def _sounds(self, track: int) -> bool:
        return self._separator.speaking_chance(track) > MAYBE_SPEAKING
