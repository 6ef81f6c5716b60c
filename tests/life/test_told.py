"""Nothing is destroyed, shown or switched on against what the real client was told, though a proxy is cut off."""

import asyncio
from functools import partial

import pytest

from micmesh.client import UnconfirmedError
from micmesh.common import InputError
from micmesh.proxy.access import tokens
from tests.life.clients import SECRET, Network
from tests.life.ledger import Order
from tests.life.machines import DAY_S, PROXIES, ROOM
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, scripted, scripted_with_two_proxies

A, B = PROXIES


class Desk:
    """The tests say themselves what must be whole, so the oracle lets anything go."""

    def __init__(self, it):
        self.network, self._it = Network(it.venue), it
        it.venue.ledger.note(Order("anything", 0, lambda _: True))

    async def ask(self, at, method, *path, token=SECRET, **body):
        client = self.network.client(*([at] if isinstance(at, str) else at), token=token)
        return await client.request(method, "rooms", ROOM, "meetings", *path, body=body or None)

    async def open(self, at, title="Board", kept_s=3650 * DAY_S, **settings):
        return (await self.ask(at, "POST", title=title, retention_days=kept_s / DAY_S, **settings))["id"]

    async def hold(self, at, **settings):
        id, said = await self.open(at, **settings), await self._it.say()
        await self.ask(at, "POST", id, "close")
        await self._it.wait(2)
        return id, said

    async def heal(self):
        await self._it.faults.heal_all()
        await self._it.wait(40)


async def stands(asking):
    with pytest.raises(UnconfirmedError) as raised:
        await asking
    assert raised.value.stands


async def is_refused(asking, why="nothing was done"):
    with pytest.raises(InputError, match=why) as raised:
        await asking
    assert not isinstance(raised.value, UnconfirmedError)


@scripted_with_two_proxies
async def test_latest_never_means_the_meeting_before(it):
    _, said = await (desk := Desk(it)).hold(A)
    it.cut(GATEWAYS, ARCHIVE)
    latest = await desk.open(B)
    assert (await desk.ask(PROXIES, "GET", "latest"))["id"] == latest
    assert (await desk.ask(PROXIES, "PATCH", "latest", retention_days=20 / DAY_S))["id"] == latest
    await desk.heal()
    assert it.is_whole(said)


@pytest.mark.parametrize("left_s", [6, 0.5])
@scripted_with_two_proxies
async def test_a_proxy_that_has_missed_an_extension_lets_nothing_expire(it, left_s):
    id, said = await (desk := Desk(it)).hold(A, kept_s=25)
    await it.wait(23 - left_s)
    it.cut(GATEWAYS, ARCHIVE, of=B)
    await desk.ask(A, "PATCH", id, retention_days=365)
    await it.wait(10)
    await desk.heal()
    assert it.is_whole(said)


@pytest.mark.parametrize(
    ("earlier", "later"),
    [({"retention_days": 30 / DAY_S}, {"retention_days": 365}), ({"private": False}, {"private": True})],
)
@scripted_with_two_proxies
async def test_tries_at_a_cut_off_proxy_do_not_outvote_a_later_change(it, earlier, later):
    id, said = await (desk := Desk(it)).hold(A, private=True)
    it.cut(GATEWAYS, ARCHIVE)
    for _ in range(2):
        await is_refused(desk.ask(A, "PATCH", id, **earlier))
    await desk.ask(B, "PATCH", id, **later)
    await desk.heal()
    assert it.is_whole(said) and (await desk.ask(A, "GET", id)).items() >= later.items()


@scripted_with_two_proxies
async def test_what_only_hides_acts_at_once_and_is_confirmed_only_if_others_have_it(it):
    id = await (desk := Desk(it)).open(A)
    token = tokens.issue(SECRET, "Eve", "staff", ROOM, DAY_S)
    it.cut(GATEWAYS, ARCHIVE)
    await stands(desk.ask(A, "PATCH", id, private=True))
    assert (await desk.ask(A, "GET", id))["private"]
    await desk.network.client(*PROXIES).request("DELETE", "tokens", tokens.id_in(token))
    await is_refused(desk.ask(B, "GET", id, token=token), "revoked")
    await desk.heal()
    assert (await desk.ask(B, "GET", id))["private"]


@pytest.mark.parametrize("cut_off_s", [0, 10])
@scripted_with_two_proxies
async def test_a_revoked_token_does_nothing_at_a_proxy_that_has_missed_that(it, cut_off_s):
    token = tokens.issue(SECRET, "Eve", "staff", ROOM, DAY_S)
    id, said = await (desk := Desk(it)).hold(A)
    it.cut(GATEWAYS, ARCHIVE)
    await desk.network.client(B).request("DELETE", "tokens", tokens.id_in(token))
    await it.wait(cut_off_s)
    await is_refused(desk.ask(PROXIES, "DELETE", id, token=token), "revoked")
    await it.wait(3)
    await is_refused(desk.ask(A, "GET", id, token=token))
    await desk.heal()
    assert it.is_whole(said)


