"""Whoever has only a gateway's secrets cannot destroy its room's saved sound.

The second half is the other side of that: what people have ordered is still carried out.
`tests/life/test_forged_facts.py` has the forged facts that need a whole proxy.
"""

import asyncio
import json
import time

import nats
import pytest
from msgspec.structs import replace

from micmesh.archive import stores, texts
from micmesh.archive.segment import Contents, Segment, _checksum
from micmesh.archive.servers import gateway_token, login
from micmesh.archive.tiers import notes
from micmesh.archive.tiers.requests import Add, AddTexts, Mend, Merge, Move, Sweep
from micmesh.archive.tiers.slots import Erasure, Slot
from micmesh.archive.tiers.texts import Source, Text
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.orders import retention
from micmesh.orders.facts import FIRST, LAST, ROOM, Clock, Erase, Extent, Floor, Horizon, Mark, Placement, Retention
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.notary import KeyHolder
from micmesh.orders.verdict import Verdicts
from tests.archive.servers import TOKEN, ThoroughArchivist, connected
from tests.archive.tiered import TieredServers, record

pytestmark = pytest.mark.slow

STOLEN = gateway_token(TOKEN, "fir")
TAKE, FRAMES, YEAR_S = "1-lkept", 10, 365 * 86_400.0


class Room:
    """A closed meeting that is kept for a year, after one that has been deleted."""

    def __init__(self, servers, dated_ahead_s=-60.0):
        self.servers, self.urls, self.start = servers, servers.urls, time.time() + dated_ahead_s
        self.owner, self.gateway = (ThoroughArchivist(self.urls, token, 10) for token in (TOKEN, STOLEN))
        self.skipped_s = 0.0  # by the owner's steady clock
        self.owner.hold("fir", Ledger(lambda: time.monotonic() + self.skipped_s))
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
        return connected(self.urls, token=STOLEN)

    async def write_as_the_gateway(self, *facts, age_s=0.0):
        (await self.gateway.orders("fir")).ledger.add(*facts, age_s=age_s)
        await self.gateway.share("fir")

    async def frames_on_disk(self):
        """The true ones, in any copy of either tier, whatever a reader would be given."""
        copies = self.servers.segments_in(self.servers.in_folders())
        async with connected(self.urls, token=self.servers.token) as archive:
            async for page in archive.union.pages(0, 2**40, hot=True):
                for replica in archive.replicas:
                    for handle, label in (await replica.labels(page)).items():
                        copies.append(Segment(label, await replica.get(handle)))
        return len(frames_of(copies) & frames_of(self.segments.values()))


def frames_of(segments):
    return {it for segment in segments for _, it in segment.contents().records if isinstance(it, Frame)}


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
    await publish(room, "micmesh-fir.segments.0.0", reply="anywhere")
    asked = b'{"last_by_subj": "micmesh-fir.segments.0.0"}'
    await publish(room, "$JS.API.DIRECT.GET.micmesh-fir-segments", asked, "$JS.API.STREAM.PURGE.micmesh-fir-segments")


async def by_a_consumer_that_delivers_to_the_purge(room):
    await publish(room, "micmesh-fir.segments.0.0", reply="anywhere")
    config = {
        "deliver_subject": "$JS.API.STREAM.PURGE.micmesh-fir-segments",
        "filter_subject": "micmesh-fir.segments.0.0",
    }
    asked = json.dumps({"stream_name": "micmesh-fir-segments", "config": config | {"ack_policy": "none"}}).encode()
    await publish(room, "$JS.API.CONSUMER.CREATE.micmesh-fir-segments", asked, "anywhere")


async def by_every_call_that_removes(room):
    stream = {"name": "micmesh-fir-segments", "subjects": ["micmesh-fir.segments.>"], "max_msgs": 1}
    calls = {"MSG.DELETE": {"seq": 1}, "UPDATE": stream, "DELETE": {}}
    for call, body in calls.items():
        await publish(room, f"$JS.API.STREAM.{call}.micmesh-fir-segments", json.dumps(body).encode(), "anywhere")


