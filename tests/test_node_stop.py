"""A node whose disk refuses its last sound says how much that is, and tries on until another signal (ND4)."""

import signal
from unittest.mock import Mock

import pytest

from micmesh.commands import node_stop
from micmesh.devices.unwritten import UNWRITTEN, UnwrittenWatch


@pytest.mark.parametrize("remedy", ["room is made", "another signal"])
def test_it_tells_the_host_and_tries_on(remedy: str, monkeypatch: pytest.MonkeyPatch) -> None:
    host, told, signals = UnwrittenWatch(), list[float](), [int(signal.SIGTERM)]
    node = Mock(is_writing=False, unwritten_s=12.0)
    monkeypatch.setenv(UNWRITTEN, str(host.fileno))
    monkeypatch.setattr(node_stop, "_AGAIN_AFTER_S", 0)

    def write(_: float) -> list[object]:
        told.append(host.most_s())
        if len(told) == 5 and remedy == "room is made":
            node.unwritten_s = 0.0
        elif len(told) == 5:
            signals.append(signal.SIGINT)
        return []

    node.write_the_unsettled = write
    is_written = node_stop.write_before_leaving(node, Mock(), Mock(), signals)
    assert told == [0, 0, 12, 12, 12]
    assert (is_written, host.most_s()) == ((True, 0) if remedy == "room is made" else (False, 12))
