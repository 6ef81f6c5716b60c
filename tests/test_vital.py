"""A thread or a task that dies takes its process with it."""

import asyncio
import subprocess
import sys
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from micmesh.gateway.api.fleet import FleetApi
from micmesh.gateway.registrar import Registrar
from micmesh.protocol.plan import GATEWAY_ID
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
