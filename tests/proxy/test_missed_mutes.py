"""Sound from after an order to mute or close is served to nobody, and is erased, whichever gateway recorded it."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import patch

import aiohttp
import msgspec
import pytest

from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import End, Frame
from micmesh.protocol.messages import ListeningState
from micmesh.proxy import reconciler
from micmesh.proxy.erasures import Doubt, Erasure
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.meetings import Meetings
from tests.cable import Cable, cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, venue
from tests.proxy.test_meetings import CURRENT, MEETINGS, Archive, archive, opening, until

__all__ = ["archive"]


async def say(room: ScriptedRoom, stream: str) -> None:
    """The gateway publishes and saves half a second from now on, whatever it has been told."""
    room.now = max(room.now, time.time()) + 0.2
    room.begin(stream)
    room.advance(8)
    room.end(stream)
    room.store()
    await until(lambda: time.time() > room.now)


async def replayed(client: Client, last: str) -> set[str]:
    """The streams of which history has sound, up to the end of that one."""
    streams = set()
    async with asyncio.timeout(30):
        async for event in client.events("aspen", from_start=True):
            if isinstance(event, Frame):
                streams.add(event.stream)
            elif isinstance(event, End) and event.stream == last:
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


@pytest.mark.parametrize("orders", ["mute", "close", "mute unmute"])
def test_a_missed_mute_is_not_replayed_when_the_gateway_is_back(archive: Archive, orders: str) -> None:
    async def story() -> set[str]:
        async with meeting_behind_a_cable(room := ScriptedRoom(now=time.time())) as (client, link):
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


def test_a_missed_mute_that_has_been_erased_is_not_replayed_by_a_gateway_that_reaches_no_archive(
    archive: Archive,
) -> None:
    async def story() -> set[str]:
        async with meeting_behind_a_cable(room := ScriptedRoom(now=time.time())) as (client, link):
            link.cut()
            await unheard_order(client, "mute")
            await say(room, "702")
            await unheard_order(client, "unmute")
            while (await client.request("GET", *CURRENT))["erasing"]:
                await asyncio.sleep(0.01)
            link.mend()
            return await replayed(client, "702")

    assert asyncio.run(story()) == {"701"} and archive.entombed


def test_a_missed_mute_that_has_been_erased_is_not_replayed_by_the_other_gateway_when_that_is_followed(
    archive: Archive, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> set[str]:
        near, far = ScriptedRoom(now=time.time()), ScriptedRoom(now=time.time())
        near.deaf_nodes, (inner, other, outer) = {4}, [free_access() for _ in range(3)]
        async with near.serving(inner), proxy({"aspen": f"{inner.url},{other.url}"}, outer, lab_opens_at=None):
            await opening(client := Client(outer.url))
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
    monkeypatch.setattr("micmesh.proxy.meetings._PROMPT_S", 0)
    assert asyncio.run(story()) == {"701"} and archive.entombed


@pytest.mark.parametrize("orders", ["mute", "mute unmute"])
@pytest.mark.parametrize("leads", [True, False], ids=["and leads at once", "and leads only later"])
def test_a_missed_mute_is_not_replayed_by_a_gateway_that_restarts_unnoticed(
    archive: Archive, monkeypatch: pytest.MonkeyPatch, orders: str, leads: bool
) -> None:
    async def story() -> set[str]:
        room, inner, outer = ScriptedRoom(now=time.time()), free_access(), free_access()
        room.deaf_nodes = {4}
        async with proxy({"aspen": inner.url}, outer, lab_opens_at=None):
            async with room.serving(inner):
                await opening(client := Client(outer.url))
                await say(room, "701")
                await client.request("POST", *CURRENT, "mute")
                for name in ("_TELL_EVERY_S", "_TELL_AGAIN_S"):
                    monkeypatch.setattr(reconciler, name, 3600)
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


def test_what_a_gateway_saves_after_a_confirmed_close_is_erased_though_none_answers_again(
    archive: Archive, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        room = ScriptedRoom(now=time.time())
        monkeypatch.setattr(Servers, "summary", lambda *_: asyncio.sleep(0, room.pages[-1].summary))
        async with meeting_behind_a_cable(room) as (client, link):
            closed = await client.request("POST", *CURRENT, "close")
            assert closed["confirmed"]
            link.cut()
            await say(room, "702")
            frames = [it for it in room.history if isinstance(it, Frame)]
            await until(lambda: any(it.covers(frames[-1]) for it in archive.entombed))
            erased = [frame for frame in frames if any(it.covers(frame) for it in archive.entombed)]
            assert erased == frames[8:]
            assert not (await client.request("GET", *MEETINGS, closed["id"]))["confirmed"]

    asyncio.run(story())


def test_what_is_saved_while_a_mute_is_on_its_way_is_erased_however_short_that_is(
    archive: Archive, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("micmesh.proxy.meetings._PROMPT_S", 3600)
    monkeypatch.setattr("micmesh.proxy.gateways._ANSWER_WITHIN", aiohttp.ClientTimeout(total=30))

    async def story() -> None:
        async with meeting_behind_a_cable(room := ScriptedRoom(now=time.time())) as (client, link):
            link.freeze()
            muting = asyncio.create_task(client.request("POST", *CURRENT, "mute"))
            while (await client.request("GET", *CURRENT))["state"] != "muted":
                await asyncio.sleep(0.01)
            await say(room, "702")
            link.mend()
            await muting
            await client.request("POST", *CURRENT, "unmute")
            last = [it for it in room.history if isinstance(it, Frame)][-1]
            await until(lambda: any(it.covers(last) for it in archive.entombed))

    asyncio.run(story())


def test_a_mute_is_confirmed_through_the_standby_when_the_leader_does_not_answer() -> None:
    async def story() -> None:
        standby, inner, spare, outer = ScriptedRoom(), free_access(), free_access(), free_access()
        standby.recent.opened_at = None
        async with standby.serving(spare), proxy({"aspen": f"{inner.url},{spare.url}"}, outer, lab_opens_at=None):
            async with ScriptedRoom().serving(inner):
                await opening(client := Client(outer.url))
            answer = await client.request("POST", *CURRENT, "mute")
            assert answer["confirmed"] and answer["nodes"] == 6 and standby.listening.state.stop

    asyncio.run(story())


def test_a_mute_that_reaches_no_gateway_is_left_in_the_archive_until_the_unmute(archive: Archive) -> None:
    async def story() -> None:
        async with meeting_behind_a_cable(room := ScriptedRoom(now=time.time())) as (client, link):
            link.cut()
            await unheard_order(client, "mute")
            union = archive.memory.open("aspen")
            while not union.rules.stop.state:
                await asyncio.gather(union.look(), asyncio.sleep(0.01))
            room.listening.learn_of(union.rules.stop.state, time.time())
            assert room.listening.state.stop
            await unheard_order(client, "unmute")
            while union.rules.stop.state:
                await asyncio.gather(union.look(), asyncio.sleep(0.01))

    asyncio.run(asyncio.wait_for(story(), 60))


def test_a_gateway_that_has_lost_its_roster_confirms_no_mute() -> None:
    async def story() -> None:
        async with venue(room := ScriptedRoom(), lab_opens_at=None) as access:
            await opening(client := Client(access.url))
            with patch.object(type(room.listening), "members", ()):
                assert not (await client.request("POST", *CURRENT, "mute"))["confirmed"]

    asyncio.run(story())


@pytest.mark.parametrize(("age_s", "is_fresh"), [(0, True), (20, False)])
def test_an_order_to_listen_that_was_held_up_on_its_way_switches_no_node_on(age_s: float, is_fresh: bool) -> None:
    async def story() -> None:
        async with room.serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            order = {"revision": 1, "meeting": "m", "start": now - 30}
            await session.put(f"/v1/rooms/aspen/listening?sent_at={now - age_s}", json=order, raise_for_status=True)

    room, now = ScriptedRoom(), time.time()
    room.clock = lambda: now
    asyncio.run(story())
    assert room.listening._may_order(now) == is_fresh


@pytest.mark.parametrize("how", ["overheard", "held up on its way"])
def test_a_stop_that_comes_after_its_end_hides_nothing_that_was_said_since(how: str) -> None:
    async def story() -> int:
        room, path = ScriptedRoom(now=time.time()), "/v1/rooms/aspen/listening"
        stop = ListeningState(2, "m", room.now - 30, room.now - 20)
        async with room.serving(access := free_access()), aiohttp.ClientSession(access.url) as session:
            await say(room, "702")
            if how == "overheard":
                room.listening.set(stop, time.time(), is_hearsay=True)
            else:
                await session.put(f"{path}?sent_at={stop.stop}", data=msgspec.json.encode(stop), raise_for_status=True)
            await session.put(path, json={"revision": 3, "meeting": "m", "start": room.now - 10}, raise_for_status=True)
        return sum(isinstance(event, Frame) for _, event in room.recent.since(0))

    assert asyncio.run(story()) == 8


@pytest.mark.parametrize("since", ["closed", "left open"])
def test_an_open_meeting_in_a_folder_switches_no_node_on_until_the_archive_has_vouched_for_it(
    archive: Archive, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, since: str
) -> None:
    async def story() -> None:
        async with venue(room := ScriptedRoom(), state=tmp_path, lab_opens_at=None) as access:
            path = tmp_path / "meetings" / f"{(await opening(Client(access.url)))['id']}.json"
            backup = path.read_bytes()
            if since == "closed":
                await Client(access.url).request("POST", *CURRENT, "close")
                while not any(it.closed_at for it in await archive.register("aspen")):
                    await asyncio.sleep(0.01)
        path.write_bytes(backup)
        room.restart()
        archive.is_up = False
        async with venue(room, state=tmp_path, lab_opens_at=None):
            await until(lambda: room.listening.state.revision)
            await asyncio.sleep(0.3)
            assert not room.listening._may_order(time.time())
            archive.is_up = True
            await until(lambda: room.listening._may_order(time.time()))
            assert (room.listening.state.stop is None) == (since == "left open")

    monkeypatch.setattr(reconciler, "_CHECK_WITHIN_S", 3600)
    asyncio.run(story())


@pytest.mark.parametrize("gateway", ["does not lead yet", "takes no orders"])
def test_no_client_is_held_in_a_room_that_has_had_no_meeting(monkeypatch: pytest.MonkeyPatch, gateway: str) -> None:
    async def story() -> None:
        room = ScriptedRoom()
        if gateway == "does not lead yet":
            room.recent.opened_at = None
        else:
            monkeypatch.setattr(room.listening, "set", lambda *_, **__: None)
        async with venue(room, lab_opens_at=None) as access, aiohttp.ClientSession(access.url) as session:
            assert await Client(access.url).request("GET", "rooms", "aspen", "status")
            await (await session.ws_connect("/v1/rooms/aspen/live")).close()

    asyncio.run(story())


def test_the_close_that_an_old_folder_remembers_hides_and_erases_no_later_meeting(
    archive: Archive, tmp_path: Path
) -> None:
    async def story() -> set[str]:
        room, saved = ScriptedRoom(now=time.time()), dict[Path, bytes]()
        async with venue(room, state=tmp_path, lab_opens_at=None) as access:
            for stream in ("701", "702"):
                await opening(client := Client(access.url))
                await say(room, stream)
                await client.request("POST", *CURRENT, "close")
                saved = saved or {path: path.read_bytes() for path in tmp_path.glob("meetings/*.json")}
        for path in tmp_path.glob("meetings/*.json"):
            path.write_bytes(saved[path]) if path in saved else path.unlink()
        revision = room.listening.state.revision
        async with venue(room, state=tmp_path, lab_opens_at=None) as access:
            await until(lambda: room.listening.state.revision > revision)
            await asyncio.sleep(0.5)
            later = [it for it in room.history if isinstance(it, Frame) and it.stream == "702"]
            assert not any(it.covers(frame) for it in archive.entombed for frame in later)
            return await replayed(Client(access.url), "702")

    assert asyncio.run(story()) == {"701", "702"}


def test_sound_that_was_in_doubt_and_is_kept_is_not_withheld_by_the_standby(archive: Archive, tmp_path: Path) -> None:
    async def story() -> None:
        leader, standby, (inner, spare, outer) = ScriptedRoom(), ScriptedRoom(), [free_access() for _ in range(3)]
        standby.recent.opened_at = None
        urls = {"aspen": f"{inner.url},{spare.url}"}
        async with leader.serving(inner), standby.serving(spare), proxy(urls, outer, state=tmp_path):
            await until(lambda: leader.recent.is_deleted("701", 10, 20) and standby.recent.is_deleted("701", 30, 40))
            await Client(outer.url).request("POST", *CURRENT, "settle", body={"erase": False})
            await until(lambda: not leader.recent.is_deleted("701", 10, 20))
            assert not standby.recent.is_deleted("701", 10, 20)

    meeting = (meetings := Meetings(tmp_path / "meetings")).open("aspen", "Board", None, None, at=1.0)
    meeting.doubts, meeting.untold = [Doubt(Erasure(10, 20), "may be another meeting's")], [Erasure(30, 40)]
    asyncio.run(meetings.save(meeting))
    asyncio.run(story())


def test_a_client_is_told_why_it_must_wait_for_a_gateway_that_hears_no_node_and_is_served_once_that_leads() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.recent.opened_at = None
        async with venue(room, lab_opens_at=None) as access, aiohttp.ClientSession(access.url) as session:
            await opening(client := Client(access.url))
            await client.request("POST", *CURRENT, "close")
            refusal = await session.get("/v1/rooms/aspen/live")
            assert refusal.status == 503 and "hear its nodes" in await refusal.text()
            room.recent.open(time.time())
            await (await session.ws_connect("/v1/rooms/aspen/live")).close()

    asyncio.run(story())


def test_a_rooms_status_is_not_well_while_a_node_has_not_confirmed_a_mute() -> None:
    async def story() -> None:
        (room := ScriptedRoom()).deaf_nodes = {4}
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
        async with ScriptedRoom().serving(inner), proxy({"aspen": f"{inner.url},http://127.0.0.1:1"}, outer):
            while "standby_down" not in (await Client(outer.url).status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)

    asyncio.run(asyncio.wait_for(story(), 30))
