"""Saved sound that a server or a store lacks is not taken for sound that never was."""

import asyncio
import math
from contextlib import aclosing, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from micmesh.archive import scrub
from micmesh.archive.history import History, read_summary
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.moments import SpeechFinder
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.orders.erasing import Sought
from micmesh.orders.facts import Extent, Listen, Stop
from micmesh.orders.spans import Moments
from micmesh.proxy.meetings import clips
from micmesh.proxy.meetings.archive_reader import find_speech
from tests.archive.erasures import publish
from tests.archive.servers import TOKEN
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import ROOM, TAKES, _frame
from tests.archive.tiered import TieredServers, record

LOST = _frame(TAKES[0], 10)


async def without_an_object(venue):
    """The archive, as its readers see it."""
    await venue.record()
    for server in range(3):
        del venue.stores[server].objects[venue.path(server)]
        venue.start_mover(server)
    await (union := venue._union()).look()
    return SimpleNamespace(
        pages=lambda room, since=-math.inf, checks=False: History(union, room, max(since, 0)).pages(),
        summary=lambda *_: read_summary(union),
        orders=AsyncMock(return_value=union.verdicts),
        may_lack=AsyncMock(return_value=False),
    )


def test_erasing_a_talker_does_not_destroy_what_another_said_in_an_object_that_may_be_restored(monkeypatch):
    monkeypatch.setattr(SpeechFinder, "_remarks_like", lambda *_: ())  # these frames have no real sound

    @play
    async def _(venue):
        span = Span(*(_frame(TAKES[0], it).captured_at for it in (0, 40)))
        servers = await without_an_object(venue)
        with suppress(InputError):
            found = await find_speech(servers, ROOM, "0a1b2c3d", span, Sought([f"8-{TAKES[0]}"], is_an_order=True))
            destroyed = Moments(found.moments) - found.guessed
            assert found.lacking or not destroyed.overlap(LOST.captured_at, LOST.captured_at + 0.01)


def test_a_clip_of_lost_sound_is_refused(capsysbinary):
    @play
    async def _(venue):
        span = Span(LOST.captured_at - 1, LOST.captured_at + 1)
        clip = SimpleNamespace(room=ROOM, meeting="0a1b2c3d", sight="served", span=span, streams=[LOST.stream])
        await clips._answer(await without_an_object(venue), clip)

    assert msgspec.msgpack.decode(capsysbinary.readouterr().out[clips._LENGTH_BYTES :], type=clips._Answer).problem


@pytest.mark.slow
def test_a_room_of_which_a_new_server_has_one_segment_is_not_filled(tmp_path):
    async def begin_to_refill():
        async with aclosing(RoomArchive(servers.urls, "fir", TOKEN)) as archive:
            while not await archive.replicas[0].put(segments[0]):
                await archive.union.look()

    with TieredServers(tmp_path) as servers:
        segments = record(servers.urls, seconds=40)
        servers.kill(0, wipe=True)
        asyncio.run(servers.restart(0))
        asyncio.run(begin_to_refill())
        assert asyncio.run(Servers(servers.urls, TOKEN).lacks("fir"))


def test_a_backup_that_has_a_closed_meeting_and_not_its_sound_is_not_called_sound():
    listen = Listen("0a1b2c3d", "proxy", 1, (), 0.0, "la", 1, None, None)
    close = Stop(listen.meeting, "proxy", 2, (("proxy", 1),), 0.0, closes=True)
    extent = Extent(listen.meeting, TAKES[0], *(_frame(TAKES[0], it).captured_at for it in (10, 30)))

    @play
    async def _(venue):
        await venue.write()
        await publish(venue._union(), listen, close, extent)
        for server, store in enumerate(venue.stores):
            await venue.movers[server].keep_orders()
            store.objects = {path: it for path, it in store.objects.items() if "/orders/" in path}
            venue.archive.servers[server].lose_power("empty")
            venue.start_mover(server)
            await venue.movers[server].keep_orders()
        findings = await scrub.scrub(venue._union(), repair=True)
        assert findings.lost or findings.flaws
