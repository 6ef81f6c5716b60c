"""More ways in which the room does otherwise than the real client was told."""

import asyncio
from contextlib import suppress

from micmesh.client import UnconfirmedError
from micmesh.common import InputError
from micmesh.orders.takes import take_of
from micmesh.proxy.access import tokens
from tests.life.clients import SECRET
from tests.life.machines import DAY_S, PROXIES, ROOM
from tests.life.script import ARCHIVE, GATEWAYS, scripted_with_two_proxies
from tests.life.test_told import A, B, Desk


@scripted_with_two_proxies
async def test_an_unmute_that_waits_for_the_archive_does_not_undo_a_later_mute_at_another_proxy(it, monkeypatch):
    id = await (desk := Desk(it)).open(A)
    await desk.ask(A, "POST", id, "mute")
    await it.wait(3)
    custodian = it.venue.proxies[0].meetings.of(ROOM).custodian

    async def read_slowly(read=custodian.read, **options):
        await asyncio.sleep(0.4)
        await read(**options)

    monkeypatch.setattr(custodian, "read", read_slowly)
    unmuting = asyncio.create_task(desk.ask(A, "POST", id, "unmute"))
    await asyncio.sleep(0.2)
    assert (await desk.ask(B, "POST", id, "mute"))["state"] == "muted"
    with suppress(InputError):
        await unmuting
    await it.wait(3)
    assert not it.listens


@scripted_with_two_proxies
async def test_an_unmute_of_a_room_that_listens_ends_no_stream(it):
    id = await (desk := Desk(it)).open(A)
    before = await it.say()
    await desk.ask(A, "POST", id, "unmute")
    after = await it.say()
    assert len({take_of(stream) for stream, _ in before | after}) == 1


@scripted_with_two_proxies
async def test_a_confirmed_revocation_holds_at_a_proxy_that_reaches_only_the_gateways(it):
    id, token = await (desk := Desk(it)).open(A), tokens.issue(SECRET, "Eve", "staff", ROOM, DAY_S)
    await desk.ask(A, "POST", id, "mute")
    it.cut(GATEWAYS, of=A)
    for machine in (B, GATEWAYS):
        it.cut(ARCHIVE, of=machine)
    await asyncio.sleep(5)
    with suppress(UnconfirmedError):
        await desk.network.client(A).request("DELETE", "tokens", tokens.id_in(token))
        await asyncio.sleep(5)
        with suppress(InputError):
            await desk.ask(B, "POST", id, "unmute", token=token)
        await asyncio.sleep(2)
        assert not it.listens


@scripted_with_two_proxies
async def test_a_close_that_went_by_a_cut_off_proxy_spares_the_next_meeting_when_that_restarts(it):
    it.cut(GATEWAYS, ARCHIVE, of=A)
    await asyncio.sleep(3)
    await (desk := Desk(it)).open(B)
    await asyncio.sleep(3)
    await desk.ask(PROXIES, "POST", "current", "close")
    await it.venue.proxies[0].stop()
    await asyncio.sleep(5)
    await desk.open(B)
    await asyncio.sleep(20)
    await it.venue.proxies[0].start()
    await desk.heal()
    assert it.listens
