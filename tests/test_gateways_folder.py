"""US6: the manual's gateway starts on a machine that has no folder for its key."""

from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from micmesh.commands.cli import main


def start_a_gateway(key: Path, monkeypatch: pytest.MonkeyPatch) -> int:
    monkeypatch.setattr("micmesh.commands.gateway.log_as_json", Mock())
    monkeypatch.setattr("micmesh.commands.gateway.stations.open_radio", Mock())
    monkeypatch.setattr("micmesh.commands.gateway._try_archive", AsyncMock())
    monkeypatch.setattr("micmesh.commands.gateway.serve", AsyncMock(return_value=None))
    return main(["gateway", "aspen", "--key", str(key), "--archive", "nats://127.0.0.1:1"])


def test_a_gateway_makes_the_folder_of_its_key(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert start_a_gateway(key := tmp_path / "lib" / "micmesh" / "aspen.key", monkeypatch) == 0
    assert key.exists()


def test_it_says_so_if_it_cannot(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys) -> None:
    (file := tmp_path / "micmesh").touch()
    assert start_a_gateway(file / "aspen.key", monkeypatch) == 2
    assert f"cannot make the folder {file}" in capsys.readouterr().err
