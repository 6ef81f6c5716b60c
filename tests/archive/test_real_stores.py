"""Both tiers, with `micmesh archive-server` over folders and over SeaweedFS."""

import asyncio
import shutil
import time
from contextlib import aclosing
from unittest.mock import patch

import psutil
import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.servers import gateway_token
from micmesh.archive.spans import stamp
from micmesh.archive.stores import Servers as Archivist
from micmesh.archive.tiers.requests import Status
from micmesh.events import Frame
from micmesh.gateway.archive_care import caring
from micmesh.web.alarms import Alarm, Alarms
from tests.archive.fir import archive_command, stored
from tests.archive.servers import TOKEN, connected, rereading
from tests.archive.tiered import AT_ONCE, BEGINS_AT, Seaweed, TieredServers, eventually, record


def seqs_read(servers):
    return [it.seq for it in asyncio.run(stored(servers.urls)) if isinstance(it, Frame) and it.is_intact()]


def seqs_in(segments):
    return {it.seq for segment in segments for _, it in segment.contents().records if isinstance(it, Frame)}


def span(start_s, stop_s):
    return "--start", stamp(BEGINS_AT + start_s), "--stop", stamp(BEGINS_AT + stop_s)


@rereading
def traces(servers, segments):
    """The seqs whose bytes are in any of NATS's files."""
    files = b"".join(it.read_bytes() for it in servers.folder.glob("*/*/jetstream/**/*") if it.is_file())
    return {seq for seq, it in segments.items() if it.body[-2000:] in files}


def await_the_move(servers):
    assert eventually(lambda: max(servers.hot_pages()) < 45)


@pytest.mark.slow
@pytest.mark.whole_room
def test_sound_moves_to_folders_and_is_read_erased_and_repaired_there(tmp_path, capsys):
    with TieredServers(tmp_path, *AT_ONCE) as servers:
        segments = record(servers.urls)
        await_the_move(servers)
        assert seqs_read(servers) == [*segments] and not servers.files_with(segments[100].body[-100:])
        assert archive_command("delete", servers, *span(200, 1000), "--yes") == 0
        left = [it for it in segments if not 200 <= it < 1000]
        assert traces(servers, {it: segments[it] for it in [*range(200, 1000, 9), 999, 1000]}) == {1000}
        assert {*range(200)} <= seqs_in(servers.segments_in(servers.in_folders())) <= {*left}
        assert archive_command("verify", servers) == 0
        lost, damaged, hot = servers.objects(0)[0], servers.objects(1)[0], servers.hot_pages()
        lost.unlink()
        damaged.write_bytes(damaged.read_bytes()[:-1])
        assert seqs_read(servers) == left
        assert archive_command("verify", servers) == 1
        assert f"{damaged.name} is damaged" in (said := capsys.readouterr().out) and "is lost" in said
        assert archive_command("scrub", servers) == 0 == archive_command("verify", servers)
        assert max(servers.hot_pages()) <= max(hot)
        for index in range(3):
            servers.objects(index)[0].unlink()
        assert archive_command("verify", servers) == 1
        assert "no server has a good copy of 210 segments" in capsys.readouterr().out, "those of 14 pages"


@pytest.mark.slow
def test_what_is_erased_before_it_moves_leaves_the_files_of_nats(tmp_path):
    with TieredServers(tmp_path) as servers:
        segments = record(servers.urls, seconds=800)
        for start_s, stop_s in (230, 500), (790, 795):
            assert archive_command("delete", servers, *span(start_s, stop_s), "--yes") == 0
        left = [it for it in segments if not (230 <= it < 500 or 790 <= it < 795)]
        assert seqs_read(servers) == left
        some = {it: segments[it] for it in [*range(0, 800, 7), 229, 230, 499, 500, 794]}
        assert traces(servers, some) == some.keys() & left


@pytest.mark.slow
@pytest.mark.whole_room
def test_an_erasure_waits_for_a_mover_that_misses_a_request(tmp_path, monkeypatch):
    async def ask_mover(replica, request, ask=NatsReplica.ask_mover):
        if not (b"Sweep" in request and replica.name == servers.urls[0] and unpaused):
            return await ask(replica, request)
        (mover := unpaused.pop()).suspend()
        try:
            return await ask(replica, request)
        finally:
            mover.resume()

    with TieredServers(tmp_path) as servers:
        segments, unpaused = record(servers.urls, seconds=400), [psutil.Process(servers.processes[0].pid)]
        monkeypatch.setattr(NatsReplica, "ask_mover", ask_mover)
        with patch.object(NatsReplica, "remove", autospec=True, side_effect=NatsReplica.remove) as overwrite:
            assert archive_command("delete", servers, *span(100, 160), "--yes") == 0
        assert not (overwrite.called or unpaused)
        assert traces(servers, {it: segments[it] for it in (99, 100, 159, 160)}) == {99, 160}