async def by_a_note_of_the_movers(room):
    erased = notes.packed([Erasure(TAKE, "", "deleted", ((0.0, 4e9),))])
    await publish(room, f"micmesh-fir.notes.erased.{int(room.start // 86_400)}", erased, "anywhere")
    await move_to_the_stores(room)
    await room.owner.delete("fir", room.start + 2, room.start + 3, "8-1-lkept")  # so that the day is swept


async def move_to_the_stores(room):
    async with room.as_the_gateway() as archive:
        await archive.union.look()
        assert len(await archive.union.movers.ask(range(3), Move())) == 3


def with_other_sound(segment):
    """It has the same label."""
    contents = segment.contents()
    records = [(at, replace(it, audio=bytes(28_000)) if isinstance(it, Frame) else it) for at, it in contents.records]
    times = segment.label.earliest, segment.label.latest
    return Segment.of(replace(contents, records=tuple(records)), times, segment.label.name)


async def by_copies_with_other_sound(room):
    async with room.as_the_gateway() as archive:
        for it in room.segments.values():
            await archive.union.store(with_other_sound(it))
        await archive.union.look()
        await archive.union.movers.ask(range(3), Mend(it.label.page))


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


async def by_orders_with_false_seals(room):
    (ledger := Ledger(time.monotonic)).merge(room.ledger.export(room.kept))
    ledger.appoint(KeyHolder(b"a guess", "fir"))
    ledger.add(Erase(room.kept, TAKE, ((0.0, 4e9),)), Horizon(room.kept, TAKE, 4e9))
    Giver(ledger, "thief", time.time).delete(ledger.meeting(room.kept))
    await room.write_as_the_gateway(*ledger.meeting(room.kept).facts)
    with pytest.raises(InputError, match="did not finish erasing"):
        await stores.Servers(room.urls, STOLEN, 0).sweep("fir")


async def by_facts_that_wait_for_a_restart_and_a_new_token(room):
    await by_an_erasure(room)
    await restart(room, TOKEN)
    await restart(room, "another")


async def by_a_horizon(room):
    await room.write_as_the_gateway(Retention(ROOM, 1, 1.0), Horizon(room.kept, TAKE, room.start + 30))
    await room.owner.share("fir")
    room.skipped_s = 60
    retention.expire(Verdicts(room.ledger), time.time())


async def by_overstating_the_age_of_a_take(room):
    await room.owner.retain("fir", YEAR_S)
    (extent,) = room.ledger.of_take(TAKE, Extent)
    await room.write_as_the_gateway(extent, Mark(room.kept, TAKE, 4e9), age_s=2 * YEAR_S)
    await room.owner.share("fir")
    retention.expire(Verdicts(room.ledger), time.time())


async def by_a_horizon_beside_an_extent_that_has_expired(room):
    """In a document of its own, the take seems to have ended long ago."""
    await room.owner.retain("fir", YEAR_S)
    await room.write_as_the_gateway(Extent("other", TAKE, 0.0, 1.0), Horizon("other", TAKE, 4e9), age_s=2 * YEAR_S)
    await room.owner.share("fir")
    retention.expire(Verdicts(room.ledger), time.time())


async def by_an_order_to_listen_in_a_deleted_meeting(room):
    """The deletion seems to have seen it, and it has the label of the meeting that is kept."""
    (listen,), (close,) = room.ledger.meeting(room.deleted).listens, room.ledger.meeting(room.deleted).closes
    forged = [replace(listen, label="lkept", date=float(it)) for it in range(32)]  # so that one has the greatest id
    await room.write_as_the_gateway(*forged, Floor(room.deleted, close.id, 1, 4e9), Extent(room.deleted, TAKE, 0, 4e9))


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
        assert await room.frames_on_disk() == FRAMES

    with TieredServers(tmp_path) as servers:
        room = Room(servers)
        asyncio.run(story())


