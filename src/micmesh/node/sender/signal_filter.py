"""A member's own part of the heads' Wiener filters, through which it sends its signal. See journal/filtered-signals.md.

Once a second it pools the heads' latest reports, and moves its band gains part of the way to what they ask for. All
members do so at once, as in rS-DANSE. Whenever it is unsure what the heads need it sends plain blocks, which cost more
air and nothing else.
"""

from collections.abc import Set

from micmesh.dsp.codec.filtered import BANDS, LOW_BANDS, BandFilter, step_indices
from micmesh.dsp.danse import BandGains
from micmesh.protocol.head_inputs import wide_users
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Topic, WienerWeights
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.send_schedule import FALLBACK_NODES
from micmesh.protocol.station import Note

_UPDATE_EVERY_SLOTS = 14  # a little less than between a head's reports
_REPORT_LASTS_SLOTS = 64  # so two in a row may be lost
_PLAIN_SLOTS = 32  # for which a listener's request holds
_NO_WEIGHTS = WienerWeights(0, {})
_NOTED_UPDATES = 30  # for the lab's plot of convergence


class SignalFilter:
    def __init__(self, link: Link, plans: PlanFollower) -> None:
        self._link = link
        self._plans = plans
        self._arrived: dict[int, WienerWeights] = {}  # by head, since the last step
        self._reports: dict[int, tuple[int, WienerWeights]] = {}  # by head, with the slot in which each was read
        self._heads: Set[int] = set()
        self._gains = BandGains()
        self._updated_slot = self._reported_slot = -_UPDATE_EVERY_SLOTS
        self._step_indices: bytes | None = None  # None while its signal is plain
        self._wide_users: Set[int] = set()  # the heads that use its high band
        self._is_asked = self._is_listened_to = self._is_member = False
        self._asked_slot = -_PLAIN_SLOTS

    def hear_a_listener(self) -> None:
        self._is_asked = True

    def hear(self, head: int, report: WienerWeights) -> None:
        self._arrived[head] = report

    def at(self, slot: int) -> BandFilter | None:
        """Returns the filter for that slot's block, or None if it is to be plain, as a reference's always is."""
        if self._step_indices is None or self._is_listened_to:
            return None
        me = self._link.me
        plans = [plan for plan in (self._plans.at(slot - 1), self._plans.newest) if plan and me in plan.senders]
        if not plans or any(me in plan.references for plan in plans):
            return None
        is_fallback = any(plan.ranks[me] < FALLBACK_NODES for plan in plans)
        return BandFilter(self._step_indices, is_narrow=not (self._wide_users or is_fallback), must_match=is_fallback)

    def step(self, slot: int) -> None:
        """Only this changes the gains, so they hold for as long as a routine lasts."""
        if self._is_asked:
            self._is_asked, self._asked_slot = False, slot
        self._is_listened_to = slot < self._asked_slot + _PLAIN_SLOTS
        plan, me = self._plans.newest, self._link.me
        is_member = plan is not None and me in plan.senders and me not in plan.references
        was_member, self._is_member = self._is_member, is_member
        if not (is_member or was_member or self._arrived):
            return
        self._link.listen(SignalFilter, lazy=[Topic.WEIGHTS] if is_member else [])
        heads = {group.head for group in plan.groups if group.head is not None} if plan and is_member else set()
        self._read_reports(slot, heads)
        has_a_weight = any(it.streams and me in it.weights for _, it in self._reports.values())
        if not (plan and has_a_weight and self._reports.keys() == heads):  # a silent head may need what no other does
            self._gains, self._step_indices = BandGains(), None
            return
        wants_all_bands = any(it.wants_all_bands for _, it in self._reports.values())
        users, self._wide_users = self._wide_users, heads if wants_all_bands else wide_users(plan, me)
        if not self._wide_users <= users:  # its high band was too coarse to start from
            self._gains = BandGains()
        is_due = self._updated_slot < self._reported_slot and slot >= self._updated_slot + _UPDATE_EVERY_SLOTS
        if is_due or not self._gains.updates:
            self._update(slot)

    def _read_reports(self, slot: int, heads: Set[int]) -> None:
        """A new head has as long for its first report as any has for its next."""
        self._reports |= dict.fromkeys(heads - self._heads, (slot, _NO_WEIGHTS))
        self._heads = heads
        if self._arrived:
            self._reports |= {head: (slot, report) for head, report in self._arrived.items()}
            self._arrived, self._reported_slot = {}, slot
        self._reports = {
            head: (read_slot, report)
            for head, (read_slot, report) in self._reports.items()
            if head in heads and slot < read_slot + _REPORT_LASTS_SLOTS
        }

    def _update(self, slot: int) -> None:
        me = self._link.me
        known = {head: it for head, (_, it) in self._reports.items() if it.streams and me in it.weights}
        wishes = []
        for head, report in known.items():
            # For a head that has yet to learn its weights, the others' guesses stand in.
            is_wide = head in self._wide_users or not self._wide_users <= known.keys()
            weights = report.weights[me] if is_wide else report.weights[me][:LOW_BANDS].ljust(BANDS, b"\0")
            wishes.append((report.streams, weights))
        update = self._gains.learn(wishes)
        self._updated_slot, self._step_indices = slot, step_indices(self._gains.steps)
        if update and update.update <= _NOTED_UPDATES:
            self._link.emit(Note("danse", {"within": "bands", **update._asdict()}))
