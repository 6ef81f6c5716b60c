"""A thread or a task that dies takes its process with it."""

import asyncio
import subprocess
import sys
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from micmesh import vital
from micmesh.gateway.api.fleet import FleetApi
from micmesh.gateway.registrar import Registrar
from micmesh.protocol.plan import GATEWAY_ID
from tests.cancelling import lost_cancellations
from tests.protocol.bare_link import keys_of

FAILING_DISK = """
import pathlib, sys, time
from micmesh.devices.disk import FolderDisk
from micmesh.protocol.station import Append
FolderDisk(pathlib.Path(sys.argv[1]), on_synced=lambda _: 1 / 0).append(Append("file", b"data", 0))
time.sleep(30)
"""


def test_a_thread_that_dies_ends_its_process_and_says_why(tmp_path: Path) -> None:
    ended = subprocess.run([sys.executable, "-c", FAILING_DISK, tmp_path], capture_output=True, text=True)
    assert ended.returncode == 70 and "ZeroDivisionError" in ended.stderr


def test_a_gateway_does_not_go_on_without_its_lobby() -> None:
    lobby = Mock(**{"radio.receive.side_effect": ZeroDivisionError})

    async def story() -> None:
        async with FleetApi(Registrar(keys_of(GATEWAY_ID), Random(0)), lobby, Mock(), lambda: 0).enrolling():
            await asyncio.sleep(30)

    with pytest.raises(ZeroDivisionError):
        asyncio.run(story())


async def fail_after(seconds: float) -> None:
    await asyncio.sleep(seconds)
    raise OSError


async def fail_when_cancelled() -> None:
    try:
        await asyncio.Future()
    finally:
        await fail_after(0.1)


@pytest.mark.parametrize(
    ("background", "block"),
    [
        (lambda: fail_after(1), lambda: asyncio.sleep(2)),
        (lambda: fail_after(1), lambda: asyncio.sleep(1)),
        (lambda: asyncio.sleep(2), lambda: fail_after(1)),
        (fail_when_cancelled, lambda: asyncio.sleep(1)),
    ],
    ids=["a task fails", "a task fails as the block ends", "the block fails", "a task fails to end"],
)
def test_a_failure_never_takes_the_place_of_a_cancellation(background, block) -> None:
    async def keep_trying() -> None:
        for _ in range(100):
            with suppress(OSError):
                async with vital.alongside(background()):
                    await block()

    @asynccontextmanager
    async def scene():
        yield keep_trying()

    assert lost_cancellations(scene, first_s=2.5) == []


def test_a_task_that_fails_to_end_leaves_its_owner_uncancelled() -> None:
    """Or a timeout around it would later raise CancelledError."""

    async def story() -> None:
        async with asyncio.timeout(None) as limit:
            with pytest.raises(OSError):
                async with vital.alongside(fail_when_cancelled()):
                    await asyncio.sleep(0)
            limit.reschedule(0)
            await asyncio.Future()

    with pytest.raises(TimeoutError):
        asyncio.run(story())


def test_the_failure_of_a_task_comes_before_what_it_causes_in_the_block() -> None:
    async def story() -> None:
        async with vital.alongside(fail_after(0)):
            try:
                await asyncio.Future()
            finally:
                raise ValueError

    with pytest.raises(OSError):
        asyncio.run(story())
