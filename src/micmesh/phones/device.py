"""One device at the bridge. It joins that device's messages to the bridge's deciding part, and to its node."""

import asyncio
import math
from collections.abc import Callable
from random import SystemRandom
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from micmesh.bridge.bridge import Bridge
from micmesh.bridge.dated import Dated
from micmesh.bridge.outages import KEPT_S, PROMPT_S
from micmesh.common import RATE_HZ, InputError
from micmesh.devices.bridged_sound import write_dated, write_notice
from micmesh.orders.spans import ALWAYS, Moment
from micmesh.phones.nodes import DeviceNode
from micmesh.phones.receiver import MOST_MESSAGES_A_SECOND, Bounds, Count, Receiver
from micmesh.phones.redating import Redating
from micmesh.phones.wire import Message, Order, Sound, State, Token
from micmesh.protocol.bridging import BridgeNotice
from micmesh.web.chatter import Chatter
from micmesh.web.connections import Seats

_AWAY_S = 2.0
_EDGE_S = 1.0  # at the start of a span of listening, which a device may lack with no outage
_END_S = 0.5  # likewise of its end
_STORED_WITHIN_S = 0.1  # a count is stored again once it has moved by that
_TELL_EVERY_S = 0.25  # since a pipe that is full drops a notice
_MOST_TEXT = 250  # characters, so that an order fits a datagram


class Record(Struct):
    """What is stored of a device."""

    token: str
    name: str
    # A phone has come by the link, and is forgotten with its seat. A card is the host's own, and is not stored.
    kind: Literal["phone", "added", "card"]
    node: str = ""  # its name, while the device has a seat
    count: Count | None = None  # by which the next bridge can tell that it has dropped samples since


class Line(NamedTuple):
    """The way back to a device."""

    send: Callable[[Message], None]
    close: Callable[[], None]


