"""Writes one talker's stream to standard output as plain PCM: 16 kHz, mono, 16-bit little-endian.

The stream is muted between its talker's turns, which delays it by 128 ms; --ungated gives it at once and exactly.
It resumes by itself after a break, follows the talker into every linked stream, and stops when nobody has one.
It exits with an error if some of their sound came too late for its place, or was withheld from its token.
With no stream named, it lists the room's streams.

examples:
  micmesh listen aspen
  micmesh listen aspen 537395207-hk2x0a1bc2 | ffmpeg -f s16le -ar 16000 -i - talker.opus
"""

import argparse
import asyncio
import logging
import math
import os
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing, suppress

import uvloop

from micmesh.client import Client
from micmesh.client.one_talker import OneTalker
from micmesh.commands.connecting import add_clear, add_client_arguments, add_ungated, client_from
from micmesh.common import InputError
from micmesh.events import Event, Frame
from micmesh.gate import Gate

_GOES_ON_WITHIN_S = 30.0  # after a stream's end, while another may yet be linked to it
_PLANNED_WITHIN_S = 2.0  # or if the room has no stream, unless its meeting goes on; a plan is told a moment late

_log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("room")
    parser.add_argument("stream", nargs="?")
    add_ungated(parser)
    # The clear signal has fewer word errors, and is off since it keeps no 1 dB promise and is not what is saved. Turn
    # it on for a listener or a recogniser. `add_clear` has the figures. See journal/clear.md.
    add_clear(parser, default=False)
    add_client_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    client, gated = client_from(arguments), not arguments.ungated
    uvloop.run(_listen(client, arguments.room, arguments.stream, gated=gated, clear=arguments.clear))
    return 0


async def _listen(client: Client, room: str, stream: str | None, *, gated: bool, clear: bool) -> None:
    live = {entry["stream"]: entry["nodes"] for entry in (await client.status(room))["streams"]}
    meetings = {room: {"state": "open"}}
    with suppress(InputError):  # a gateway's own address has no list of rooms
        meetings = (await client.request("GET", "rooms"))["meetings"]
    if room not in meetings or meetings[room]["state"] == "muted":
        raise InputError(f"room {room!r} is muted" if room in meetings else f"no meeting is open in room {room!r}")
    if stream is None:
        for name, nodes in live.items():
            print(f"{name}\tnodes {' '.join(map(str, nodes))}")
        return
    if stream not in live:
        raise InputError(f"no stream {stream!r} is live in {room}; the live ones are {', '.join(live) or 'none'}")
    if sys.stdout.isatty():
        raise InputError("this writes raw audio; pipe it, for one into `ffplay -f s16le -ar 16000 -`")
    with suppress(BrokenPipeError):
        meeting = meetings[room].get("id")
        async with aclosing(_frames(client, room, stream, meeting, gated=gated, clear=clear)) as frames:
            async for frame in frames:
                await asyncio.to_thread(os.write, sys.stdout.fileno(), frame.pcm)


async def _frames(
    client: Client, room: str, stream: str, meeting: str | None = None, *, gated: bool, clear: bool
) -> AsyncGenerator[Frame]:
    """Raises InputError at the end if any sound had to be left out. A gateway's own address tells of no `meeting`."""
    gate, talker, now_s = Gate(), OneTalker(stream), asyncio.get_running_loop().time

    async def meetings_state() -> str:
        state = await _state_of(client, room, meeting)
        return "between turns" if talker.others_have_streams and (state == "open" or not meeting) else state

    def through_the_gate(frames: list[Frame], *, flushes: bool) -> list[Frame]:
        passed = [it for frame in frames for it in gate.push(frame)] if gated else frames
        return passed + gate.flush() if flushes else passed

    async with aclosing(client.events(room, clear=clear)) as events:
        stops_at_s: float | None = None
        state = False, False
        while event := await _next(events, stops_at_s, meetings_state):
            frames = talker.push(event)
            for frame in through_the_gate(frames, flushes=talker.has_paused):
                yield frame
            before, state = state, (talker.has_paused, talker.has_left)
            if frames or state != before or now_s() > (stops_at_s or math.inf):  # the last, after a mute
                is_over = talker.has_left and await meetings_state() == "closed"
                waits_s = _PLANNED_WITHIN_S if is_over else _GOES_ON_WITHIN_S
                stops_at_s = now_s() + waits_s if talker.has_paused else None
    for frame in through_the_gate(talker.flush(), flushes=True):
        yield frame
    if newcomers := talker.newcomers:
        _log.warning("the talker may go on in %s, which nothing has linked to theirs", " or ".join(newcomers))
    if talker.missed_s:
        raise InputError(f"{talker.missed_s:.1f} s of sound came too late to be written; an export has all of it")
    if talker.is_cut_short:
        raise InputError("some sound is left out, since it is older than your token allows; an export has all of it")


async def _next(
    events: AsyncGenerator[Event], stops_at_s: float | None, meetings_state: Callable[[], Awaitable[str]]
) -> Event | None:
    """None at that time. But the wait begins anew after a mute, an outage, or other people's turns."""
    coming, was_deaf = asyncio.ensure_future(anext(events, None)), False
    wait_s = None if stops_at_s is None else stops_at_s - asyncio.get_running_loop().time()
    try:
        while (wait_s is not None and wait_s <= 0) or not (await asyncio.wait([coming], timeout=wait_s))[0]:
            if (state := await meetings_state()) == "closed" or (state == "open" and not was_deaf):
                return None
            wait_s, was_deaf = _GOES_ON_WITHIN_S, state != "open"
        return coming.result()
    finally:
        if coming.cancel():
            await asyncio.wait([coming])


async def _state_of(client: Client, room: str, meeting: str | None) -> str:
    """Empty if that is not known. While it goes on, the room may have no stream only because its nodes restarted."""
    with suppress(InputError):
        venue = await client.request("GET", "rooms") if meeting else {"meetings": {}}
        if room not in venue.get("unheard", ()):
            current = venue["meetings"].get(room)
            return str(current.get("state", "open")) if current and current["id"] == meeting else "closed"
    return ""
