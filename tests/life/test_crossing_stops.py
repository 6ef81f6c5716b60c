"""A stop of `current` is for whichever meeting listens, though another proxy has only just opened that."""

import asyncio

import pytest

from tests.life.machines import HERE
from tests.life.proxy import _Gateways
from tests.life.script import scripted_with_two_proxies
from tests.life.test_told import A, B, Desk


@pytest.mark.parametrize(("stop", "state"), [("mute", "muted"), ("close", "closed")])
@scripted_with_two_proxies
async def test_a_stop_reaches_the_meeting_that_another_proxy_opened_a_moment_before(it, monkeypatch, stop, state):
    """The gateway's answers take longer than lies between the two, and no age counts that time."""

    async def exchange(*request, of=_Gateways._exchange, **more):
        answer = await of(*request, **more)
        await asyncio.sleep(0.1 if HERE.get() == A else 0)
        return answer

    monkeypatch.setattr(_Gateways, "_exchange", exchange)
    desk = Desk(it)
    first = await desk.open(A)
    await it.wait(3.1)
    await desk.ask(B, "POST", first, "close")
    second = await desk.open(B, title="Next")
    answer = await desk.ask(A, "POST", "current", stop)
    assert (answer["id"], answer["state"]) == (second, state)
    await it.wait(5)
    assert not it.listens


@scripted_with_two_proxies
async def test_a_mute_waits_for_no_slow_gateway_whenever_it_comes(it, monkeypatch):
    """All that is said until the proxy has given the stop is kept and served."""

    async def exchange(*request, of=_Gateways._exchange, **more):
        await asyncio.sleep(0.2)
        return await of(*request, **more)

    desk = Desk(it)
    id = await desk.open(A)
    monkeypatch.setattr(_Gateways, "_exchange", exchange)
    for tenths in range(12):
        await asyncio.sleep(2 + tenths / 10)
        muting = asyncio.create_task(desk.ask([A, B], "POST", "current", "mute"))  # with a key
        await asyncio.sleep(0.05)
        assert (await desk.ask(A, "GET", id))["state"] == "muted"
        await muting
        await desk.ask(A, "POST", id, "unmute")
