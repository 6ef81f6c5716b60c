"""A head's adaptive jitter buffer. It collects each slot's signals, waits as briefly as it can, and NACKs the lost.

Times are counted from the end of the slot, except for `room_s` and those named `at_s`.
Another group's fused signal is treated as a node's, under the number `group_source`.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Mapping, Sequence, Set
from statistics import median_low

from micmesh.dsp import codec
from micmesh.dsp.codec.framing import pair, storable
from micmesh.dsp.mwf.estimate import GROUP_MIC, Channel
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    GROUP_SOURCES,
    GroupSignal,
    GroupSignalsRequest,
    Pulse,
    Signal,
    SignalsRequest,
    group_source,
    signal_topic,
)
from micmesh.protocol.retransmit import ChannelSensor, NackScheduler
from micmesh.protocol.room_wait import RoomWait
from micmesh.protocol.timing import FILTER_S, HEAD_BUDGET_S, HEAD_DUE_S, RTT_S

# The references and the head's own group, and one more for each stream that it stands in for.
_MAJOR_NODES = 9  # each of the rest is worth under 0.1 dB
_FEW_NODES, _MANY_NODES = 2, 4
_LOOK_EVERY_S = 0.003
_ABSENT_SLOTS = 4  # a node unheard for this long is not waited for
_REPAIRS_SAVED, _REPAIRS_FOR_VITAL = 32, 8  # the last few are kept for the references of its own streams
_HANGOVER_SLOTS = 8
_ROUTINE_LOSS_SHARE = 0.3  # of slots, as on Wi-Fi: then waiting for one or two signals would delay most frames
_LEAST_S = 0.003
_QUEUE_S = 0.008  # more than fine signals make
_OVERDUE_SPREADS = 6.0
_RECENT_SIGNALS = 9
# Where stations stall. See journal/covering-stalls.md.
_KEPT_PER_STALL = 2.0  # of the budget, which is left for the stalls on a frame's way to the client
_WAIT_PER_SIGNAL_S = 0.001  # that is missing: so a few are not waited for, and a whole machine's are
_STALLED_MARGIN_S = 0.008


def channel_of(source: int) -> Channel:
    return source % GROUP_SOURCES, GROUP_MIC if source >= GROUP_SOURCES else 0


class ArrivalEstimator:
    """Learns when each node's signal usually arrives, so that "overdue" fits the radio's rate, delay and jitter."""

    def __init__(self) -> None:
        self.turns_s: Mapping[int, float] = {}  # of the nodes that are listened to
        self.usual_s: dict[int, float] = {}  # of those that have been heard
        self._recent_s: dict[int, deque[float]] = {}  # by node: how long after its turn each came
        self.room = RoomWait()
        self.spread_s = 0.002
        self.queued_s = 0.0  # how much later than usual the last signal was

    @property
    def transit_s(self) -> float:
        """One hop over an empty channel."""
        first = min(self.usual_s, key=self.usual_s.__getitem__)
        return max(self.usual_s[first] - max(self.turns_s[first], self.room.wait_s), _LEAST_S)

    @property
    def round_trip_s(self) -> float:
        return 2 * (self.transit_s + self.queued_s)

    @property
    def all_in_s(self) -> float:
        return max(self.usual_s.values())

    @property
    def margin_s(self) -> float:
        """A signal that is later than usual by more than this is most likely lost."""
        return max(_OVERDUE_SPREADS * self.spread_s, _LEAST_S) + self.queued_s

    def punctual_s(self) -> dict[int, float]:
        """Returns when each node's signal arrives unless it stalls. Stalls raise `usual_s` and the spread, not this."""
        return {node: self.turns_s[node] + median_low(recent_s) for node, recent_s in self._recent_s.items()}

    def expect(self, turns_s: Mapping[int, float]) -> None:
        """A node whose turn has moved is expected that much sooner or later."""
        kept = self.usual_s.keys() & turns_s.keys()
        self.usual_s = {node: self.usual_s[node] + turns_s[node] - self.turns_s[node] for node in kept}
        self._recent_s = {node: self._recent_s[node] for node in kept}
        self.turns_s = turns_s

    def note(self, node: int, came_s: float) -> None:
        if node not in self._recent_s:
            self._recent_s[node] = deque(maxlen=_RECENT_SIGNALS)
        self._recent_s[node].append(came_s - self.turns_s[node])
        error_s = came_s - self.usual_s.setdefault(node, came_s)
        self.queued_s = max(error_s - 2 * self.spread_s, 0)
        limit_s = 4 * self.spread_s + _LEAST_S  # one stall must not make the next slots late
        self.usual_s[node] += min(error_s, limit_s) / 8
        self.spread_s += (min(abs(error_s), limit_s) - self.spread_s) / 128


