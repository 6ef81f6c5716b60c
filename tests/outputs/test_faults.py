"""An output lives in the present, and outlasts the faults of its gateway, its encoder and other listeners."""

import asyncio
import contextlib
import signal
import time
from collections.abc import AsyncIterator
from itertools import count

import aiohttp
import numpy as np
import psutil
import pytest

from micmesh import vital
from micmesh.client import Client, live
from micmesh.commands.rtp import DEFAULT_SOURCES
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame
from micmesh.outputs.desk import Desk, require_source
from micmesh.proxy import output_api
from tests.cable import Cable, cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, venue
from tests.outputs.test_mixer import frame

_PATIENCE_S = 30


@contextlib.asynccontextmanager
async def talking() -> AsyncIterator[tuple[ScriptedRoom, Cable]]:
    """A room with one talker, and the way to its gateway."""

    async def talk() -> None:
        while True:
            room.advance()
            await asyncio.sleep(SLOT_S)

    room, access = ScriptedRoom(now=time.time()), free_access()
    room.begin("1")
    async with room.serving(access), cable(access.port) as link, vital.alongside(talk()):
        yield room, link


async def sounds(desk: Desk) -> bool:
    with contextlib.suppress(TimeoutError), desk.tap(["mix"]) as blocks:
        async with asyncio.timeout(_PATIENCE_S):
            while not (await blocks.get()).any():
                pass
            return True
    return False


def test_a_desk_that_starts_while_its_gateway_is_away_plays_silence_and_then_sound(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(live, "_FIRST_CONTACT_S", 0.0)

    async def story() -> None:
        async with talking() as (_, link):
            link.cut()
            desk = Desk(Client(link.url), "aspen")
            async with vital.alongside(desk.run()):
                with desk.tap(["mix"]) as blocks:
                    assert not any([(await blocks.get()).any() for _ in range(25)])
                link.mend()
                assert await sounds(desk)

    asyncio.run(story())


def test_late_speech_is_played_only_to_outputs_that_are_older_than_it(monkeypatch: pytest.MonkeyPatch) -> None:
    async def events(*_: object, **__: object) -> AsyncIterator[Frame]:
        """A remark of 0.2 s comes 1 s late, once the second output has begun."""
        await has_begun.wait()
        for seq in range(3):
            yield frame("1", seq, seq, age_s=1 - seq * SLOT_S)
        await asyncio.Future()

    async def story() -> list[bool]:
        async with talking() as (_, link), vital.alongside((desk := Desk(Client(link.url), "aspen")).run()):
            with desk.tap(["mix"]) as old:
                for _ in range(50):
                    await old.get()
                with desk.tap(["mix"]) as new:
                    has_begun.set()
                    return [any([(await it.get()).any() for _ in range(25)]) for it in (old, new)]

    has_begun = asyncio.Event()
    monkeypatch.setattr(Client, "events", events)
    assert asyncio.run(story()) == [True, False]


@pytest.mark.parametrize(
    ("routing", "row"),
    [(["talker-10001"], 7), (["talker-9", "channel-9"], 7), (["talker-8", "channel-8"], 7), (["channel-2"], 1)],
)
def test_the_default_sources_of_rtp_have_all_that_the_mix_has_once(routing, row, monkeypatch) -> None:
    async def events(*_: object, **__: object) -> AsyncIterator[Frame]:
        await is_routed.wait()
        for seq in count():
            yield frame("1", seq, seq)
            await asyncio.sleep(SLOT_S)

    async def request(*_: object, **__: object) -> dict:
        is_routed.set()
        return {"streams": {"1": routing}}

    async def story() -> None:
        desk = Desk(Client("http://127.0.0.1:1"), "aspen")
        with desk.tap(["mix"]) as mix, desk.tap(DEFAULT_SOURCES) as feed, desk.tap(routing[:1]) as named:
            async with vital.alongside(desk.run()), asyncio.timeout(_PATIENCE_S):
                mixed = np.zeros(1)
                while not mixed.any():
                    mixed, fed, alone = [await blocks.get() for blocks in (mix, feed, named)]
        assert np.flatnonzero(fed.any(axis=1)).tolist() == [row]
        assert np.array_equal(fed[row], mixed[0]) and np.array_equal(alone, mixed)

    is_routed = asyncio.Event()
    monkeypatch.setattr(Client, "events", events)
    monkeypatch.setattr(Client, "request", request)
    require_source(routing[0])
    asyncio.run(story())


def test_a_desk_that_is_refused_does_not_end_the_one_beside_it() -> None:
    async def story() -> None:
        async with talking() as (_, link):
            refused, served = Desk(Client(link.url), "no-such-room"), Desk(Client(link.url), "aspen")
            async with vital.alongside(refused.run_while_tapped(), served.run_while_tapped()):
                with refused.tap(["mix"]):
                    await asyncio.sleep(0.5)
                    assert await sounds(served)

    asyncio.run(story())


@pytest.mark.slow
def test_an_output_is_live_again_after_a_long_break_though_the_archive_is_away() -> None:
    async def story() -> None:
        async with talking() as (room, link):
            desk = Desk(Client(link.url), "aspen")
            async with vital.alongside(desk.run()):
                assert await sounds(desk)
                link.cut()
                with desk.tap(["mix"]) as blocks:
                    while any([(await blocks.get()).any() for _ in range(50)]):
                        pass
                room.advance(round(90 / SLOT_S))
                room.archive_is_up = False
                link.mend()
                assert await sounds(desk)

    asyncio.run(story())


@pytest.mark.slow
def test_a_frozen_encoders_listeners_are_let_go_and_get_a_new_one(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(output_api, "_STUCK_S", 5.0)

    async def story() -> None:
        async with venue(ScriptedRoom(now=time.time())) as access, aiohttp.ClientSession(access.url) as player:
            async with player.get("/v1/rooms/aspen/outputs/mix.ogg") as first:
                for _ in range(20):
                    assert await first.content.readany()
                next(it for it in psutil.Process().children() if "outputs" in it.cmdline()).send_signal(signal.SIGSTOP)
                await asyncio.wait_for(first.read(), 90)
            async with player.get("/v1/rooms/aspen/outputs/mix.ogg") as second:
                assert await second.content.readany()

    asyncio.run(story())
