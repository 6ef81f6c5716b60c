"""A gateway's open streams, the ways to add one, and how its first frame is dated."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.purse import EMPTY, Purse
from micmesh.events import plan_id_of
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.past_talkers import PastTalkers
from micmesh.gateway.playout.position import Position
from micmesh.gateway.playout.stream import MOST_DRIFT, State, StreamPlayout
from micmesh.gateway.terms import Names
from micmesh.protocol.messages import Frontier
from micmesh.protocol.station import Note

BACK_TO_BIRTH_S = 30.0
_FAR_S = 120.0  # at 100 ppm, a date is 12 ms out


class Playouts(list[StreamPlayout]):
    """They are in the order in which they get the spare air."""

    def __init__(self, context: GatewayContext, names: Names, on_add: Callable[[int, float], None]) -> None:
        """`on_add` gets each new stream's plan id, and the time."""
        super().__init__()
        self.talkers = PastTalkers(context, self)
        self.last_dated: list[Position] = []  # a moment of this time base, as a predecessor dated it
        self.inherited_purses: dict[int, Purse] = {}  # by plan id, as a predecessor announced them
        self.now_slot = 0
        self.began_s = math.inf  # when the gateway began to play out, or last set out to fetch a stream again
        self._context = context
        self._names = names
        self._on_add = on_add

    def begin_undated(self, plan_id: int, position: Position, stop_slot: int, earlier: str, now_s: float) -> None:
        """A stream of the past, which waits until the gateway's clock can date it."""
        past = self._add(self._names.aside, plan_id, position, earlier, now_s)
        past.end_before(stop_slot)
        past.is_undated = True

    def current(self, plan_id: int) -> StreamPlayout | None:
        return next((it for it in self if it.plan_id == plan_id and it.stop_slot is None), None)

    def in_state(self, state: State) -> list[StreamPlayout]:
        return [it for it in self if it.state(self.now_slot) is state]

    def take_over(self, frontier: Frontier, is_sure: bool, now_s: float, doubt_slots: int = 0) -> None:
        """Goes on from another gateway's stream.

        A successor promises to repeat at most 1 s. Unless the frontier `is_sure`, it therefore has no frames, and the
        talker goes on in a stream with a plain link. If its slot is in doubt, the past waits until it can be dated.
        """
        if not is_sure or doubt_slots:
            self.follow(replace(frontier, stop_slot=frontier.slot), frontier, now_s)
        if not doubt_slots or frontier.stop_slot == frontier.slot:
            self.follow(frontier, frontier if is_sure and not doubt_slots else frontier.stream, now_s)
            return
        plan_id, now_slot = plan_id_of(frontier.stream), int(self._context.time.room_s(now_s) / SLOT_S)
        if frontier.stop_slot is None:
            live = self.current(plan_id) or self.begin(plan_id, now_slot, frontier.reference, frontier.stream, now_s)
            stop_slot = live.published.slot - live.published.seq
        else:
            stop_slot = frontier.stop_slot + doubt_slots
        position = Position.at(frontier).moved_to(frontier.slot - doubt_slots)
        self.begin_undated(plan_id, position, stop_slot, frontier.stream, now_s)

    def withdraw_takeovers(self) -> set[str]:
        """Drops the successors that nobody knows of yet. Returns the streams that they were to take over."""
        unknown = {it: it.earlier for it in self if isinstance(it.earlier, Frontier) and not it.is_announced}
        self[:] = [it for it in self if it not in unknown]
        return {frontier.stream for frontier in unknown.values()}

    def begin(
        self,
        plan_id: int,
        slot: int,
        reference: int,
        earlier: str | None,
        now_s: float,
        active_percent: int = 50,
        *,
        purse: Purse | None = None,
    ) -> StreamPlayout:
        if earlier is None and plan_id in self.talkers.saved_until and plan_id not in self.talkers.of_the_last_meeting:
            until, earlier = self.talkers.saved_until[plan_id]
            slot = max(slot, min(self.slot_at(until), self.now_slot))
        slot = self._context.listening.first_slot_from(slot)
        purse = self.talkers.purses.get(plan_id, EMPTY) if purse is None else purse
        reached_at = self.captured_at(slot - 1)
        position = Position(0, slot, 0, reference, reached_at, active_percent=active_percent, purse=purse)
        return self._add(self._names.open, plan_id, position, earlier, now_s)

    def follow(self, frontier: Frontier, earlier: str | Frontier, now_s: float) -> None:
        plan_id, stop_slot = plan_id_of(frontier.stream), frontier.stop_slot
        if stop_slot is None and (rival := self.current(plan_id)):  # opened before this gateway knew of that stream
            stop_slot = rival.published.slot - rival.published.seq
        purse = self.inherited_purses.get(plan_id, EMPTY) if stop_slot is None else EMPTY
        self.go_on(plan_id, replace(Position.at(frontier), purse=purse), stop_slot, earlier, now_s)

    def go_on(
        self, plan_id: int, position: Position, stop_slot: int | None, earlier: str | Frontier | None, now_s: float
    ) -> None:
        """In a live stream, or in one that only makes up for the past if its end is known."""
        earlier = None if earlier == str(plan_id) else earlier
        if stop_slot is None:
            self._add(self._names.open, plan_id, position.on_the_grid(), earlier, now_s)
        else:
            self._add(self._names.aside, plan_id, position, earlier, now_s).end_before(stop_slot)

    def split(self, playout: StreamPlayout, slot: int, now_s: float) -> None:
        """Ends a stream as near to `slot` as it can. Its talker goes on from there in a new one."""
        self._context.link.emit(Note("split", {"stream": playout.stream, "lag": playout.lag_slots(self.now_slot)}))
        earlier = playout.last_with_frames
        at = playout.published
        self.begin(playout.plan_id, playout.end_before(slot), at.reference, earlier, now_s, purse=at.purse)

    def _await_its_talker(self, spent: StreamPlayout, position: Position, now_s: float) -> None:
        """Adds the stream that follows a spent one. Nobody hears of it until its talker surely speaks."""
        self._context.link.emit(Note("spent", {"stream": spent.stream}))
        self.go_on(spent.plan_id, position, None, spent.stream, now_s)

    def slot_at(self, captured_at: float) -> int:
        return round((self._context.time.room_s(captured_at) - frame_start_s(0)) / SLOT_S)

    def can_date(self, slot: int) -> bool:
        is_far = (self.now_slot - slot) * SLOT_S > _FAR_S
        return not is_far or self._context.time.knows_its_rate or self._anchor(slot) is not None

    def captured_at(self, slot: int) -> float:
        """A clock that was just set is a poor guide to the far past. A stream that was open then shows its error."""
        time, now_slot = self._context.time, self.now_slot
        anchor = self._anchor(slot)
        if anchor is None or (now_slot - slot) * SLOT_S < BACK_TO_BIRTH_S:
            return time.local_s(frame_start_s(slot))
        error_s_a_slot = (anchor.reached_at - time.local_s(frame_start_s(anchor.slot - 1))) / (now_slot - anchor.slot)
        is_drift = abs(error_s_a_slot) < MOST_DRIFT * SLOT_S  # or that stream is of another time base
        return time.local_s(frame_start_s(slot)) + is_drift * error_s_a_slot * (now_slot - slot)

    def _anchor(self, slot: int) -> Position | None:
        """The nearest moment of long ago that has been dated. The slot of an earlier time base's is a guess."""
        began_at_s = self._context.time.began_at_s
        dated = (it for it in self if it.stop_slot is None or it.published.reached_at > began_at_s)
        known = [it.published.on_the_grid() for it in dated if it.is_announced or isinstance(it.earlier, Frontier)]
        old = (it for it in known or self.last_dated if (self.now_slot - it.slot) * SLOT_S >= BACK_TO_BIRTH_S)
        return min(old, key=lambda it: abs(it.slot - slot), default=None)

    def _add(
        self,
        name: Callable[[int, str, bool], str],
        plan_id: int,
        position: Position,
        earlier: str | Frontier | None,
        now_s: float,
    ) -> StreamPlayout:
        stream = name(plan_id, self._context.listening.label_at(position.slot), position.purse.is_shut)
        self.append(playout := StreamPlayout(stream, position, self._context, earlier, self._await_its_talker))
        for it in self:
            it.has_the_group = it.stream == self._names.stream(it.plan_id)
        self._on_add(playout.plan_id, now_s)
        return playout
