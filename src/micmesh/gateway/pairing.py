"""One gateway's end of the wire, in either role, with no I/O. The host carries the words, in order and whole."""

import math
from collections import deque
from collections.abc import Sequence
from operator import sub

from micmesh.archive.summary import REMEMBERED
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Event
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.calendar import dates_alike
from micmesh.gateway.failover.standby import LeaderWatch
from micmesh.gateway.leader import Leader
from micmesh.gateway.orders import Orders
from micmesh.gateway.twin.judge import Cause, verdict
from micmesh.gateway.twin.mirror import Mirror
from micmesh.gateway.twin.pulse import Pulse
from micmesh.gateway.twin.source import OrdersSource, PastSource, Standing
from micmesh.gateway.twin.stalls import MEMORY_S
from micmesh.gateway.twin.succession import Succession, most_heard_at_s
from micmesh.gateway.twin.words import Answer, Beat, Opening, Report, Word
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.station import Arrival, Input
from micmesh.protocol.timing import REPLICA_SET_EVERY_S

_SPEAK_EVERY_S = 0.1
_READY_FOR_S = 1.0  # a twin's word that it is ready holds so long
_HEARD_WITHIN_S = 2.0  # or a twin is not ready
_SETTLES_S = 0.3  # a new twin, or one that has been frozen, first hears for so long what its leader does
_DEAF_S = 0.04  # a slot's signals and frames leave no longer silence
_WANTS_SOUND_AGE_S = 0.15
_PASS_ON_EVERY_S = 0.004
_READ_BACK_WITHIN_S = 5.0  # of a page's last write
_MOST_OVERHEARD = 160  # datagrams: three slots of a full room


