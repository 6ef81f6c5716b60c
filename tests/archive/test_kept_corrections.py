"""Corrections are kept as sound is: a loss is missed, a server is refilled, and an unsure reading fails."""

import copy

import pytest

from micmesh.archive import scrub, texts
from micmesh.archive.exchange import Request
from micmesh.archive.tiers.requests import Status
from micmesh.archive.tiers.texts import Source, Text
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.archive.writer import Writer
from tests.archive.memory_store import KEYS, texts_in
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import ROOM, TAKES, _frame

_FRAME = _frame(TAKES[0], 30)
_SOURCES = (Source(_FRAME.stream, _FRAME.captured_at, _FRAME.captured_at),)
LINE = Text("a-1", 0, b"the password is swordfish", _SOURCES)
FIRST, SECOND = (Text("a-1/text", version, b"taken out %d" % version, _SOURCES) for version in (1, 2))


async def corrected(venue, *, is_shared=False):
    """Gives a backup of each store from before the second correction."""
    if is_shared:
        venue.stores = venue.stores[:1] * 3
        for server in range(3):
            venue.start_mover(server)
    await venue.write()
    await texts.add(venue._union(), [LINE, FIRST])
    backups = [dict(it.objects) for it in venue.stores]
    await texts.add(venue._union(), [SECOND])
    return backups


def harm(store, how, backup=None):
    for path in [it for it in store.objects if "/text_" in it]:
        data = store.objects.pop(path)
        store.objects |= {"rots": {path: data[:-1]}, "is lost": {}, "is old": backup}[how]


def wipe(venue, server):
    venue.archive.servers[server].lose_power("empty")
    venue.stores[server].objects.clear()
    venue.start_mover(server)


async def read(venue):
    return await texts.read(venue._union(), LINE.hour)


async def is_flawed(venue):
    findings = await scrub.scrub(venue._union(), repair=False)
    return bool(findings.flaws or findings.lacking)


HARMS = pytest.mark.parametrize("how", ["rots", "is lost", "is old"])


@HARMS
def test_a_harmed_copy_is_found_and_mended_on_each_server_in_turn(how):
    @play
    async def _(venue):
        for server, backup in enumerate(await corrected(venue)):
            harm(store := venue.stores[server], how, backup)
            assert await is_flawed(venue) and (await venue.movers[server].answer(Status())).flawed_days
            await scrub.scrub(venue._union(), repair=True)
            assert not await is_flawed(venue) and not (await venue.movers[server].answer(Status())).flawed_days
            assert texts_in(KEYS, store.objects) == [LINE, SECOND]


@HARMS
@pytest.mark.parametrize("way_out", ["restore", "give up", "erase"])
def test_a_correction_that_a_shared_store_has_lost_is_missed_though_more_lines_come(how, way_out):
    @play
    async def _(venue):
        backup, *_ = await corrected(venue, is_shared=True)
        good = dict((store := venue.stores[0]).objects)
        harm(store, how, backup)
        await texts.add(venue._union(), [LINE])
        await scrub.scrub(venue._union(), repair=True)
        with pytest.raises(ArchiveUnreachableError, match="no server has a good copy"):
            await read(venue)
        assert await is_flawed(venue)
        store.objects |= good if way_out == "restore" else {}
        if way_out == "erase":
            await venue.erase(29, 32)
        await scrub.scrub(venue._union(), repair=True, gives_up=way_out == "give up")
        wanted = {"restore": [LINE, SECOND], "give up": [LINE] + [FIRST] * (how == "is old"), "erase": []}
        assert await read(venue) == wanted[way_out] and not await is_flawed(venue)


@pytest.mark.parametrize("how", ["rots", "is lost"])
def test_lost_lines_that_nobody_corrected_are_reported_and_not_waited_for(how):
    @play
    async def _(venue):
        await venue.write()
        await texts.add(venue._union(), [LINE])
        for store in venue.stores:
            harm(store, how)
        assert await read(venue) == [] and await is_flawed(venue) and await is_flawed(venue)
        await scrub.scrub(venue._union(), repair=True)
        assert not await is_flawed(venue)


@pytest.mark.parametrize("damaged", [2, 3])
def test_a_damaged_object_that_no_catalogue_knows_is_not_taken_for_empty(damaged):
    @play
    async def _(venue):
        await corrected(venue)
        for server, store in zip(venue.archive.servers[:damaged], venue.stores, strict=False):
            server.rooms[ROOM].notes.pop(f"texts.{LINE.hour // 24}", None)
            harm(store, "rots")
        await texts.add(venue._union(), [LINE])
        await scrub.scrub(venue._union(), repair=True)
        assert await is_flawed(venue) == (damaged == 3)
        if damaged == 2:
            assert await read(venue) == [LINE, SECOND]
        else:
            with pytest.raises(ArchiveUnreachableError):
                await read(venue)


def test_a_gateway_gives_a_wiped_server_its_texts_before_it_calls_it_sure():
    @play
    async def _(venue):
        await corrected(venue)
        scrubber = scrub.Scrubber(union := venue._union(), writer := Writer(union))
        for server in range(3):
            wipe(venue, server)
            await writer.exchange(Request(2))
            for _ in range(1000):
                await scrubber.step()
            assert union.sure_servers(0, [server]) and texts_in(KEYS, venue.stores[server].objects) == [LINE, SECOND]


@pytest.mark.parametrize("disk", ["running", "empty", "old"])
def test_a_server_with_an_empty_or_old_disk_does_not_answer_for_a_silent_one(disk):
    @play
    async def _(venue):
        servers, stop = venue.archive.servers, venue.archive.stop
        await venue.write()
        await texts.add(venue._union(), [LINE])
        old = copy.deepcopy((servers[1].rooms, venue.stores[1].objects))
        stop(2)
        await texts.add(venue._union(), [FIRST])
        venue._heal()
        stop(0)
        if disk != "running":
            wipe(venue, 1)
            if disk == "old":
                servers[1].rooms, venue.stores[1].objects = old
            await Writer(venue._union()).exchange(Request(2))
            with pytest.raises(ArchiveUnreachableError, match="silent"):
                await read(venue)
            venue._heal()
        assert await read(venue) == [LINE, FIRST]