class JitterBuffer:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._arrivals = ArrivalEstimator()
        self._work_s = 0.0
        self.pulsed_slots: dict[int, int] = {}  # the last of each head that sends no signal
        self.serves_all = False  # as one of a pair: a thin window then spoils many streams, and few others ask for air
        self.stall_s = 0.0  # how late this node has lately been woken, if that is news. It supposes so of the others.
        self._signals: defaultdict[int, dict[int, Signal]] = defaultdict(dict)  # by slot, then node
        self._members: defaultdict[int, dict[int, tuple[int, ...]]] = defaultdict(dict)  # by slot, then reference
        self._taken: defaultdict[int, set[int]] = defaultdict(set)
        self._newest: dict[int, Signal] = {}
        self._lacking: set[tuple[int, int]] = set()  # (node, slot) that the last window went without
        self._repairs = float(_REPAIRS_SAVED)
        self._nacks = NackScheduler[int](link)  # by node
        self._channel = ChannelSensor()
        self._silent_slots = 0
        self._first_sent: dict[int, int] = {}  # each node's last slot that came without a NACK
        self._has_lost, self._loss_share = False, 0.0  # in this slot; of the recent slots

    @property
    def meets_a_queue(self) -> bool:
        return self._arrivals.queued_s > _QUEUE_S

    @property
    def room_wait_s(self) -> float:
        return self._arrivals.room.wait_s

    def tune(self, turns_s: Mapping[int, float]) -> None:
        """Listens to these nodes, each with its turn."""
        self._arrivals.expect(turns_s)
        self._link.listen(self, lazy=map(signal_topic, turns_s))

    def receive(self, heard: Heard, room_s: float) -> None:
        node, signal = heard.sender, heard.message
        self._channel.observe(room_s)
        if isinstance(signal, Pulse):
            self.pulsed_slots[node] = signal.slot
        if not (isinstance(signal, Signal | GroupSignal) and 0 < room_s / SLOT_S - signal.slot < 4):
            return
        if isinstance(signal, GroupSignal):
            self._members[signal.slot][node] = signal.members
            node, signal = group_source(node), Signal(signal.slot, signal.coded, repeated=signal.repeated)
        if node in self._arrivals.turns_s:
            self._signals[signal.slot][node] = signal
            if signal.slot >= self._newest.get(node, signal).slot:
                self._newest[node] = signal
            if not signal.repeated:
                self._has_lost |= signal.slot - self._first_sent.get(node, signal.slot) == 2
                self._first_sent[node] = signal.slot
                turn_ms = round(1000 * self._arrivals.turns_s[node])
                self._arrivals.room.note(signal.held_ms and signal.held_ms + turn_ms, room_s)
                self._arrivals.note(node, room_s - (signal.slot + 1) * SLOT_S)

    def wait(
        self, slot: int, nodes: Sequence[int], vital: Collection[int], room_s: float, speaking: Collection[int] = ()
    ) -> float | None:
        """The room time at which to look again, or None if the filter should go ahead with what there is.

        `nodes` come most needed first. There is no frame at all without the `vital` ones. The `speaking` ones among
        those are worth holding up all the other frames for.
        """
        came, lacked = self._signals[slot], {node for node, _ in self._lacking}
        awaited = (node for node in nodes if node not in came or node in lacked)
        missing = {node: slots for node in awaited if (slots := self.missing(node, slot))}
        if not missing:
            return None
        arrivals, end_s, is_talking = self._arrivals, (slot + 1) * SLOT_S, self._silent_slots < _HANGOVER_SLOTS
        most = None if self.serves_all and not self._is_loss_routine else _MAJOR_NODES + max(len(vital) - 1, 0)
        major = nodes[:most] if is_talking else vital
        since_s = room_s - end_s
        give_up_s = self._give_up_s(missing.keys(), major, missing.keys() & speaking or vital)
        usual_s, due_s, spread_s = arrivals.usual_s, since_s - arrivals.margin_s, arrivals.spread_s
        if self.stall_s:
            usual_s, due_s, spread_s = arrivals.punctual_s(), since_s - _STALLED_MARGIN_S, _LEAST_S / 2
            last_s = max(*usual_s.values(), self._channel.heard_at_s - end_s)
            give_up_s = min(give_up_s, self._give_up_on_stalled_s(missing.keys(), last_s, vital, speaking))
        late = {node: slots if usual_s[node] < due_s else slots[: slots[0] < slot] for node, slots in missing.items()}
        overdue = {node: slots for node, slots in late.items() if slots}
        # Many answers at once would delay every frame.
        repairs_all = is_talking and not self._is_loss_routine
        if not repairs_all or sum(usual_s[node] < since_s for node in missing) > _MANY_NODES:
            overdue = {node: slots for node, slots in overdue.items() if node in major}
        if self.stall_s and since_s + RTT_S > give_up_s:  # most of those will have come unasked by the next window
            overdue = {node: slots for node, slots in overdue.items() if node in speaking or slots[0] < slot}
        lost_at_s = end_s + max((usual_s[node] for node in overdue if usual_s[node] < due_s), default=0)
        self._ask(overdue, vital, lost_at_s, room_s)  # even if it goes ahead now, since the next window needs them too

        spent = not self.stall_s and not any(self._can_afford(node, vital) for node in missing)
        spent &= room_s > self._nacks.last_sent_at_s + arrivals.round_trip_s
        if since_s >= give_up_s or (spent and all(usual_s[node] < due_s for node in missing)):
            # Where loss is heavy the major nodes need every repair, and many answers at once would hold up the frames.
            can_spare = repairs_all and self._repairs > _REPAIRS_SAVED / 2 and len(missing) <= _MANY_NODES
            self._lacking = {(node, slot) for node in missing if node in major or can_spare}
            return None
        likely_s = max(usual_s[node] for node in missing) + spread_s
        return end_s + min(max(since_s + max(_LOOK_EVERY_S, spread_s), likely_s), give_up_s) + 1e-4

    def note_speech(self, has_speech: bool) -> None:
        """Once a slot. A head whose talkers are silent asks only for their references, and leaves the air to others."""
        self._silent_slots = 0 if has_speech else self._silent_slots + 1

    def worked(self, for_s: float) -> None:
        self._work_s += (min(for_s, SLOT_S) - self._work_s) / 16

    def signals(self, node: int, slot: int) -> list[Signal]:
        """Those of a node's signals that have come, of the two that make the frame of a slot."""
        return [self._signals[each][node] for each in (slot, slot + 1) if node in self._signals[each]]

    def fallback(self, node: int, slot: int) -> bytes:
        """A node's own frame as its signals have it, coded. Empty if they make none."""
        blocks = [it.coded for it in self.signals(node, slot) if not (it.fused or it.smeared)]
        try:
            return storable(coded) if len(blocks) == 2 and len(coded := pair(*blocks)) <= codec.MAX_BYTES else b""
        except ValueError:
            return b""

    def take(self, slot: int, references: Collection[int] = ()) -> dict[Channel, Samples]:
        """The blocks of a slot that have come since they were last taken. A reference's counts only if it is plain."""
        fresh = {node: signal for node, signal in self._signals[slot].items() if node not in self._taken[slot]}
        self._taken[slot].update(fresh)
        return codec.decode_each(
            {channel_of(it): signal.coded for it, signal in fresh.items() if not (signal.fused and it in references)}
        )

    def peek(self, slot: int, nodes: Collection[int]) -> dict[int, Samples]:
        return codec.decode_each({node: signal.coded for node, signal in self._signals[slot].items() if node in nodes})

    def members(self, reference: int) -> set[int]:
        """The other nodes whose sound is in the blocks that it holds of that group's fused signal."""
        return {node for by_reference in self._members.values() for node in by_reference.get(reference, ())}

    def move_on(self, slot: int, repairs: float) -> None:
        """Forgets all that a frame made with this slot does not need, and earns some repairs."""
        for by_slot, slots in (self._signals, 2), (self._taken, 1), (self._members, 2):
            for old in [old for old in by_slot if old < slot - slots]:
                del by_slot[old]
        self._has_lost, self._loss_share = False, self._loss_share + (self._has_lost - self._loss_share) / 64
        self._repairs = min(self._repairs + repairs, _REPAIRS_SAVED)

    def _give_up_s(self, missing: Set[int], major: Collection[int], vital: Collection[int]) -> float:
        """Waiting uses up the time that the frame has for its own losses, so it must be worth it."""
        arrivals = self._arrivals
        if missing.isdisjoint(major):
            return arrivals.all_in_s + (arrivals.spread_s if len(missing) <= _FEW_NODES else arrivals.margin_s)
        if vital and missing >= {*vital}:  # there is no frame to lose
            return HEAD_DUE_S - max(self._work_s, FILTER_S)
        budget_s = HEAD_BUDGET_S - max(self._work_s - FILTER_S, 0)  # a slow head has that much less
        least_s = min(arrivals.all_in_s + 4.5 * arrivals.spread_s, budget_s - arrivals.transit_s)
        patience = min(0.5 + self._repairs / _REPAIRS_SAVED * 2, 1)  # repairs run low where loss is heavy
        most_s = least_s + patience * max(budget_s - 3 * (arrivals.transit_s + arrivals.spread_s) - least_s, 0)
        much_is_missing = len(missing & {*major}) > _FEW_NODES or not missing.isdisjoint(vital)
        one_repair_s = arrivals.all_in_s + arrivals.margin_s + arrivals.round_trip_s + 2 * _LOOK_EVERY_S
        brief_s = arrivals.all_in_s + arrivals.spread_s if self._is_loss_routine else one_repair_s
        return most_s if much_is_missing else min(most_s, brief_s)

    def _give_up_on_stalled_s(
        self, missing: Set[int], last_s: float, vital: Collection[int], speaking: Collection[int]
    ) -> float:
        """Returns when to go ahead where stations stall. Some sender always does, and the frame's way may stall too.

        That is infinity while a frame would be lost by it. By `last_s` all punctual signals are in, and the last came.
        """
        lacks_a_frame = not missing.isdisjoint(speaking if self.serves_all else vital)
        lacks_all_frames = bool(vital) and missing >= {*vital}
        if lacks_a_frame or lacks_all_frames:
            return math.inf
        return max(last_s + _WAIT_PER_SIGNAL_S * len(missing), HEAD_BUDGET_S - _KEPT_PER_STALL * self.stall_s)

    @property
    def _is_loss_routine(self) -> bool:
        return self._loss_share > _ROUTINE_LOSS_SHARE

    def missing(self, node: int, slot: int) -> tuple[int, ...]:
        """A window spans two slots, so a block that came too late for the last is still worth having."""
        if node not in self._arrivals.usual_s or self._newest[node].slot < slot - _ABSENT_SLOTS:
            return ()
        newer = () if node in self._signals[slot] else (slot,)
        lacks_the_older = (node, slot - 1) in self._lacking and node not in self._signals[slot - 1]
        return (slot - 1, *newer) if lacks_the_older else newer

    def _can_afford(self, node: int, vital: Collection[int]) -> bool:
        return self._repairs >= 1 + _REPAIRS_FOR_VITAL * (node not in vital)

    def _ask(
        self, overdue: dict[int, tuple[int, ...]], vital: Collection[int], lost_at_s: float, room_s: float
    ) -> None:
        """Losses come in bursts. Until it has heard something since, a head only probes for the node it needs most."""
        round_trip_s = self._arrivals.round_trip_s
        deaf = self._channel.heard_at_s < max(lost_at_s, self._nacks.last_sent_at_s)
        for place, node in enumerate(list(overdue)[: 1 if deaf else None]):
            again_s = round_trip_s * (1 if place == 0 or node in vital else 2)  # the rest queue behind the first
            if room_s >= self._nacks.due_at_s(node, again_s) and self._can_afford(node, vital):
                request = GroupSignalsRequest if node >= GROUP_SOURCES else SignalsRequest
                self._nacks.send(node % GROUP_SOURCES, request(overdue[node]), [node], room_s)
                self._repairs -= len(overdue[node])
