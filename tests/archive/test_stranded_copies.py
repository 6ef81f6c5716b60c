"""`micmesh host` starts no empty server in the place of a copy, which no erasure would then reach."""

import asyncio
from argparse import Namespace
from pathlib import Path
from unittest.mock import AsyncMock, patch

import pytest

from micmesh.commands import host
from micmesh.common import InputError

HOSTS = "alder,birch,cedar"


def refusal(disk: Path, index: int, hosts: str | None, *has: str) -> str | None:
    """Why the machine at that place does not start, if its disk has those folders."""
    for name in has:
        (disk / name).mkdir()
    defaults = {"join": False, "second_proxy": False, "trust": None}
    machine = host._Host(Namespace(room="main", disk=disk, interface="lo", heads="auto", hosts=hosts, **defaults))
    machine._archive_token = "token"
    with (
        patch.object(host, "_index_among", return_value=index),
        patch.object(host, "holding", side_effect=InterruptedError),
        patch.object(host._Host, "_certify_the_archive", side_effect=InterruptedError),
        pytest.raises((InputError, InterruptedError)) as ending,
    ):
        asyncio.run(machine._work())
    return str(ending.value) if ending.type is InputError else None


@pytest.mark.parametrize("has", [["archive-2"], ["archive-1", "archive-2"]])
def test_a_machine_with_a_copy_takes_no_other_place_among_the_hosts(has: list[str], tmp_path: Path) -> None:
    assert "archive-2" in str(refusal(tmp_path, 1, HOSTS, *has))


def test_a_further_machine_does_not_take_the_first_place(tmp_path: Path) -> None:
    assert "archive-1" in str(refusal(tmp_path, 0, HOSTS, "archive-1"))


@pytest.mark.parametrize("silent", [[], ["cedar"]])
def test_no_sound_goes_to_another_machine_until_the_hosts_are_remembered(silent: list[str], tmp_path: Path) -> None:
    async def copy_among(servers: list[str]) -> None:
        if "birch:4222" in servers:
            assert (tmp_path / "hosts").exists() and not silent
            raise KeyError("stopped")

    (tmp_path / "archive-1").mkdir()
    machine = host._Host(Namespace(room="main", disk=tmp_path, interface="lo", heads="auto", hosts=HOSTS))
    with (
        patch.multiple(machine, _copy_among=copy_among, _archive_server=AsyncMock()),
        patch.object(host.Servers, "silent", AsyncMock(side_effect=[silent, KeyError("stopped")])),
        pytest.raises(KeyError, match="stopped"),
    ):
        asyncio.run(machine._spread_the_archive(""))
    assert (tmp_path / "hosts").exists() != bool(silent)


def test_a_restored_first_machine_does_not_start_an_archive_of_its_own(tmp_path: Path) -> None:
    assert "--hosts" in str(refusal(tmp_path, 0, None, "proxy"))


@pytest.mark.parametrize(
    ("index", "hosts", "has"),
    [
        (1, HOSTS, []),
        (2, HOSTS, ["archive-2"]),
        (0, None, []),
        (0, HOSTS, ["proxy"]),
        (0, None, ["proxy", "archive-0"]),
    ],
)
def test_a_machine_that_strands_no_copy_starts(index: int, hosts: str | None, has: list[str], tmp_path: Path) -> None:
    assert refusal(tmp_path, index, hosts, *has) is None


def test_the_backup_of_the_proxys_folder_remembers_the_hosts(tmp_path: Path) -> None:
    def machine(name: str, hosts: str | None) -> host._Host:
        return host._Host(Namespace(room="main", disk=tmp_path / name, interface="lo", heads="auto", hosts=hosts))

    (tmp_path / "old").mkdir()
    asyncio.run(machine("old", HOSTS)._spread_the_archive(""))
    (tmp_path / "old" / "proxy").mkdir(exist_ok=True)
    (tmp_path / "new" / "archive-0").mkdir(parents=True)  # as a trial leaves it
    (tmp_path / "old" / "proxy").rename(tmp_path / "new" / "proxy")
    assert machine("new", None)._hosts == HOSTS.split(",")
