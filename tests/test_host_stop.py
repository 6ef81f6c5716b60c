"""A host that is told to stop waits for its last meeting to be saved, though its gateway answers late (NS5)."""

import asyncio
from itertools import repeat
from unittest.mock import AsyncMock, Mock

import pytest

from micmesh.client.failover import UnavailableError
from micmesh.client.live import UnreachableError
from micmesh.commands import host_stop

SILENT = UnavailableError("nothing was done: the gateway of room 'main' does not answer")
LATE = UnreachableError("cannot reach micmesh at http://127.0.0.1:8700 (no answer)")
SAVING, SAVED = {"saving": True}, {"saving": False}


def stop(answers, monkeypatch):
    """Returns whether it takes all for saved, and how often it has asked."""
    monkeypatch.setattr(host_stop, "_ASK_EVERY_S", 0)
    client = Mock(request=AsyncMock(side_effect=answers))
    return asyncio.run(host_stop.await_the_saving(lambda: client, "main", asyncio.Queue())), client.request.call_count


@pytest.mark.parametrize("answers", [[SILENT, SAVING, SAVED], [SAVING, *[SILENT] * 20, SAVING, SAVED]])
def test_it_asks_again_until_the_meeting_is_saved(answers, monkeypatch):
    assert stop(answers, monkeypatch) == (True, len(answers))


@pytest.mark.parametrize("answers", [[LATE, SAVING, SAVED], [SAVING, *[LATE] * 20, SAVING, SAVED]])
def test_so_it_does_if_the_proxy_itself_is_late_or_restarts(answers, monkeypatch):
    assert stop(answers, monkeypatch) == (True, len(answers))


@pytest.mark.parametrize("failure", [SILENT, LATE])
def test_a_server_that_never_answers_holds_it_up_only_briefly(failure, monkeypatch):
    assert stop(repeat(failure), monkeypatch) == (True, 5)
