"""A store comes back from a backup, under servers that go on or under new ones (QO2, QO3, QO7)."""

import asyncio
import math
from argparse import Namespace

from micmesh.archive import scrub
from micmesh.archive.spans import stamp
from micmesh.commands import archive as command
from micmesh.commands.archive.deleting import delete
from micmesh.commands.cli import main
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.orders.facts import ROOM as WHOLE_ROOM
from micmesh.orders.facts import Extent, Listen, Stop
from tests.archive.erasures import publish
from tests.archive.test_store_mishaps import FRAMES, Venue, play
from tests.archive.tier_races import ROOM, TAKES, _frame

NEVER_S = 1e9


async def copy_and_restore_an_empty_store(venue):
    await venue.record(leave_after_s=NEVER_S)
    assert len(venue.stored(0)) == FRAMES
    venue.stores[0].objects.clear()


def test_a_mover_refills_a_restored_store_by_itself():
    @play
    async def _(venue):
        await copy_and_restore_an_empty_store(venue)
        await venue.movers[0].tend()
        assert len(venue.stored(0)) == FRAMES


def test_verify_finds_what_a_restored_store_lacks_of_the_sound_in_nats_and_scrub_copies_it():
    @play
    async def _(venue):
        await copy_and_restore_an_empty_store(venue)
        findings = await scrub.scrub(venue._union(), repair=False)
        assert findings.flaws and not findings.lost
        await scrub.scrub(venue._union(), repair=True)
        assert len(venue.stored(0)) == FRAMES
        assert not (await scrub.scrub(venue._union(), repair=False)).flaws


def test_a_restored_store_gets_a_meetings_sound_before_its_orders():
    listen = Listen("0a1b2c3d", "proxy", 1, (), 0.0, "la", 1, None, None)
    close = Stop(listen.meeting, "proxy", 2, (("proxy", 1),), 0.0, closes=True)
    extent = Extent(listen.meeting, TAKES[0], *(_frame(TAKES[0], seq).captured_at for seq in (10, 30)))

    @play
    async def _(venue):
        await publish(venue._union(), listen, close, extent)
        await copy_and_restore_an_empty_store(venue)
        await venue.movers[0].keep_orders(afresh=True)
        assert venue.stored(0) >= {*range(10, 31)}


def test_erased_sound_is_not_copied_to_a_restored_store():
    @play
    async def _(venue):
        await copy_and_restore_an_empty_store(venue)
        await venue.erase(10, 50)
        await scrub.scrub(venue._union(), repair=True)
        assert venue.stored(0) == {*range(10), *range(50, FRAMES)}
        assert not (await scrub.scrub(venue._union(), repair=False)).flaws


async def restore_without_the_first_takes_orders(venue):
    """Another take is known to have been in the same blocks."""
    await venue.record()
    for server in range(3):
        venue.archive.servers[server].lose_power("empty")
        venue.start_mover(server)
        await venue.movers[server].tend()
    whole_time = (_frame(TAKES[1], seq).captured_at for seq in (-100, 400))
    await publish(venue._union(), Extent(WHOLE_ROOM, TAKES[1], *whole_time))


def test_scrub_finds_a_restored_take_in_the_same_block_as_a_known_one():
    @play
    async def _(venue):
        await restore_without_the_first_takes_orders(venue)
        await scrub.scrub(venue._union(), repair=True)
        await (union := venue._union()).look()
        first, last = union.orders.ledger.extents[TAKES[0]]
        assert first <= _frame(TAKES[0], 0).captured_at < _frame(TAKES[0], FRAMES - 1).captured_at < last


def test_a_deletion_that_leaves_frames_of_an_unknown_take_is_not_called_done(capsys):
    @play
    async def _(venue):
        await restore_without_the_first_takes_orders(venue)
        start, stop = (stamp(_frame(TAKES[0], seq).captured_at - 1) for seq in (0, 20))
        arguments = Namespace(room=ROOM, all=False, stream=None, start=start, stop=stop, yes=True)
        assert await delete(MemoryServers(venue.archive), arguments) == 1
        assert "frames of" in (printed := capsys.readouterr()).err and "deleted" not in printed.out


class Command:
    """`micmesh archive`, on servers in memory."""

    def __init__(self, venue, monkeypatch):
        class InMemory(MemoryServers):
            def __init__(self, *_):
                super().__init__(venue.archive)

        monkeypatch.setattr(command, "Servers", InMemory)

    def __call__(self, action, *words):
        return main(["archive", action, "nats://a,nats://b,nats://c", ROOM, *words])


def test_new_servers_whose_store_is_away_take_no_retention_without_yes(monkeypatch, capsys):
    async def replace_the_servers():
        await venue.record()
        for server in range(3):
            await venue.movers[server].keep_orders()
            venue.archive.servers[server].lose_power("empty")
            venue.start_mover(server)
            venue.stores[server].is_away = True
        await scrub.scrub(venue._union(), repair=True, pages=(0, 0))
        await publish(venue._union(), Extent(WHOLE_ROOM, "9-x", venue.now, venue.now + 15))

    venue = Venue()
    asyncio.run(replace_the_servers())
    run = Command(venue, monkeypatch)
    assert run("retain", "--days", "1") == 2 and "their store" in capsys.readouterr().err
    assert asyncio.run(MemoryServers(venue.archive).retention_s(ROOM)) == math.inf
    assert run("retain", "--days", "inf") == 1


def test_a_retention_needs_yes_for_sound_that_only_the_orders_know_of_yet():
    @play
    async def _(venue):
        await scrub.scrub(union := venue._union(), repair=True)
        union.orders.ledger.add(Extent(WHOLE_ROOM, TAKES[0], venue.now - 500, venue.now - 400), age_s=400)
        await scrub.publish(union)
        servers = MemoryServers(venue.archive)
        assert await servers.would_expire(ROOM, 100) and not await servers.would_expire(ROOM, 1000)