@pytest.mark.slow
@pytest.mark.whole_room
def test_servers_share_a_bucket_and_save_while_it_is_away(tmp_path, capsys):
    weed = Seaweed(tmp_path / "weed")
    with TieredServers(tmp_path, *AT_ONCE, "--store", weed.url) as servers:
        segments = record(servers.urls)
        assert seqs_read(servers) == [*segments] and min(servers.hot_pages()) == 80
        with weed.running():
            await_the_move(servers)
            assert seqs_read(servers) == [*segments]
            assert eventually(lambda: len(weed.objects()) == 4 + 1), "one object for each old block, and one of orders"
        record(servers.urls, "8-1-x", BEGINS_AT + 1200, 10)
        assert archive_command("export", servers, *span(1190, 1210), "--out", tmp_path / "new") == 0
        assert archive_command("export", servers, *span(0, 10), "--out", tmp_path / "old") == 2
        assert "older sound cannot be read" in capsys.readouterr().err
        with weed.running():
            servers.kill(2)
            shutil.copytree(servers.disk(2), tmp_path / "backup")
            asyncio.run(servers.restart(2))
            assert archive_command("delete", servers, *span(200, 1100), "--yes") == 0
            for index in range(3):
                servers.kill(index, wipe=True)
            shutil.copytree(tmp_path / "backup", servers.disk(2))
            asyncio.run(servers.restart(0, 1, 2))
            record(servers.urls, "9-1-x", BEGINS_AT + 1440, 700)
            await_the_move(servers)
            kept = seqs_in(it for it in servers.segments_in(weed.objects()) if "7-1-x" in it.label.audible)
            assert kept == segments.keys() - range(200, 1100)
            assert seqs_read(servers)[:300] == sorted(kept)


@pytest.mark.slow
@pytest.mark.whole_room
def test_a_gateway_raises_the_alarms_and_refills_a_wiped_server_without_nats(tmp_path):
    async def care_until(condition):
        async with connected(servers.urls) as archive, caring(archive, alarms := Alarms()), asyncio.timeout(150):
            while not condition(archive.union, alarms.current(time.time())):
                await archive.writer.exchange(Request(1))
                await asyncio.sleep(0.2)
            return alarms.current(time.time())

    with TieredServers(tmp_path, *AT_ONCE) as servers:
        segments = record(servers.urls)
        await_the_move(servers)
        (store := servers.disk(0) / "store").rename(tmp_path / "unmounted")
        assert [*asyncio.run(care_until(lambda _, alarms: alarms))] == [Alarm.STORE_DOWN]
        assert seqs_read(servers) == [*segments]
        (tmp_path / "unmounted").rename(store)
        servers.objects(0)[0].unlink()
        asyncio.run(care_until(lambda _, alarms: Alarm.ARCHIVE_DAMAGED in alarms and len(servers.objects(0)) == 4))
        servers.kill(1, wipe=True)
        del servers.options[-2:]  # so whatever is put into its NATS stays there
        asyncio.run(servers.restart(1))
        asyncio.run(care_until(lambda union, _: union.sure_servers(0, [1])))
        assert len(servers.objects(1)) >= 3 and max(servers.hot_pages()) < 45
        assert archive_command("verify", servers) == 0


def test_a_room_is_added_and_removed_while_the_servers_run(tmp_path):
    def takes(room):
        async def ask():
            async with aclosing(RoomArchive(servers.urls, room, gateway_token(TOKEN, room))) as archive:
                is_stored = (await archive.writer.exchange(Request(1))).stored
                return is_stored and len(await archive.union.movers.ask(range(3), Status())) == 3

        return asyncio.run(ask())

    (file := tmp_path / "rooms").write_text("fir\n")
    (servers := TieredServers(tmp_path)).options[:] = "--rooms-file", file
    with servers:
        segments, pids = record(servers.urls, seconds=3), [it.pid for it in psutil.Process().children(recursive=True)]
        assert not takes("café")
        file.write_bytes("\ufeff# the new wing\r\ncafé = https://gateway:8700\r\n".encode())
        assert eventually(lambda: takes("café") and not takes("fir"))
        assert asyncio.run(Archivist(servers.urls, TOKEN).rooms()) == ["café", "fir"]
        assert seqs_read(servers) == [*segments]
        assert archive_command("delete", servers, *span(2, 3), "--yes") in (0, 1)
        assert not servers.files_with(segments.pop(2).body[-1000:])
        file.write_text("fir\ncafé")
        assert eventually(lambda: takes("fir")) and seqs_read(servers) == [*segments]
        assert asyncio.run(Archivist(servers.urls, TOKEN).rooms()) == ["café", "fir"]
        assert all(map(psutil.pid_exists, pids))


@pytest.mark.slow
def test_a_second_deletion_leaves_no_byte_in_a_file_that_has_the_tombstones_of_the_first(tmp_path):
    with TieredServers(tmp_path) as servers:
        segments = record(servers.urls, seconds=400)
        for first in 380, 360, 340:
            assert archive_command("delete", servers, *span(first, first + 20), "--yes") == 0
            assert not any(servers.files_with(segments[seq].body[-1000:]) for seq in range(first + 1, first + 19))
