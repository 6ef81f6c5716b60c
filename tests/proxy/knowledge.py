"""Decorators for tests, which change what a proxy can know, or needs to know, when it is given an order."""

import time
from contextlib import contextmanager
from random import Random
from unittest.mock import patch

from micmesh.lab.emulation.memory_archive import MemoryArchive, MemoryServers


@contextmanager
def _an_archive():
    """The test's proxies share an archive in memory, which has their orders and no sound."""
    archive = MemoryArchive(Random(0), time.time)
    with patch("micmesh.proxy.server.Servers", lambda *_: MemoryServers(archive, have_own_clocks=False)):
        yield


@contextmanager
def _blindness():
    """A proxy takes any order on whatever it knows, so that the test can show how such orders merge.

    A real one refuses them if it can tell. But a fault can begin just after it has asked, each side of a split room
    has a leader, and stored ledgers have such orders from earlier versions.
    """
    with patch("micmesh.proxy.meetings.holders.catch_up", lambda parts, *_: parts.liaison.catch_up()):
        yield


with_an_archive, blindly = _an_archive(), _blindness()