class Pairing:
    def __init__(self, context: GatewayContext, orders: Orders, watch: LeaderWatch) -> None:
        self.mirror: Mirror | None = None  # while the other leads
        self.is_urgent = False  # the last word needs a step at once
        self.hands_over = False
        self.overheard = deque[Arrival](maxlen=_MOST_OVERHEARD)  # a twin's gateway adds the signals and frames
        self._radio_at_s = -math.inf
        self._passed_on: list[Arrival] = []  # by the twin
        self._context = context
        self._orders = orders
        self._watch = watch
        self.roll_call = watch.roll_call
        self._leader: Leader | None = None
        self._pulse = Pulse()
        self.succession = Succession(context, self._pulse, watch)
        self._standing = Standing(REMEMBERED)
        self._is_connected = False
        self._source: OrdersSource | None = None  # once it has reported on this connection
        self._announced: ReplicaSet | None = None  # the last that it has reported
        self._past = PastSource()
        self._wanted_sound = False
        self._found_late_at_s: float | None = None  # the leader that it replaced
        self._spoke_at_s = self._looked_at_s = self._settled_at_s = self._twin_ready_at_s = -math.inf

    @property
    def beats(self) -> bool:
        """Whether the host is to send a `Beat` every `BEAT_EVERY_S`."""
        return self._source is not None and self._leader is not None and not self._leader.is_replaced

    @property
    def _oversleep_s(self) -> float:
        return self._context.plans.starvation.oversleeps.worst_s

    def has_a_ready_twin(self, now_s: float) -> bool:
        return self._is_connected and now_s < self._twin_ready_at_s + _READY_FOR_S

    def lead(self, leader: Leader) -> None:
        self._leader, self.mirror = leader, None
        self.overheard.clear()

    def connect(self) -> None:
        """For each new connection, also one that replaces another."""
        self._is_connected, self._source, self._twin_ready_at_s = True, None, -math.inf
        self.mirror, self.succession.has_ended = None, False
        self._pulse.start_over()

    def disconnect(self, *, by_the_other: bool) -> None:
        self._is_connected, self._source = False, None
        self.succession.has_ended = self.is_urgent = by_the_other

    def with_the_twins(self, inputs: Sequence[Input]) -> Sequence[Input]:
        """Returns a step's inputs, and the datagrams that the twin has passed on."""
        is_own = self._context.link.is_own
        if times_s := [arrival.at_s for arrival in inputs if type(arrival) is Arrival and not is_own(arrival)]:
            if self.mirror and self._radio_at_s > -math.inf:
                deaf_s = max(map(sub, times_s, [min(self._radio_at_s, times_s[0]), *times_s]))
                self.succession.deaf_spells.note(deaf_s, times_s[-1])
            self._radio_at_s = times_s[-1]
        passed_on, self._passed_on = self._passed_on, []
        return [*inputs, *passed_on] if passed_on else inputs

    def hear(self, word: Word, now_s: float) -> bool:
        """Returns whether it was a report that the mirror has taken. The host then serves its events."""
        if isinstance(word, Answer):
            self._take_answer(word, now_s)
            return False
        self._pulse.hear(word, now_s)
        self._watch.on_the_wire_at_s = self._pulse.alive_at_s
        if isinstance(word, Beat):
            return False
        for document in word.orders:
            self._orders.ledger.merge(document)
        if leader := self._leader:
            leader.is_replaced |= word.term > leader.term
            self.is_urgent = True
            return False
        if word.opening:
            self.mirror = Mirror(word, now_s)
            self.succession.own_up(word.opening)
        if self.mirror is None:
            return False
        self.mirror.take(word)
        self.mirror.lateness.take(word, self._oversleep_s)
        if word.opening:
            self._standing.note(word.opening.links)
        self._standing.note(word.events)
        self._context.listening.nodes_listen_from_boot |= word.nodes_listen_from_boot
        self._orders.follow(now_s)
        self.is_urgent |= word.hands_over or word.wants_sound
        return True

    def _take_answer(self, answer: Answer, now_s: float) -> None:
        if self._leader:
            self._twin_ready_at_s = now_s if answer.ready_for == self._leader.term else -math.inf
            self._passed_on += [Arrival(datagram, now_s) for datagram in answer.overheard]
            self.is_urgent |= bool(answer.overheard)

    def cause(self, now_s: float) -> Cause | None:
        """Returns why this twin must take over now, if it must. Call it again by `look_at_s`."""
        if now_s > self._looked_at_s + _SETTLES_S:
            self._settled_at_s = now_s + _SETTLES_S
        self._looked_at_s = now_s
        if self.mirror is None or not self._can_go_on(self.mirror, now_s):
            self.succession.look_at_s = math.inf
            return None
        cause = verdict(self.succession.evidence(self.mirror, now_s))
        self._pulse.is_given_up = cause in (Cause.SILENT, Cause.UNPLUGGED)
        self._found_late_at_s = now_s if cause is Cause.LATE else None
        return cause

    @property
    def look_at_s(self) -> float:
        is_passing_on = self._is_connected and self.mirror is not None and self.mirror.report.wants_sound
        is_passing_on = is_passing_on and self.succession.is_current(self._looked_at_s)
        return min(self.succession.look_at_s, self._looked_at_s + _PASS_ON_EVERY_S if is_passing_on else math.inf)

    def _is_ready(self, mirror: Mirror, now_s: float) -> bool:
        """Returns whether it could take over within a frame, and would then serve the room well."""
        hears_most = now_s < most_heard_at_s(self._context, mirror.announcement, now_s) + _READY_FOR_S
        is_heard = self.roll_call.is_heard(now_s - _HEARD_WITHIN_S)
        return self._can_go_on(mirror, now_s) and hears_most and is_heard and self.succession.keeps_up(now_s)

    def _can_go_on(self, mirror: Mirror, now_s: float) -> bool:
        """Returns whether the mirror has all that a takeover needs."""
        context, last = self._context, mirror.announcement
        if last is None or now_s < max(mirror.since_s + _SETTLES_S, self._settled_at_s):
            return False
        is_in_step = context.time.locked and dates_alike(last.progress, None, context, now_s)
        has_the_plan = context.plans.newest is not None or not mirror.report.places
        return is_in_step and has_the_plan and self._watch.term <= mirror.term and self.succession.is_current(now_s)

    def word(self, events: Sequence[Event], now_s: float) -> Word | None:
        """Returns what to send after a step, and before its events are published."""
        self.is_urgent = False
        if self._leader is None:
            return self._answer(now_s) if self._is_connected else None
        self._standing.note(events)
        if not self._is_connected or (self._leader.is_replaced and not self.hands_over):
            self._leader.new_records.clear()
            return self._last_beat(now_s)
        return self._report(self._leader, events, now_s)

    def _last_beat(self, now_s: float) -> Beat | None:
        """Shows a twin that has taken over for how long this leader was silent, which it is told as the next twin."""
        has_reported, self._source = self._source is not None, None
        return Beat(now_s) if has_reported else None

    def _answer(self, now_s: float) -> Answer | None:
        mirror, overheard = self.mirror, tuple[bytes, ...]()
        if mirror and mirror.report.wants_sound:
            deaf_from_s = mirror.report.radio_at + self._pulse.behind_s - _DEAF_S / 2
            overheard = tuple(arrival.datagram for arrival in self.overheard if arrival.at_s > deaf_from_s)
            self.overheard.clear()
        if not overheard and now_s < self._spoke_at_s + _SPEAK_EVERY_S:
            return None
        self._spoke_at_s = now_s
        return Answer(mirror.term if mirror and self._is_ready(mirror, now_s) else 0, overheard)

    def _report(self, leader: Leader, events: Sequence[Event], now_s: float) -> Report | None:
        wants_sound = now_s > max(self._radio_at_s + _DEAF_S, leader.awaited_at + _WANTS_SOUND_AGE_S)
        opening = None
        if self._source is None:
            self._source, self._past, self._announced = OrdersSource(self._orders.ledger), PastSource(), None
            opening, events = self._opening(events, now_s)
        has_news = events or self._source.has_news or leader.announcement is not self._announced or self.hands_over
        if not has_news and wants_sound == self._wanted_sound and now_s < self._spoke_at_s + _SPEAK_EVERY_S:
            return None
        is_new = leader.announcement is not self._announced and leader.announcement.number > 0
        self._announced, self._wanted_sound, self._spoke_at_s = leader.announcement, wants_sound, now_s
        records, leader.new_records = tuple(leader.new_records), []
        hears_most_at = most_heard_at_s(self._context, leader.announcement, now_s)
        heard_by_keepers_at = leader.lease.kept.progress.at + REPLICA_SET_EVERY_S + SLOT_S
        return Report(
            at=now_s,
            term=leader.term,
            epoch=leader.names.last_epoch,
            opening=opening,
            past=self._past.take_news(leader.writer.known),
            orders=self._source.take_news(),
            announcement=leader.announcement if is_new else None,
            events=tuple(events),
            records=records,
            places=leader.places(),
            read_before=_read_before(leader, now_s),
            leased_until=leader.lease.ends_at_s,
            radio_at=self._radio_at_s,
            in_touch_at=min(hears_most_at + SLOT_S, heard_by_keepers_at),
            lacks_a_proxy=not self._context.listening.hears_the_proxy(now_s),
            oversleep_s=self._oversleep_s,
            wants_sound=wants_sound,
            nodes_listen_from_boot=self._context.listening.nodes_listen_from_boot,
            hands_over=self.hands_over,
        )

    def _opening(self, events: Sequence[Event], now_s: float) -> tuple[Opening, Sequence[Event]]:
        """Returns it with the events, which then begin with the plan in force."""
        links = (link for link in self._standing.links if link not in events)
        groups = self._standing.groups
        stalls = reversed(self._pulse.leaders_stalls.since(now_s - MEMORY_S))
        opening = Opening(tuple(links), tuple(stalls), self._found_late_at_s)
        return opening, [groups, *events] if groups and groups not in events else events


def _read_before(leader: Leader, now_s: float) -> float:
    """A leader surveys the recent pages once, and then reads each back after its last write."""
    writer = leader.writer
    is_read = writer.known is not None and writer.known.is_surveyed and writer.is_answering
    return writer.unsaved_since(now_s) - _READ_BACK_WITHIN_S if is_read else 0.0
