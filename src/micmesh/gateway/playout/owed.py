"""What a gateway owes of the past: the slots in which logged plans name a talker, less those that streams cover."""

import math
from collections.abc import Callable, Container, Mapping

from micmesh.archive.summary import Extent
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import are_too_few
from micmesh.events import plan_id_of
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.logged_plans import Life
from micmesh.gateway.playout.log_reader import LogReader
from micmesh.gateway.playout.playouts import Playouts
from micmesh.gateway.playout.position import Position, rebased
from micmesh.gateway.playout.stream import BREAK_S, MOST_DRIFT, StreamPlayout
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Frontier, Progress
from micmesh.protocol.plan import EARLIEST_SLOT, Group, Plan, nameless_id
from micmesh.protocol.timing import SPOOL_S

STUCK_S = 3.0  # for which a stream may get nowhere
_LEAST_OWED_SLOTS = round(1.5 / SLOT_S)  # a shorter stream is a duplicate that the merging of plans has ended
_AWAY_SLOTS = round(2 / SLOT_S)
_SILENCE_SLOTS = round(0.75 / SLOT_S)  # for about so long it still attends to a coordinator that it no longer hears
_LAPSE_KEPT_SLOTS = round(3 / SLOT_S)  # by then whoever came in a lapse has a stream, or has left
_BACK_SLOTS = round(1 / SLOT_S)  # by then it has heard of every node that is in reach
_LONG_BLIND_SLOTS = round(20 / SLOT_S)  # until then the nodes' memory is sure to have the sound
_ENDED_AT_ONCE = 40  # streams that are fetched behind; those that came and went in an outage wait for a place


def owed_slots(life: Life, covered_until: float | None, missed: Moments) -> range:
    """`covered_until` is where that talker's streams end, or None if the gateway knows of none.

    Outside the `missed` slots, some gateway has followed the plans and has announced all that it did not publish.
    """
    if covered_until is not None:
        first_slot = min((first for first, _ in missed & [(covered_until, life.stop_slot)]), default=life.stop_slot)
        if first_slot < min(covered_until + _AWAY_SLOTS, life.stop_slot):  # one side's plan ended it, as a split healed
            first_slot = covered_until
    elif not life.is_begun and missed.overlap(life.first_slot, life.noticed_slot + 1):
        first_slot = life.first_slot
    else:
        return range(0)
    slots = range(max(int(first_slot), life.first_slot), life.stop_slot)
    return slots if len(slots) > _LEAST_OWED_SLOTS else range(0)


class MissedPlans:
    """The slots of which a gateway may not know every talker: it heard no coordinator, or only a blind one.

    A brief silence is a lapse. That counts as missed only if a talker leaves with no stream, since old frames wait
    while the logs are read.
    """

    def __init__(self, unbegun_from_slot: int = 0) -> None:
        """That slot is its predecessor's, or 0 if none is known in this time base. Then all was missed."""
        self.slots = Moments()
        self._attended_slot = self._heard_slot = unbegun_from_slot or EARLIEST_SLOT
        self._lapses = Moments()  # the recent ones
        self._unread_from = self._kept_from = self._long_blind_from = math.inf
        self._blind_from: int | None = None
        self._back_slot = 0

    def attend(
        self, slot: int, heard_slot: int, blind_from: int | None, *, has_few_nodes: bool, has_lost_a_talker: bool
    ) -> int | None:
        """Says that the gateway follows a coordinator now. If some missed slots have just ended, returns their first.

        It last heard that coordinator in `heard_slot`. While that `has_few_nodes`, the rest may have plans of their
        own. It `has_lost_a_talker` if the plan has just ended one who had no stream.
        """
        firsts, was_long = [], self._long_blind_from
        is_long = blind_from is not None and (has_few_nodes or slot - blind_from > _LONG_BLIND_SLOTS)
        self._long_blind_from = max(blind_from or 0, slot - round(SPOOL_S / SLOT_S)) if is_long else math.inf
        if self._blind_from is not None and (blind_from != self._blind_from or (was_long < math.inf and not is_long)):
            firsts.append(self._blind_from)
            self._kept_from = min(self._kept_from, was_long)
        is_away = self.away_from(slot) is not None
        if is_away or slot - self._heard_slot > _SILENCE_SLOTS:
            self._lapses |= [(min(self._heard_slot, self._attended_slot), slot + 1)]
        self._lapses = Moments(lapse for lapse in self._lapses if slot < lapse[1] + _LAPSE_KEPT_SLOTS)
        if self._lapses and (is_away or has_lost_a_talker):
            firsts.append(unheard_from := int(self._lapses.spans[0][0]))
            self._kept_from, self._lapses = min(self._kept_from, unheard_from), Moments()
        if firsts or blind_from is not None:
            self.slots |= [(first, slot + 1) for first in (*firsts, blind_from) if first is not None]
        self._attended_slot, self._heard_slot, self._blind_from = slot, heard_slot, blind_from
        self._unread_from, self._back_slot = min([self._unread_from, *firsts]), slot if firsts else self._back_slot
        return min(firsts, default=None)

    def note_read(self, now_slot: int) -> None:
        """The nodes that are in reach have told their logs."""
        if now_slot - self._back_slot > _BACK_SLOTS:
            self._unread_from = self._kept_from = math.inf

    def away_from(self, now_slot: int) -> int | None:
        """Since when it has heard no coordinator, if that is long."""
        return self._attended_slot if now_slot - self._attended_slot > _AWAY_SLOTS else None

    def unheard_from(self, now_slot: int) -> float:
        """Returns the slot at which it last heard a coordinator, or infinity while it hears one.

        It can vouch for no birth after that, however brief the silence has been so far.
        """
        is_silent = now_slot - self._attended_slot > _SILENCE_SLOTS
        return self._attended_slot - _SILENCE_SLOTS if is_silent else math.inf

    def unread_from(self, now_slot: int) -> float:
        """From where a stream may have been born that it has yet to hear of."""
        blind_from = math.inf if self._blind_from is None else self._blind_from
        return min(self.kept_from(now_slot), self._unread_from, blind_from)

    def kept_from(self, now_slot: int) -> float:
        """Likewise, but without short blind spells, for which no node need write to its disk."""
        away_from = self.away_from(now_slot)
        return min(math.inf if away_from is None else away_from, self._kept_from, self._long_blind_from)

    def began_before(self, slot: int) -> int | None:
        """Where the missed slots began that end at about that one, if that is known."""
        firsts = (first for first, stop in self.slots if EARLIEST_SLOT < first <= slot < stop + _BACK_SLOTS)
        return next(map(int, firsts), None)


