"""A gateway with no radio and no signal processing.

Its routes, memory, feed, listening state, archive writer, scrubber, expiry and orders to erase are the real ones.
"""

import asyncio
from contextlib import aclosing, suppress
from dataclasses import dataclass
from random import Random
from typing import TYPE_CHECKING
from unittest.mock import Mock

import numpy as np
from aiohttp import web

from micmesh.archive.exchange import Known, Original, Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.summary import FRAME_S, Record
from micmesh.dsp.primitives.units import BLOCK
from micmesh.events import End, Event, Frame, Groups, SameTalker, Saved, digest
from micmesh.gateway import archive_care
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.listening import listening_routes
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.replication.erasure import ErasureBroadcast
from micmesh.gateway.terms import next_term
from micmesh.lab.emulation.keys import LabKeys
from micmesh.protocol.link import Link
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.web.alarms import Alarms
from micmesh.web.server import json_response
from tests.life.disks import Key
from tests.life.machines import ROOM, Api

if TYPE_CHECKING:
    from tests.life.room import Room

_KEYS = LabKeys(bytes(32), ROOM, 4).of(GATEWAY_ID)
TICK_S = 4 * FRAME_S
_IDLE_EXCHANGE_S = 1.0
_READS_FOR_S = 1.5


@dataclass
class Stream:
    name: str
    seq: int = 0


class Gateway:
    """One start of it. Its clock is its machine's date at that moment, and does not step with that."""

    def __init__(self, room: "Room", machine: str, offset_s: float, urls: list[str], random: Random) -> None:
        self.machine = machine
        self.must_give_way = False
        self.offset_s = offset_s  # its clock less the true time
        self.unstored: list[Record] = []
        self.known: Known | None = None
        self.recent = Recent(ROOM)
        self.alarms = Alarms()
        link = Link(GATEWAY_ID, _KEYS, random)
        self.listening = ListeningAnnouncer(link, Timekeeper(link, random))
        terms = (
            web.get("/v1/rooms/{room}/term", self._tell_the_term),
            web.put("/v1/rooms/{room}/term/{term}", self._yield),
        )
        self.api = Api([*terms, *listening_routes(ROOM, self.listening, self.recent, self.now)])
        self.erasure = ErasureBroadcast(Mock(send=room.tell_the_keeper), Mock())
        self.term = self._epoch = 0
        self._room, self._urls = room, urls

    def now(self) -> float:
        return self._room.machines.true_s + self.offset_s

    async def look(self) -> None:
        """As a candidate does."""
        self._archive = RoomArchive(self._urls, ROOM, None, self.now)
        await self._exchange(Request(0))

    def lead(self, last_term: int) -> None:
        last_term = max(last_term, self.known.term if self.known else 0)
        self.term = self._epoch = next_term(last_term, self.listening.boot, self.now())
        self.recent.open(self.now())

    def name(self, plan: int) -> str:
        return f"{plan}-{np.base_repr(self.term, 36).lower()}"

    def publish(self, event: Event) -> None:
        """Plans and guessed links are published only when they are stored."""
        self.unstored.append((self.now(), event))
        if _is_prompt(event):
            self.recent.extend([event], self.now())

    def regroup(self, streams: list[str]) -> None:
        self._epoch += 1
        self.publish(Groups(ROOM, self._epoch, {it: (index,) for index, it in enumerate(streams)}))

    def frame(self, stream: Stream, at_s: float) -> Frame:
        label = stream.name, stream.seq, self._epoch, (0,)
        its_digest, at = digest(*label, 0, False, bytes(2 * BLOCK)), at_s + self.offset_s
        return Frame(ROOM, *label, (), 0, False, False, BLOCK, its_digest, at, self.now())

    async def run(self) -> None:
        async with aclosing(self._archive), archive_care.caring(self._archive, self.alarms):
            while True:
                await self._store()
                for _ in range(round(_IDLE_EXCHANGE_S / TICK_S)):
                    await asyncio.sleep(TICK_S)
                    if self.unstored:
                        break

    async def read_everything(self) -> set[Key]:
        """What a client gets that asks for the whole history."""
        heard, cursor = set[Key](), Cursor.resuming({"from": "", "since": "0"})
        with suppress(TimeoutError):
            feed = Feed(self.recent, self._archive, cursor, self.now)
            async with asyncio.timeout(_READS_FOR_S), aclosing(feed.runs()) as runs:
                async for run in runs:
                    heard |= {(it.stream, it.seq) for it in run if isinstance(it, Frame)}
        return heard

    async def _tell_the_term(self, _: object) -> web.StreamResponse:
        return json_response(self.term)

    async def _yield(self, request: web.Request) -> web.StreamResponse:
        self.must_give_way |= 0 < self.term < int(request.match_info["term"])
        return json_response(self.term)

    async def _store(self) -> None:
        """While a node is off, each frame is also stored early, as one is that waits for its keepers."""
        records = [*self.unstored]
        frames = [it for _, it in records if isinstance(it, Frame)]
        saves = [(self.now(), Saved(ROOM, it.stream, it.seq, it.digest, (1, 2))) for it in frames]
        early = tuple(it for it in records if isinstance(it[1], Frame) and self._room.has_a_node_off)
        originals = tuple(Original(it.stream, it.seq, b"coded") for it in frames if early)
        request = Request(
            self.term,
            (*records, *saves),
            early,
            originals,
            listens_under=self.listening.listened_under,
            overheard=self.listening.overheard,
        )
        if await self._exchange(request) and records:
            del self.unstored[: len(records)]
            rescued = [it for it in frames if it.stream not in self.recent.own_streams]
            late = [it for _, it in records if not _is_prompt(it)]
            self.recent.extend([*late, *rescued, *(it for _, it in saves)], self.now())
            for frame in frames:
                self._room.ledger.save(frame)

    async def _exchange(self, request: Request) -> bool:
        answer = await self._archive.writer.exchange(request)
        if answer.known and answer.known.stop:
            self.listening.learn_of(answer.known.stop, self.now())
        if answer.stored and answer.known:
            self.known = answer.known
            self.recent.learn(answer.known)
            self.erasure.update(answer.known.erasures)
        return answer.stored


def _is_prompt(event: Event) -> bool:
    return isinstance(event, Frame | End) or (isinstance(event, SameTalker) and event.takeover)