class Device:
    def __init__(
        self, record: Record, bridge: Bridge, redating: Redating, now_s: float, bounds: Bounds | None = None
    ) -> None:
        self.record, self.token = record, Token.parse(record.token)
        self.receiver = Receiver(SystemRandom(), record.count, bounds)
        self.stored_bounds = self.receiver.bounds
        self.node: DeviceNode | None = None
        self.line: Line | None = None  # by which its last fresh report came
        self.heard_at_s = now_s
        self.refusal = ""
        # These outlast a connection, or a flood would only have to reconnect.
        self.bytes, self.messages = Chatter(2**20, 400_000), Chatter(1000, MOST_MESSAGES_A_SECOND)
        self.connections = Seats(3, oldest_leaves=True)
        self.barred_until_s = -math.inf
        self._bridge, self._redating, self._id = bridge, redating, self.token.id.hex()
        self._joined: tuple[int | None, int] | None = None  # the run and rate that the bridge knows
        self._ended: list[Moment] = []  # spans of listening, of which the device may still have sound
        self._held: Sound | None = None  # until the event loop has read all that has come
        self._held_at_s, self._awaited_from = now_s, 0  # as its last piece came
        self._told, self._told_at_s = BridgeNotice(), -math.inf

    def seat(self, node: DeviceNode) -> None:
        self.node, self.record.node, self.refusal = node, node.name, ""
        node.awaited_from_s = self._awaited_from_s
        self._bridge.join(self._id, RATE_HZ, self.heard_at_s)  # so that the others' backlogs wait for its own

    def unseat(self) -> None:
        self._leave_the_bridge()
        if self.node:
            self.node.awaited_from_s = None
        self.node, self.record.node = None, ""
        self.receiver.stop_listening(-math.inf, self.heard_at_s)

    def join_the_bridge(self, now_s: float) -> None:
        """Once for each run."""
        if self.node and self._joined != (run := (self.receiver.run, self.receiver.rate_hz)):
            self._pass_on()
            try:
                self._bridge.join(self._id, self.receiver.rate_hz, now_s)
                self._joined, self.refusal = run, ""
            except InputError as error:
                self._leave_the_bridge()
                self.refusal = str(error)
                self.follow_its_node(now_s)

    def _leave_the_bridge(self) -> None:
        self._bridge.leave(self._id)
        self._joined = None

    def follow_its_node(self, now_s: float) -> None:
        span = self.node.listening(now_s) if self.node and not self.refusal else None
        label = self.node.label if self.node and span else ""
        self.receiver.gateway_ahead_s = self.node.gateway_ahead_s if self.node else None
        if span and span[1] == math.inf:
            is_news = self.receiver.listen(span[0], now_s, label)
        else:
            start_s, stop_s = span or (-math.inf, -math.inf)
            if (is_news := self.receiver.stop_listening(stop_s, now_s, start_s, label)) and span:
                self._ended = [it for it in (*self._ended, span) if it[1] > now_s - KEPT_S]
        if is_news and self.line and self.receiver.run is not None:
            self.line.send(self.order(self.receiver.run, now_s))

    def note_its_count(self) -> None:
        old, new = self.record.count, self.receiver.count
        if not (old and new and old.run == new.run and abs(old.zero_s - new.zero_s) < _STORED_WITHIN_S):
            self.record.count = new

    def give_what_has_waited(self, now_s: float) -> None:
        if self.node and (pipe := self.node.pipe) is not None:
            self._give(pipe, self._bridge.take_vetted(self._id, now_s), now_s)

    def _give(self, pipe: int, sound: list[Dated], now_s: float) -> None:
        """The notice goes first, since it may put that sound in doubt."""
        stopped = "" if self.stored_bounds.stop is None else self.stored_bounds.label
        unproved = tuple(map(self._redating.span_to_node, self._bridge.unproved(self._id)))
        notice = BridgeNotice(None if self.refusal else stopped, unproved)
        if notice != self._told or now_s > self._told_at_s + _TELL_EVERY_S:
            self._told, self._told_at_s = notice, now_s
            write_notice(pipe, notice)
        for dated in sound:
            first = round(self._redating.to_node_s(dated.first / RATE_HZ) * RATE_HZ)
            write_dated(pipe, dated if first == dated.first else replace(dated, first=first))

    def release_what_is_safe(self, now_s: float) -> None:
        """The bridge's memory and its nodes' die together, so sound is safe only once the gateway has no use for it."""
        if self.node:
            needed_from_s = self._redating.to_bridge_s(self.node.needed_from_s)
            self.receiver.release(min(needed_from_s, self._bridge.given_until_s(self._id, now_s)))

    def forgo_what_others_have_heard(self, now_s: float) -> None:
        if (backlog_s := self.receiver.backlog_s) > PROMPT_S:
            unwanted_s = self._bridge.outages.first_wanted_s(now_s, now_s - backlog_s) - (now_s - backlog_s)
            if unwanted_s > 2 * _EDGE_S:
                self.receiver.forgo(unwanted_s - _EDGE_S)

    def _awaited_from_s(self, now_s: float) -> float:
        told = *self._ended, (self.node and self.node.listening(now_s)) or ALWAYS
        spans = [(self._redating.to_bridge_s(start), self._redating.to_bridge_s(stop)) for start, stop in told]
        given_s, first_wanted_s = self._bridge.given_until_s(self._id, now_s), self._bridge.outages.first_wanted_s
        wanted_s = min(first_wanted_s(now_s, max(start + _EDGE_S, given_s), stop - _END_S) for start, stop in spans)
        return self._redating.to_node_s(wanted_s - _EDGE_S * (wanted_s < now_s - PROMPT_S))

    def _listens(self, now_s: float) -> bool | None:
        span = self.node.listening(now_s) if self.node else None
        return span[1] == math.inf if span else None

    def must_wait(self, run: int, now_s: float) -> bool:
        """Another run is reporting."""
        return run != self.receiver.run and self.line is not None and now_s < self.heard_at_s + _AWAY_S

    def order(self, run: int, now_s: float) -> Order:
        if self.must_wait(run, now_s):
            return self.receiver.order(run, State.STARTING, "This device is in the room already, as in another tab.")
        if self.refusal:
            return self.receiver.order(run, State.REFUSED, self.refusal[:_MOST_TEXT])
        is_stopped = self._listens(now_s) is False
        reason = self._bridge.status(self._id, now_s).reason if self._joined else ""
        return self.receiver.order(run, State.STOPPED if is_stopped else State.STARTING, reason[:_MOST_TEXT])

    def hear(self, sound: Sound, now_s: float) -> None:
        self.follow_its_node(now_s)
        new, resend = self.receiver.take_sound(sound, now_s)
        if resend and self.line:
            self.line.send(resend)
        if new is None:
            return
        if (held := self._held) and held.stop == new.first and new.stop - held.first <= self.receiver.rate_hz // 2:
            self._held = held._replace(pcm=held.pcm + new.pcm)
        else:
            self._pass_on()
            self._held = new
            asyncio.get_running_loop().call_soon(self._pass_on)
        self._held_at_s, self._awaited_from = now_s, self.receiver.awaited_from

    def _pass_on(self) -> None:
        """A backlog goes on in one piece, which costs hardly more than one packet. So lateness does not feed itself."""
        held, self._held = self._held, None
        if held and held.run == self.receiver.run and self.node and (pipe := self.node.pipe) is not None:
            samples = np.frombuffer(held.pcm, "<i2") / np.float32(32768)
            held_s = self.receiver.held_s(held.stop, self._held_at_s)
            sound = self._bridge.hear(self._id, held.first, samples, self._held_at_s, held_s, self._awaited_from)
            self._give(pipe, sound, self._held_at_s)

    def dismiss(self, run: int | None, why: str) -> None:
        """Closes its line, with a last word for that run."""
        line, self.line = self.line, None
        if line and run is not None:
            line.send(Order(run, State.DISMISSED, 0, 0, 0, why.encode()))
        if line:
            line.close()

    def describe(self, now_s: float) -> dict[str, object]:
        status = self._bridge.status(self._id, now_s) if self._joined else None
        listens = self._listens(now_s)
        if now_s < self.barred_until_s:
            state, reason = "refused", "It sent too much, or something that is no message."
        elif self.line is None or now_s > self.heard_at_s + _AWAY_S:
            state, reason = "away", ""
        elif self.refusal:
            state, reason = "refused", self.refusal
        elif listens and status:
            state, reason = status.state, status.reason
        else:
            state, reason = "starting" if listens is None else "ready", ""
        about = {"id": self._id, "name": self.record.name, "kind": self.record.kind, "node": self.record.node or None}
        return {**about, "state": state, "reason": reason, "late_ms": status.late_ms if status else None}
