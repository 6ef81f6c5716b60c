"""A room whose events follow a script, behind the real live API and proxy."""

import asyncio
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from micmesh.archive.jetstream import ArchiveUnreachableError
from micmesh.archive.log import Batch, Extent, Tail
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.events import End, Event, Frame, Groups, SameTalker, Saved, digest, to_audio
from micmesh.gateway.api.listening import listening_routes
from micmesh.gateway.api.live import LiveApi
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.api.recent import TAIL_BATCHES, Recent, extent_up_to
from micmesh.gateway.clear import ClearFrames
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.lab.emulation.keys import LabKeys
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import ListeningState, Muted
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.proxy.server import Venue, serve_proxy
from micmesh.web.access import Access
from micmesh.web.alarms import Alarms
from micmesh.web.server import http_protocol, listening


def tone(stream: str, seq: int) -> bytes:
    """A pitch of its own for each stream, continuous from frame to frame; every fourth second is silent."""
    at = np.arange(seq * BLOCK, (seq + 1) * BLOCK) / 16_000
    return b"" if seq % 64 >= 48 else to_audio(0.05 * np.sin(2 * np.pi * (200 + 50 * (int(stream) % 20)) * at))


class _PromptNodes(ListeningAnnouncer):
    """All but the room's deaf nodes confirm a mute at once."""

    def __init__(self, room: "ScriptedRoom", link: Link) -> None:
        super().__init__(link, Timekeeper(link, Random(0)))
        self._room = room

    def set(self, state: ListeningState, now_s: float, *, is_hearsay: bool = False) -> None:
        super().set(state, now_s, is_hearsay=is_hearsay)
        for node in self.unmuted_nodes().keys() - self._room.deaf_nodes:
            self.receive(Heard(node, Muted(state.revision), now_s))


class ScriptedRoom:
    """Stands in for the core: frames are published at once, and all else only when its batch is in the archive."""

    def __init__(self, name: str = "aspen", now: float = 1_700_000_000.0) -> None:
        self.name = name
        self.keys = LabKeys(bytes(32), name, 6).of(GATEWAY_ID)
        self.now = now
        self.archive: list[Batch] = []
        self.archive_is_up = True
        self.archive_is_frozen = False
        self.deaf_nodes: set[int] = set()
        self.history: list[Event] = []
        self._next_seq: dict[str, int] = {}
        self._epoch = 0
        self._unstored: list[Event] = []
        link = Link(GATEWAY_ID, self.keys, Random(0))
        self.clear = ClearFrames(link, Timekeeper(link, Random(0)), PlanFollower(link), RepairBudget())
        self.restart()

    def restart(self, tail_batches: int = TAIL_BATCHES) -> None:
        """A new gateway knows only the archive, and the frames that the nodes still hold."""
        self.recent = Recent()
        self.monitor = Monitor(self.name, Link(GATEWAY_ID, self.keys, Random(0)), self.recent, Alarms())
        self.listening = _PromptNodes(self, Link(GATEWAY_ID, self.keys, Random(self.now)))
        self.now += 0.001
        first = max(len(self.archive) - tail_batches, 0)
        self.recent.open(Tail(self.archive[first:], self.archive[first - 1] if first else None), self.now)
        self.recent.mark_whole(self.now)
        stored_groups = [event for batch in self.archive for event in batch.events if isinstance(event, Groups)]
        self.recent.extend(stored_groups[-1:], self.now)
        self._publish([event for event in self._unstored if isinstance(event, Frame)])

    def restart_without_the_archive(self) -> None:
        """A new gateway knows only the last frames."""
        self.recent, self.archive_is_up = Recent(), False
        self.now += 0.001
        self.recent.open(Tail(), self.now)
        self._publish([*[event for event in self.history if isinstance(event, Frame)][-4:]])

    def regain_the_archive(self) -> None:
        self.archive_is_up = True
        self.recent.catch_up(Tail(self.archive[-TAIL_BATCHES:]), self.now)
        self.recent.extend(
            [it for batch in self.archive for it in batch.events if isinstance(it, Groups)][-1:], self.now
        )
        self.store()
        self.recent.mark_whole(self.now)

    def begin(self, stream: str) -> None:
        self._next_seq[stream] = 0
        self.regroup()

    def end(self, stream: str) -> None:
        self._note(End(self.name, stream, self._next_seq.pop(stream) - 1))
        self.regroup()

    def link(self, stream: str, earlier: str) -> None:
        self._note(SameTalker(self.name, stream, earlier))

    def regroup(self) -> None:
        self._epoch += 1
        self._note(Groups(self.name, self._epoch, {stream: (int(stream),) for stream in self._next_seq}))

    def close(self) -> None:
        for stream in list(self._next_seq):
            self.end(stream)
        self.store()
        self.recent.close()

    def advance(self, slots: int = 1, *, degraded: bool = False) -> None:
        for _ in range(slots):
            self.now += SLOT_S
            self._publish([self._next_frame(stream, degraded) for stream in self._next_seq])
            if self.archive_is_up and round(self.now / SLOT_S) % 4 == 0:
                self.store()

    def store(self) -> None:
        for frame in [event for event in self._unstored if isinstance(event, Frame)]:
            self._note(Saved(self.name, frame.stream, frame.seq, frame.digest, (1, 2)))
        events = sorted(self._unstored, key=lambda event: isinstance(event, End))
        self._unstored = []
        streams = dict(self.archive[-1].streams) if self.archive else {}
        for event in events:
            if isinstance(event, Frame):
                streams[event.stream] = extent_up_to(event)
            elif isinstance(event, End):
                streams[event.stream] = Extent(streams[event.stream].began_at, event.seq + 1, True)
        links = tuple(event for event in self.history if isinstance(event, SameTalker))
        self.archive.append(Batch(self.now, tuple(events), streams, b"", links))
        self.now += 0.001
        self._publish([event for event in events if not isinstance(event, Frame)])

    async def batches(self, since: float | None = None) -> AsyncIterator[Batch]:
        if self.archive_is_frozen:
            await asyncio.Future()
        if not self.archive_is_up:
            raise ArchiveUnreachableError
        earlier = 0 if since is None else sum(batch.at < since for batch in self.archive)
        for batch in self.archive[max(earlier - 1, 0) :]:
            yield batch

    @asynccontextmanager
    async def serving(self, access: Access) -> AsyncIterator[None]:
        api = LiveApi(self.name, self.recent, self.monitor, lambda: nullcontext(self), lambda: self.now, self.clear)
        routes = [*api.routes(), *listening_routes(self.name, self.listening, self.recent, time.time)]
        async with http_protocol(routes, access) as protocol, listening(protocol, access):
            yield

    def _next_frame(self, stream: str, degraded: bool) -> Frame:
        seq, node, audio = self._next_seq[stream], int(stream), tone(stream, self._next_seq[stream])
        self._next_seq[stream] += 1
        audio_hash = digest(stream, seq, self._epoch, (node,), node, degraded, audio or bytes(2 * BLOCK))
        times = self.now - 0.18, self.now
        frame = Frame(
            self.name, stream, seq, self._epoch, (node,), (), node, degraded, False, BLOCK, audio_hash, *times, audio
        )
        self._note(frame)
        return frame

    def _note(self, event: Event) -> None:
        self.history.append(event)
        self._unstored.append(event)

    def _publish(self, events: list[Event]) -> None:
        self.recent.extend(events, self.now)
        self.monitor.count(events)


