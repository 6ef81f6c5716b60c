"""A client with one connection keeps it through a takeover, and gets each event once."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from random import Random
from typing import Any

import aiohttp
import pytest
from yarl import URL

from micmesh.client import Client
from micmesh.events import Event, Frame, Groups, Joined, SameTalker, Saved, from_message, to_message
from micmesh.gateway.api.term import TermApi
from micmesh.proxy.copier.splice import Splice
from micmesh.proxy.copier.websocket import PING, Cutter
from micmesh.proxy.meetings.liaison import Liaison
from micmesh.proxy.routing.dialler import Dialler
from tests.gateway.scripted_room import ScriptedRoom, free_access, live_room, proxy, tone, until_connected
from tests.proxy.test_lateness import FRAME, on_the_wire
from tests.proxy.test_meetings import until

LIVE = "/v1/rooms/aspen/live"
CURRENT = "rooms", "aspen", "meetings", "current"


class Pair:
    """A room's two gateways behind a proxy. One that is taken over stays as a frozen one would, unless it `dies`."""

    def __init__(self, stack: AsyncExitStack) -> None:
        self.room, self.outer = live_room(), free_access()
        self.places = [free_access(), free_access()]
        self._lives = [stack.push_async_exit(AsyncExitStack()) for _ in self.places]
        self._terms = [TermApi(lambda _: None, lambda _: None) for _ in self.places]
        self._leader = 0

    async def start(self) -> None:
        self._terms[0].announce(self.room.recent.term)
        await self._serve(self.room, 0)

    async def take_over(self, *, dies: bool, repeated: int = 0, missed: int = 0, stores: bool = True) -> None:
        """The leader's last frames are `missed` by its clients."""
        earlier, self._leader = self._leader, 1 - self._leader
        if dies:
            await self._lives[earlier].aclose()
        self.room.advance(missed)
        if stores:
            self.room.store()
        self.room.restart(repeated=repeated)
        await self._lives[self._leader].aclose()
        await self._serve(self.room, self._leader)
        self._terms[earlier].announce(0)
        self._terms[self._leader].announce(self.room.recent.term)

    async def add_a_standby(self) -> ScriptedRoom:
        """It has a room of its own, and so can be served before it takes over."""
        (standby := live_room()).restart()
        await self._serve(standby, 1)
        return standby

    async def _serve(self, room: ScriptedRoom, place: int) -> None:
        await self._lives[place].enter_async_context(room.serving(self.places[place], *self._terms[place].routes()))


@asynccontextmanager
async def pair() -> AsyncIterator[tuple[Pair, aiohttp.ClientSession]]:
    async with asyncio.timeout(120), AsyncExitStack() as stack:
        await (gateways := Pair(stack)).start()
        urls = ",".join(place.url for place in gateways.places)
        async with proxy({"aspen": urls}, gateways.outer), aiohttp.ClientSession(gateways.outer.url) as session:
            yield gateways, session


