"""Keeps a room's ledger in step with each of its gateways', and knows what the room is really doing."""

import asyncio
import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import product

from msgspec.structs import replace

from micmesh import vital
from micmesh.orders.confirmed_floors import inherited_floors
from micmesh.orders.exchange import Peer, Reply
from micmesh.orders.facts import LAST, Clock, Placement
from micmesh.orders.ledger import DRIFT
from micmesh.orders.meeting import SHOWN
from micmesh.orders.takes import term_of_take
from micmesh.protocol.messages.listening import MOST_SPANS
from micmesh.protocol.timing import SPOOL_S
from micmesh.proxy.meetings.leaders_clock import LeadersClock
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.stalls import Stalls
from micmesh.proxy.meetings.view import CONFIRMED, SAVED, MeetingView
from micmesh.proxy.pacing import Pacer
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import RefusalError
from micmesh.web.status import ListeningReport, Telling

_TAKEOVER_S = 3.0
CONFIRM_WITHIN_S = 0.7  # after that, the answer to a mute names the nodes that have not confirmed it
_CONFIRM_EVERY_S = 0.04
_TELL_EVERY_S = 1.0
_TELL_AGAIN_S = 0.25
CUT_AFTER_S = 0.4  # a gateway that has not taken a stop by then may have missed it
FRESH_S = 1.0  # a proxy is silent for at least so long before a client repeats a request at another
_ROUNDS = 8  # of one telling
_CHECK_WITHIN_S = 30.0  # after that, an open meeting goes on without the archive's word
_SAVED_WITHIN_S = 5.0
_LONG_UNSAVED_S = 60.0  # after a stop
_CREDIT, _CREDIT_PER_S = 500_000, 20.0  # new facts from a room's gateways: a stolen one must not fill the memory
_HOURS_SLACK_S = 60.0
_UNCOUNTED_S = 3.0  # before it last stopped. It waits so long, or a close's floor would lie within the meeting.


@dataclass
class _Gateway:
    peer: Peer
    report: ListeningReport | None = None  # its last
    ahead_s: float = 0.0  # its clock is at least this far ahead of the steady one
    is_in_touch: bool = False  # it answered the last request
    is_tried: bool = False
    told_at: int = -1  # it has had all of the ledger as of this version
    heard_at_s: float = -math.inf  # this proxy has all that the gateway had then, on the steady clock


