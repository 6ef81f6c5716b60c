"""Sound from after an order to mute or close is served to nobody, and is erased, whichever gateway recorded it."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import patch

import aiohttp
import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import End, Frame
from micmesh.gateway.orders import Orders
from micmesh.orders.exchange import Peer
from micmesh.orders.facts import Withhold
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdicts
from micmesh.proxy.meetings import liaison
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.status import Telling
from tests.cable import Cable, cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, live_room, proxy, until_written, venue
from tests.gateway.staff import ScriptedStaff
from tests.proxy.knowledge import blindly
from tests.proxy.test_meetings import CURRENT, Archive, archive, opening, say, until

__all__ = ["archive"]


async def replayed(client: Client, last: str) -> set[str]:
    """The streams of which history has sound, up to the end of that one."""
    streams = set()
    async with asyncio.timeout(30):
        async for event in client.events("aspen", from_start=True):
            if isinstance(event, Frame):
                streams.add(event.stream[:3])
            elif isinstance(event, End) and event.stream.startswith(last):
                break
    return streams


@asynccontextmanager
async def meeting_behind_a_cable(room: ScriptedRoom) -> AsyncIterator[tuple[Client, Cable]]:
    inner, outer = free_access(), free_access()
    async with room.serving(inner), cable(inner.port) as link, proxy({"aspen": link.url}, outer, lab_opens_at=None):
        await opening(client := Client(outer.url))
        await say(room, "701")
        yield client, link


async def unheard_order(client: Client, order: str) -> None:
    with pytest.raises(InputError, match="do not know yet"):
        await client.request("POST", *CURRENT, order)


@pytest.mark.slow
@pytest.mark.parametrize("orders", ["mute", "close", "mute unmute"])
@blindly
def test_a_missed_mute_is_not_replayed_when_the_gateway_is_back(archive: Archive, orders: str) -> None:
    async def story() -> set[str]:
        async with meeting_behind_a_cable(room := live_room()) as (client, link):
            link.cut()
            await unheard_order(client, orders.split()[0])
            await say(room, "702")
            for order in orders.split()[1:]:
                await unheard_order(client, order)
            listening = asyncio.create_task(replayed(client, "702"))
            link.mend()
            return await listening

    archive.is_up = False
    assert asyncio.run(story()) == {"701"}


@pytest.mark.slow
@blindly
def test_a_missed_mute_that_is_over_is_not_replayed_by_a_gateway_that_reaches_no_archive(
    archive: Archive,
) -> None:
    async def story() -> set[str]:
        async with meeting_behind_a_cable(room := live_room()) as (client, link):
            link.cut()
            await unheard_order(client, "mute")
            await say(room, "702")
            await unheard_order(client, "unmute")
            while (await client.request("GET", *CURRENT))["erasing"]:
                await asyncio.sleep(0.01)
            link.mend()
            return await replayed(client, "702")

    assert asyncio.run(story()) == {"701"}


@pytest.mark.slow
def test_a_missed_mute_that_is_over_is_not_replayed_by_the_other_gateway_when_that_is_followed(
    archive: Archive, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> set[str]:
        near, far = live_room(), live_room()
        near.deaf_nodes, (inner, other, outer) = {4}, [free_access() for _ in range(3)]
        async with near.serving(inner), proxy({"aspen": f"{inner.url},{other.url}"}, outer, lab_opens_at=None):
            await opening(client := Client(outer.url))
            far.restart()
            far.learn(near.ledger.live)
            await say(far, "701")
            await client.request("POST", *CURRENT, "mute")
            await say(far, "702")
            await client.request("POST", *CURRENT, "unmute")
            while (await client.request("GET", *CURRENT))["erasing"]:
                await asyncio.sleep(0.01)
            await asyncio.sleep(0.3)  # the near gateway is told
            async with far.serving(other):
                has_healed.set()
                await asyncio.sleep(0)
                return await replayed(client, "702")

    async def follow_on_cue(gateways: Gateways) -> None:
        await has_healed.wait()
        gateways._leaders["aspen"] = 1
        await asyncio.Future()

    has_healed = asyncio.Event()
    monkeypatch.setattr(Gateways, "follow_the_leaders", follow_on_cue)
    assert asyncio.run(story()) == {"701"}


@pytest.mark.slow
@pytest.mark.parametrize("orders", ["mute", "mute unmute"])
@pytest.mark.parametrize("leads", [True, False], ids=["and leads at once", "and leads only later"])
def test_a_missed_mute_is_not_replayed_by_a_gateway_that_restarts_unnoticed(
    archive: Archive, monkeypatch: pytest.MonkeyPatch, orders: str, leads: bool
) -> None:
    async def story() -> set[str]:
        room, inner, outer = live_room(), free_access(), free_access()
        room.deaf_nodes = {4}
        async with proxy({"aspen": inner.url}, outer, lab_opens_at=None):
            async with room.serving(inner):
                await opening(client := Client(outer.url))
                await say(room, "701")
                await client.request("POST", *CURRENT, "mute")
                for name in ("_TELL_EVERY_S", "_TELL_AGAIN_S"):
                    monkeypatch.setattr(liaison, name, 3600)
                await say(room, "702")
                for order in orders.split()[1:]:
                    await asyncio.sleep(1)
                    await client.request("POST", *CURRENT, order)
            room.restart()
            room.recent.opened_at = room.now if leads else None
            async with room.serving(inner):
                listening = asyncio.create_task(replayed(client, "702"))
                await asyncio.sleep(0.3)
                room.recent.open(room.now)
                room.store()
                return await listening

    archive.is_up = False
    assert asyncio.run(story()) == {"701"}


@pytest.mark.slow
def test_what_another_gateway_saves_after_a_confirmed_close_is_not_served_though_none_answers_again(
    archive: Archive,
) -> None:
    async def story() -> None:
        async with meeting_behind_a_cable(room := live_room()) as (client, link):
            (far := live_room()).restart()
            far.learn(room.ledger.live)
            assert (await client.request("POST", *CURRENT, "close"))["confirmed"]
            link.cut()
            after = await say(far, "702")
            await until(lambda: not archive.stored.live)
            assert all(Verdicts(archive.stored).of(it.stream, it.captured_at) for it in after)

    asyncio.run(story())


@pytest.mark.slow
def test_what_is_saved_while_a_mute_is_on_its_way_is_erased_however_short_that_is(
    archive: Archive, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("micmesh.proxy.routing.gateways.ANSWER_WITHIN_S", 30)

    async def story() -> None:
        async with meeting_behind_a_cable(room := live_room()) as (client, link):
            link.freeze()
            muting = asyncio.create_task(client.request("POST", *CURRENT, "mute"))
            while (await client.request("GET", "meetings"))["meetings"][0]["state"] != "muted":
                await asyncio.sleep(0.01)
            after = await say(room, "702")
            link.mend()
            await muting
            await client.request("POST", *CURRENT, "unmute")
            await until(lambda: archive.erases(after[-1]))

    asyncio.run(story())


def test_a_mute_is_confirmed_through_the_standby_when_the_leader_does_not_answer() -> None:
    async def story() -> None:
        standby, inner, spare, outer = live_room(), free_access(), free_access(), free_access()
        standby.recent.opened_at = None
        async with standby.serving(spare), proxy({"aspen": f"{inner.url},{spare.url}"}, outer, lab_opens_at=None):
            async with live_room().serving(inner):
                await opening(client := Client(outer.url))
            answer = await client.request("POST", *CURRENT, "mute")
            assert answer["confirmed"] and answer["nodes"] == 6 and standby.listening.state.stop

    asyncio.run(story())


@pytest.mark.slow
@blindly
def test_an_unmute_is_not_confirmed_while_only_a_standby_that_waits_has_it(archive: Archive) -> None:
    async def story() -> None:
        standby, inner, spare, outer = live_room(), free_access(), free_access(), free_access()
        standby.orders.term = 0
        async with standby.serving(spare), proxy({"aspen": f"{inner.url},{spare.url}"}, outer, lab_opens_at=None):
            async with live_room().serving(inner):
                await opening(client := Client(outer.url))
            await client.request("POST", *CURRENT, "mute")
            await unheard_order(client, "unmute")
            assert standby.listening.state.stop is None and not (await client.request("GET", *CURRENT))["confirmed"]

    asyncio.run(story())


@blindly
def test_a_mute_that_reaches_no_gateway_is_left_in_the_archive_and_so_is_the_unmute(archive: Archive) -> None:
    async def story() -> None:
        async with meeting_behind_a_cable(room := live_room()) as (client, link):
            link.cut()
            union = archive.memory.open("aspen", orders=room.ledger)
            for order in ("mute", "unmute"):
                await unheard_order(client, order)
                while (room.listening.state.stop is None) == (order == "mute"):
                    await asyncio.gather(union.look(), asyncio.sleep(0.01))
                    room.learn()
            assert not room.listening._may_order(time.time() + 3), "only a proxy switches a node on"

    asyncio.run(asyncio.wait_for(story(), 60))


def test_a_gateway_that_has_lost_its_roster_confirms_no_mute() -> None:
    async def story() -> None:
        async with venue(room := live_room(), lab_opens_at=None) as access:
            await opening(client := Client(access.url))
            with patch.object(type(room.listening), "members", ()):
                assert not (await client.request("POST", *CURRENT, "mute"))["confirmed"]

    asyncio.run(story())


@pytest.mark.parametrize(("age_s", "is_fresh"), [(0, True), (20, False)])
def test_an_order_to_listen_that_was_held_up_on_its_way_switches_no_node_on(age_s: float, is_fresh: bool) -> None:
    (staff := ScriptedStaff(room := ScriptedRoom())).is_connected = False
    listen = staff.open()
    room.take(Telling(Peer(staff.ledger).offer()[0]))
    room.learn(listen)
    room.take(Telling(Peer(staff.ledger).offer()[0], listen.label, room.now - age_s))
    assert room.listening._may_order(room.now) == is_fresh


def test_a_stop_that_comes_after_its_end_hides_nothing_that_was_said_since() -> None:
    staff = ScriptedStaff(room := ScriptedRoom())
    staff.open()
    staff.is_connected = False
    stop = staff.mute()
    room.now += 10
    staff.unmute()
    room.now += 1
    room.begin(stream := room.id_for(702))
    room.advance(8)
    room.learn(stop)
    staff.is_connected = True
    staff.tell()
    frames = [it for _, it in room.recent.since(0) if isinstance(it, Frame)]
    assert len(frames) == 8 and not any(room.orders.verdicts.of(stream, it.captured_at) for it in frames)


@pytest.mark.parametrize("since", ["closed", "left open"])
def test_an_open_meeting_in_a_folder_switches_no_node_on_until_the_archive_has_vouched_for_it(
    archive: Archive, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, since: str
) -> None:
    async def story() -> None:
        async with venue(room := live_room(), state=tmp_path, lab_opens_at=None) as access:
            id = (await opening(Client(access.url)))["id"]
            await until_written()
            backup = (path := tmp_path / "orders/aspen.sqlite").read_bytes()
            if since == "closed":
                await Client(access.url).request("POST", *CURRENT, "close")
                await until(lambda: archive.stored.meeting(id).closes)
        path.write_bytes(backup)
        room.restart(forgets=True)
        archive.is_up = False
        async with venue(room, state=tmp_path, lab_opens_at=None):
            await until(lambda: room.listening.state.label)
            await asyncio.sleep(0.3)
            assert not room.listening._may_order(time.time())
            archive.is_up = True
            await until(lambda: room.listening._may_order(time.time()))
            assert (room.listening.state.stop is None) == (since == "left open")

    monkeypatch.setattr(liaison, "_CHECK_WITHIN_S", 3600)
    asyncio.run(story())


@pytest.mark.parametrize("gateway", ["does not lead yet", "takes no orders"])
def test_no_client_is_held_in_a_room_that_has_had_no_meeting(monkeypatch: pytest.MonkeyPatch, gateway: str) -> None:
    async def story() -> None:
        room = live_room()
        if gateway == "does not lead yet":
            room.recent.opened_at = None
        else:
            monkeypatch.setattr(room.ledger, "merge", lambda _: None)
        async with venue(room, lab_opens_at=None) as access, aiohttp.ClientSession(access.url) as session:
            assert await Client(access.url).request("GET", "rooms", "aspen", "status")
            await (await session.ws_connect("/v1/rooms/aspen/live")).close()

    asyncio.run(story())


@pytest.mark.slow
def test_the_close_that_an_old_folder_remembers_hides_and_erases_no_later_meeting(
    archive: Archive, tmp_path: Path
) -> None:
    async def story() -> set[str]:
        room, saved = live_room(), dict[Path, bytes]()
        async with venue(room, state=tmp_path, lab_opens_at=None) as access:
            for stream in ("701", "702"):
                await opening(client := Client(access.url))
                await say(room, stream)
                await client.request("POST", *CURRENT, "close")
                await until_written()
                saved = saved or {path: path.read_bytes() for path in tmp_path.glob("orders/*")}
        for path, backup in saved.items():
            path.write_bytes(backup)
        async with venue(room, state=tmp_path, lab_opens_at=None) as access:
            await asyncio.sleep(1.5)
            assert not archive.erasures
            return await replayed(Client(access.url), "702")

    assert asyncio.run(story()) == {"701", "702"}


def test_sound_that_was_in_doubt_and_is_kept_is_not_withheld_by_the_standby(archive: Archive) -> None:
    def is_withheld(room: ScriptedRoom) -> bool:
        return any(room.orders.verdicts.of(it.stream, it.captured_at) for it in said)

    async def story() -> None:
        leader, standby, (inner, spare, outer) = live_room(), live_room(), [free_access() for _ in range(3)]
        standby.orders = Orders(standby.ledger, standby.listening._link, standby.orders._time)
        standby.recent.opened_at, leader.archive = None, archive.memory
        leader.restart()
        async with leader.serving(inner), standby.serving(spare), proxy({"aspen": f"{inner.url},{spare.url}"}, outer):
            await until(lambda: leader.ledger.live)
            said.extend(await say(leader, "701"))
            span = said[0].captured_at, leader.now
            leader.learn(Withhold(leader.ledger.live.meeting, take_of(said[0].stream), (span,), "clock"))
            await until(lambda: is_withheld(standby))
            while not (await Client(outer.url).request("GET", *CURRENT))["doubts"]:
                await asyncio.sleep(0.02)
            await Client(outer.url).request("POST", *CURRENT, "settle", body={"erase": False})
            assert not is_withheld(leader) and not is_withheld(standby)

    said: list[Frame] = []
    asyncio.run(story())


def test_a_rooms_status_is_not_well_while_a_node_has_not_confirmed_a_mute() -> None:
    async def story() -> None:
        (room := live_room()).deaf_nodes = {4}
        async with venue(room) as access:
            await (client := Client(access.url)).request("POST", "rooms", "aspen", "meetings", "current", "mute")
            while "mute_unconfirmed" not in (await client.status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)
            room.deaf_nodes = set()
            while "mute_unconfirmed" in (await client.status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)

    asyncio.run(asyncio.wait_for(story(), 30))


def test_a_rooms_status_has_what_only_the_proxy_knows() -> None:
    async def story() -> None:
        inner, outer = free_access(), free_access()
        async with live_room().serving(inner), proxy({"aspen": f"{inner.url},http://127.0.0.1:1"}, outer):
            while "standby_down" not in (await Client(outer.url).status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)

    asyncio.run(asyncio.wait_for(story(), 30))
