"""A server that lets a command in later than the other two, or only at a later try, is not called silent."""

import asyncio
import time

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.nats_connection import NatsConnection
from micmesh.archive.stores import Servers as Archivist
from micmesh.upgrade.moving import move_to_the_stores
from tests.archive.fir import archive_command, frames_in, opened
from tests.archive.servers import TOKEN, write_all
from tests.archive.tiered import TieredServers, record


def before_each_login(url, monkeypatch, hindrance):
    """The coroutine `hindrance` returns the error with which that login fails, if any."""
    try_to_connect = NatsConnection._try_to_connect

    async def hindered(connection):
        error = await hindrance() if connection.name == url else None
        return error or await try_to_connect(connection)

    monkeypatch.setattr(NatsConnection, "_try_to_connect", hindered)


@pytest.mark.slow
def test_what_needs_every_server_waits_for_a_late_login(servers, monkeypatch):
    record(servers.urls, seconds=3)
    before_each_login(servers.urls[0], monkeypatch, lambda: asyncio.sleep(0.5))
    archivist = Archivist(servers.urls, TOKEN)
    assert asyncio.run(archivist.scrub("fir", repair=False)).servers == 3
    assert not asyncio.run(archivist.silent("fir"))
    asyncio.run(archivist.sweep("fir"))
    assert not archivist.unswept_servers["fir"]


@pytest.mark.slow
def test_a_room_that_only_a_late_server_has_is_listed(servers, monkeypatch):
    record(servers.urls[:1], seconds=1)
    before_each_login(servers.urls[0], monkeypatch, lambda: asyncio.sleep(0.5))
    assert asyncio.run(Archivist(servers.urls, TOKEN).rooms()) == ["fir"]


@pytest.mark.slow
def test_sound_that_only_a_late_server_has_is_read(servers, monkeypatch):
    async def begin_without_it():
        async with opened(servers.urls[1:]) as archive:
            await write_all(archive, [Request(1)])
        await asyncio.to_thread(record, servers.urls[1:], "8-1-x", time.time() + 120, 2)

    record(servers.urls[:1], seconds=3)
    asyncio.run(begin_without_it())
    before_each_login(servers.urls[0], monkeypatch, lambda: asyncio.sleep(0.5))
    assert asyncio.run(frames_in(servers)) == 5


@pytest.mark.slow
def test_a_deletion_sweeps_a_server_that_is_back_before_it_ends(servers, monkeypatch):
    async def time_out_until_swept():
        return None if sweeps else TimeoutError()

    async def counted(archivist, room, sweep=Archivist.sweep):
        sweeps.append(await sweep(archivist, room))

    segments, sweeps = record(servers.urls, seconds=3), []
    before_each_login(servers.urls[0], monkeypatch, time_out_until_swept)
    monkeypatch.setattr(Archivist, "sweep", counted)
    assert archive_command("delete", servers, "--all", "--yes") == 0
    assert not servers.files_with(segments[1].body[-1000:])


@pytest.mark.slow
def test_an_upgrade_moves_the_sound_though_a_login_timed_out(tmp_path, monkeypatch):
    async def time_out_once():
        return errors.pop() if errors else None

    errors, said = [TimeoutError()], []
    with TieredServers(tmp_path) as servers:
        record(servers.urls, seconds=3)
        before_each_login(servers.urls[0], monkeypatch, time_out_once)
        asyncio.run(move_to_the_stores(servers.urls, TOKEN, "fir", said.append))
        assert said[-1] == "fir: its sound is in the store" and servers.objects(0)


def test_a_clients_own_pause_makes_no_server_late():
    async def answer_after_a_pause():
        await asyncio.sleep(0)
        time.sleep(0.2)  # as a collection of garbage does
        for _ in range(10):
            await asyncio.sleep(0)
        return True

    async def story():
        return await RoomArchive((), "fir")._race({0: answer_after_a_pause()}, lambda _: 0.15)

    assert asyncio.run(story()) == {0: True}
