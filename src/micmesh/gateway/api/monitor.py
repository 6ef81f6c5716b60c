"""Watches a room on behalf of people: its health, and its raw microphones. It only listens, so it costs no air."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Event, Frame, Saved
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.api.status import NodeStatus, RoomStatus, StreamStatus, Totals
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Heartbeat, NodeStatusReport, Signal, Topic, signal_topic
from micmesh.protocol.plan import Plan

_WINDOW_S = 5.0
_MESH_SILENT_S = 3.0
_DEGRADED_TROUBLE_SHARE = 0.02
_UNSAVED_TROUBLE_S = 3.0
_TAP_BLOCKS = 32


class Monitor:
    def __init__(self, room: str, link: Link, recent: Recent) -> None:
        self.totals = Totals()
        self.clients = 0
        self._room = room
        self._link = link
        self._recent = recent
        self._plan: Plan | None = None
        self._plan_heard_at = -math.inf
        self._nodes: dict[int, NodeStatus] = {}
        self._air_kbps: int | None = None
        self._unsaved: defaultdict[str, int] = defaultdict(int)
        self._taps: dict[asyncio.Queue[Signal], int] = {}
        self._tune()

    @property
    def senders(self) -> frozenset[int]:
        return self._plan.senders if self._plan else frozenset()

    def receive(self, heard: Heard) -> None:
        match heard.message:
            case Signal() as signal:
                for queue, node in self._taps.items():
                    if node == heard.sender and not queue.full():
                        queue.put_nowait(signal)
            case Heartbeat(plan=plan):
                if not self._plan or plan.epoch >= self._plan.epoch or self._is_silent(heard.at_s):
                    self._plan, self._plan_heard_at = plan, heard.at_s
            case NodeStatusReport() as census if self._plan and heard.sender == self._plan.coordinator:
                self._air_kbps = census.nodes_kbps
                self._nodes |= {
                    n.node: NodeStatus(n.node, n.alive, n.faulty, n.drift_ppm, n.x, n.y) for n in census.nodes
                }

    def count(self, events: Iterable[Event]) -> None:
        for event in events:
            if isinstance(event, Frame):
                self.totals.frames += 1
                self.totals.degraded_frames += event.degraded
                self.totals.lost_frames += event.lost
                self._unsaved[event.stream] += 1
            elif isinstance(event, Saved):
                self.totals.saved_frames += 1
                self._unsaved[event.stream] = max(0, self._unsaved[event.stream] - 1)

    @contextmanager
    def tap(self, node: int) -> Iterator[asyncio.Queue[Signal]]:
        """What a sending node puts on the air."""
        queue = asyncio.Queue[Signal](_TAP_BLOCKS)
        self._taps[queue] = node
        self._tune()
        try:
            yield queue
        finally:
            del self._taps[queue]
            self._tune()

    def status(self, now: float) -> RoomStatus:
        status = RoomStatus(
            room=self._room,
            troubles=[],
            nodes=sorted(self._nodes.values(), key=lambda node: node.node),
            air_kbps=self._air_kbps,
            unsaved_s=round(max(self._unsaved.values(), default=0) * SLOT_S, 3),
            clients=self.clients,
            totals=self.totals,
        )
        if plan := self._plan:
            status.epoch, status.coordinator = plan.epoch, plan.coordinator
            status.streams = [StreamStatus(str(group.stream), group.nodes, group.head) for group in plan.groups]
        if frames := [event for _, event in self._recent.since(now - _WINDOW_S) if isinstance(event, Frame)]:
            delays_ms = sorted(1000 * (frame.emitted_at - frame.captured_at) for frame in frames)
            status.delay_p50_ms = round(delays_ms[len(frames) // 2], 1)
            status.delay_p99_ms = round(delays_ms[len(frames) * 99 // 100], 1)
            status.degraded_share = round(sum(frame.degraded for frame in frames) / len(frames), 4)
        status.troubles = list(self._troubles(status, now))
        return status

    def _troubles(self, status: RoomStatus, now: float) -> Iterator[str]:
        if self._recent.closed:
            return
        if self._recent.opened_at is None:
            yield "the gateway is catching up"
        if self._is_silent(now):
            yield "no node is heard"
        if (status.degraded_share or 0) > _DEGRADED_TROUBLE_SHARE:
            yield f"{status.degraded_share:.0%} of frames degraded"
        if status.unsaved_s > _UNSAVED_TROUBLE_S:
            yield f"saving is {status.unsaved_s:.0f} s behind"
        if silent := sum(not node.alive for node in status.nodes):
            yield f"{silent} of {len(status.nodes)} nodes not heard"
        if faulty := sum(node.alive and node.faulty for node in status.nodes):
            yield f"{faulty} of {len(status.nodes)} microphones faulty"

    def _is_silent(self, now: float) -> bool:
        return now - self._plan_heard_at > _MESH_SILENT_S

    def _tune(self) -> None:
        self._link.listen(self, lazy=[Topic.REPORTS, Topic.HEARTBEATS, *map(signal_topic, self._taps.values())])