@pytest.mark.parametrize(
    "forge", [with_other_sound, lambda it: Segment.of(Contents(()), [it.label.earliest], it.label.name)]
)
def test_no_copy_takes_the_place_of_a_true_one_in_the_store(tmp_path, forge):
    async def give_the_stores_copies():
        async with room.as_the_gateway() as archive:
            await archive.union.look()
            copies = [forge(it) for it in room.segments.values()]
            blocks = {Slot.of(it.label).block for it in copies}
            for request in Add([(it.label, it.body) for it in copies]), *map(Merge, blocks):
                assert len(await archive.union.movers.ask(range(3), request)) == 3

    with TieredServers(tmp_path) as servers:
        room = Room(servers, -1000)
        asyncio.run(give_the_stores_copies())
        asyncio.run(move_to_the_stores(room))
        asyncio.run(give_the_stores_copies())
        asyncio.run(room.owner.scrub("fir", repair=True))
        assert frames_of(servers.segments_in(servers.in_folders())) >= frames_of(room.segments.values())


def test_a_gateway_copies_a_text_to_a_server_that_lacks_it_and_replaces_none(tmp_path):
    async def story():
        text = Text("line", 1, b"true", (Source(f"7-{TAKE}", room.start, room.start + 1),))
        async with connected(room.urls) as archive:
            assert await archive.union.movers.ask([0], AddTexts(text.hour, [text]))
        with pytest.raises(InputError, match="may only copy"):
            await stores.Servers(room.urls, STOLEN, 0).add_texts("fir", [replace(text, version=2, body=b"false")])
        async with room.as_the_gateway() as archive:
            await archive.union.look()
            await texts.mend(archive.union, await texts.examine(archive.union, range(3), text.hour))
            reading = await texts.examine(archive.union, range(3), text.hour)
        assert [it.texts for it in reading.held.values()] == [[text]] * 3

    with TieredServers(tmp_path) as servers:
        room = Room(servers)
        asyncio.run(story())


async def restart(room, token, *, as_an_earlier_version_left_them=False):
    for index in range(3):
        room.servers.kill(index)
        (room.servers.disk(index) / "server.conf").unlink()
        if as_an_earlier_version_left_them:
            (room.servers.disk(index) / "seals.key").unlink()
    room.servers.token = token
    await room.servers.restart(0, 1, 2)
    room.owner, room.gateway = (ThoroughArchivist(room.urls, it, 30) for it in (token, gateway_token(token, "fir")))
    while await room.gateway.silent("fir"):
        await asyncio.sleep(0.2)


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
    await restart(room, TOKEN, as_an_earlier_version_left_them=True)


async def a_deletion_before_a_change_of_the_token(room):
    await a_deletion(room)
    await restart(room, "another")


async def a_retention_that_a_proxy_has_counted(room):
    await room.owner.retain("fir", 20.0)
    room.skipped_s = 60
    retention.expire(Verdicts(room.ledger), time.time())
    await room.owner.share("fir")


async def a_retention_whose_horizon_a_gateway_has_outbid(room):
    await room.write_as_the_gateway(Horizon(room.kept, TAKE, 4e9))
    await a_retention_that_a_proxy_has_counted(room)


@pytest.mark.parametrize(
    ("order", "dated_ahead_s"),
    [
        (a_deletion, -60),
        (a_deletion_by_an_earlier_version, -60),
        (a_deletion_before_a_change_of_the_token, -60),
        (a_retention_that_a_proxy_has_counted, -60),
        (a_retention_that_a_proxy_has_counted, YEAR_S),
        (a_retention_whose_horizon_a_gateway_has_outbid, -60),
    ],
)
def test_a_gateway_with_no_proxy_has_the_movers_carry_out(tmp_path, order, dated_ahead_s):
    async def story():
        await place_the_close(room)
        await order(room)
        await room.gateway.sweep("fir")
        assert await room.frames_on_disk() == 0

    with TieredServers(tmp_path) as servers:
        room = Room(servers, dated_ahead_s)
        asyncio.run(story())