@scripted_with_two_proxies
async def test_only_an_archivist_shortens_a_retention(it):
    id = await (desk := Desk(it)).open(A, kept_s=30 * DAY_S)
    change = partial(desk.ask, A, "PATCH", id, token=tokens.issue(SECRET, "Ben", "operate", ROOM, DAY_S))
    await is_refused(change(retention_days=29), "archive")
    assert (await change(retention_days=31))["retention_days"] == 31


@pytest.mark.parametrize("start", ["open", "unmute"])
@scripted_with_two_proxies
async def test_a_start_that_is_refused_switches_nothing_on_later(it, start):
    desk = Desk(it)
    it.cut(*[GATEWAYS, ARCHIVE] * (start == "open"))
    id = await desk.open(B)
    await desk.ask(B, "POST", id, "mute")
    await it.wait(2)
    if start == "open":
        await is_refused(desk.open(PROXIES, "Lunch"), "close it first")
    else:
        await desk.ask(A, "POST", id, "mute")  # so it has just heard the gateway
        it.cut(GATEWAYS, of=A)
        it.cut(GATEWAYS, of=B)
        await is_refused(desk.ask(PROXIES, "POST", id, "unmute"))
    await desk.heal()
    assert not it.listens and (await desk.ask(A, "GET", id))["state"] == "muted"


@pytest.mark.parametrize("first", [ARCHIVE, GATEWAYS])
@pytest.mark.parametrize("mutes", ["goes on to the other", "goes on twice", "stays there", "stays, and the other dies"])
@scripted_with_two_proxies
async def test_a_mute_that_was_held_up_takes_nothing_from_after_a_later_unmute(it, mutes, first):
    id = await (desk := Desk(it)).open(A)
    said = [await it.say()]
    it.cut(GATEWAYS, ARCHIVE)
    for _ in range(1 + ("twice" in mutes)):
        talking = asyncio.create_task(it.say(seconds=5))
        await asyncio.sleep(3)
        await (desk.ask(PROXIES, "POST", id, "mute") if "goes" in mutes else stands(desk.ask(A, "POST", id, "mute")))
        await talking
        await desk.ask(PROXIES, "POST", id, "unmute")
        await (it.venue.proxies[1].stop() if "dies" in mutes else asyncio.sleep(0))
        said.append(await it.say())
    await it.mend(first)
    await it.wait(3)
    await desk.heal()
    assert await it.is_served(*said, await it.say())
    assert "stays" in mutes or not (await desk.ask(A, "GET", id))["doubt"]


@scripted_with_two_proxies
async def test_nothing_is_called_revoked_that_a_proxy_beside_the_gateway_cannot_know_of(it):
    id = await (desk := Desk(it)).open(A)
    it.cut(GATEWAYS)
    await stands(desk.ask(A, "PATCH", id, private=True))
    await stands(desk.network.client(A).request("DELETE", "tokens", "a" * 12))


@scripted_with_two_proxies
async def test_a_cut_off_proxys_mute_stands_against_an_earlier_unmute_that_was_still_waiting(it):
    id = await (desk := Desk(it)).open(A)
    await desk.ask(A, "POST", id, "mute")
    it.cut(GATEWAYS, ARCHIVE, of=B)
    await it.wait(3)
    it.cut(ARCHIVE)
    unmuting = asyncio.create_task(desk.ask(A, "POST", id, "unmute"))
    await asyncio.sleep(0.1)
    await asyncio.gather(stands(desk.ask(B, "POST", id, "mute")), unmuting)
    await desk.heal()
    assert not it.listens


@scripted_with_two_proxies
async def test_a_stop_at_a_cut_off_proxy_that_restarts_withholds_nothing_from_before_it(it):
    it.cut(GATEWAYS, ARCHIVE)
    await (desk := Desk(it)).open(B)
    said = await it.say()
    await it.wait(10)
    await stands(desk.ask(A, "POST", "current", "close"))
    await it.restart()
    await desk.heal()
    assert await it.is_served(said)


@pytest.mark.parametrize("knows", ["no meeting", "the last meeting"])
@scripted_with_two_proxies
async def test_a_close_that_went_by_a_cut_off_proxy_leaves_nothing_in_doubt(it, knows):
    id = await (desk := Desk(it)).open(A)
    it.cut(*[GATEWAYS, ARCHIVE] * (knows == "the last meeting"))
    await desk.ask(PROXIES, "POST", id, "close")
    it.cut(GATEWAYS, ARCHIVE)
    id, said = await desk.open(PROXIES), await it.say()
    talking = asyncio.create_task(it.say(seconds=5))
    await asyncio.sleep(3)
    await desk.ask(PROXIES, "POST", "current", "close")
    await talking
    await desk.heal()
    assert await it.is_served(said) and not (await desk.ask(A, "GET", id))["doubt"]


