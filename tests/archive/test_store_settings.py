"""A server's store and its keys: bad settings, a token that changes, TLS, and an object that is lost everywhere."""

import asyncio
import math
import os
import shutil
import ssl
import time
from contextlib import aclosing
from unittest.mock import Mock, patch

import pytest

from micmesh.archive.certificate import trust_too, write_certificate
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.tiers.mover import Mover
from micmesh.archive.tiers.nats_files import NatsFiles
from micmesh.archive.tiers.opening import open_store
from micmesh.archive.tiers.room_store import RoomStore
from micmesh.archive.tiers.store import StoreError
from micmesh.commands.cli import main
from micmesh.common import InputError
from tests.archive.fir import archive_command
from tests.archive.memory_store import KEYS, MemoryStore, at_hand, segments_in
from tests.archive.servers import TOKEN
from tests.archive.test_real_stores import await_the_move, seqs_read, span
from tests.archive.tiered import AT_ONCE, S3_SECRETS, TieredServers, eventually, record
from tests.gateway.certificate import self_signed
from tests.ports import reserved_port


@pytest.mark.parametrize(
    ("place", "token", "complaint"),
    [
        ("no-such-folder", TOKEN, "there is no folder"),
        ("s3://sound", TOKEN, "write --store as"),
        ("http://127.0.0.1:1", TOKEN, "write --store as"),
        ("http://127.0.0.1:port/sound", TOKEN, "write --store as"),
        ("http://me:secret@127.0.0.1:1/sound", TOKEN, "write --store as"),
        ("http://127.0.0.1:1/sound", None, "MICMESH_ARCHIVE_TOKEN"),
        ("http://127.0.0.1:1/sound", TOKEN, "AWS_ACCESS_KEY_ID"),
    ],
)
def test_a_bad_store_is_refused_and_not_remembered(place, token, complaint, tmp_path, monkeypatch):
    for name in S3_SECRETS:
        monkeypatch.delenv(name, raising=False)
    with pytest.raises(InputError, match=complaint):
        open_store(tmp_path, place, token)
    assert not any(tmp_path.iterdir())


def test_a_server_leaves_no_sound_behind_and_remembers_its_store(tmp_path):
    server, disk = tmp_path / "server", tmp_path / "disk"
    asyncio.run(open_store(server, None, TOKEN).put("fir/1/object", b"sound"))
    disk.mkdir()
    with pytest.raises(InputError, match="no erasure would reach"):
        open_store(server, str(disk), TOKEN)
    shutil.move(server / "store/fir", disk)
    open_store(server, str(disk), TOKEN)
    assert asyncio.run(open_store(server, None, TOKEN).get("fir/1/object", (1, 9))) == b"ound"
    disk.rename(tmp_path / "unmounted")
    for call in open_store(server, None, TOKEN).names("fir"), open_store(server, None, TOKEN).put("fir/1/new", b""):
        with pytest.raises(StoreError):
            asyncio.run(call)


def test_the_folder_of_a_cluster_of_0_2_is_refused_and_left_as_it_is(tmp_path):
    (tmp_path / "archive-0/jetstream/$SYS/_js_/_meta_").mkdir(parents=True)
    before, servers = {*tmp_path.rglob("*")}, ",".join(f"127.0.0.1:{reserved_port()}" for _ in range(3))
    with patch("micmesh.commands.archive_server.Supervisor", side_effect=AssertionError):
        assert main(["archive-server", "0", "--servers", servers, "--disk", str(tmp_path)]) == 2
    assert {*tmp_path.rglob("*")} == before


@pytest.mark.slow
def test_moved_sound_outlives_a_change_of_token_and_its_loss_is_told(tmp_path, monkeypatch):
    write_certificate(certificate := tmp_path / "archive.pem", TOKEN, ["127.0.0.1"])
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    (store := tmp_path / "store").mkdir()
    servers = TieredServers(tmp_path, *AT_ONCE, "--store", store, "--tls-cert", certificate)
    servers.urls, servers.token = [it.replace("nats:", "tls:") for it in servers.urls], "the first token"
    with servers:
        segments = record(servers.urls, token=servers.token)
        await_the_move(servers)
    for index in 0, 1:
        (servers.disk(index) / "server.conf").unlink()
    shutil.rmtree(servers.disk(2))
    servers.token = TOKEN
    with servers:
        assert seqs_read(servers) == [*segments]
        assert eventually(lambda: archive_command("scrub", servers) == 0)
    for index in range(3):
        shutil.rmtree(servers.disk(index))
    with servers:
        assert eventually(lambda: archive_command("scrub", servers) == 0)
        assert seqs_read(servers)[:480] == [*range(480)]
        for path in store.glob("fir/*/7083359_*"):  # from 240 s to 480 s
            path.unlink()
        assert archive_command("export", servers, *span(200, 479), "--out", tmp_path / "export") == 1


@pytest.mark.slow
def test_a_file_that_keeps_growing_is_copied_all_the_same(tmp_path):
    async def copy_when_due():
        await (nats := NatsFiles(servers.urls[0], "fir", TOKEN, servers.disk(0))).dial()
        mover = Mover(nats, nats, RoomStore(store := MemoryStore(), "fir", KEYS, at_hand))
        for passed_s in 0, 400:
            with patch("micmesh.archive.tiers.nats_files.time", time=time.time, monotonic=Mock(return_value=passed_s)):
                await mover.move(300, math.inf)
            assert len(segments_in(store)) >= 3 if passed_s else not store.objects
        await nats.close()

    with TieredServers(tmp_path) as servers:
        record(servers.urls, seconds=3)
        asyncio.run(copy_when_due())


@pytest.mark.slow
def test_a_reload_that_nats_refuses_is_tried_again(tmp_path, monkeypatch):
    async def has_the_room():
        async with aclosing(RoomArchive(servers.urls, "oak", TOKEN)) as archive:
            return (await archive.gather({0: archive.replicas[0].look()}, math.inf))[0]

    write_certificate(trusted := tmp_path / "trusted.pem", TOKEN, ["127.0.0.1"])
    monkeypatch.setenv("SSL_CERT_FILE", str(trusted))
    (rooms := tmp_path / "rooms").write_text("fir\n")
    key = shutil.copy(trusted, tmp_path / "key.pem")
    servers = TieredServers(tmp_path)
    servers.options[:] = "--rooms-file", rooms, "--tls-cert", trusted, "--tls-key", key
    servers.urls = [it.replace("nats:", "tls:") for it in servers.urls]
    with servers:
        key.write_text("")
        rooms.write_text("fir\noak\n")
        assert eventually(lambda: "Failed to reload" in (tmp_path / "0.log").read_text())
        shutil.copy(trusted, key)
        assert eventually(lambda: asyncio.run(has_the_room()), 30)


def test_a_host_that_trusts_its_archive_still_trusts_what_it_did(tmp_path, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", str(self_signed(tmp_path / "hub.pem")))
    monkeypatch.setenv("SSL_CERT_DIR", str(self_signed(tmp_path / "0a1b2c3d.0").parent))
    write_certificate(archive := tmp_path / "archive.pem", TOKEN, ["127.0.0.1"])
    trust_too(archive, tmp_path / "authorities.pem")
    assert ssl.create_default_context(cafile=os.environ["SSL_CERT_FILE"]).cert_store_stats()["x509"] == 3
