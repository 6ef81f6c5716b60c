"""A room that the servers no longer list outlasts their replacement."""

import asyncio
import shutil
from contextlib import aclosing

import pytest

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import stored_rooms
from micmesh.commands.cli import main
from tests.archive.fir import archive_command
from tests.archive.servers import TOKEN, write_all
from tests.archive.test_real_stores import seqs_read
from tests.archive.tiered import AT_ONCE, TieredServers, eventually, record
from tests.gateway.scripted_room import meeting


@pytest.mark.slow
def test_verify_of_any_room_misses_it_on_a_new_server_and_scrub_refills_it(tmp_path, monkeypatch, capsys):
    async def record_oak():
        async with aclosing(RoomArchive(servers.urls, "oak", TOKEN)) as archive:
            await write_all(archive, meeting("oak").requests)

    def of_oak(action):
        return main(["archive", action, ",".join(servers.urls), "oak"])

    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", TOKEN)
    with TieredServers(tmp_path, "--rooms", "fir,oak") as servers:
        segments = record(servers.urls, seconds=5)
        asyncio.run(record_oak())
        servers.options = ["--rooms", "oak"]
        for index in range(3):
            servers.kill(index, wipe=True)
            asyncio.run(servers.restart(index))
            assert eventually(lambda: of_oak("scrub") == 0)
            assert of_oak("verify") == 1 and "room fir" in capsys.readouterr().out
            assert eventually(lambda: archive_command("scrub", servers) == 0, 30) and of_oak("verify") == 0
        assert seqs_read(servers) == [*segments]


@pytest.mark.slow
def test_it_is_restored_from_a_backup_of_the_stores(tmp_path):
    with TieredServers(tmp_path, *AT_ONCE) as servers:
        segments = record(servers.urls, seconds=660)
        assert eventually(lambda: all(map(servers.objects, range(3))))
        servers.options = ["--rooms", "oak", *AT_ONCE]
        for index in range(3):
            servers.kill(index)
            shutil.rmtree(servers.disk(index) / "jetstream")
            (servers.disk(index) / "store/lost+found").mkdir()
            (minutes := servers.disk(index) / "store/minutes/2026/board.draft").parent.mkdir(parents=True)
            minutes.write_text("somebody else's")
        asyncio.run(servers.restart(0, 1, 2))
        assert eventually(lambda: all({*stored_rooms(servers.disk(it))} - {"oak"} == {"fir"} for it in range(3)), 60)
        assert eventually(lambda: archive_command("scrub", servers) == 0)
        assert seqs_read(servers)[:200] == [*segments][:200] and minutes.exists()
