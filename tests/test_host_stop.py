"""A host that is told to stop waits for its last meeting to be saved, though its gateway answers late (NS5).

It then lets its nodes write what is not saved, and says how much they could not (ND4, ND5).
"""

import asyncio
import signal
import sys
from itertools import repeat
from unittest.mock import AsyncMock, Mock

import pytest

from micmesh import vital
from micmesh.client.failover import UnavailableError
from micmesh.client.live import UnreachableError
from micmesh.commands import host_parts, host_stop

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
def test_no_answer_is_not_taken_for_saved(failure, monkeypatch):
    assert stop([*[failure] * 20, SAVED], monkeypatch) == (True, 21)
    monkeypatch.setattr(host_stop, "_SAVED_WITHIN_S", 0.05)
    assert not stop(repeat(failure), monkeypatch)[0]


# It stands for a node. Its arguments are a file to make once it runs, and the seconds that its disk refuses.
NODE = """
import signal, sys
from pathlib import Path
from micmesh.devices.unwritten import tell_the_host
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
Path(sys.argv[2]).touch()
signal.sigwait([signal.SIGTERM])
tell_the_host(float(sys.argv[3]))
if float(sys.argv[3]):
    signal.pause()
"""


def stop_a_node(unwritten_s, tmp_path, monkeypatch):
    """Returns whether the host has reported a loss, and all that it has said. A person answers with Ctrl-C."""
    monkeypatch.setattr(host_parts, "MICMESH", (sys.executable, "-c", NODE))
    parts, said = host_parts.Parts(tmp_path), []

    async def story():
        is_stopping, signals = asyncio.Event(), asyncio.Queue()

        def hear(news):
            said.append(news)
            asyncio.get_running_loop().call_soon(signals.put_nowait, signal.SIGINT)

        monkeypatch.setattr(host_stop, "say", hear)
        monkeypatch.setattr(host_stop, "_WRITTEN_WITHIN_S", 60)
        node = parts.keep_running("node-1", ["node", tmp_path / "runs", unwritten_s], {})
        async with vital.alongside(host_stop.watch_the_writing(parts, is_stopping, signals)), vital.alongside(node):
            while not (tmp_path / "runs").exists():
                await asyncio.sleep(0.01)
            signals.put_nowait(signal.SIGINT)  # an impatient second one
            is_stopping.set()
        return host_stop.report_a_loss(parts, is_saved=True)

    return asyncio.run(story()), said


def test_a_node_is_left_to_write_and_to_end_by_itself(tmp_path, monkeypatch):
    assert stop_a_node(0, tmp_path, monkeypatch) == (False, [])


def test_it_says_how_much_a_full_disk_would_lose_before_a_signal_ends_the_nodes(tmp_path, monkeypatch):
    has_lost, (warning, last_word) = stop_a_node(18.2, tmp_path, monkeypatch)
    assert has_lost and "19 s" in warning and "Make room" in warning and "19 s of sound are lost" in last_word