@pytest.fixture(autouse=True)
def _patient(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that a busy machine does not pass for a silent gateway."""
    monkeypatch.setattr("micmesh.proxy.routing.router.HOLD_S", 60)
    monkeypatch.setattr("micmesh.proxy.routing.dialler._CONNECT_WITHIN_S", 60)
    monkeypatch.setattr("micmesh.proxy.routing.gateways.ANSWER_WITHIN_S", 60)
    monkeypatch.setattr("micmesh.proxy.routing.term_line.ANSWER_WITHIN_S", 60)
    monkeypatch.setattr("micmesh.proxy.meetings.liaison.CUT_AFTER_S", 60)


async def read_until(socket: aiohttp.ClientWebSocketResponse, events: list[Event], holds: Callable[[], bool]) -> None:
    while not holds():
        message = await socket.receive()
        assert message.type in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY), "the client was cut off"
        events.append(from_message(message.data))


def noting_the_dials(monkeypatch: pytest.MonkeyPatch) -> list[Any]:
    """Returns a list that gains the dialler whenever one dials a leader."""

    async def noted(dialler: Dialler) -> object:
        diallers.append(dialler)
        return await try_the_leader(dialler)

    diallers, try_the_leader = list[Any](), Dialler._try_the_leader
    monkeypatch.setattr(Dialler, "_try_the_leader", noted)
    return diallers


def places(events: list[Event], kind: type[Frame | Saved]) -> dict[str, list[int]]:
    seqs = defaultdict[str, list[int]](list)
    for event in events:
        if isinstance(event, kind):
            seqs[event.stream].append(event.seq)
    return seqs


@pytest.mark.slow
@pytest.mark.parametrize("query", ["", "?since=now", "?from=", "?from=&since=0", "?signal=clear"])
def test_a_client_is_carried_through_three_takeovers(query: str) -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            room, events = gateways.room, list[Event]()
            socket = await session.ws_connect(LIVE + query)
            await until_connected(room)
            for talker in "12":
                room.begin(room.id_for(talker))
            for dies in True, False, True:
                room.advance(10)
                await read_until(socket, events, lambda: places(events, Frame) == places(room.history, Frame))
                await gateways.take_over(dies=dies, missed=3 * dies)
            room.advance(10)
            room.close()
            events += [from_message(message.data) async for message in socket]

        assert socket.close_code == aiohttp.WSCloseCode.OK
        assert places(events, Frame) == places(room.history, Frame)
        assert places(events, Saved) == ({} if "clear" in query else places(room.history, Saved))
        others = [event for event in events if not isinstance(event, Frame | Saved | Groups)]
        assert len(others) == len(set(others)) == 6 + 2 + ("now" in query)  # links, ends and `joined`
        epochs = [event.epoch for event in events if isinstance(event, Groups)]
        assert epochs == sorted(set(epochs))

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("query", ["", "?signal=clear"])
def test_a_fresh_client_is_not_sent_an_old_stream_that_the_next_gateway_rescues(query: str) -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            room, events = gateways.room, list[Event]()
            await Client(gateways.outer.url).request("GET", "rooms")
            room.archive_is_up = False
            room.begin(past := room.id_for(1))
            room.advance(20)
            room.end(past)
            room.archive_is_up, room.recovers = True, False
            await gateways.take_over(dies=True, stores=False)
            room.advance(300)
            room.begin(room.id_for(2))
            socket = await session.ws_connect(LIVE + query)
            await until_connected(room)
            room.advance(8)
            await read_until(socket, events, lambda: len(events) > 8)
            await gateways.take_over(dies=True)
            await until_connected(room)
            room.recovers = True
            room.advance(10)
            room.close()
            events += [from_message(message.data) async for message in socket]

        assert [*places(events, Frame).values()] == [[*range(8)], [*range(10)]]

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("repeated", [0, 2])
def test_plain_pcm_goes_on_with_no_moment_missing_or_repeated(repeated: int) -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            room = gateways.room
            await Client(gateways.outer.url).request("GET", "rooms")
            room.begin(first := room.id_for(1))
            room.advance(45)
            socket = await session.ws_connect(f"/v1/rooms/aspen/streams/{first}/pcm")
            await until_connected(room)
            room.advance(5)
            heard = [await socket.receive_bytes() for _ in range(5)]
            await gateways.take_over(dies=True, repeated=repeated)
            second = room.stream_of(first)
            room.advance(10)
            room.end(second)
            heard += [message.data async for message in socket]

        wanted = [*(tone(first, seq) for seq in range(45, 50)), *(tone(second, seq) for seq in range(repeated, 10))]
        assert heard == [audio or bytes(2048) for audio in wanted]
        assert socket.close_code == aiohttp.WSCloseCode.OK

    asyncio.run(story())


@pytest.mark.slow
def test_plain_pcm_is_closed_rather_than_given_a_hole() -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            room = gateways.room
            await Client(gateways.outer.url).request("GET", "rooms")
            room.begin(first := room.id_for(1))
            room.advance(1)
            socket = await session.ws_connect(f"/v1/rooms/aspen/streams/{first}/pcm")
            await until_connected(room)
            room.advance(1)
            await socket.receive_bytes()
            await gateways.take_over(dies=True, missed=3)
            room.advance(10)
            assert [message async for message in socket] == []
            assert socket.close_code == aiohttp.WSCloseCode.TRY_AGAIN_LATER

    asyncio.run(story())


@pytest.mark.slow
def test_a_client_is_closed_if_no_gateway_takes_over(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            socket = await session.ws_connect(LIVE)
            await gateways._lives[0].aclose()
            assert [message async for message in socket] == []
            assert socket.close_code == aiohttp.WSCloseCode.ABNORMAL_CLOSURE

    monkeypatch.setattr("micmesh.proxy.routing.router.HOLD_S", 0.2)
    asyncio.run(story())


@pytest.mark.slow
def test_a_takeover_dials_nobody_since_each_client_has_a_spare_connection(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            standby, events = await gateways.add_a_standby(), list[Event]()
            socket = await session.ws_connect(LIVE)
            await until(lambda: bool(diallers[0]._spare))
            dialler, spare = diallers[0], diallers[0]._spare
            await until(lambda: dialler._meetings.of("aspen").liaison._each[1].heard_at_s > spare.opened_at_s)
            dials = len(diallers)
            gateways._terms[1].announce(standby.recent.term)
            await until_connected(standby)
            standby.begin(standby.id_for(1))
            standby.advance(3)
            await read_until(socket, events, lambda: places(events, Frame) == places(standby.history, Frame))
            assert len(diallers) == dials

    diallers = noting_the_dials(monkeypatch)
    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize(("order", "state"), [("mute", "muted"), ("close", "closed")])
def test_a_stop_does_not_wait_for_a_silent_leader(order: str, state: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with pair() as (gateways, _):
            standby = await gateways.add_a_standby()
            await until(lambda: standby.ledger.live is not None)
            is_frozen.set()
            await routine_is_over.wait()
            stopping = asyncio.create_task(Client(gateways.outer.url).request("POST", *CURRENT, order))
            if order == "mute":
                await until(lambda: standby.ledger.live is None)
            else:  # a close is for good, so it first asks which meeting is current
                await until(lambda: bool(askings))
            gateways._terms[1].announce(standby.recent.term)
            assert (await stopping)["state"] == state and standby.ledger.live is None

    async def exchange(liaison: Liaison, at: int, live: str) -> bool:
        if at == 0 and is_frozen.is_set():
            await asyncio.Future()
        return await real_exchange(liaison, at, live)

    async def keep_telling(liaison: Liaison, at: int, _: object) -> None:
        while at == 0 or not is_frozen.is_set():
            await liaison._tell(at)
            await asyncio.sleep(0.05)
        routine_is_over.set()

    is_frozen, routine_is_over, real_exchange = asyncio.Event(), asyncio.Event(), Liaison._exchange
    monkeypatch.setattr(Liaison, "_exchange", exchange)
    monkeypatch.setattr(Liaison, "_keep_telling", keep_telling)
    askings, catch_up = list[Liaison](), Liaison.catch_up
    monkeypatch.setattr(Liaison, "catch_up", lambda liaison: askings.append(liaison) or catch_up(liaison))
    asyncio.run(story())


@pytest.mark.slow
def test_no_client_is_moved_to_a_standby_that_has_missed_a_mute(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with pair() as (gateways, session):
            standby = await gateways.add_a_standby()
            socket = await session.ws_connect(LIVE)
            await until(lambda: bool(diallers[0]._spare))
            dialler, spare = diallers[0], diallers[0]._spare
            await until(lambda: dialler._meetings.of("aspen").liaison._each[1].heard_at_s > spare.opened_at_s)
            dials = len(diallers)
            misses_orders.set()
            await Client(gateways.outer.url).request("POST", *CURRENT, "mute")
            gateways._terms[1].announce(standby.recent.term)
            await until(lambda: len(diallers) > dials + 2 or standby.monitor.clients > 0)
            assert standby.monitor.clients == 0
            misses_orders.clear()
            await until_connected(standby)
            assert standby.ledger.live is None and not socket.closed

    async def exchange(liaison: Liaison, at: int, live: str) -> bool:
        return not (at == 1 and misses_orders.is_set()) and await real_exchange(liaison, at, live)

    diallers, misses_orders, real_exchange = noting_the_dials(monkeypatch), asyncio.Event(), Liaison._exchange
    monkeypatch.setattr(Liaison, "_exchange", exchange)
    asyncio.run(story())


def spliced(query: str, *events: Event) -> Splice:
    splice = Splice(f"GET {LIVE}{query} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    splice.request()
    splice.accepted()
    splice.to_client(b"".join(on_the_wire(to_message(event)) for event in events))
    return splice


def resumed_with(splice: Splice) -> dict[str, str]:
    return dict(URL(splice.request().split()[1].decode()).query)


PLAN = Groups("aspen", 7, {})
FRESH = {"proxy_since": "now"}


@pytest.mark.parametrize(
    ("query", "events", "wanted"),
    [
        ("", [PLAN], FRESH),
        ("", [Joined("aspen", 5.0, 3), PLAN], FRESH | {"from": "", "since": "5.000000", "term": "3"}),
        ("?signal=clear", [PLAN, FRAME], FRESH | {"signal": "clear", "from": "1:1", "saved": "1:0"}),
        ("?from=", [], {"from": ""}),
        ("?from=2:9", [FRAME], {"from": "2:9,1:1"}),
        ("?from=2:9&saved=2:4&epoch=3", [PLAN], {"from": "2:9", "saved": "2:4", "epoch": "7"}),
        ("?since=now", [Joined("aspen", 5.0, 3), PLAN], {"from": "", "since": "5.000000", "term": "3", "epoch": "7"}),
        ("?from=&since=0&forgot=2&unsaved=4", [], {"from": "", "since": "0.000000", "forgot": "2", "unsaved": "4"}),
    ],
)
def test_it_resumes_with_the_parameters_that_the_client_uses(
    query: str, events: list[Event], wanted: dict[str, str]
) -> None:
    assert resumed_with(spliced(query, *events)) == wanted


@pytest.mark.parametrize("seed", range(5))
def test_a_message_that_a_gateway_leaves_half_said_never_reaches_the_client(seed: int) -> None:
    random, splice = Random(seed), spliced("")
    sent = on_the_wire(to_message(FRAME))
    assert splice.to_client(sent[: random.randrange(1, len(sent))]) == b""
    assert resumed_with(splice) == FRESH
    splice.accepted()
    assert b"".join(splice.to_client(sent[at : at + 7]) for at in range(0, len(sent), 7)) == sent


def test_a_ping_that_the_lost_gateway_did_not_answer_goes_to_the_next() -> None:
    splice, ping = spliced(""), bytes([PING, 0x82, 1, 2, 3, 4, 5, 6])
    assert splice.to_gateway(ping + ping[:3]) == ping
    splice.request()
    assert splice.accepted() == ping
    assert splice.to_gateway(ping[3:]) == ping


def test_a_stolen_gateway_cannot_make_the_copier_hold_much() -> None:
    links = [SameTalker("aspen", f"{number}-a", f"{number}-b", takeover=True) for number in range(700)]
    assert spliced("", *links[:300]).can_go_on
    assert not spliced("", *links).can_go_on
    with pytest.raises(ValueError, match="too long"):
        list(Cutter().messages(b"\x82\x7f" + (2**30).to_bytes(8)))
