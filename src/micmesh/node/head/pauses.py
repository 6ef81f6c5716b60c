"""Silence says that a stream's talker is not speaking. A stream that cannot say so pauses: it ends until they speak.

Loudspeakers make another voice as loud as the talker's own, at every microphone. Silence may then hide their words,
and the bare microphone would soon make the stream another person's. The head goes on filtering the place, and tells
the coordinator of the next onset there. See journal/paused-streams.md.
"""

from collections import Counter

from micmesh.dsp.guard import Guard
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.network import PASSTHROUGH, SILENCE
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.protocol.messages import Onset, Pause
from micmesh.protocol.plan import Group, Plan

_SURELY_SPEAKING = 0.7  # while another speaks, a filter often gives a little of that voice to a silent place
_UNSURE_RISK, _ONSET_RISK = 0.003, 0.15  # of silence, while no other talker accounts for the sound
_MOST_LEAD_SLOTS = 3  # the gateway still has their signals, so the stream is live at once


class Pauses:
    def __init__(self, separator: Separator) -> None:
        self._separator = separator
        self._fed: set[int] = set()  # the tracks that have had a stream
        self._lead_slots = Counter[int]()  # by candidate: for how long no other voice has drowned its microphone

    def arrange(self, plan: Plan) -> None:
        self._fed = {it.track for it in plan.groups if it.track in self._fed or not it.is_candidate}
        self._lead_slots = Counter({it.track: self._lead_slots[it.track] for it in plan.groups if it.is_candidate})

    def report(self, plan: Plan, group: Group, slot: int, estimate: Estimate, guard: Guard) -> Pause | Onset | None:
        """After the guard has judged that frame. It is repeated with each, until a plan answers it."""
        if plan.inseparable or group.is_waiting or estimate.outlook is None:
            return None
        rivals_chance = self._separator.rivals_chance(group.track)
        others_speak = rivals_chance > 0.5
        risk = float(expit(estimate.outlook.margin_logits[SILENCE, 0]))
        if group.is_candidate:
            errors = estimate.outlook.log_errors
            is_drowned = others_speak and errors[PASSTHROUGH] > errors[SILENCE]
            lead_slots = 0 if is_drowned else min(self._lead_slots[group.track] + 1, _MOST_LEAD_SLOTS)
            self._lead_slots[group.track] = lead_slots
            may_be_paused = group.track in self._fed or guard.others_are_amplified
            has_begun = estimate.active > (_SURELY_SPEAKING if others_speak else 0.5)
            is_likeliest = estimate.active > 2 * rivals_chance and self._separator.is_mature(group.track)
            has_begun |= is_likeliest and risk > _ONSET_RISK
            return Onset(group.track, slot + 1, lead_slots) if may_be_paused and has_begun else None
        is_unsure = guard.is_silent and risk > _UNSURE_RISK
        if not guard.is_between_turns or not (others_speak or is_unsure):
            return None
        # A stream that is open for a place with none may be all that has its talker's words there.
        is_idle = guard.is_silent or self._another_stream_speaks(plan, group)
        must_pause = guard.others_are_amplified and (is_idle or guard.is_mixed)
        return Pause(group.track, group.stream) if must_pause else None

    def _another_stream_speaks(self, plan: Plan, group: Group) -> bool:
        others = (it.track for it in plan.published if it.nodes and not it.is_waiting and it.track != group.track)
        return any(self._separator.speaking_chance(track) > 0.5 for track in others)
