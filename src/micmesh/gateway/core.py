"""All that a room's gateway decides, with no I/O. Its clock is Unix time, and it needs no disk."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from random import Random

from micmesh.archive.log import AppendRequest, LogHead, NoAnswer
from micmesh.dsp.speaker.embedding import SpeakerNet
from micmesh.events import Event
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.takeover import Takeover, adopt
from micmesh.gateway.failover.term import Term
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.gateway.replication.archive_writer import groups_event
from micmesh.gateway.vetting import is_credible
from micmesh.gateway.voices.monitor import VoiceMonitor
from micmesh.protocol.keyring import Keyring
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Topic, inbox_topic, signal_topic
from micmesh.protocol.plan import GATEWAY_ID, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Arrival, Effect, Input, Note
from micmesh.protocol.timesync.timekeeper import Timekeeper

_RESUBSCRIBE_EVERY_S = 0.25
_WAITING_SLOTS = 2000  # of what is heard before the gateway leads


@dataclass(slots=True)
class Outbox:
    events: list[Event] = field(default_factory=list)
    request: AppendRequest | None = None


class Gateway:
    """A `Station` with two more devices. After each step its host calls `collect`, publishes the events in order,
    takes the offer to the archive, and hands the answer to `answered` before stepping it again.

    All that it publishes follows what the archive held when it took over. It may repeat frames that its predecessor
    published, unchanged. `saved`, `groups` and `end` are published only once they are in the archive.
    """

    def __init__(self, room: str, keys: Keyring, random: Random, speaker_net: SpeakerNet | None = None) -> None:
        self.wake_at_s = -math.inf
        self.finished = False  # the sound has stopped, and every stream is ended and saved
        self.link = link = Link(GATEWAY_ID, keys, random)
        self._room = room
        self._random = random
        time, plans = Timekeeper(link, random), PlanFollower(link)
        self.listening, voices = ListeningAnnouncer(link, time), VoiceMonitor(link, plans, speaker_net)
        self.listening.meeting_ended.append(voices.forget)
        self._context = context = GatewayContext(
            link, time, plans, ReceiveBuffer(), RepairBudget(), self.listening, voices
        )
        self.alarms = context.alarms
        self.observers: list[Callable[[Heard], None]] = [
            context.received.receive,
            context.time.receive,
            context.plans.receive,
            self.listening.receive,
        ]
        self._takeover = Takeover(context)
        self._term: Term | None = None
        self._outbox = Outbox()
        self._answer: LogHead | NoAnswer | None = None
        self._sound_ends_s = math.inf
        self._plan: Plan | None = None
        self._senders: dict[int, float] = {}  # with when a plan last named each
        self._resubscribe_at_s = -math.inf
        self._generation = context.time.generation

    @property
    def caught_up(self) -> bool:
        """Whether it leads, and so may answer clients."""
        return self._term is not None

    @property
    def deposed(self) -> bool:
        """Another gateway has taken over. This one will do nothing more."""
        return self._term.writer.deposed if self._term else self._takeover.deposed

    def close(self, at_s: float) -> None:
        """Says when the sound stops, best in advance. Each stream then ends with its last whole frame."""
        self._sound_ends_s, self.wake_at_s = at_s, -math.inf

    def collect(self, now_s: float) -> Outbox:
        """Takes the time afresh, since the host may have been frozen during the step."""
        outbox, self._outbox = self._outbox, Outbox()
        if self._term is not None and not self.deposed:
            outbox.events += self._term.publish(now_s)
        return outbox

    def wins_term_by(self, log_head: LogHead) -> bool:
        return self._term is None and self._takeover.is_won_by(log_head)

    def answered(self, answer: LogHead | NoAnswer) -> None:
        self._answer, self.wake_at_s = answer, -math.inf

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        self._take_answer(now_s)
        if self.deposed:
            self.wake_at_s = now_s + 60
            return self.link.flush()
        plans = self._context.plans
        for arrival in inputs:
            heard = self.link.open(arrival) if isinstance(arrival, Arrival) else None
            if heard and is_credible(heard, plans) and self.listening.admits(heard):
                self._receive(heard)
        if self._context.plans.newest is not self._plan or now_s >= self._resubscribe_at_s:
            self._resubscribe(now_s)
        wake_at_s = min(self._context.time.step(now_s), self.listening.step(now_s), self._resubscribe_at_s)
        if not self._context.time.locked or self._context.time.generation != self._generation:
            self._generation = self._context.time.generation
            self._context.received.clear_audio()
        if self._term is None and self._takeover.is_complete:
            self._lead(now_s)
        if self._term is None:
            wake_at_s = min(wake_at_s, self._takeover.step(now_s))
        else:
            wake_at_s = min(wake_at_s, self._term.step(now_s, min(self._sound_ends_s, self.listening.stopped_at_s)))
            self.finished = now_s >= self._sound_ends_s and self._term.idle
        writer = self._term.writer if self._term else self._takeover
        if now_s >= writer.due_at_s():
            self._outbox.request = (self._term or self._takeover).request(now_s)
        self.wake_at_s = min(wake_at_s, writer.due_at_s())
        return self.link.flush()

    def _take_answer(self, now_s: float) -> None:
        answer, self._answer = self._answer, None
        if answer is not None and self._term is not None:
            self._outbox.events += self._term.writer.answered(answer, now_s)
        elif answer is not None:
            self._takeover.answered(answer, now_s)

    def _receive(self, heard: Heard) -> None:
        for observer in self.observers:
            observer(heard)
        if self._term is not None:
            self._term.receive(heard)
        else:
            self._takeover.receive(heard)

    def _resubscribe(self, now_s: float) -> None:
        """Hears every sender, and for a while those of the last plans, which may still be in force."""
        self._plan, self._resubscribe_at_s = self._context.plans.newest, now_s + _RESUBSCRIBE_EVERY_S
        self._senders.update(dict.fromkeys(self._plan.senders if self._plan else (), now_s))
        self._senders = {node: at_s for node, at_s in self._senders.items() if now_s - at_s < 3}
        lazy = [Topic.SKETCHES, Topic.REPORTS, *map(signal_topic, self._senders)]
        self.link.listen(self, lazy=lazy, urgent=[Topic.FRAMES, Topic.ACKS, inbox_topic(GATEWAY_ID)])
        received = self._context.received
        self._context.budget.measure(received.nodes_kbps(now_s), self.link.sent_bytes, now_s)
        if self._term is None and len(received.slots) > _WAITING_SLOTS:
            received.keep_only(sorted(received.slots)[-_WAITING_SLOTS], max(received.slots))

    def _lead(self, now_s: float) -> None:
        log_head, checkpoint = self._takeover.log_head, self._takeover.checkpoint
        assert log_head is not None
        self._context.received.know_of(checkpoint.nodes)
        if checkpoint.plan is not None:
            self._context.plans.adopt(checkpoint.plan)
            self._outbox.events.append(groups_event(self._room, checkpoint.plan))
        adoptions = adopt(checkpoint, self._takeover.recovery.versions())
        self._term = Term(self._room, self._context, self._random, log_head)
        self._term.adopt(adoptions, self._takeover.recovery.keepers(), now_s)
        adopted = sum(len(entries) for _, entries in adoptions.values())
        self.link.emit(Note("takeover", {"term": checkpoint.term, "streams": len(adoptions), "adopted": adopted}))
