"""Two proxies serve one room. Clients and pages move on by themselves, and no repeated order acts twice."""

import asyncio
import io
import socket
import time
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from micmesh import vital
from micmesh.client import Client
from micmesh.client.failover import parse_urls
from micmesh.common import InputError
from micmesh.proxy.captions.attendee_process import AttendeeProcess
from micmesh.proxy.server import Venue
from micmesh.web.server import http_protocol
from tests.cable import cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, until_connected
from tests.ports import listening, reserved_port
from tests.proxy.chromium import browser, needs_chromium, until
from tests.proxy.knowledge import with_an_archive
from tests.proxy.losing_a_proxy import lose_a_proxy
from tests.proxy.recognisers import script_captions
from tests.proxy.test_pages_under_faults import LINES, SHOWN, STATE, talk
from tests.proxy.two_proxies import SecondProxy
from tests.proxy.virtual_venue import VirtualVenue
from tests.trust.test_fleet_page import Site

SECRET = "the secret of a venue with two proxies"
ROOM = "rooms", "aspen"
LATEST = *ROOM, "meetings", "latest"
AT = "import('/page/failover.js').then((it) => it.currentProxy().origin)"


@asynccontextmanager
async def two_proxies():
    """Each has a cable in `front` of it, another for its attendees, and one `behind` it."""
    room, inner = ScriptedRoom(now=time.time()).on_the_wall_clock(), free_access(SECRET)
    room.begin("1")
    doors, halls = [free_access(SECRET), free_access(SECRET)], [reserved_port(), reserved_port()]
    async with AsyncExitStack() as stack:
        await stack.enter_async_context(room.serving(inner))
        await stack.enter_async_context(vital.alongside(talk(room)))
        ports = [*(it.port for it in doors), *halls, inner.port, inner.port]
        cables = [await stack.enter_async_context(cable(it)) for it in ports]
        front, wifi, behind = cables[:2], cables[2:4], cables[4:]
        patch = stack.enter_context(pytest.MonkeyPatch.context())
        patch.setattr(Venue, "attendee_origins", lambda *_: [it.url for it in wifi])
        urls = [it.url for it in front]
        for door, hall, line in zip(doors, halls, behind, strict=True):
            settings = {"origins": urls, "attendee_port": hall, "lab_opens_at": 1.0 if door is doors[0] else None}
            await stack.enter_async_context(proxy({"aspen": line.url}, door, **settings))
        while not (await Client(urls[1], SECRET).request("GET", "rooms"))["meetings"].get("aspen", {}).get("talkers"):
            await asyncio.sleep(0.05)
        yield SimpleNamespace(
            room=room, front=front, wifi=wifi, behind=behind, urls=urls, owner=Client(urls, SECRET), halls=halls
        )


async def send(url, key, method, *path, body=None, try_number=2):
    headers = {"Authorization": f"Bearer {SECRET}", "Idempotency-Key": key, "Micmesh-Try": str(try_number)}
    async with aiohttp.request(method, "/".join([url, "v1", *path]), json=body, headers=headers) as answer:
        return answer.status, await answer.json()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["cut", "freeze"])
def test_a_listener_misses_no_frame_and_a_mute_works_when_their_proxy_is_lost(fault):
    async def story():
        async with two_proxies() as site, aclosing(Client(site.urls, SECRET).frames("aspen", from_start=True)) as live:
            await site.owner.rooms()
            frames = [await anext(live)]
            getattr(site.front[0], fault)()
            lost_at = time.time()
            while frames[-1].captured_at < lost_at + 0.5:
                frames.append(await anext(live))
            assert [it.seq for it in frames] == [*range(len(frames))]
            assert (await site.owner.request("POST", *LATEST, "mute"))["state"] == "muted"

    asyncio.run(story())


