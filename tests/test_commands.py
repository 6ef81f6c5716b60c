"""What a new user meets: help with an example, and for bad input one line, a non-zero exit and nothing overwritten."""

import shlex
import sys
from itertools import chain
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import soundfile

from micmesh import __version__
from micmesh.commands.cli import COMMANDS, RUNNABLE, main
from micmesh.commands.demo import sized_for

NODE = "node 1 --key room.key --disk disk --interface lo"
GATEWAY = "gateway aspen --key room.key --interface lo --archive"
REFUSALS = {
    "sepparate": "there is no command",
    "train": "filter or guard or tracker or speaker",
    "door aspen=http://127.0.0.1:1 --state new --archive nats://127.0.0.1:1 --recogniser no:such": "cannot load the",
    "key precious": "exists",
    "run room.toml --out precious": "not an empty folder",
    "run nan.toml --out new": "1.wav is corrupt",
    "separate unrelated --out corrupt": "not an empty folder",
    "separate nowhere": "not a folder",
    "separate .": "too little is left",
    "separate corrupt": "1.wav: no sound can be read",
    "separate empty": "1.wav: no sound can be read",
    "separate nan": "1.wav: it is silent",
    "separate silent": "1.wav: it is silent",
    "separate short": "under 2 s of sound",
    "separate unrelated": "only a steady noise",
    NODE: "needs PortAudio",
    f"{NODE} --stdin --key precious": "is not a key",
    f"{NODE} --stdin --interface wlan99": "no network interface",
    f"{NODE} --stdin --disk precious": "choose another --disk",
    "node a/b --disk disk": "NAME is up to 40",
    f"{NODE} --stdin": "give --trust",
    f"{NODE} --stdin --trust {0:016}": "sound ended at once",
    f"{GATEWAY} alder": "write --archive as",
    f"{GATEWAY} nats://127.0.0.1:1 --host 0.0.0.0": "needs a token",
    f"{GATEWAY} nats://127.0.0.1:1 --tls-cert precious": "for TLS",
    "archive-server 0 --servers alder,birch --disk new": "3 different servers",
    "archive-server 0 --servers alder,birch,cedar --disk new": "needs a token",
}


class NoPortAudio:
    def find_spec(self, name: str, *_: object) -> None:
        if name == "sounddevice":
            raise OSError("PortAudio library not found")


@pytest.fixture(scope="module")
def desk(tmp_path_factory: pytest.TempPathFactory) -> Path:
    desk = tmp_path_factory.mktemp("desk")
    noises = np.random.default_rng(0).normal(0, 0.1, (2, 180_000))
    noise = noises[1]
    for name, second in {"unrelated": noise, "nan": noise * np.nan, "silent": noise * 0, "short": noise[:99]}.items():
        (desk / name).mkdir()
        soundfile.write(desk / name / "0.wav", noises[0], 16_000)
        soundfile.write(desk / name / "1.wav", second, 16_000, "FLOAT")
    for name, content in {"corrupt": b"RIFF" + bytes(999), "empty": b""}.items():
        (desk / name).mkdir()
        soundfile.write(desk / name / "0.wav", noise, 16_000)
        (desk / name / "1.wav").write_bytes(content)
    for name, text in {
        "precious": "keep me",
        "room.toml": "seed = 1",
        "nan.toml": "[[room]]\nrecording = 'nan'",
    }.items():
        (desk / name).write_text(text)
    main(["key", str(desk / "room.key")])
    return desk


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("command", RUNNABLE)
def test_help_has_an_example(command: str, capsys: pytest.CaptureFixture[str]) -> None:
    if command.startswith("train ") or command == "replay filter":
        pytest.importorskip("torch")
    with pytest.raises(SystemExit):
        main([*command.split(), "--help"])
    assert f"micmesh {command} " in capsys.readouterr().out.partition("\n\n")[2]


@pytest.mark.parametrize("words", REFUSALS)
def test_bad_input_gets_one_line_and_loses_nothing(
    words: str, desk: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.chdir(desk)
    monkeypatch.setattr(sys, "meta_path", [NoPortAudio(), *sys.meta_path])
    monkeypatch.delitem(sys.modules, "sounddevice", raising=False)  # a library may have imported it already
    monkeypatch.setattr("micmesh.commands.node.log_as_json", lambda level: None)
    for name in ("MICMESH_TOKEN", "MICMESH_ARCHIVE_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    before = contents(desk)
    with (desk / "precious").open() as stdin:
        monkeypatch.setattr(sys, "stdin", stdin)
        assert main(shlex.split(words)) == 2
    (line,) = capsys.readouterr().err.splitlines()
    assert REFUSALS[words] in line
    assert contents(desk) == before


def test_a_command_whose_extra_is_missing_names_it(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.delitem(sys.modules, "micmesh.commands.door", raising=False)
    monkeypatch.setitem(sys.modules, "uvloop", None)
    assert main(["door", "--help"]) == 2
    assert capsys.readouterr().err == "micmesh: `door` needs the module uvloop; run `pip install 'micmesh[gateway]'`\n"


def test_the_help_lists_eight_commands_a_heading_and_old_names_still_work(capsys: pytest.CaptureFixture[str]) -> None:
    assert len({*chain(*COMMANDS.values())} - {"upgrade", "captioner", "doctor"}) <= 20
    assert len(COMMANDS) == 3 and max(map(len, COMMANDS.values())) <= 8
    for words, shown in [([], "\nserve:\n  node "), (["day-report", "--help"], "usage: micmesh day report")]:
        with pytest.raises(SystemExit, match="0"):
            main(words)
        assert shown in capsys.readouterr().out


def test_it_tells_its_version(capsys: pytest.CaptureFixture[str]) -> None:
    with pytest.raises(SystemExit):
        main(["--version"])
    assert capsys.readouterr().out == f"micmesh {__version__}\n"


@pytest.mark.slow
def test_gateways_whose_keys_differ_only_after_a_dot_have_a_journal_each(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("micmesh.commands.gateway.log_as_json", lambda level: None)
    monkeypatch.setattr("micmesh.commands.gateway.stations.open_radio", Mock())
    monkeypatch.setattr("micmesh.commands.gateway.serve", AsyncMock(return_value=None))
    for room, key in {"aspen": "venue.aspen", "birch": "venue.birch", "cedar": "venue.key", "fir": "venue"}.items():
        assert main(["gateway", room, "--key", str(tmp_path / key), "--archive", "nats://127.0.0.1:1"]) == 0
    assert sum(it.is_dir() for it in tmp_path.iterdir()) == 4 and (tmp_path / "venue.journal").is_dir()


def test_a_key_is_random_and_private(desk: Path, tmp_path: Path) -> None:
    assert main(["key", str(tmp_path / "key")]) == 0
    assert (tmp_path / "key").read_text() != (desk / "room.key").read_text()
    assert (tmp_path / "key").stat().st_mode & 0o077 == 0


def test_the_demos_archive_has_a_store_for_its_transcripts():
    assert sized_for(4, 60).archive_hot_s > 60  # and no sound moves to it while the room is judged
