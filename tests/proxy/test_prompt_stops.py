"""A start or a stop is taken at the first try, and promptly. Tests on the real clock cannot ask that."""

import asyncio
from functools import partial
from pathlib import Path

import pytest

from micmesh.gateway.api.listening import listening_routes
from micmesh.proxy.routing.gateways import Gateways
from micmesh.proxy.routing.term_line import ANSWER_WITHIN_S
from tests.proxy.test_pauses import begin
from tests.proxy.two_proxies import listens
from tests.proxy.virtual_venue import ROOM, VirtualVenue, _Gateways

pytestmark = pytest.mark.virtual

OPENING = {"title": "Board", "retention_days": 30, "hours": 12}


@pytest.mark.parametrize("action", ["mute", "close"])
@pytest.mark.parametrize(("sync_s", "within_s"), [(0.01, 0.1), (3600, 1.0)], ids=["well", "stuck"])
def test_a_stop_is_confirmed_in_time_whatever_the_gateways_disk_does(
    action: str, sync_s: float, within_s: float, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    routes = partial(listening_routes, save=partial(asyncio.sleep, sync_s))
    monkeypatch.setattr("tests.proxy.virtual_venue.listening_routes", routes)
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await begin(venue)
        asked_s = venue.elapsed_s
        assert await venue.order("POST", f"/{action}", meeting=venue.orders.current.id) == 200
        assert venue.answer["confirmed"] and venue.elapsed_s < asked_s + within_s

    venue.play(story)


@pytest.mark.parametrize("after_s", [0, 0.3, 30], ids=lambda after_s: f"{after_s} s after the stop")
@pytest.mark.parametrize("stop", ["mute", "close"], ids=["an unmute", "an opening"])
@pytest.mark.parametrize(("sync_s", "within_s"), [(0.01, 0.1), (3600, 1.5)], ids=["well", "stuck"])
def test_a_start_is_taken_at_the_first_try_whatever_the_gateways_disk_does(
    after_s: float, stop: str, sync_s: float, within_s: float, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A start takes three exchanges, and a stuck disk holds each up for 0.4 s."""
    routes = partial(listening_routes, save=partial(asyncio.sleep, sync_s))
    monkeypatch.setattr("tests.proxy.virtual_venue.listening_routes", routes)
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await begin(venue)
        assert await venue.switch(stop) == 200
        await asyncio.sleep(after_s)
        assert not listens(venue)
        asked_s = venue.elapsed_s
        start = venue.switch("unmute") if stop == "mute" else venue.order("POST", "/meetings", OPENING)
        assert await start == 200
        assert listens(venue) and venue.elapsed_s < asked_s + within_s

    venue.play(story)


def test_a_rooms_first_meeting_is_opened_at_the_first_try(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        asked_s = venue.elapsed_s
        assert await venue.order("POST", "/meetings", OPENING) == 200
        assert listens(venue) and venue.elapsed_s < asked_s + 0.1

    venue.play(story)


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_proxy_does_not_take_its_own_stall_for_its_gateways_silence(
    is_dead: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        async def ask_in_a_stall(*_: object) -> None:
            monkeypatch.undo()
            venue.elapsed_s += 1.0
            venue.gateway_answers = not is_dead

        await begin(venue)
        monkeypatch.setattr(Gateways, "ask", ask_in_a_stall)
        status = await venue.order("POST", "/mute", meeting=venue.orders.current.id)
        assert (status, venue.liaison.is_cut_off) == ((503, True) if is_dead else (200, False))

    venue.play(story)


def test_the_standby_takes_a_mute_at_the_first_try_while_the_leader_is_silent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    venue, silent = VirtualVenue(tmp_path), set[str]()

    class TwoGateways(_Gateways):
        def __init__(self, venue: VirtualVenue) -> None:
            super().__init__(venue)
            self.set_rooms({ROOM: "http://leader,http://standby"})

        async def _ask(self, method, room, url, kind, body=None):
            if url.host in silent:
                return await asyncio.sleep(ANSWER_WITHIN_S)
            return await super()._ask(method, room, url, kind, body)

    async def story() -> None:
        await begin(venue)
        silent.add("leader")
        asked_s = venue.elapsed_s
        assert await venue.order("POST", "/mute", meeting=venue.orders.current.id) == 200
        assert venue.answer["confirmed"] and not listens(venue) and venue.elapsed_s < asked_s + 2

    monkeypatch.setattr("tests.proxy.virtual_venue._Gateways", TwoGateways)
    venue.play(story)
