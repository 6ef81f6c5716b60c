"""A deleted meeting's title leaves the disks of real servers, as its sound does."""

import asyncio
from unittest.mock import AsyncMock, patch

import msgspec
import pytest

from micmesh.archive import nats_replica
from micmesh.archive.pace import patiently
from micmesh.archive.replica import Filed
from micmesh.orders.facts import Note
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.view import TITLE
from tests.archive.servers import ThoroughArchivist, connected, rereading
from tests.stored.venue import ARCHIVE_SECRET, ASPEN, SECRET, SERVERS, Venue, until


@pytest.fixture
def venue(tmp_path):
    with Venue(tmp_path, tmp_path / "logs") as venue:
        venue.start_the_archive()
        yield venue


def new_proxy(venue, name):
    return Rooms(venue.folder / name, [ASPEN], SECRET)[ASPEN]


def share(venue, room):
    servers = ThoroughArchivist(venue.archive.split(","), ARCHIVE_SECRET)
    servers.hold(ASPEN, room.ledger)
    asyncio.run(servers.share(ASPEN))
    return room


@rereading
def files_with_the_title(venue, meeting):
    (sealed,) = (it.sealed for it in meeting.facts.all(Note) if it.key == TITLE)
    return [it for it in venue.folder.glob("archive-*/jetstream/**/*") if it.is_file() and sealed in it.read_bytes()]


def store_and_delete(venue, room):
    meeting = room.open("Ada's dismissal", 30, None)
    for _ in range(4):
        room.replace_code(meeting.id)
        share(venue, room)
    assert files_with_the_title(venue, meeting)
    room.delete(room.fresh(meeting))
    share(venue, room)
    return meeting


def test_a_deleted_meetings_sealed_title_is_on_no_servers_disk(venue):
    assert not files_with_the_title(venue, store_and_delete(venue, new_proxy(venue, "proxy")))


@pytest.mark.slow
def test_the_next_reader_overwrites_a_title_that_a_dead_writer_left(venue):
    with patch.object(nats_replica.NatsReplica, "_overwrite", AsyncMock(return_value=True)):
        meeting = (room := new_proxy(venue, "proxy")).open("Ada's dismissal", 30, None)
        share(venue, room).delete(meeting)
        share(venue, room)
    assert files_with_the_title(venue, meeting)
    share(venue, new_proxy(venue, "other"))
    assert not files_with_the_title(venue, meeting)


@pytest.mark.slow
def test_servers_that_have_each_document_in_one_part_lose_no_title_and_overwrite_new_ones(venue):
    old = (room := new_proxy(venue, "proxy")).open("The budget", 30, None)
    room.giver.stop(old.facts, closes=True)

    @patiently
    async def store_in_one_part():
        filed, packed = Filed(0, room.ledger.meeting(old.id).digest), msgspec.msgpack.encode(room.ledger.export(old.id))
        async with connected(venue.archive.split(","), ASPEN, ARCHIVE_SECRET) as archive:
            await archive.union.look()
            for server, view in archive.union.views.items():
                assert await archive.replicas[server].put_orders(view.boot, old.id, filed, packed)

    with patch.dict(nats_replica._KEPT, orders=1):
        asyncio.run(store_in_one_part())
    assert not files_with_the_title(venue, store_and_delete(venue, share(venue, new_proxy(venue, "second"))))
    third = share(venue, new_proxy(venue, "third"))
    assert third.view(old.id).title == "The budget"

    third.delete(third.view(old.id))
    kept = third.open("The next budget", 30, None)
    share(venue, third)
    assert files_with_the_title(venue, old)
    venue.kill(*SERVERS)
    for mark in venue.folder.glob("archive-*/*.shed"):  # which format 3 did not make
        mark.unlink()
    venue.start_the_archive()
    until("the old files to go", lambda: not files_with_the_title(venue, old), 30)
    assert (fourth := share(venue, new_proxy(venue, "fourth"))).view(kept.id).title == "The next budget"
    assert all(fourth.ledger.meeting(it).digest == third.ledger.meeting(it).digest for it in third.ledger.changed)
