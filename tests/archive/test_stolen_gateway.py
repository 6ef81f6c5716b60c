"""Whoever has only a gateway's secrets should not be able to destroy its room's saved sound.

The second half is what any fix must keep: a gateway with only those secrets carries out what people have ordered.
"""

import asyncio
import time
from contextlib import aclosing, suppress

import nats
import pytest
from msgspec.structs import replace

from micmesh.archive import stores
from micmesh.archive.exchange import Request
from micmesh.archive.expiry import Expiry
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.segment import Contents, Segment, _checksum
from micmesh.archive.servers import gateway_token, login
from micmesh.archive.tiers.requests import Sweep
from micmesh.archive.tiers.slots import Erasure
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.orders.facts import FIRST, LAST, ROOM, Clock, Erase, Floor, Horizon, Placement, Retention
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Document, Ledger
from tests.archive.servers import TOKEN, write_all
from tests.archive.tiered import TieredServers, record

pytestmark = pytest.mark.slow

STOLEN = gateway_token(TOKEN, "fir")
TAKE, FRAMES, YEAR_S = "1-lkept", 10, 365 * 86_400.0


class LostError(AssertionError):
    pass


class Room:
    """A closed meeting that is kept for a year, after one that has been deleted."""

    def __init__(self, servers, dated_ahead_s=-60.0):
        self.servers, self.urls, self.start = servers, servers.urls, time.time() + dated_ahead_s
        self.owner, self.gateway = stores.Servers(self.urls, TOKEN, 10), stores.Servers(self.urls, STOLEN)
        asyncio.run(self._hold_the_meetings())
        self.segments = record(self.urls, f"7-{TAKE}", self.start, FRAMES, STOLEN)

    async def _hold_the_meetings(self):
        self.ledger = ledger = (await self.owner.orders("fir")).ledger
        self.giver = giver = Giver(ledger, "proxy", time.time)
        self.deleted = giver.open(YEAR_S, None, "lgone").meeting
        giver.stop(ledger.meeting(self.deleted), closes=True)
        giver.delete(ledger.meeting(self.deleted))
        self.kept = giver.open(YEAR_S, None, "lkept").meeting
        giver.stop(ledger.meeting(self.kept), closes=True)
        await self.owner.share("fir")

    def as_the_gateway(self):
        return aclosing(RoomArchive(self.urls, "fir", STOLEN))

    async def write_as_the_gateway(self, *facts, age_s=0.0):
        (await self.gateway.orders("fir")).ledger.add(*facts, age_s=age_s)
        await self.gateway.share("fir")

    async def frames_on_disk(self):
        """Of any copy, whatever a reader would be given."""
        found = set()
        async with aclosing(RoomArchive(self.urls, "fir", self.servers.token)) as archive:
            async for page in archive.union.pages(0, 2**40):
                for replica in archive.replicas:
                    for handle, label in (await replica.labels(page)).items():
                        records = Segment(label, await replica.get(handle)).contents().records
                        found.update((it.stream, it.seq) for _, it in records if isinstance(it, Frame))
        return len(found)


async def publish(room, subject, body=b"", reply=""):
    own = login(STOLEN, "fir")
    for url in room.urls:
        async with await nats.connect(url, user=own["user"], password=own["password"]) as client:
            for it in {subject, subject.lstrip("$")}:
                await client.publish(it, body, reply)
            await asyncio.sleep(0.2)


async def by_a_purge(room):
    await publish(room, "$JS.API.STREAM.PURGE.micmesh-fir-segments", reply="anywhere")


async def by_a_reply_that_is_sent_to_the_purge(room):
    await publish(room, "micmesh-fir.segments.empty", reply="anywhere")
    asked = b'{"last_by_subj": "micmesh-fir.segments.empty"}'
    await publish(room, "$JS.API.DIRECT.GET.micmesh-fir-segments", asked, "$JS.API.STREAM.PURGE.micmesh-fir-segments")


async def by_copies_that_are_erased_further(room):
    async with room.as_the_gateway() as archive:
        for it in room.segments.values():
            await archive.union.store(Segment.of(Contents(()), [it.label.earliest], it.label.name))


async def by_copies_under_an_expired_label(room):
    """Their bytes are what the name was made from, but the label names a take that has expired."""
    room.ledger.add(Horizon(ROOM, "1-lold", LAST))
    await room.owner.share("fir")
    async with room.as_the_gateway() as archive:
        for it in room.segments.values():
            label = replace(it.label, frames=0, audible=("7-1-lold",), settled=())
            await archive.union.store(Segment(label, _checksum(label, it.body[4:]) + it.body[4:]))


