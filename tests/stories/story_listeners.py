"""Those who listen, read captions or play an output go on through takeovers, and talkers stay who they are."""

import math
import os
import struct
import subprocess
import sys
import time
from asyncio import sleep
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

import aiohttp

from micmesh.events import End, Frame, SameTalker, from_message
from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, ROOM, SECRET, tell
from tests.stories.hall import IN_ROOM, LATEST, Connection, Hall
from tests.stories.orders import erase_a_talker

pytestmark = needs_machines

_TAKEOVER_S = 3  # "about 2 s"
_PAUSE_S = 1  # that an output's listener may wait on a busy host
_WITHDRAWN_S = 5  # "a few seconds"


async def play_output(hall: Hall, pages: list[tuple[float, float]]) -> None:
    """Notes when each Ogg page came, and how many seconds of sound there have been up to its end."""
    async with aiohttp.request("GET", f"{hall.door}{IN_ROOM}/outputs/mix.ogg?token={SECRET}") as response:
        while head := await response.content.readexactly(27):
            await response.content.readexactly(sum(await response.content.readexactly(head[26])))
            pages.append((time.time(), struct.unpack_from("<q", head, 6)[0] / 48_000))


def lines_on(page: Connection) -> list[Any]:
    lines: list[Any] = []
    for _, message in page.got:
        lines = ([] if message.get("reset") else lines) + message.get("lines", [])
    return [line for line in lines if line[2]]


async def seats(hall: Hall) -> set[tuple[str, str | None, int | None]]:
    """The number, name and channel of each talker who has a stream now."""
    live = {it["stream"] for it in (await hall.status())["streams"]}
    talkers = (await hall.meeting())["talkers"].items()
    return {(number, it.get("name"), it.get("channel")) for number, it in talkers if live & {*it["streams"]}}


async def name_the_talkers(hall: Hall) -> set[tuple[str, str | None, int | None]]:
    while len(found := await seats(hall)) < 2:
        await sleep(1)
    for number, *_ in found:
        await hall.call("PATCH", f"{LATEST}/talkers/{number}", {"name": f"No. {number}", "channel": int(number) + 8})
    return await seats(hall)


