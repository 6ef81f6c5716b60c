"""Follows one room, and hands each output its sources every 20 ms, with silence whenever the room has none."""

import asyncio
import contextlib
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from micmesh import vital
from micmesh.client import Client
from micmesh.common import InputError, Samples
from micmesh.events import End, Frame
from micmesh.outputs.mixer import BLOCK, Mixer, soft_clip

CHANNELS = 16

_UNGATED = "-ungated"  # after a source's name, this leaves its streams open between their talkers' turns
_SOURCE = re.compile(rf"(mix|talker-[1-9][0-9]{{0,3}}|channel-([1-9]|1[0-6]))({_UNGATED})?")
_BACKLOG_BLOCKS = 100
_ROUTING_EVERY_S = 1.0
_ROUTING_SOONEST_S = 0.1


def require_source(source: str) -> str:
    if not _SOURCE.fullmatch(source):
        raise InputError(f"there is no output {source!r}; there are mix, talker-N, and channel-1 to channel-{CHANNELS}")
    return source


class Desk:
    def __init__(self, client: Client, room: str) -> None:
        self._client = client
        self._room = room
        self._now_s = asyncio.get_running_loop().time
        now_s = self._now_s()
        self._mixers = {"": Mixer(now_s), _UNGATED: Mixer(now_s, gated=False)}  # by suffix; they keep the same time
        self._routing: dict[str, list[str]] = {}  # by stream: the sources that carry it, besides the mix
        self._met_new_stream = asyncio.Event()
        self._taps: dict[asyncio.Queue[Samples], Sequence[str]] = {}

    async def run(self) -> None:
        """Until the room closes. Raises InputError if it is refused."""
        async with vital.alongside(self._keep_routing(), self._play()):
            async for event in self._client.events(self._room):
                if isinstance(event, Frame):
                    now_s = self._now_s()
                    for mixer in self._mixers.values():
                        mixer.receive(event, now_s)
                    if event.stream not in self._routing:
                        self._routing[event.stream] = []
                        self._met_new_stream.set()
                elif isinstance(event, End):
                    for mixer in self._mixers.values():
                        mixer.end(event.stream)

    @contextlib.contextmanager
    def tap(self, sources: Sequence[str]) -> Iterator[asyncio.Queue[Samples]]:
        """Blocks of (source, sample). An output that falls 2 s behind loses its oldest, and holds up no other."""
        self._taps[blocks := asyncio.Queue[Samples](_BACKLOG_BLOCKS)] = sources
        try:
            yield blocks
        finally:
            del self._taps[blocks]

    async def _play(self) -> None:
        while True:
            await asyncio.sleep(self._mixers[""].due_at_s - self._now_s())
            mixed = defaultdict[str, Samples](lambda: np.zeros(BLOCK, np.float32))
            for suffix, mixer in self._mixers.items():
                for stream, block in mixer.read().items():
                    for source in ("mix", *self._routing.get(stream, ())):
                        mixed[source + suffix] += block
            for blocks, sources in self._taps.items():
                if blocks.full():
                    blocks.get_nowait()
                blocks.put_nowait(soft_clip(np.array([mixed[each] for each in sources])))

    async def _keep_routing(self) -> None:
        """The proxy numbers the talkers and the channels, so that all outputs and pages agree."""
        while True:
            self._met_new_stream.clear()
            with contextlib.suppress(InputError):  # it is for the live connection to wait, or to give up
                self._routing |= (await self._client.request("GET", "rooms", self._room, "outputs"))["streams"]
            await asyncio.sleep(_ROUTING_SOONEST_S)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._met_new_stream.wait(), _ROUTING_EVERY_S)
