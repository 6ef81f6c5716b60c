"""Captions come back by themselves after the recogniser has hung, or the room has long been out of reach."""

import asyncio
import sys
import threading
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import aiohttp
import pytest

from micmesh import vital
from micmesh.children import child
from micmesh.client import Client
from micmesh.client.captions import Caption
from micmesh.common import Samples
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Event
from micmesh.proxy import programs
from micmesh.proxy.captions import jobs, live, supervised
from micmesh.proxy.captions.supervised import BACK_S, Sequel, caption_the_present
from tests.gateway.scripted_room import ScriptedRoom, free_access, venue
from tests.outputs.test_faults import talking
from tests.proxy.recognisers import script_captions


@pytest.mark.slow
def test_a_recogniser_that_freezes_is_reported_and_replaced(monkeypatch: pytest.MonkeyPatch) -> None:
    frozen = "import os, signal; print(flush=True); os.kill(os.getpid(), signal.SIGSTOP)"
    monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", frozen])
    monkeypatch.setattr(jobs, "_STUCK_S", 0.5)
    monkeypatch.setattr(live, "_RESTART_AFTER_S", 0.5)

    async def story() -> None:
        async with (
            venue(ScriptedRoom(now=time.time())) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect("/v1/rooms/aspen/captions") as feed,
            asyncio.timeout(60),
        ):
            while '"recogniser_failed":true' not in await feed.receive_str():
                pass
            assert "captions_down" in (await Client(access.url).request("GET", "rooms", "aspen", "status"))["alarms"]
            script_captions(monkeypatch, [("1", "good morning", True)])
            while "good morning" not in await feed.receive_str():
                pass
            assert (
                "captions_down" not in (await Client(access.url).request("GET", "rooms", "aspen", "status"))["alarms"]
            )

    asyncio.run(story())


def test_there_is_no_heartbeat_while_a_recognition_hangs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(supervised, "_BEAT_EVERY_S", 0.01)
    monkeypatch.setattr(supervised, "_LONGEST_RECOGNITION_S", 0.0)
    hangs, is_over, beats = threading.Event(), threading.Event(), asyncio.Queue[None]()

    def hang(_: Samples) -> str:
        hangs.set()
        is_over.wait(60)
        return ""

    async def story() -> None:
        async with talking() as (_, link):
            follow = partial(Client(link.url).events, "aspen")
            async with vital.alongside(caption_the_present(follow, hang, print, lambda: beats.put_nowait(None), 1)):
                assert await asyncio.to_thread(hangs.wait, 60)
                count = beats.qsize()
                await asyncio.sleep(0.2)
                assert beats.qsize() == count > 0
                is_over.set()
                while beats.qsize() == count:
                    await asyncio.sleep(0.01)

    asyncio.run(story())


@pytest.mark.slow
def test_captions_go_on_after_a_long_break_though_the_archive_is_away() -> None:
    async def story() -> None:
        async with talking() as (room, link), asyncio.timeout(60):
            client, lines, tries = Client(link.url, patience_s=0.3), asyncio.Queue[Caption](), asyncio.Queue[None]()

            def follow() -> AsyncIterator[Event]:
                tries.put_nowait(None)
                return client.events("aspen")

            async with vital.alongside(caption_the_present(follow, lambda _: "words", lines.put_nowait, print, 1)):
                await lines.get()
                link.cut()
                await asyncio.gather(tries.get(), tries.get())
                room.advance(round(90 / SLOT_S))
                room.archive_is_up, back_at = False, room.now
                link.mend()
                while (await lines.get()).end < back_at:
                    pass

    asyncio.run(story())


@pytest.mark.slow
def test_captions_go_on_though_the_gateway_waits_for_the_archive(monkeypatch: pytest.MonkeyPatch) -> None:
    """The break is short, so the client resumes. It lacks more than the gateway has in memory."""
    monkeypatch.setattr(supervised, "LONGEST_BREAK_S", 1.0)

    async def story() -> None:
        async with talking() as (room, link), asyncio.timeout(60):
            follow, lines = partial(Client(link.url).events, "aspen"), asyncio.Queue[Caption]()
            async with vital.alongside(caption_the_present(follow, lambda _: "words", lines.put_nowait, print, 1)):
                await lines.get()
                link.cut()
                room.advance(round(90 / SLOT_S))
                room.archive_is_up, back_at = False, room.now
                link.mend()
                while (await lines.get()).end < back_at:
                    pass

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("since", ["a stream began 80 s ago", "the gateway has restarted"])
def test_a_recogniser_that_goes_on_from_another_does_not_wait_for_the_archive(
    monkeypatch: pytest.MonkeyPatch, since: str
) -> None:
    monkeypatch.setattr(supervised, "_PAST_AWAITED_S", 1.0 if "restarted" in since else 600.0)
    monkeypatch.setattr(supervised, "LONGEST_BREAK_S", 600.0)
    room, access = ScriptedRoom(now=time.time()), free_access()
    room.begin("1-1")
    room.advance(round(80 / SLOT_S))
    room.archive_is_up, back_at = False, room.now
    if "restarted" in since:
        room.restart()

    async def talk() -> None:
        while True:
            room.advance()
            await asyncio.sleep(SLOT_S)

    async def story() -> None:
        follow, lines = partial(Client(access.url).events, "aspen"), asyncio.Queue[Caption]()
        sequel = Sequel(follow(back_s=BACK_S), {})
        captions = caption_the_present(follow, lambda _: "words", lines.put_nowait, print, 1, sequel)
        async with room.serving(access), asyncio.timeout(60), vital.alongside(talk(), captions):
            while (await lines.get()).end < back_at:
                pass

    asyncio.run(story())


@pytest.mark.slow
def test_a_recogniser_that_has_replaced_a_failed_one_ends_the_warning_though_nobody_speaks(monkeypatch) -> None:
    monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", "raise SystemExit(1)"])
    monkeypatch.setattr(live, "_RESTART_AFTER_S", 0.5)
    beating = "import time; print('\\n' * 9, flush=True); time.sleep(600)"

    async def story() -> None:
        async with (
            venue(ScriptedRoom(now=time.time())) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect("/v1/rooms/aspen/captions") as feed,
            asyncio.timeout(60),
        ):
            while '"recogniser_failed":true' not in await feed.receive_str():
                pass
            monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", beating])
            while '"recogniser_failed":false' not in await feed.receive_str():
                pass

    asyncio.run(story())


@pytest.mark.slow
def test_a_supervised_recogniser_waits_for_a_room_that_does_not_answer() -> None:
    async def story() -> bytes:
        words = "captions", "aspen", "--json", "--supervised", "--recogniser", "tests.proxy.recognisers:Stopwatch"
        command = [*programs.MICMESH, *words, "--url", free_access().url]
        async with child(command, {}, 0, cwd=Path(__file__).parents[2]) as recogniser:
            assert recogniser.stdout
            return await recogniser.stdout.readuntil(b"\n\n")

    assert asyncio.run(story()) == jobs.TROUBLE + b"\n\n"


@pytest.mark.slow
def test_the_staff_are_told_why_captions_are_worse_than_they_could_be(monkeypatch) -> None:
    script = f"import time; print('{jobs.TROUBLE.decode()} only English', flush=True); time.sleep(600)"
    monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", script])

    async def story() -> None:
        async with (
            venue(ScriptedRoom(now=time.time())) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect("/v1/rooms/aspen/captions"),
            asyncio.timeout(60),
        ):
            while "captions_degraded" not in (status := await Client(access.url).status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)
            assert "captions: only English" in status["troubles"]

    asyncio.run(story())