def test_listeners_outputs_and_captions_go_on_through_takeovers(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin()
        stream, pages = (await hall.status())["streams"][0]["stream"], list[tuple[float, float]]()
        hall.meanwhile(play_output(hall, pages))
        captions = hall.connect(f"{hall.door}{IN_ROOM}/captions")
        with (tmp_path / "listened").open("wb") as file:
            words = sys.executable, "-m", "micmesh", "listen", ROOM, stream, "--ungated", "--url", hall.door
            listener = hall.enter_context(
                subprocess.Popen(words, stdout=file, env=os.environ | {"MICMESH_TOKEN": SECRET})
            )
            hall.callback(listener.kill)
        await sleep(15)
        hall.expect((tmp_path / "listened").stat().st_size, "`listen` has begun")
        hall.power_off(leader)
        struck_at = time.time()
        await sleep(10)
        took_s = min(it.emitted_at for it in hall.record.of("events", Frame) if it.emitted_at > struck_at) - struck_at
        hall.expect(took_s < _TAKEOVER_S, "a standby takes over in about 2 s", took_s)
        hall.kill(*hall.gateways)
        await sleep(6)
        hall.start(*hall.gateways)
        await sleep(15)
        pcm = hall.connect(f"{hall.door}{IN_ROOM}/streams/{stream}/pcm")
        await hall.finish(10)

        hall.expect(len(pcm.got) > 100 and pcm.code == 1000, "plain PCM goes on under its first id", pcm.code)
        waits = [b[0] - a[0] for a, b in pairwise([*pages[3:], (time.time(), 0)])]
        ahead_s = (pages[-1][1] - pages[3][1]) - (pages[-1][0] - pages[3][0])
        hall.expect(max(waits) < _PAUSE_S and abs(ahead_s) < _PAUSE_S, "an output never pauses", max(waits), ahead_s)
        heard = (tmp_path / "listened").read_bytes()
        whole = b"".join(it.pcm for it in hall.record.of("frames", Frame) if it.stream == stream)
        is_whole = whole.endswith(heard) and not listener.poll()
        hall.expect(is_whole, "`listen` joins takeovers", len(heard), len(whole), listener.poll())
        starts = sorted({start for _, message in captions.got for _, start, *_ in message.get("lines", [])})
        longest_s = max(b - a for a, b in pairwise([*starts, hall.record.settled_at or 0]))
        hall.expect(longest_s < 15, "captions go on through takeovers", longest_s)

    assert not broken(tell(story, Hall(tmp_path)))


def test_talkers_keep_their_numbers_names_and_channels_through_takeovers_and_a_mute(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        async def are_seated() -> bool:
            return await seats(hall) == named

        leader, _ = await hall.begin(saved=600)
        named = await name_the_talkers(hall)
        for struck in ([leader], ["door", *hall.gateways]):
            hall.restart(*struck)
            await sleep(10)
            hall.expect(
                await are_seated(), f"talkers stay who they are when {struck} restart", named, await seats(hall)
            )
        await hall.order("mute")
        await sleep(3)
        hall.restart("door", *hall.gateways)
        await sleep(8)
        hall.restart(*hall.nodes)  # so that only their voices tell who they are
        await sleep(15)
        await hall.order("unmute")
        await hall.expect_soon(are_seated, 60, "talkers have their names again after a mute")
        hall.say(named, await seats(hall))
        await hall.finish(5)

    assert not broken(tell(story, Hall(tmp_path)))


def test_an_erased_talker_leaves_open_captions_though_the_archive_is_away_and_a_close_takes_all(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin()
        code = (await hall.call("GET", f"{LATEST}/invitation")).body["code"]
        urls = f"{hall.door}{IN_ROOM}/captions", f"{hall.door.replace(':8700', ':8710')}{IN_ROOM}/captions"
        pages = hall.connect(urls[0]), hall.connect(urls[1], code)
        await sleep(15)
        hall.restart(leader)
        await sleep(20)
        hall.kill(*ARCHIVE)
        shown = lines_on(pages[0])
        erasure = await erase_a_talker(hall)
        theirs = [line for line in shown if line[0] in erasure.streams]
        hall.expect(theirs, "the talker had captions", shown)
        await sleep(max(0, erasure.asked_at + _WITHDRAWN_S - time.time()))
        left = [
            line
            for page in pages
            for line in lines_on(page)
            if line[0] in erasure.streams and line[1] < erasure.asked_at
        ]
        hall.expect(not left, "erased captions leave every open page", left)
        hall.start(*ARCHIVE)
        await hall.finish(25)
        await erasure.check(hall)
        await hall.order("open")
        later = hall.connect(urls[0])
        await sleep(3)
        hall.expect(later.got and not lines_on(later), "a closed meeting's captions are forgotten")
        hall.expect(pages[1].code == 4401, "a code ends with its meeting", pages[1].code)

    assert not broken(tell(story, Hall(tmp_path)), "promise", "crash", "failed")


def test_a_client_that_names_only_the_last_32_streams_resumes_from_a_new_gateway(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        while len(hall.record.of("events", End)) < 38:
            await hall.order("mute")
            await sleep(1.5)
            await hall.order("unmute")
            await sleep(2.5)
        await hall.order("mute")
        await sleep(4)
        had = {(it.stream, it.seq) for it in hall.record.of("events", Frame)}
        ends = [it for it in hall.record.of("events", End) if it.seq >= 0]
        named = ",".join(f"{it.stream}:{it.seq + 1}" for it in ends[-32:])
        await hall.order("unmute")
        await sleep(5)
        hall.restart(*hall.gateways)
        await sleep(8)
        resumed = hall.connect(f"{hall.door}{IN_ROOM}/live?from={named}")
        await hall.finish(10)
        frames = [from_message(data) for _, data in resumed.got if isinstance(data, bytes)]
        got = Counter((it.stream, it.seq) for it in frames if isinstance(it, Frame))
        repeated_from = {it.earlier: it.from_seq for it in hall.record.of("events", SameTalker) if it.takeover}
        history = (it for it in hall.record.of("history", Frame) if it.seq < (repeated_from.get(it.stream) or math.inf))
        owed = {(it.stream, it.seq) for it in history} - had
        hall.expect(owed and owed <= got.keys(), "a client that leaves streams out misses none", owed - got.keys())
        hall.expect(not had & got.keys() and max(got.values()) == 1, "no frame comes twice", len(had & got.keys()))

    assert not broken(tell(story, Hall(tmp_path)))
