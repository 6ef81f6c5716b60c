"""In the stories a proxy follows its gateways on the shipped line, and by plain requests only until it has one."""

import asyncio

import pytest

from micmesh.gateway.api.term import TermApi
from micmesh.proxy.routing.term_line import TermLine
from micmesh.web.server import json_response
from tests.life.machines import ROOM
from tests.life.proxy import _Gateways
from tests.life.script import GATEWAYS, scripted_with_two_proxies
from tests.life.story import play


def note_plain_polls(monkeypatch) -> list[str]:
    """Returns a list that gets the gateway of each."""
    polled = list[str]()

    async def exchange(self, method, room, url, *more, of=_Gateways._exchange):
        if url.name == "term":
            polled.append(url.host)
        return await of(self, method, room, url, *more)

    monkeypatch.setattr(_Gateways, "_exchange", exchange)
    return polled


@scripted_with_two_proxies
async def test_a_takeover_reaches_the_proxies_on_their_lines_unasked(script, monkeypatch):
    room, polled = script.venue.room, note_plain_polls(monkeypatch)
    await script.wait(3)
    assert not polled

    async def ask_nothing(line: TermLine, _: object) -> int | None:
        return line.term

    standby = room.standby
    with monkeypatch.context() as patches:
        patches.setattr(TermLine, "ask", ask_nothing)
        taking_over = asyncio.create_task(room.take_a_gateway_away(wipes=False))
        while not standby.term:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.01)
        assert {proxy._gateways.url(ROOM).host for proxy in script.venue.proxies} == {standby.machine}
    await taking_over
    await room.start_the_gateways()


@scripted_with_two_proxies
async def test_a_line_that_was_cut_is_given_up_and_made_anew(script, monkeypatch):
    gateways, polled = script.venue.proxy._gateways, note_plain_polls(monkeypatch)
    async with script.without(GATEWAYS):
        await script.wait(6)
        assert gateways.terms(ROOM) == (-1, -1) and {*polled} == {*script.venue.machines.gateways}
    await script.wait(3)
    polled.clear()
    await script.wait(3)
    assert -1 not in gateways.terms(ROOM) and not polled


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("seed", range(4))
def test_a_story_keeps_every_promise_with_gateways_that_take_no_line(seed: int, monkeypatch) -> None:
    async def tell_plainly(api: TermApi, _: object):
        return json_response(api._term)

    monkeypatch.setattr(TermApi, "_tell", tell_plainly)
    polled = note_plain_polls(monkeypatch)
    outcome = play(seed, is_redundant=True)
    assert not outcome.breach, "\n".join(outcome.told)
    assert len(polled) > 1000