class Liaison:
    def __init__(self, room: Room, gateways: Gateways) -> None:
        self.room, self.stalls = room, Stalls()
        self.read_at_s = -math.inf  # this proxy has all that the archive had then, on the steady clock
        self.on_closed: Callable[[str], None] = lambda _: None  # takes a meeting whose hours have passed
        self._clock_ahead_s = math.inf  # of the steady one: the clock of the last gateway that answered
        self.awaits_a_store: Callable[[], bool] = bool  # the archive's servers are new, and have yet to read it
        self._has_a_witness = False  # it has been in step with a gateway that had read the archive
        self._gateways = gateways
        places = len(gateways.terms(room.name)) if room.name in gateways else 0
        self._each = [_Gateway(Peer(room.ledger)) for _ in range(places)]
        self._tellings: set[asyncio.Task[bool]] = set()
        self._started_at_s = self._credited_at_s = time.monotonic()
        self._is_overdue = False  # the open meeting is about to be closed
        self._waiting_stops = 0
        self._credit = float(_CREDIT)
        self._saved_until_s = -math.inf  # on the steady clock

    @property
    def has_gateways(self) -> bool:
        return bool(self._each)

    @property
    def has_read_the_archive(self) -> bool:
        return self.read_at_s > -math.inf

    @property
    def knows_the_past(self) -> bool:
        """Until it has the archive's word, its folder and every gateway's may be old, however they look."""
        return (self.has_read_the_archive or self._has_a_witness) and not self.awaits_a_store()

    @property
    def heard_at_s(self) -> float:
        """It has all that a gateway or the archive had then."""
        return max([self.read_at_s, *(it.heard_at_s for it in self._each)])

    @property
    def is_tried(self) -> bool:
        return all(it.is_tried for it in self._each)

    @property
    def is_fresh(self) -> bool:
        """If not, this proxy may have been frozen while another carried out the request that it now reads.

        A slow gateway's word is over a second old before the next comes, though the proxy has never stood still.
        """
        if self._leader is None:
            return False
        allowed_s = FRESH_S if self.stalls.is_draining else FRESH_S + _TELL_EVERY_S
        return time.monotonic() - self._leader.heard_at_s < allowed_s

    @property
    def is_cut_off(self) -> bool:
        return bool(self._each) and self.report is None

    @property
    def lacks_a_gateway(self) -> bool:
        """One does not answer. It may have taken a start, and passed it on to the nodes near it."""
        return not all(it.is_in_touch for it in self._each)

    @property
    def may_be_behind(self) -> bool:
        """A gateway that does not answer may lead."""
        return self.lacks_a_gateway and not any(
            it.report.leads_alone for it in self._each if it.is_in_touch and it.report
        )

    @property
    def report(self) -> ListeningReport | None:
        """The leader's, or a standby's in place of a silent leader. None if neither answers."""
        in_turn = sorted(self._each, key=lambda it: it is not self._leader)
        return next((it.report for it in in_turn if it.is_in_touch), None)

    @property
    def ahead_s(self) -> float | None:
        """The room's clock, of this machine's date. None until a gateway that leads has answered."""
        leader = self._leader
        is_known = leader and leader.report and leader.report.leads
        return leader.ahead_s + time.monotonic() - time.time() if leader and is_known else None

    def require_room_to_listen(self) -> None:
        """Nodes take a span that no announcement names for muted, and erase it. So none may drop out unsaved."""
        self._gateways.url(name := self.room.name)
        ledger, unsaved_s = self.room.ledger, min(time.monotonic() - self._saved_until_s, SPOOL_S)
        for oldest in ledger.ranked[-MOST_SPANS - 1 : -MOST_SPANS]:
            if all(ledger.age_s(it) < unsaved_s for it in ledger.meeting(oldest.meeting).enders(oldest)):
                problem = f"room {name!r} has been muted {MOST_SPANS} times since the last sound that its gateway saved"
                raise RefusalError(409, f"{problem}; it can listen again once the gateway has caught up")

    def report_on(self, meeting: MeetingView) -> ListeningReport | None:
        """The last of a gateway that holds the meeting's last order."""
        report = self.report or (self._leader.report if self._leader else None)
        is_held = report and (report.label, report.is_stopped) == (meeting.label, meeting.state != "open")
        return report if is_held else None

    def is_in_effect(self, meeting: MeetingView) -> bool:
        """Whether a gateway answers and holds the meeting's last order, and every node has confirmed a stop."""
        return self.report is not None and (report := self.report_on(meeting)) is not None and report.is_confirmed

    def is_confirmed(self, meeting: MeetingView) -> bool:
        """As `is_in_effect`, but what the nodes have confirmed stands while no gateway answers."""
        if meeting.state == "open":
            return not self._awaits_a_leader
        if (latest := self.room.ledger.latest) is None or latest.meeting != meeting.id:
            return True
        report = self.report_on(meeting)
        return CONFIRMED + meeting.label in meeting.notes and not (report and report.unmuted_nodes)

    @property
    def _awaits_a_leader(self) -> bool:
        """The room is to listen, and the one of its gateways that answers does not lead."""
        answers = [it.report for it in self._each if it.is_in_touch and it.report]
        is_alone = 0 < len(answers) < len(self._each) and self._gateways.lacks_standby(self.room.name)
        return is_alone and not any(it.leads or it.is_stopped for it in answers)

    def knows_the_code(self, meeting: MeetingView) -> bool:
        """One that it did not make itself may have been replaced, for all but the archive knows."""
        return meeting.code == self.room.own_code or self.knows_the_past

    def awaits_the_nodes(self, meeting: MeetingView) -> bool:
        """Whether a microphone may still be on, though the meeting was stopped more than a moment ago."""
        ages_s = map(self.room.ledger.age_s, meeting.facts.enders(meeting.facts.listens[-1]))
        return max(ages_s, default=0) > CONFIRM_WITHIN_S and not self.is_in_effect(meeting)

    def long_unsaved(self) -> list[str]:
        """Returns the ids of the meetings that stopped long ago, and are still saving."""
        ledger, overdue = self.room.ledger, []
        for meeting in filter(None, map(self.room.view, sorted(self.room.unsaved))):
            ages_s = map(ledger.age_s, meeting.facts.enders(meeting.facts.listens[-1]))
            if meeting.is_saving and max(ages_s, default=0) > _LONG_UNSAVED_S:
                overdue.append(meeting.id)
        return overdue

    @contextmanager
    def about_to_stop(self) -> Iterator[None]:
        """Vouches for no listening while a stop waits, or the gateway would leave the sound of that wait in doubt."""
        self._waiting_stops += 1
        try:
            yield
        finally:
            self._waiting_stops -= 1

    @contextmanager
    def shielding_the_clients(self, asked_at_s: float) -> Iterator[None]:
        """For the whole of a request that stops the room. It cuts the clients off if the leader is slow to get that.

        The stop holds from when it was asked for, though it may first wait for that same gateway.
        """

        def cut() -> None:
            leader = self._leader
            if self._waiting_stops or (leader and leader.told_at < self.room.hiding_at):
                self._gateways.cut_clients(self.room.name)

        cutting = asyncio.get_running_loop().call_later(asked_at_s + CUT_AFTER_S - time.monotonic(), cut)
        try:
            yield
        finally:
            cutting.cancel()

    async def run(self, pacer: Pacer) -> None:
        async with vital.alongside(
            self.stalls.run(), *(self._keep_telling(at, pacer) for at in range(len(self._each)))
        ):
            await asyncio.Future()

    async def tell(self) -> bool:
        """Whether the gateway that leads now has all the orders, and this proxy all of its.

        It waits for a silent leader only until another has taken over.
        """
        if len(self._each) < 2:
            return self._leader is not None and await self._tell(0)
        name = self.room.name
        takeover = self._gateways.next_takeover(name)
        is_told = await vital.first_of(self._tell(self._gateways.leader(name)), takeover.wait())
        return await self._tell(self._gateways.leader(name)) if takeover.is_set() else is_told

    async def tell_all(self) -> list[bool]:
        """Whether each of them now has all the orders."""
        return await asyncio.gather(*map(self._tell, range(len(self._each))))

    async def tell_those_in_touch(self) -> None:
        await asyncio.gather(*(self._tell(at) for at, it in enumerate(self._each) if it.is_in_touch))

    async def get_in_step(self, *, insists: bool) -> bool:
        """Whether it now has all that the leader has or, while none leads, all that every gateway has.

        Unless it `insists`, it does not wait for one that was silent when last asked.
        """
        since_s = time.monotonic()

        def is_in_step() -> bool:
            heard = [
                it.report
                for it in self._each
                if it.report and it.heard_at_s >= max(since_s, time.monotonic() - FRESH_S)
            ]
            return any(it.leads_alone for it in heard) or len(heard) == len(self._each) > 0

        for at, gateway in sorted(enumerate(self._each), key=lambda it: it[1] is not self._leader):
            if (insists or gateway.is_in_touch or not gateway.is_tried) and not is_in_step():
                await self._tell(at)
        return is_in_step()

    async def catch_up(self) -> None:
        """Another proxy may just have given an order."""
        if self._leader and self._leader.is_in_touch:
            await self.tell()

    async def tell_the_nodes(self) -> bool:
        """As `tell`, but a standby may stand in, and after a stop the nodes get a moment to confirm.

        Only a leader publishes, and a standby whose leader is silent may wait for minutes before it leads.
        """
        give_up_at_s = time.monotonic() + CONFIRM_WITHIN_S
        self._begin_telling_the_standbys()
        while await self.tell() or await self._tell_a_standby():
            if self._awaits_a_leader:
                if time.monotonic() > give_up_at_s + _TAKEOVER_S:
                    return False
            elif not (self.report and self.report.unmuted_nodes) or time.monotonic() > give_up_at_s:
                return True
            await asyncio.sleep(_CONFIRM_EVERY_S)
        return False

    async def brief(self, *, is_shared: bool) -> bool:
        """Whether a client that has connected may be served. The gateway may just have started with an empty disk.

        So it is told again, unless it has had all that it needs, the archive `is_shared` that too, and nothing recent
        is to be withheld.
        """
        while self._waiting_stops:  # the gateway may be publishing what such a stop will hide
            await asyncio.sleep(_CONFIRM_EVERY_S)
        room, latest = self.room, self.room.latest
        is_plain = latest is None or (len(latest.facts.orders) == 1 and not room.erasing_at)
        was_told = self._leader is not None and self._leader.told_at >= room.hiding_at
        return (is_plain and ((is_shared and was_told) or not room.hiding_at)) or await self.tell()

    def has_briefed_since(self, since_s: float) -> bool:
        """Whether the leader has had all that it must withhold, by an exchange that began after that time."""
        leader = self._leader
        if leader is None or self._waiting_stops:
            return False
        return leader.heard_at_s > since_s and leader.told_at >= self.room.hiding_at

    async def await_saving(self, meeting: MeetingView) -> None:
        """Gives the last sound of a meeting that has just stopped a moment to reach the archive."""
        give_up_at_s = time.monotonic() + _SAVED_WITHIN_S
        while self.room.fresh(meeting).is_saving and time.monotonic() < give_up_at_s:
            await asyncio.sleep(_CONFIRM_EVERY_S)

    @property
    def _leader(self) -> _Gateway | None:
        return self._each[self._gateways.leader(self.room.name)] if self._each else None

    async def _keep_telling(self, at: int, pacer: Pacer) -> None:
        while True:
            await pacer.turn()
            is_settled = await self._tell(at)
            await asyncio.sleep(_TELL_EVERY_S if is_settled and self.report and self.report.leads else _TELL_AGAIN_S)

    def _begin_telling_the_standbys(self) -> None:
        """A twin takes over long before a silent leader is given up. No answer waits for one that is silent itself."""
        for at, gateway in enumerate(self._each):
            if gateway is not self._leader:
                self._tellings.add(telling := asyncio.create_task(self._tell(at)))
                telling.add_done_callback(self._tellings.discard)

    async def _tell_a_standby(self) -> bool:
        return any([await self._tell(at) for at in self._gateways.standbys(self.room.name)] if self._each else ())

    async def _tell(self, at: int) -> bool:
        """The leader's clients may still get frames while the proxy's requests do not get through. So they are cut."""
        gateway, name, wanted_at = self._each[at], self.room.name, self.room.ledger.version
        is_urgent = gateway is self._leader and gateway.told_at < self.room.hiding_at > 0

        def cut() -> None:
            if is_urgent and gateway is self._leader:
                self._gateways.cut_clients(name)

        cutting = asyncio.get_running_loop().call_later(CUT_AFTER_S, cut)
        try:
            for _ in range(_ROUNDS):
                vouched, asked_at_s = self._vouched(gateway), time.monotonic()
                if not await self._exchange(at, vouched):
                    if self.stalls.has_stood_still_since(asked_at_s):  # so the gateway may have had no time to answer
                        continue
                    break
                if gateway.told_at >= wanted_at and gateway.peer.is_in_step and vouched == self._vouched(gateway):
                    return True
        finally:
            cutting.cancel()
            gateway.is_tried = True
        if gateway.told_at < wanted_at:
            cut()
        return gateway.is_in_touch and gateway.told_at >= wanted_at

    async def _exchange(self, at: int, live: str) -> bool:
        gateway, room = self._each[at], self.room
        if live and room.giver.name not in (meeting := room.ledger.meeting(room.ledger.listens[live].meeting)).shown_by:
            room.notes.keep(meeting.id, SHOWN + room.giver.name)
        (offer, receipt), asked_at_s = gateway.peer.offer(), time.monotonic()
        sent_at = time.monotonic() + gateway.ahead_s if gateway.report else 0.0
        telling = Telling(offer, live, sent_at, max(min(room.dates), 0))
        report = await self._gateways.ask("PUT", room.name, "orders", ListeningReport, telling, at)
        gateway.is_in_touch = report is not None and report.orders is not None
        if report is None or report.orders is None:
            return False
        is_same = gateway.report is not None and gateway.report.boot == report.boot
        unmuted = report.unmuted_nodes | (report.unheard_nodes if self.lacks_a_gateway else {})
        gateway.report = replace(report, orders=None, unmuted_nodes=unmuted)
        gateway.ahead_s = report.now - time.monotonic()
        if report.leads:
            room.leaders_clock = LeadersClock.told(report.term, report.now, asked_at_s)
        gateway.told_at = gateway.told_at if is_same else -1
        self._take(gateway, report.orders, receipt)
        if gateway.peer.is_in_step:
            gateway.told_at, gateway.heard_at_s = room.ledger.version, max(gateway.heard_at_s, asked_at_s)
            self._follow(gateway.report)
        room.follow()
        return True

    def _take(self, gateway: _Gateway, reply: Reply, receipt: dict[str, bytes]) -> None:
        now_s, ledger = time.monotonic(), self.room.ledger
        self._credit = min(self._credit + (now_s - self._credited_at_s) * _CREDIT_PER_S, _CREDIT)
        self._credited_at_s, ids = now_s, {it.meeting for it in reply.documents}
        before = sum(len(ledger.meeting(it).facts) for it in ids)
        gateway.peer.take(reply if self._credit > 0 else replace(reply, index={}, documents=()), receipt)
        self._credit -= sum(len(ledger.meeting(it).facts) for it in ids) - before

    def _follow(self, report: ListeningReport) -> None:
        """With all that the gateway knows."""
        room = self.room
        self._has_a_witness |= report.has_read_the_archive and not room.file.is_a_copy
        if self.has_read_the_archive or time.monotonic() > self._started_at_s + _TELL_EVERY_S:
            room.giver.reconcile()
        if (live := room.ledger.live) and not room.seals.is_genuine(live):
            room.giver.presume(room.ledger.meeting(live.meeting), closes=False)
        self._clock_ahead_s = report.now - time.monotonic()
        self.close_if_overdue()
        if report is self.report and (latest := room.latest) and latest.state != "open" and self.is_in_effect(latest):
            room.notes.keep(latest.id, CONFIRMED + latest.label)
        if report.leads:
            room.assign_channels(report.live_streams)
            self._place_the_confirmed_stops(report.term)
            self._follow_saving(report)

    def close_if_overdue(self) -> None:
        """Its hours may have passed while every holder was off. Dates only stop the room, and must all agree."""
        room, meeting, self._is_overdue = self.room, self.room.current, False
        if meeting is None or (last := meeting.facts.listens[-1]).for_s is None or room.giver.has_given(last):
            return
        placed = [it.start for it in meeting.facts.all(Placement) if it.listen == last.label and it.start > 0]
        passed_s = [date - last.date for date in room.dates]
        passed_s += [time.monotonic() + self._clock_ahead_s - min(placed)] if placed else ()
        self._is_overdue = min(passed_s) > last.for_s * (1 + 2 * DRIFT) + _HOURS_SLACK_S
        if self._is_overdue and time.monotonic() > self._started_at_s + _UNCOUNTED_S:
            room.giver.presume(meeting.facts, closes=True, date=last.date + last.for_s)
            self.on_closed(meeting.id)

    def _place_the_confirmed_stops(self, term: int) -> None:
        """Gives them floors on that leader's clock, in each meeting of which it may yet fetch sound."""
        room = self.room
        ids = room.unsaved | {start.meeting for start in room.ledger.ranked[-1:]}
        for meeting in filter(None, map(room.view, sorted(ids))):
            clocks = meeting.facts.all(Clock)
            if len(clocks) < 2:  # the gateway that obeyed them still leads
                continue
            confirmed = [listen for listen in meeting.facts.listens if CONFIRMED + listen.label in meeting.notes]
            for clock, listen in product(meeting.facts.where(Clock, "term", term), confirmed):
                room.ledger.add(*inherited_floors(room.ledger, listen, clock))

    def _follow_saving(self, report: ListeningReport) -> None:
        room, until = self.room, min(it for it in (report.now, report.behind_from, report.owed_from) if it is not None)
        self._saved_until_s = max(self._saved_until_s, time.monotonic() - (report.now - until))
        for meeting in filter(None, map(room.view, sorted(room.unsaved))):
            if meeting.is_saving and report.has_saved(self._stop_by(report, meeting), _start_by(report, meeting)):
                room.notes.keep(meeting.id, SAVED + meeting.label)
            if not meeting.is_saving:
                room.unsaved.discard(meeting.id)

    def _stop_by(self, report: ListeningReport, meeting: MeetingView) -> float:
        """Where the meeting's sound ends on that gateway's clock, at the latest."""
        own = (it for it in meeting.facts.all(Placement) if term_of_take(it.take) == report.term)
        stops = meeting.facts.enders(meeting.facts.listens[-1])
        by_age = report.now - max(map(self.room.ledger.age_s, stops), default=0.0)
        return next((it.stop for it in own if it.listen == meeting.label and it.stop < LAST), by_age)

    def _vouched(self, gateway: _Gateway) -> str:
        """An order that it did not give itself may have been ended, for all but the archive knows."""
        live = self.room.ledger.live
        if live is None or gateway.report is None or self._is_overdue or not self.room.seals.is_genuine(live):
            return ""
        if self._waiting_stops:
            return ""
        is_checked = self.has_read_the_archive or time.monotonic() > self._started_at_s + _CHECK_WITHIN_S
        is_followed = gateway.told_at >= 0
        return live.label if is_followed and (is_checked or self.room.giver.has_given(live)) else ""


def _start_by(report: ListeningReport, meeting: MeetingView) -> float:
    """Where the meeting's sound begins on that gateway's clock, if it has placed the opening."""
    placed = meeting.facts.placements(meeting.facts.listens[0])
    return min((it.start for it in placed if term_of_take(it.take) == report.term), default=-math.inf)
