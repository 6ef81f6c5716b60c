"""Counts each frame that a stream is about to publish into its `Purse`, by what the heads have said of its talker.

A head's judgement also serves for a few fallbacks after it. In a longer spell without a head, as in a jam, a resting
talker's fallbacks are counted by how loud their reference is among the others. That is too weak a sign to open a purse.
So once such a spell is long, every purse opens and nothing is counted, or a talker would have no stream until its end.
A turn that was under way is not counted, nor is an outage that the heads have logged. journal/the-purse.md says why.
"""

import math

import numpy as np

from micmesh.dsp.codec.pcm import pcm_of
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.purse import SURE, Purse
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.versions import Version
from micmesh.protocol.messages import EndRequest, inbox_topic
from micmesh.protocol.plan import Group

_HOLDS_SLOTS = 4  # for so long a judgement serves
_RESTING = 0.5
_LEVEL_SLOTS = 4  # over which microphones are compared
_SHARPNESS = 4  # a microphone that is 2.4 dB louder than another is nine times as likely to be the speaker's
_SHORT_SPELL_S = 10.0  # for so long it is better to wait for a head's word
_AWAITED_SLOTS = 16  # a purse is often shut by the unsure start of its own talker's turn
_ASK_EVERY_SLOTS = 4


class Purser:
    """Serves one stream, whose frames are on the grid of that `offset`."""

    def __init__(self, plan_id: int, context: GatewayContext, offset: int) -> None:
        self._plan_id = plan_id
        self._context = context
        self._slots = context.received.grids[offset]
        self._judged_slot, self._judged_turn = -math.inf, 1.0  # of the last frame that came from a head
        self._left_out = 0  # frames
        self._unjudged = 0  # frames in a row

    def count(self, purse: Purse, version: Version, is_first_words: bool, now_s: float) -> Purse:
        """Returns the purse with that frame in it. The coordinator has judged a stream's first words."""
        plan = self._context.plans.newest
        is_alone = plan is not None and len(plan.senders) < 2  # no head can judge a lone microphone
        turn = 1.0 if is_first_words or is_alone else self._as_judged(version.slot)
        self._unjudged = self._unjudged + 1 if turn is None else 0
        if turn is None:
            turn = self._without_a_frame(version.slot, purse.is_shut, now_s)
        return purse if turn is None else purse.after(_energy_of(version.coded), turn)

    def note_left_out(self, slot: int, group: Group | None) -> None:
        """Asks the coordinator to take the stream out of the plans, once its purse has stayed shut for a second.

        Not in a jam or a blind spell: the talker's next stream would go back through that, as a bare microphone.
        """
        self._left_out += 1
        if group and self._unjudged:  # the record fetches whatever they have said, once a tracker has looked
            self._context.carried.note_left_out(slot, group.track, self._plan_id)
        plans = self._context.plans
        is_due = self._left_out >= _AWAITED_SLOTS and slot % _ASK_EVERY_SLOTS == 0
        is_calm = plans.blind_from is None and not plans.congestion_level
        if is_due and is_calm and group and plans.newest:
            request = EndRequest(group.track, self._plan_id, is_mixed=False)
            self._context.link.send(inbox_topic(plans.newest.coordinator), request)

    def _as_judged(self, slot: int) -> float | None:
        """Returns the chance of a turn, or None if no head has lately said. Version 4 has only that of speech."""
        if frames := self._slots[slot].frames.get(self._plan_id):
            frame = frames[0][0]
            percent = frame.active_percent if frame.turn_percent is None else frame.turn_percent
            self._judged_slot, self._judged_turn = slot, percent / 100
        return self._judged_turn if slot <= self._judged_slot + _HOLDS_SLOTS else None

    def _without_a_frame(self, slot: int, is_shut: bool, now_s: float) -> float | None:
        """Returns the chance of a turn, or None if the frame is not to be counted."""
        logged_percent = self._context.logs.active_percent_at(self._plan_id, slot)
        if logged_percent is not None:
            return logged_percent / 100 if is_shut else None
        if max(self._unjudged * SLOT_S, self._context.budget.congested_for_s(now_s)) >= _SHORT_SPELL_S:
            return SURE if is_shut else None
        is_resting = self._judged_turn < _RESTING
        return self._by_loudness(slot) if is_resting and not is_shut else None

    def _by_loudness(self, slot: int) -> float | None:
        """Returns a softmax of the references' energies, or None if no other has been heard beside its own."""
        plan = self._context.plans.at(slot)
        references = {group.stream: group.reference for group in plan.published if group.nodes} if plan else {}
        own = references.get(self._plan_id)
        heard = [self._slots[past].signals for past in range(slot + 1 - _LEVEL_SLOTS, slot + 1)]
        odds = []
        for other in {*references.values()} - {own}:
            both = [signals for signals in heard if own in signals and other in signals]
            if both and own is not None:
                theirs, its = (1 + sum(_energy_of(signals[node]) for signals in both) for node in (other, own))
                odds.append((theirs / its) ** _SHARPNESS)
        return 1 / (1 + sum(odds)) if odds else None


def _energy_of(coded: bytes) -> float:
    """Returns the energy of a coded frame's 16-bit samples, or 0 if it is silent or broken."""
    try:
        samples = np.frombuffer(pcm_of(coded), "<i2").astype(np.float32)
    except ValueError:
        return 0.0
    return float(samples @ samples)