async def by_asking_the_movers(room):
    async with room.as_the_gateway() as archive:
        await archive.union.look()
        await archive.union.movers.ask(range(3), Sweep([Erasure(TAKE, "", "deleted", ((0.0, 4e9),))], []))


async def by_an_erasure(room):
    await room.write_as_the_gateway(Erase(room.kept, TAKE, ((0.0, 4e9),)))


async def by_a_horizon(room):
    await room.write_as_the_gateway(Retention(ROOM, 1, 1.0), Horizon(room.kept, TAKE, room.start + 30))


async def by_giving_the_take_to_a_deleted_meeting(room):
    (close,) = room.ledger.meeting(room.deleted).closes
    placement = Placement(room.deleted, TAKE, "lgone", 0.0, 4e9, 4e9)
    await room.write_as_the_gateway(placement, Floor(room.deleted, close.id, 1, 4e9))


async def by_a_clock_that_puts_the_close_first(room):
    """The proxy works the close's floor out from it, so the erasure is just what a missed close calls for."""
    await room.write_as_the_gateway(Clock(room.kept, 1, room.start - 100, FIRST))
    await room.owner.share("fir")
    room.giver.place()
    await room.write_as_the_gateway(Erase(room.kept, TAKE, ((room.start - 1, 4e9),)))


async def by_overstating_an_age(room):
    meeting = room.ledger.meeting(room.kept)
    await room.write_as_the_gateway(*meeting.orders, age_s=2 * YEAR_S)
    await room.owner.share("fir")
    if room.giver.has_expired(meeting):
        room.giver.delete(meeting, "expired")


@pytest.mark.xfail(strict=True, raises=LostError, reason="KN7: a gateway may remove copies, and write any fact")
@pytest.mark.parametrize("destroy", [it for name, it in [*globals().items()] if name.startswith("by_")])
def test_a_gateways_secrets_destroy_no_saved_sound(tmp_path, destroy):
    async def story():
        assert await room.frames_on_disk() == FRAMES
        if destroy is not by_a_clock_that_puts_the_close_first:
            await place_the_close(room)
        await destroy(room)
        await room.owner.share("fir")
        await room.owner.sweep("fir")
        await room.owner.scrub("fir", repair=True)
        if await room.frames_on_disk() < FRAMES:
            raise LostError

    with TieredServers(tmp_path) as servers:
        room = Room(servers)
        asyncio.run(story())


async def place_the_close(room):
    await room.write_as_the_gateway(Clock(room.kept, 1, room.start + 100, FIRST))
    await room.owner.share("fir")
    room.giver.place()
    await room.owner.share("fir")


async def a_deletion(room):
    room.giver.delete(room.ledger.meeting(room.kept))
    await room.owner.share("fir")


async def a_deletion_by_an_earlier_version(room):
    (earlier := Ledger(time.monotonic)).merge(room.ledger.export(room.kept))
    Giver(earlier, "earlier", time.time).delete(earlier.meeting(room.kept))
    room.ledger.merge(earlier.export(room.kept))
    await room.owner.share("fir")


async def a_deletion_before_a_change_of_the_token(room):
    await a_deletion(room)
    for index in range(3):
        room.servers.kill(index)
        (room.servers.disk(index) / "server.conf").unlink()
    room.servers.token = "another"
    await room.servers.restart(0, 1, 2)
    await asyncio.sleep(3)
    room.gateway = stores.Servers(room.urls, gateway_token("another", "fir"))


async def a_retention_that_the_gateway_has_counted(room):
    await room.owner.retain("fir", 20.0)
    async with room.as_the_gateway() as archive:
        await write_all(archive, [Request(1)])
        ledger = archive.union.orders.ledger
        for id in [*ledger.changed]:
            ledger.merge(Document(id, (), dict.fromkeys(ledger.export(id).ages, 60.0)))
        with suppress(ArchiveUnreachableError):
            await Expiry(archive.union).remove()


@pytest.mark.parametrize(
    ("order", "dated_ahead_s"),
    [
        (a_deletion, -60),
        (a_deletion_by_an_earlier_version, -60),
        (a_deletion_before_a_change_of_the_token, -60),
        (a_retention_that_the_gateway_has_counted, -60),
        (a_retention_that_the_gateway_has_counted, YEAR_S),
    ],
)
def test_a_gateway_with_no_proxy_carries_out(tmp_path, order, dated_ahead_s):
    async def story():
        await place_the_close(room)
        await order(room)
        with suppress(InputError):
            await room.gateway.sweep("fir")
        assert await room.frames_on_disk() == 0

    with TieredServers(tmp_path) as servers:
        room = Room(servers, dated_ahead_s)
        asyncio.run(story())
