"""The gateway's side of the clear signal: asks the heads for it, shares out its air, and pairs it with frames.

Playout knows nothing of it. A client of the clear signal follows the same events as any other, and each frame's audio
is exchanged as it leaves. So the labels and the order are the same, and a missing clear frame can delay nobody else.
The heads make it while a client wants it, or a meeting is open. The archive keeps whatever they make.
Where there are loudspeakers, the virtual desk's frames replace those of a head for whoever speaks through them.
"""

import math
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from itertools import takewhile

from micmesh import events
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.gateway.versions import ClearVersion
from micmesh.gateway.virtual_desk.feed import VirtualDesk
from micmesh.gateway.virtual_desk.jobs import Answer
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import ClearFrame, ClearWanted, Topic
from micmesh.protocol.messages.clear import CLEAR_ACTIVE
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import CLEAR_DUE_S

_MOST_KBPS = 265  # shared out; a talker who joins in takes more until the next wish, and 300 is the limit
_CEILING_KBPS = 3150  # of all live traffic together; repairs and onsets come on top
_OVERHEAD_BYTES = 90  # of a datagram, besides its audio
_FRAME_BYTES = 120, 480  # least and most; below the least, the promised frame sounds better
_MOST_DEREVERBERATED = 2.5  # talkers at once, on average
_ASK_EVERY_S = 0.25
_HOLD_OFF_S = 3.0  # after any sign of congestion
_METERED_SLOTS = 16
_KEPT_SLOTS = 160  # for a client that joins or resumes
_BYTES_PER_KBIT = 125


class ClearFrames:
    def __init__(self, link: Link, time: Timekeeper, plans: PlanFollower, budget: RepairBudget) -> None:
        self.watchers: list[Callable[[], None]] = []  # one for each client, called when a clear frame has come
        self.desk = VirtualDesk(time, plans)
        self._is_in_a_meeting = False
        self._link = link
        self._time = time
        self._plans = plans
        self._budget = budget
        self._versions: dict[tuple[int, int], ClearVersion] = {}  # by stream and slot
        self._metered = deque[ClearFrame]()
        self._asks_at_s = self._shed_until_s = -math.inf

    def receive(self, heard: Heard) -> None:
        if isinstance(frame := heard.message, ClearFrame) and self._is_credible(heard.sender, frame, heard.at_s):
            with suppress(ValueError):
                pcm_of(frame.coded or b"")
                version = self._versions.setdefault((frame.stream, frame.slot), ClearVersion())
                if not version.has_come:
                    version.has_come, version.coded = True, frame.coded
                self._metered.append(frame)
            for watcher in self.watchers:
                watcher()

    def take_from_the_desk(self, answer: Answer, now_s: float) -> None:
        if self.desk.accepts(answer, now_s) and answer.stream is not None:
            version = self._versions.setdefault((answer.stream, answer.slot), ClearVersion())
            version.has_come, version.coded = True, answer.coded
        for watcher in self.watchers:
            watcher()

    @property
    def is_wanted(self) -> bool:
        return self._is_in_a_meeting or bool(self.watchers)

    def expect(self, stream: int, slot: int) -> ClearVersion | None:
        """It is filled in when it comes, so the frame has it however long the archive is away."""
        return self._versions.setdefault((stream, slot), ClearVersion()) if self.is_wanted else None

    def step(self, now_s: float, *, is_in_a_meeting: bool = False, leads: bool = True) -> float:
        """Returns when to call it again. A twin only overhears what its leader asks for."""
        self._is_in_a_meeting = is_in_a_meeting
        self._link.listen(self, lazy=[Topic.PATHS] * self.is_wanted)  # they tell the desk who is amplified
        if not (self.is_wanted or self._versions):
            return math.inf
        if now_s >= self._asks_at_s:
            self._asks_at_s, slot = now_s + _ASK_EVERY_S, self._slot_at(now_s)
            for key in [*takewhile(lambda it: abs(slot - it[1]) >= _KEPT_SLOTS, self._versions)]:  # the oldest first
                del self._versions[key]
            self._metered = deque(frame for frame in self._metered if abs(slot - frame.slot) < _METERED_SLOTS)
            if self.is_wanted and leads:
                self._link.send(Topic.CLEAR_WANTED, self._wish(now_s))
        return self._asks_at_s

    def due_at_s(self, frame: events.Frame) -> float:
        """Until when a client should wait for the clear version of a published frame."""
        is_owed = bool(frame.audio) or frame.active >= CLEAR_ACTIVE
        is_awaited = is_owed and frame.captured_at > self._shed_until_s and not self._version(frame).has_come
        is_awaited = is_awaited or self.desk.owes(self._slot_at(frame.captured_at))
        return frame.captured_at + CLEAR_DUE_S if is_awaited else -math.inf

    def version_of(self, frame: events.Frame) -> events.Clear:
        """The frame's own audio stands in for a clear one that has not come, or was not worth sending."""
        coded = self._version(frame).coded
        return events.Clear.of(frame, coded and pcm_of(coded))

    def _wish(self, now_s: float) -> ClearWanted:
        """Shares what air is spare among as many talkers as have lately spoken at once."""
        at_once = Counter(slot for _, slot in {(frame.stream, frame.slot) for frame in self._metered if frame.coded})
        used_bytes = sum(len(frame.coded or b"") + _OVERHEAD_BYTES for frame in self._metered)
        others_kbps = self._budget.live_kbps - used_bytes / (_METERED_SLOTS * SLOT_S) / _BYTES_PER_KBIT
        slot_bytes = min(_CEILING_KBPS - others_kbps, _MOST_KBPS) * _BYTES_PER_KBIT * SLOT_S
        frame_bytes = int(slot_bytes / max(at_once.values(), default=1)) - _OVERHEAD_BYTES
        if self._plans.congestion_level or self._budget.rtt.is_congested:
            self._shed_until_s = now_s + _HOLD_OFF_S
        elif frame_bytes < _FRAME_BYTES[0]:
            self._shed_until_s = max(self._shed_until_s, now_s + _ASK_EVERY_S / 2)
        frame_bytes = 0 if now_s < self._shed_until_s else min(frame_bytes, _FRAME_BYTES[1])
        return ClearWanted(frame_bytes, at_once.total() <= _MOST_DEREVERBERATED * _METERED_SLOTS)

    def _is_credible(self, sender: int, frame: ClearFrame, at_s: float) -> bool:
        """Whether it was asked for, is of the present, and comes from the stream's head."""
        plan = self._plans.at(frame.slot)
        is_head = plan is not None and any((g.stream, g.head) == (frame.stream, sender) for g in plan.published)
        return self.is_wanted and is_head and abs(self._slot_at(at_s) - frame.slot) < _METERED_SLOTS

    def _version(self, frame: events.Frame) -> ClearVersion:
        return self._versions.get((events.plan_id_of(frame.stream), self._slot_at(frame.captured_at))) or ClearVersion()

    def _slot_at(self, unix_s: float) -> int:
        """Of the frame that starts nearest to that time."""
        return round((self._time.room_s(unix_s) - frame_start_s(0)) / SLOT_S)