def meeting(name: str = "aspen", now: float = 1_700_000_000.0) -> list[Batch]:
    """Stream 1 lasts 12.8 s. Stream 2 begins 3.2 s later, and lasts 6.4 s."""
    room = ScriptedRoom(name, now)
    room.begin("1")
    room.advance(50)
    room.begin("2")
    room.advance(100)
    room.end("2")
    room.advance(50)
    room.close()
    return room.archive


def free_access(token: str | None = None) -> Access:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return Access(port=probe.getsockname()[1], token=token)


@asynccontextmanager
async def proxy(gateways: dict[str, str], access: Access, **settings: Any) -> AsyncIterator[None]:
    """Unless `settings` for the `Venue` say otherwise, each room has a meeting open, as in the lab."""
    state = TemporaryDirectory()
    defaults: dict[str, Any] = {"state": Path(state.name), "archive_urls": ["nats://127.0.0.1:1"], "lab_opens_at": 1.0}
    task = asyncio.create_task(serve_proxy(Venue(gateways, **defaults | settings), access))
    while not task.done():
        try:
            _, writer = await asyncio.open_connection(access.host, access.port)
            writer.close()
            break
        except OSError:
            await asyncio.sleep(0.01)
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])
        state.cleanup()
        if not task.cancelled():
            task.result()


@asynccontextmanager
async def venue(room: ScriptedRoom, token: str | None = None, **settings: Any) -> AsyncIterator[Access]:
    """The room behind a proxy, whose address this gives."""
    inner, outer = free_access(token), free_access(token)
    async with room.serving(inner), proxy({room.name: inner.url}, outer, **settings):
        yield outer


async def until_connected(room: ScriptedRoom, clients: int = 1) -> None:
    while room.monitor.clients < clients:
        await asyncio.sleep(0.005)
    await asyncio.sleep(0)