@pytest.mark.slow
def test_a_name_with_two_addresses_leads_to_the_one_that_answers(monkeypatch):
    async def story():
        async with two_proxies() as site:
            with socket.create_server(("127.0.0.2", site.front[1].port)):  # it accepts, and says nothing
                assert await Client(f"http://venue.test:{site.front[1].port}", SECRET).rooms() == ["aspen"]

    def look_up(name, *rest, real=socket.getaddrinfo, **named):
        addresses = ("127.0.0.2", "127.0.0.1") if name == "venue.test" else (name,)
        return [it for address in addresses for it in real(address, *rest, **named)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    asyncio.run(story())


@pytest.mark.slow
def test_a_mute_goes_round_a_proxy_that_cannot_reach_the_gateway():
    async def story():
        async with two_proxies() as site:
            site.behind[0].cut()
            assert (await site.owner.request("POST", *LATEST, "mute"))["state"] == "muted"
            assert site.room.ledger.live is None
            site.behind[1].cut()
            with pytest.raises(InputError, match="gateway of room 'aspen' does not answer"):
                await site.owner.request("POST", *LATEST, "close")

    asyncio.run(story())


@pytest.mark.slow
def test_an_unmute_that_a_hung_proxy_reads_at_last_does_not_undo_a_later_mute():
    async def story():
        async with two_proxies() as site:
            await site.owner.request("POST", *LATEST, "mute")
            site.behind[0].freeze()
            await asyncio.sleep(1)  # as a client waits
            assert (await send(site.urls[1], "k", "POST", *LATEST, "unmute"))[1]["state"] == "open"
            await Client(site.urls[1], SECRET).request("POST", *LATEST, "mute")
            await asyncio.sleep(1)  # so the first proxy has given its gateway up
            assert (await send(site.urls[0], "k", "POST", *LATEST, "unmute", try_number=1))[0] == 503
            site.behind[0].mend()
            assert (await send(site.urls[0], "k", "POST", *LATEST, "unmute", try_number=1))[1]["state"] == "muted"
            assert len(site.room.ledger.ranked) == 2

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_each_kind_of_order_acts_once_though_both_proxies_get_it():
    async def story():
        async with two_proxies() as site:

            async def twice(method, *path, body=None, between=None):
                first = await send(site.urls[0], "k", method, *path, body=body, try_number=1)
                await (between or asyncio.sleep(0))
                second = await send(site.urls[1], "k", method, *path, body=body)
                assert first[0] == second[0], second
                return first[1], second[1]

            owner, talker = site.owner, (*LATEST, "talkers", "1")
            renaming = owner.request("PATCH", *talker, body={"name": "Grace"})
            _, meeting = await twice("PATCH", *talker, body={"name": "Ada"}, between=renaming)
            assert meeting["talkers"]["1"]["name"] == "Grace"
            first, second = await twice("POST", *LATEST, "invitation")
            assert first["code"] == second["code"]
            first, second = await twice("POST", "tokens", body={"who": "Ada", "role": "staff"})
            assert first["id"] == second["id"]
            await twice("DELETE", *talker)
            assert [type(it).__name__ for it in site.room.ledger.meeting(meeting["id"]).orders] == ["Listen", "Forget"]

            opening = {"title": "Board", "retention_days": 1}
            opened_twice = twice("POST", *ROOM, "meetings", body=opening)
            _, closed = await twice("POST", *ROOM, "meetings", "current", "close", between=opened_twice)
            assert closed["id"] == meeting["id"]
            assert [it["state"] for it in (await owner.request("GET", "meetings"))["meetings"]] == ["open", "closed"]
            await twice("DELETE", *ROOM, "meetings", meeting["id"])

            await send(site.urls[0], "k", "POST", *LATEST, "mute")
            await owner.request("POST", *LATEST, "unmute")
            assert (await send(site.urls[1], "k", "POST", *LATEST, "mute"))[0] == 409
            assert site.room.ledger.live is not None

    asyncio.run(story())


def test_two_proxies_that_cannot_hear_each_other_open_one_meeting_for_one_request(tmp_path):
    async def story():
        await venue.start_the_proxy()
        async with SecondProxy(venue) as second:
            second.cut_off()
            codes = {it.orders.open("Board", 1, 3600, key="k").code for it in (second, venue)}
            await asyncio.sleep(5)
            second.reconnect()
            await asyncio.sleep(15)
            for it in (venue, second):
                assert [(one.title, one.state, {one.code}) for one in it.orders] == [("Board", "open", codes)]

    (venue := VirtualVenue(tmp_path)).play(story)


@pytest.mark.slow
def test_an_approval_that_comes_again_does_not_undo_a_revocation(tmp_path):
    async def story():
        site, door = Site(tmp_path), free_access()
        async with site.gateway("aspen") as url, proxy({"aspen": url}, door), vital.alongside(site.node("lectern")):
            while not (waiting := (await Client(door.url).request("GET", *ROOM, "fleet"))["waiting"]):
                await asyncio.sleep(0.05)
            outcomes = []
            for _ in range(2):
                outcomes.append(await send(door.url, "a", "POST", *ROOM, "fleet", body={"nodes": waiting}))
                outcomes.append(await send(door.url, "b", "DELETE", *ROOM, "fleet", waiting[0]["fingerprint"]))
            assert [(status, len(it["members"])) for status, it in outcomes] == [(200, 1), *[(200, 0)] * 3]

    asyncio.run(story())


def test_a_download_that_is_cut_short_begins_again_at_the_other_proxy():
    async def export(request):
        if answered:
            return web.Response(body=b"whole")
        answered.append(response := web.StreamResponse(headers={"Content-Length": "99"}))
        await response.prepare(request)
        await response.write(b"the first half")
        while not file.tell():
            await asyncio.sleep(0.01)
        request.transport.abort()
        return response

    async def story():
        async with (
            http_protocol([web.get("/v1/export", export)], free_access()) as protocol,
            listening(protocol, free_access()) as first,
            listening(protocol, free_access()) as second,
        ):
            await Client([first, second]).download(file, "export")

    answered, file = [], io.BytesIO()
    asyncio.run(story())
    assert file.getvalue() == b"whole"


def test_addresses_are_taken_as_people_type_them():
    assert [*map(str, parse_urls(" alder:8700, https://birch ,"))] == ["https://alder:8700", "https://birch"]
    with pytest.raises(InputError, match="not an address"):
        parse_urls("")
    with pytest.raises(InputError, match=r"cannot reach micmesh at \S+ or "):
        asyncio.run(Client([free_access().url, free_access().url]).rooms())
    venue = Venue({}, None, (), attendee_port=8710, origins=["http://alder:8700", "http://alder:8702"])
    assert venue.attendee_origins(8700) == ["http://alder:8710", "http://alder:8712"]


def test_only_the_venues_own_pages_may_read_a_proxys_answers():
    async def story():
        async with two_proxies() as site:
            for origin, allowed in ((site.urls[0], site.urls[0]), ("http://stranger.test", None)):
                for method in ("OPTIONS", "GET"):
                    async with aiohttp.request(method, f"{site.urls[1]}/v1/rooms", headers={"Origin": origin}) as it:
                        assert it.headers.get("Access-Control-Allow-Origin") == allowed
                        assert method == "OPTIONS" or it.status == 401

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@pytest.mark.parametrize("fault", ["cut", "freeze"])
@with_an_archive
def test_open_pages_move_on_to_the_other_proxy(fault, monkeypatch):
    async def story():
        async with two_proxies() as site, browser() as page:
            code, phone = (
                (await site.owner.request("GET", *LATEST, "invitation"))["code"],
                await page.context.new_page(),
            )
            await phone.goto(f"{site.wifi[0].url}/captions#room=aspen&token={code}")
            await page.goto(f"{site.urls[0]}/#token={SECRET}")
            await until(page, f"{STATE} === 'Listening'")
            await until(phone, f"{LINES}.length")
            script_captions(monkeypatch, [("1", "from the second", True)])
            getattr(site.wifi[0], fault)()
            lost_at_s = time.monotonic()
            await until(phone, f"{LINES}.includes('from the second')")
            print(f"captions after {time.monotonic() - lost_at_s:.1f} s")
            getattr(site.front[0], fault)()
            lost_at_s = time.monotonic()
            await page.get_by_role("button", name="Mute", exact=True).click()
            await until(page, f"{STATE} === 'Muted'")
            print(f"muted after {time.monotonic() - lost_at_s:.1f} s")

    script_captions(monkeypatch, [("1", "from the first", True)])
    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_page_takes_each_frame_once_and_misses_none_when_a_proxy_freezes():
    reading = """import('/page/api.js').then(({ followFrames }) => {
      window.seqs = [];
      followFrames('rooms/aspen/live', (frame) => seqs.push(frame.seq), () => false);  // so it never notices
    })"""

    async def story():
        async with two_proxies() as site, browser() as page:
            await page.goto(f"{site.urls[0]}/meetings#token={SECRET}")
            await page.evaluate(reading)
            await until_connected(site.room, clients=2)
            await until(page, "seqs.length > 20")
            site.front[0].freeze()
            await until(page, f"seqs.length > {await page.evaluate('seqs.length') + 20}")
            seqs = await page.evaluate("seqs")
            assert seqs == [*range(seqs[0], seqs[0] + len(seqs))]

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@pytest.mark.parametrize("fault", ["is cut off", "hangs"])
@with_an_archive
def test_open_pages_leave_a_proxy_that_answers_and_has_nothing_to_give(fault, monkeypatch):
    async def story():
        async with two_proxies() as site, browser() as page:
            code = (await site.owner.request("GET", *LATEST, "invitation"))["code"]
            readers = [await page.context.new_page() for _ in range(2)]
            for reader, path in zip(readers, ("captions", "screen"), strict=True):
                await reader.goto(f"{site.wifi[0].url}/{path}#room=aspen&token={code}")
                await until(reader, f"{SHOWN}.includes('from the first')")
            await page.goto(f"{site.urls[0]}/#token={SECRET}")
            await until(page, f"{STATE} === 'Listening'")

            def publish(it, *rooms, honest=AttendeeProcess.publish, **options):
                if it._listener.getsockname()[1] != site.halls[0]:
                    honest(it, *rooms, **options)

            site.behind[0].cut() if fault == "is cut off" else monkeypatch.setattr(AttendeeProcess, "publish", publish)
            script_captions(monkeypatch, [("1", "from the second", True)])
            for reader in readers:
                await until(reader, f"{AT}.then((it) => it === {site.wifi[1].url!r})")
                await until(reader, f"{SHOWN}.includes('from the second')")
            if fault == "is cut off":
                await until(page, f"{AT}.then((it) => it === {site.urls[1]!r})")
                await until(page, f"{STATE} === 'Listening'")

    script_captions(monkeypatch, [("1", "from the first", True)])
    monkeypatch.setattr("micmesh.proxy.captions.attendee_process._STUCK_S", 1000)  # a hung proxy kills no child
    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_screen_whose_feed_comes_stays_though_its_pings_are_slow(monkeypatch):
    slow_pings = """const real = fetch, now = Date.now(); window.pinged = [];
      Date.now = () => now; // so that a busy machine cannot make the feed seem quiet
      window.fetch = async (url, options) => {
        pinged.push(new URL(url, location).origin);
        await new Promise((it) => setTimeout(it, 1500));
        return real(url, options);
      };"""

    async def story():
        async with two_proxies() as site, browser() as page:
            code = (await site.owner.request("GET", *LATEST, "invitation"))["code"]
            await page.goto(f"{site.wifi[0].url}/screen#room=aspen&token={code}")
            await until(page, f"{SHOWN}.includes('words')")
            await page.evaluate(f"() => {{ {slow_pings} }}")
            assert len({*await until(page, "pinged.length > 2 && pinged")}) == 1

    script_captions(monkeypatch, [("1", "words", True)] * 999, 0.2)
    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.whole_room
def test_a_lab_of_real_processes_loses_nothing_when_a_proxy_freezes_and_is_killed_and_wiped(tmp_path):
    assert lose_a_proxy(tmp_path, freezes=True).keys() == {"clients", "order", "mute", "rtp", "ogg", "captions"}


@pytest.mark.parametrize("typed", ["oak:8700,8702", "oak elm", "oak;elm", "https://oak/ https://elm/"])
def test_a_list_whose_second_proxy_would_never_be_reached_is_refused_at_once(typed):
    with pytest.raises(InputError):
        parse_urls(typed)