class OwedSound:
    """Opens the streams that make up for the past. `Streams` calls it as it reviews each plan."""

    def __init__(self, context: GatewayContext, playouts: Playouts) -> None:
        self.stored: Mapping[str, Extent] = {}  # the streams that the archive or the journal has
        self.untaken: set[int] = set()  # the plan ids of open ones among those, which may yet be taken over
        self.waiting_from = math.inf  # the first slot that is owed and waits for a place
        self._context = context
        self._playouts, self._talkers = playouts, playouts.talkers
        self._lives: Mapping[int, Life] = {}  # as it last saw them
        self._ended: set[int] = set()  # by the last plan that it attended to
        self.begin_a_time_base()

    def begin_a_time_base(self) -> None:
        self.missed, self.log_reader = MissedPlans(), LogReader(self._context)
        self.nameless_until: dict[int, int] = {}  # by node: the slot at which its last nameless stream ends
        self._claimed_until: dict[int, int] = {}  # by plan id: the slot up to which it has tried to fetch what is owed

    @property
    def has_news(self) -> bool:
        """Whether the logs may yet show it something that is owed."""
        return self.log_reader.is_waiting or self._lives is not self._context.logs.lives

    @property
    def kept_from(self) -> float:
        """From where the nodes must keep their sound, for streams of the past that are yet to open."""
        return min(self.missed.kept_from(self._playouts.now_slot), self.waiting_from)

    @property
    def frontiers(self) -> list[Frontier]:
        """The sound that is to be fetched into streams which nobody knows of yet."""
        return [owed for it in self._playouts if (owed := it.owed)]

    def go_on_from(self, last: Progress) -> None:
        """Takes a predecessor's last word in this time base. What that had yet to fetch needs the logs too."""
        self.missed = MissedPlans(last.unbegun_from_slot)
        if (last.unbegun_from_slot - last.needed_from_slot) * SLOT_S > STUCK_S:
            self.log_reader.read(last.needed_from_slot or EARLIEST_SLOT, last.unbegun_from_slot)

    def refetch(self, frontier: Frontier, seqs: range, now_s: float) -> None:
        """Fetches the sound of those frames into a short stream that is linked to theirs."""
        self._playouts.began_s = now_s  # it has its time even if the sound has stopped
        time, age_s = self._context.time, now_s - frontier.captured_at
        if abs(time.local_s(frame_start_s(frontier.slot)) - frontier.captured_at) > BREAK_S + MOST_DRIFT * age_s:
            frontier = rebased(frontier, time)  # room time has begun anew since
        first, stop = (frontier.slot - frontier.seq + seq for seq in (seqs.start, seqs.stop))
        self._playouts.go_on(
            plan_id_of(frontier.stream), Position.at(frontier).moved_to(first), stop, frontier.stream, now_s
        )

    def owe(self, owed: Frontier, now_s: float) -> None:
        if owed not in self.frontiers:
            known = len(self._playouts)
            self._playouts.follow(owed, owed.stream, now_s)
            for playout in self._playouts[known:]:
                playout.is_undated = owed.is_undated

    def forgo(self, unerased: Callable[[Frontier, range], list[range]], now_s: float) -> None:
        """Owed sound that has been erased meanwhile is not fetched: a node that was cut off may still have it."""
        for playout in list(self._playouts):
            seqs = range(owed.stop_slot - owed.slot) if (owed := playout.owed) and owed.stop_slot else range(0)
            if owed and seqs and (spared := unerased(owed, seqs)) != [seqs]:
                playout.end_now()
                for run in spared:
                    self.refetch(owed, run, now_s)

    def fetch_a_remark(self, node: int, first_slot: int, stop_slot: int, now_s: float) -> int:
        """Opens a nameless stream of that node's sound, and returns its plan id."""
        self._playouts.began_s = now_s  # it has its time even if the sound has stopped
        self.nameless_until[node] = stop_slot
        playout = self._playouts.begin(nameless_id(first_slot, node), first_slot, node, None, now_s)
        self._date(playout, playout.end_before(stop_slot))
        return playout.plan_id

    def free_places(self) -> int:
        """Returns how many more streams of the past may be opened now."""
        return max(_ENDED_AT_ONCE - sum(it.stop_slot is not None and not it.hole for it in self._playouts), 0)

    def attend(self, plan: Plan, noticed: Container[int], now_s: float) -> None:
        """`noticed` are the plan ids of the groups in the plan before."""
        plans = self._context.plans
        expected = self._context.received.heard_at_s.keys() - self._context.attendance.excused
        has_few_nodes = are_too_few(plans.following, len(expected))
        just_ended, self._ended = {*plan.ended} - self._ended, {*plan.ended}
        first_slot = self.missed.attend(
            self._playouts.now_slot,
            self._playouts.now_slot - round(min(now_s - plans.heard_at_s, SPOOL_S) / SLOT_S),
            plans.blind_from,
            has_few_nodes=has_few_nodes,
            has_lost_a_talker=bool(just_ended and just_ended - self._coverage().keys()),
        )
        if first_slot is not None:
            self.log_reader.read(first_slot, self._playouts.now_slot)
        elif plans.blind_from is not None and any(it in noticed for it in plan.ended):
            # One who was found late may have left on probation.
            self.log_reader.read(plans.blind_from, self._playouts.now_slot)
        elif self.log_reader.is_done:
            self.missed.note_read(self._playouts.now_slot)
        self.log_reader.forget_before(
            min([self._playouts.now_slot, *(it.published.slot for it in self._playouts)]), now_s
        )

    def serve(self, live: Container[int], now_s: float) -> None:
        """Opens streams for the past, the oldest first. A talker who is `live` gets theirs with their next stream."""
        is_news, self._lives = self._lives is not self._context.logs.lives, self._context.logs.lives
        lives = {plan_id: life for plan_id, life in self._lives.items() if plan_id not in live}
        for playout in self._playouts if is_news else ():
            if (life := lives.get(playout.plan_id)) and life.has_ended:
                playout.end_before(life.stop_slot)
        covered = self._coverage() if lives else {}
        owed = {it: slots for it in lives if (slots := owed_slots(lives[it], covered.get(it), self.missed.slots))}
        places = 0 if self.log_reader.is_waiting else self.free_places()  # a talker may go on in the next page
        in_turn = sorted(owed, key=lambda it: owed[it].start)
        for plan_id in in_turn[:places]:
            self._fetch(plan_id, owed[plan_id], lives[plan_id].nodes, now_s)
        self.waiting_from = min((owed[it].start for it in in_turn[places:]), default=math.inf)

    def _coverage(self) -> dict[int, float]:
        """By plan id: the slot at which the streams end that are stored, announced or its own."""
        dates = [(plan_id_of(stream), it.whole.reached_at + SLOT_S) for stream, it in self.stored.items()]
        ends: list[tuple[int, float]] = [
            (it, self._playouts.slot_at(at)) for it, at in (*dates, *self._talkers.covered_until.items())
        ]
        ends += [(it.plan_id, math.inf if it.stop_slot is None else it.stop_slot) for it in self._playouts]
        ends += [*self._claimed_until.items(), *((plan_id, math.inf) for plan_id in self.untaken)]
        return dict(sorted(ends))

    def _fetch(self, plan_id: int, slots: range, nodes: tuple[int, ...], now_s: float) -> None:
        self._claimed_until[plan_id] = slots.stop
        stop_slot = (
            self._context.listening.opened_slot
            if plan_id in self._talkers.of_the_last_meeting
            else self._playouts.now_slot
        )
        earlier = next((it.last_with_frames for it in self._playouts if it.plan_id == plan_id), None)
        playout = self._playouts.begin(
            plan_id, slots.start, nodes[0], earlier or self._talkers.last.get(plan_id), now_s
        )
        playout.regroup(Group(plan_id, slots.start, nodes, None))
        self._date(playout, playout.end_before(min(slots.stop, stop_slot)))

    def _date(self, playout: StreamPlayout, stop_slot: int) -> None:
        time, first_slot = self._context.time, playout.published.slot
        if (first_slot + stop_slot) / 2 < time.first_slot:  # its middle, since its ends have margins
            playout.date(time.date_s + frame_start_s(first_slot - 1))
        else:
            playout.is_undated = not self._playouts.can_date(first_slot)
