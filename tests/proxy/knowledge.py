"""Decorators for tests, which change what a proxy can know, or needs to know, when it is given an order."""

import time
from contextlib import contextmanager
from functools import wraps
from inspect import Parameter, signature
from random import Random
from unittest.mock import patch

import pytest

from micmesh.lab.emulation.memory_archive import MemoryArchive, MemoryServers
from micmesh.proxy.meetings import holders
from micmesh.web.access import RefusalError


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


@contextmanager
def _until_an_order_is_refused():
    """The proxy is as shipped. The story must pass, unless the proxy refuses an order that the story relies on."""
    catch_up, refusals = holders.catch_up, []

    async def watched(parts, *needs):
        try:
            await catch_up(parts, *needs)
        except RefusalError as refusal:
            refusals.append(refusal)
            raise

    with patch.object(holders, "catch_up", watched):
        try:
            yield
        except Exception:
            if not refusals:
                raise
    assert all(refusal.status == 503 and "nothing was done" in str(refusal) for refusal in refusals)


def blindly(test):
    """Plays the test twice: with a proxy that takes every order, and with the proxy as it is shipped."""

    @wraps(test)
    def played(*arguments, proxys_knowledge=_blindness, **fixtures):
        with proxys_knowledge():
            test(*arguments, **fixtures)

    plain = signature(test)
    knowledge = Parameter("proxys_knowledge", Parameter.KEYWORD_ONLY)
    played.__signature__ = plain.replace(parameters=[*plain.parameters.values(), knowledge])
    ways = [_blindness, _until_an_order_is_refused]
    return pytest.mark.parametrize("proxys_knowledge", ways, ids=["blindly", "as shipped"])(played)


with_an_archive = _an_archive()
