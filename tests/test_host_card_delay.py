"""`micmesh host` is for alike microphones, so it must be able to spare them the guess of their delays."""

import argparse
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from micmesh.commands import host
from micmesh.common import InputError


def arguments(disk: Path, *words: str) -> argparse.Namespace:
    host.add_arguments(parser := argparse.ArgumentParser())
    return parser.parse_args(["--disk", str(disk), "--interface", "lo", *words])


@pytest.mark.parametrize("words", [[], ["--card-delay-ms=0"]])
def test_a_host_gives_its_nodes_the_delay_of_their_cards(words: list[str], tmp_path: Path) -> None:
    with patch.object(host, "Nodes") as nodes:
        host._Host(arguments(tmp_path, *words))._nodes("fingerprint", Mock())
    assert [it for it in nodes.call_args.args[2] if "card-delay" in it] == words


def test_it_refuses_an_impossible_delay_before_it_writes_anything(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="--card-delay-ms must be from 0"):
        host.run(arguments(tmp_path / "disk", "--card-delay-ms=-1"))
    assert not any(tmp_path.iterdir())