@scripted_with_two_proxies
async def test_a_close_that_comes_again_at_a_cut_off_proxy_spares_the_next_meeting(it):
    await (desk := Desk(it)).open(A)
    it.cut(GATEWAYS, ARCHIVE)
    await desk.ask([B, A], "POST", "current", "close")
    method, url, *rest = desk.network.confirmed[-1]
    await desk.open(B)
    await it.wait(2)
    await desk.network.send(method, url.with_host(A), *rest)
    said = await it.say()
    await desk.heal()
    assert await it.is_served(said) and it.listens


@scripted
async def test_a_missed_mute_is_erased_though_its_gateway_has_died(it):
    await it.open()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("mute")
        missed = await it.say()
        await it.replace_the_gateway(wipes=False)
    await it.wait(40)
    assert it.is_gone(missed)


@scripted_with_two_proxies
async def test_a_mute_that_was_held_up_stands_if_it_came_last(it):
    id = await (desk := Desk(it)).open(A)
    it.cut(GATEWAYS, ARCHIVE)
    await stands(desk.ask(A, "POST", id, "mute"))
    await desk.ask(B, "POST", id, "unmute")
    wanted = await it.say()
    await stands(desk.ask(A, "POST", id, "mute"))
    unwanted = await it.say()
    await desk.heal()
    assert await it.is_served(wanted) and await it.is_withheld(unwanted) and not it.listens


@pytest.mark.parametrize("order", [("DELETE", "latest"), ("DELETE", "latest", "talkers", "1"), ("PATCH", "latest")])
@scripted_with_two_proxies
async def test_a_request_that_comes_again_never_reaches_the_next_meeting(it, order):
    await (desk := Desk(it)).hold(A)
    first = await desk.ask(PROXIES, *order, **({"retention_days": 20 / DAY_S} if order[0] == "PATCH" else {}))
    request = desk.network.confirmed[-1]
    await it.wait(30)
    _, said = await desk.hold(B)
    status, again = await desk.network.send(*request)
    await desk.heal()
    assert (status, again["id"]) == (200, first["id"]) and it.is_whole(said)


@scripted_with_two_proxies
async def test_a_close_ends_the_meeting_that_the_other_proxy_has_just_opened(it):
    await (desk := Desk(it)).open(A)
    await it.wait(2.4)
    await desk.ask(A, "POST", "current", "close")
    latest = await desk.open(A)
    await asyncio.sleep(0.05)
    assert it.venue.proxies[1].meetings.current(ROOM).id != latest
    closed = await desk.ask(B, "POST", "current", "close")
    assert (closed["id"], closed["state"]) == (latest, "closed")


@scripted_with_two_proxies
async def test_a_close_stays_confirmed_when_its_meeting_is_deleted(it):
    id, _ = await (desk := Desk(it)).hold(A)
    assert (await desk.ask(A, "GET", id))["confirmed"] and (await desk.ask(A, "DELETE", id))["confirmed"]


@scripted_with_two_proxies
async def test_no_meeting_is_held_that_only_one_folder_knows_of(it):
    """Its sound would pass for that of the meeting before, and go with that one's close or its expiry."""
    id = await (desk := Desk(it)).open(A, kept_s=20)
    it.cut(GATEWAYS, ARCHIVE)
    await stands(desk.ask(A, "POST", id, "close"))
    await is_refused(desk.open(A))
    await it.mend(GATEWAYS)
    await desk.open(A)
    it.cut(GATEWAYS)
    said = await it.say()
    await it.restart(LOST)
    await desk.heal()
    assert await it.is_served(said)


@scripted_with_two_proxies
async def test_a_client_does_not_pass_on_a_refusal_after_a_try_that_had_no_answer(it):
    id, _ = await (desk := Desk(it)).hold(A)
    it.cut(GATEWAYS, ARCHIVE, of=B)
    desk.network = Network(it.venue, iter([True, False]).__next__)
    with pytest.raises(UnconfirmedError, match="may stand"):
        await desk.ask(PROXIES, "DELETE", id)


@pytest.mark.parametrize("dead", ["proxy", "gateway", "server", "one of each"])
@scripted_with_two_proxies
async def test_a_meeting_is_held_and_erased_with_any_one_machine_dead(it, dead):
    await (desk := Desk(it)).hold(A)
    if dead in ("proxy", "one of each"):
        await it.venue.proxy.stop()
        it.use(1)
    if dead in ("server", "one of each"):
        it.venue.servers[0].switch_off()
    if dead in ("gateway", "one of each"):
        it.takeover = asyncio.create_task(it.venue.room.take_a_gateway_away(wipes=True))
        await asyncio.sleep(0.1)
    id = await desk.open(PROXIES)
    await it.wait(10)
    said = await it.say()
    for action in ("mute", "unmute", "close"):
        await desk.ask(PROXIES, "POST", "current", action)
    await desk.ask(PROXIES, "DELETE", id)
    it.venue.servers[0].switch_on()
    await it.wait(30)
    assert it.is_gone(said)
