"""The store has a copy of the orders, which follows NATS and refills it."""

import msgspec

from micmesh.archive import scrub
from micmesh.orders.facts import Extent, Listen, Note, Stop
from micmesh.orders.ledger import Document
from tests.archive.erasures import publish, retention
from tests.archive.memory_store import KEYS
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import TAKES, _frame


def stored_facts(store):
    opened = (KEYS.open(KEYS.current, data, path) for path, data in store.objects.items() if "/orders/" in path)
    return [fact for it in opened for fact in msgspec.msgpack.decode(it, type=Document).facts]


def test_either_tier_may_be_old_or_empty_and_a_replaced_note_leaves_the_store():
    old, new = (Note("0a1b2c3d", "title", version, b"sealed %d" % version) for version in (1, 2))

    @play
    async def _(venue):
        store, mover = venue.stores[0], venue.movers[0]
        await publish(venue._union(), old, kept := retention(1, 99.0))
        await mover.keep_orders()
        backup = dict(store.objects)
        await publish(venue._union(), new)
        await mover.keep_orders()
        assert {*stored_facts(store)} == {new, kept}
        store.objects |= backup
        for server in venue.archive.servers:
            server.lose_power("empty")
        await mover.keep_orders()
        await (union := venue._union()).look()
        assert union.verdicts.retention_s == 99 and [*union.orders.ledger.meeting(new.meeting).facts] == [new]
        assert len(stored_facts(store)) == 2


def test_no_backup_has_an_order_by_which_the_room_would_listen():
    listen = Listen("0a1b2c3d", "proxy", 1, (), 0.0, "la", 1, None, None)
    mute = Stop(listen.meeting, "proxy", 2, (("proxy", 1),), 0.0, closes=False)
    unmute = Listen(listen.meeting, "proxy", 3, (("proxy", 2),), 0.0, "lb", 2, None, None)

    @play
    async def _(venue):
        for order, copied in (listen, set()), (mute, {listen, mute}), (unmute, set()):
            await publish(venue._union(), order)
            await venue.movers[0].keep_orders()
            assert {*stored_facts(venue.stores[0])} == copied
            assert not (await scrub.scrub(venue._union(), repair=False)).flaws


def test_no_backup_has_a_closed_meeting_without_its_sound():
    listen = Listen("0a1b2c3d", "proxy", 1, (), 0.0, "la", 1, None, None)
    close = Stop(listen.meeting, "proxy", 2, (("proxy", 1),), 0.0, closes=True)
    extent = Extent(listen.meeting, TAKES[0], *(_frame(TAKES[0], it).captured_at for it in (10, 30)))

    @play
    async def _(venue):
        await venue.write()
        await publish(venue._union(), listen, close, extent)
        await venue.movers[0].keep_orders()
        assert close in stored_facts(venue.stores[0]) and venue.stored(0) >= {*range(10, 31)}


def test_a_damaged_or_lost_copy_is_found_and_mended():
    @play
    async def _(venue):
        await publish(venue._union(), kept := retention(1, 99.0))
        await scrub.scrub(venue._union(), repair=True)
        venue.stores[0].objects.clear()
        venue.stores[1].objects = {path: data[:-1] for path, data in venue.stores[1].objects.items()}
        assert len((await scrub.scrub(venue._union(), repair=False)).flaws) == 2
        await scrub.scrub(venue._union(), repair=True)
        assert not (await scrub.scrub(venue._union(), repair=False)).flaws
        assert [stored_facts(it) for it in venue.stores] == [[kept]] * 3
