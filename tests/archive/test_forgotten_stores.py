"""What a server's own disk knew of its store outlasts that disk."""

import asyncio
import shutil
from contextlib import aclosing

import pytest

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.tiers.keyring import share_keys
from micmesh.archive.tiers.objects import Keys
from tests.archive.fir import archive_command
from tests.archive.memory_store import MemoryStore
from tests.archive.servers import copy_while_in_use, rereading
from tests.archive.tiered import AT_ONCE, TieredServers, eventually, record


def test_the_last_token_and_the_store_give_the_keys_of_all_earlier_ones_and_no_other_does():
    async def keys_with(*own):
        await share_keys(store, keys := Keys(own))
        return keys.every

    store, (first, second, third, strangers) = MemoryStore(), (bytes([it]) * 32 for it in range(4))
    for change in (first, second), (second, third):
        asyncio.run(keys_with(*change))
    assert asyncio.run(keys_with(third)) == {first, second, third}
    assert [asyncio.run(keys_with(it)) for it in (first, strangers)] == [{first}, {strangers}]


@pytest.mark.slow
def test_a_shared_store_with_several_ids_is_not_called_forgotten_when_a_server_is_replaced(tmp_path):
    (shared := tmp_path / "shared").mkdir()
    servers = TieredServers(tmp_path, *AT_ONCE, "--store", shared)
    for index in range(3):  # as after their own stores were moved into it
        servers.disk(index).mkdir(parents=True)
        (servers.disk(index) / "store.place").write_text(str(shared))
        (servers.disk(index) / "store.id").write_text(id := f"id_{index:016}")
        (shared / id).write_text("?")
    with servers:
        record(servers.urls, seconds=5)
        assert eventually(lambda: archive_command("scrub", servers) == 0)
        servers.kill(2, wipe=True)
        asyncio.run(servers.restart(2))
        assert eventually(lambda: archive_command("scrub", servers) == 0, 30)


@pytest.mark.slow
@pytest.mark.parametrize("way_out", ["it is given again", "it is given up"])
def test_no_deletion_ends_while_a_wiped_server_has_forgotten_its_store(tmp_path, way_out, capsys):
    def start_anew(*store):
        servers.kill(0, wipe=True)
        servers.options = ["--rooms", "fir", *AT_ONCE, *store]
        asyncio.run(servers.restart(0))

    def run(action, *words):
        capsys.readouterr()
        return archive_command(action, servers, *words)

    def fails_for_the_store(*words):
        assert run(*words)
        return str(big) in "".join(capsys.readouterr())

    @rereading
    def stored_bytes():
        return sum(it.stat().st_size for it in big.glob("fir/*/[0-9]*"))

    (big := tmp_path / "big").mkdir()
    with TieredServers(tmp_path, *AT_ONCE) as servers:
        start_anew("--store", big)
        record(servers.urls, seconds=660)
        assert eventually(lambda: stored_bytes() > 5e6 and run("scrub") == 0)
        start_anew()
        for words in ("scrub",), ("verify",), ("delete", "--all", "--yes"):
            assert eventually(lambda words=words: fails_for_the_store(*words))
        if way_out == "it is given again":
            start_anew("--store", big)
        else:
            shutil.rmtree(big)
            run("scrub", "--give-up-stores")
        assert eventually(lambda: run("scrub") == 0) and stored_bytes() < 1e6


@pytest.mark.slow
def test_a_store_is_missed_though_the_others_were_restored_from_the_same_backup(tmp_path, capsys):
    servers = TieredServers(tmp_path, *AT_ONCE)
    for index in range(3):
        (store := tmp_path / f"big{index}").mkdir()
        (store / f"id_{0:016}").write_text("?")
        servers.disk(index).mkdir(parents=True)
        (servers.disk(index) / "store.place").write_text(str(store))
    with servers:
        record(servers.urls, seconds=660)
        assert eventually(lambda: all(any(tmp_path.glob(f"big{it}/fir/*/[0-9]*")) for it in range(3)))
        assert eventually(lambda: archive_command("scrub", servers) == 0)
        servers.kill(0, wipe=True)
        asyncio.run(servers.restart(0))
        assert eventually(lambda: archive_command("scrub", servers) and "FORGOTTEN" in capsys.readouterr().out, 30)


@pytest.mark.slow
@pytest.mark.parametrize("keeps_its_store", [False, True])
def test_a_store_is_missed_though_another_server_was_given_a_copy_of_it(tmp_path, keeps_its_store, capsys):
    def start_anew(index, store=None):
        servers.kill(index, wipe=True)
        servers.options = ["--rooms", "fir", *AT_ONCE, *(["--store", store] if store else [])]
        asyncio.run(servers.restart(index))

    async def is_told_from_the_copy():
        async with aclosing(RoomArchive(servers.urls, "fir", servers.token)) as archive:
            await archive.union.look()
            return any(" " in it.id and it.place == str(big) for it in archive.union.rules.stores)

    (big := tmp_path / "big").mkdir()
    with TieredServers(tmp_path, *AT_ONCE) as servers:
        start_anew(0, big)
        record(servers.urls, seconds=660)
        assert eventually(lambda: any(big.glob("fir/*/[0-9]*")) and archive_command("scrub", servers) == 0)
        assert eventually(lambda: len([*big.glob("id_*")]) == 2)
        start_anew(1, copy_while_in_use(big, tmp_path / "copy"))
        assert eventually(lambda: archive_command("scrub", servers) == 0)
        eventually(lambda: asyncio.run(is_told_from_the_copy()), 30)
        start_anew(0, big if keeps_its_store else None)
        if keeps_its_store:
            assert eventually(lambda: archive_command("scrub", servers) == 0, 30)
        else:
            assert eventually(lambda: archive_command("scrub", servers) and "FORGOTTEN" in capsys.readouterr().out, 30)
