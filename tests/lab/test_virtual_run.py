"""`micmesh run --virtual`, and the bad input that any run refuses."""

import socket
from collections.abc import Sequence
from pathlib import Path

import pytest

from micmesh.commands.cli import main
from micmesh.node.node import Node
from micmesh.protocol.station import Effect, Input
from tests.lab.tiny_runs import log, manifest, write_scenario

pytestmark = pytest.mark.virtual

FAULTS = 'fault = [{ at_s = 4, target = "any", for_s = 1 }, { at_s = 5, target = "gateway", for_s = 1 }]'


def contents(run: Path) -> dict[Path, bytes]:
    return {path.relative_to(run): path.read_bytes() for path in run.rglob("*") if path.is_file()}


@pytest.mark.slow
def test_a_seed_gives_the_same_bytes_alone_or_beside_another_room(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, f"duration_s = 8\n{FAULTS}")
    for out in ("first", "second"):
        assert main(["run", scenario, "--virtual", "--clear", "--out", str(tmp_path / out)]) == 0
    assert contents(tmp_path / "first") == contents(tmp_path / "second")
    alone = log(tmp_path / "first", "events")
    assert {event["type"] for event in alone} == {"frame", "saved", "groups", "same_talker", "end"}
    clear, frames = log(tmp_path / "first", "clear"), [event for event in alone if event["type"] == "frame"]
    places = [[(it["stream"], it["seq"]) for it in each if "digest" in it] for each in (clear, frames)]
    assert places[0] == places[1] and any(event.get("stand_in") is False for event in clear)

    scenario = write_scenario(tmp_path, f"duration_s = 8\n{FAULTS}", '[[room]]\nname = "b"\nnodes = 2\ntalkers = 0')
    assert main(["run", scenario, "--virtual", "--clear", "--out", str(tmp_path / "pair")]) == 0
    assert [event for event in log(tmp_path / "pair", "events") if event["room"] == "aspen"] == alone
    assert [fault["room"] for fault in manifest(tmp_path / "pair")["faults"]] == ["aspen", "b"] * 2


def test_a_crash_is_loud_and_the_station_is_restarted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    def step(self: Node, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        raise ZeroDivisionError

    monkeypatch.setattr(Node, "step", step)
    main(["run", write_scenario(tmp_path, "duration_s = 1"), "--virtual", "--out", str(tmp_path / "run")])
    printed = capsys.readouterr().err
    assert "CRASHED" in printed and "ZeroDivisionError" in printed
    assert "ZeroDivisionError" in (tmp_path / "run/logs/aspen.log").read_text()
    assert len(manifest(tmp_path / "run")["crashes"]) > 6


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ("--port {busy}", "is in use"),
        ("--port 70000", "not allowed"),
        ("--out {folder}", "is not an empty folder"),
        ("--out {folder}/scenario.toml/run", "cannot create"),
        ("--caution nan", "--caution"),
        ("--machine 1", "only with --machines"),
        ("--machines 127.0.0.1:x --machine 0", "HOST[:PORT]"),
        ("--machines 127.0.0.1 --machine 1", "no machine 1"),
        ("--machines 127.0.0.1 --machine 0 --split oak:0", "no room is called oak"),
        ("--machines here,there --machine 0", "need a token"),
    ],
)
def test_bad_input_is_one_line_and_leaves_nothing(
    options: str, complaint: str, tmp_path: Path, capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("MICMESH_TOKEN", raising=False)
    scenario = write_scenario(tmp_path, "")
    with socket.create_server(("127.0.0.1", 0)) as busy:
        words = options.format(busy=busy.getsockname()[1], folder=tmp_path).split()
        assert main(["run", scenario, "--out", str(tmp_path / "run"), *words]) == 2
    (line,) = capsys.readouterr().err.splitlines()
    assert complaint in line
    assert [path.name for path in tmp_path.iterdir()] == ["scenario.toml"]
