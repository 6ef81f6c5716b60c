"""A stubbed room whose real gateways serve real feeds, on virtual time. The explorer's client only imitates those."""

import asyncio
import math
from unittest.mock import patch

from micmesh.archive.history import pages_for_a_gateway, read_summary_at
from micmesh.client.progress import Progress
from micmesh.events import Event, Frame, SameTalker
from micmesh.gateway.api import feed
from micmesh.gateway.api.mirrored import MirroredRecent
from micmesh.gateway.api.query import Query
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator import room as virtual_room
from micmesh.lab.simulator.hosting import HostedGateway

_TURN_S = 0.005


class _ServingGateway(HostedGateway):
    """It fills a memory as the gateway's process does, and is its feeds' `Past`."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.now_s = -math.inf
        self.recent = MirroredRecent(self._room, self.core.orders.verdicts, self.core)

    def step(self, now_s, inputs):
        self.now_s = now_s
        if self._answer and self._answer.stored and self._answer.known:
            self.recent.learn(self._answer.known)
        return super().step(now_s, inputs)

    def mirror(self, report, now_s) -> None:
        self.recent.mirror(report, now_s)

    def dispatch(self, outbox, now_s) -> None:
        super().dispatch(outbox, now_s)
        if self.core.leads and self.recent.led_at is None:
            self.recent.lead(now_s, self.core.predecessors_term, has_succeeded=self.core.has_succeeded)
        if outbox.events:
            self.recent.extend(outbox.events, now_s)

    @property
    def steady_since(self) -> float:
        union = self._connection.union
        return union.returned_at if len(union.views) >= union.majority else math.inf

    def pages_since(self, since, is_spared=None):
        return pages_for_a_gateway(self._connection.union, self._room, since, is_spared)

    async def summary_at(self, at):
        return await read_summary_at(self._connection.union, at)


class Reader:
    """It resumes with each new gateway, after `away_s`. With `only_from` it says no more than which frames it has."""

    def __init__(self, only_from: bool, away_s: float = 0.0) -> None:
        self.got: list[Event] = []
        self.task: asyncio.Task | None = None
        self._only_from, self.away_s = only_from, away_s
        self._progress, self._gateway = Progress(from_start=True), None

    def follow(self, gateway: _ServingGateway) -> None:
        if gateway is not self._gateway and gateway.now_s >= (gateway.recent.led_at or math.inf) + self.away_s:
            self.leave()
            self._gateway, self.task = gateway, asyncio.create_task(self._read(gateway))

    def leave(self) -> None:
        if self.task and not self.task.cancel() and not self.task.cancelled():
            self.task.result()

    def late_takeovers(self) -> list[SameTalker]:
        """Those that first came after a frame of their successor."""
        firsts = dict[str, Event]()
        links = [it for it in self.got if isinstance(it, SameTalker) and it.takeover]
        for event in (it for it in self.got if isinstance(it, Frame) or it in links):
            firsts.setdefault(event.stream, event)
        return [it for it in links if isinstance(firsts[it.stream], Frame)]

    async def _read(self, gateway: _ServingGateway) -> None:
        query = self._progress.query()
        parsed = Query.parse({"from": query["from"]} if self._only_from else query)
        async for run in feed.Feed(gateway.recent, gateway, parsed, lambda: gateway.now_s).runs():
            self.got += filter(self._progress.record, run)


class ServedRoom(StubbedRoom):
    def __init__(self, readers: list[Reader], **settings) -> None:
        serving = patch.object(virtual_room, "HostedGateway", _ServingGateway)
        with serving:
            super().__init__(**settings)
        self.enter_context(serving)
        self._readers = readers

    async def serve(self, for_s: float) -> None:
        for _ in range(round(for_s / _TURN_S)):
            self.run(_TURN_S)
            gateway = self._room.gateway
            for reader in self._readers:
                if any(it.station is gateway for it in self.world.processes.values()):
                    reader.follow(gateway)
                else:
                    reader.leave()
            for _ in range(6):
                await asyncio.sleep(0)
