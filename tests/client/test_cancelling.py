"""A program can always stop its client."""

import asyncio
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from tests.cancelling import lost_cancellations, stub_server
from tests.ports import reserved_port


@pytest.mark.parametrize("proxies", [1, 2])
def test_a_cancellation_is_never_lost_in_a_connection_that_fails(proxies):
    async def ends_if_cancelled_after(steps):
        client = Client([f"http://127.0.0.1:{port}" for port in ports])
        reading = asyncio.ensure_future(anext(client.events("aspen", present=True)))
        await asyncio.sleep(0.002 * (steps % 2))
        for _ in range(steps // 2):
            await asyncio.sleep(0)
        reading.cancel()
        await asyncio.wait([reading], timeout=2)
        return reading.cancelled()

    ports = [reserved_port() for _ in range(proxies)]
    assert [steps for steps in range(120) if not asyncio.run(ends_if_cancelled_after(steps))] == []


async def read(client):
    async with aclosing(client.frames("aspen")) as frames:
        async for _ in frames:
            await asyncio.sleep(0.01)


async def ask(client):
    await client.status("aspen")


@asynccontextmanager
async def again_and_again(act, manners):
    async def work():
        while True:
            with suppress(InputError):
                await act(client)
            await asyncio.sleep(1)

    async with AsyncExitStack() as stack:
        client = Client([await stack.enter_async_context(stub_server(manner)) for manner in manners])
        yield work()


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize(
    ("act", "manners", "first_s"),
    [
        (read, ["drops"], 1.5),
        (read, ["is silent"], 5.5),
        (read, ["drops", "serves"], 1.5),
        (read, ["freezes", "freezes"], 4.5),
        (read, ["is unavailable", "serves"], 1.5),
        (ask, ["serves"], 0.5),
        (ask, ["freezes"], 6.5),
        (ask, ["drops", "serves"], 0.5),
        (ask, ["freezes", "is silent"], 6.5),
    ],
)
def test_a_client_ends_at_whichever_step_it_is_cancelled(act, manners, first_s):
    assert lost_cancellations(partial(again_and_again, act, manners), first_s) == []
