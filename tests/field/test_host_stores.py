"""`micmesh host` moves old sound to its own folders, and `--hosts` takes that along."""

import asyncio
import os
import shutil
import time
from contextlib import ExitStack

import pytest

from micmesh.archive import spans
from micmesh.archive.stores import Servers
from micmesh.archive.tiers.opening import open_keys
from micmesh.commands.cli import main
from tests.archive.memory_store import unsealed
from tests.archive.test_real_stores import seqs_in, span
from tests.archive.tiered import eventually, record, rereading
from tests.field import hosts
from tests.field.test_guide import ADDRESSES, Machine

MOVED = {*range(480)}  # of the seqs, at least


@pytest.mark.slow
@pytest.mark.whole_room
def test_moved_sound_follows_the_archive_to_three_machines_and_is_erased_there(tmp_path, monkeypatch):
    if reason := hosts.why_no_namespaces():
        pytest.skip(reason)

    @rereading
    def in_the_store(folder):
        keys, objects = open_keys(folder, token), folder.glob("store/fir/*/[0-9]*")
        return seqs_in(one for it in objects for one in unsealed(keys, "/".join(it.parts[-3:]), it.read_bytes()))

    async def seqs_read(urls):
        return [frame.seq async for frame, _ in spans.frames_of(Servers(urls, token), "fir", spans.Span(0, 4e9))]

    with hosts.switch(), ExitStack() as stack:
        alder, *others = machines = [Machine(stack, name, tmp_path) for name in ADDRESSES]
        alder.type("micmesh host fir")
        alder.prints("(#token=)")
        disk = next(alder.home.rglob("archive.token")).parent
        monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", token := (disk / "archive.token").read_text())
        monkeypatch.setenv("SSL_CERT_FILE", str(shutil.copy(disk / "archive.pem", tmp_path)))
        with hosts.inside(alder.network):
            recorded = record([f"tls://127.0.0.1:{port}" for port in (4222, 4223, 4224)], token=token)
        oldest = list(disk.glob("archive-?/jetstream/*/streams/*-segments/msgs/[12].blk"))
        for file in oldest:
            os.utime(file, (time.time() - 2 * 86_400,) * 2)
        assert len(oldest) == 6 and eventually(lambda: not any(it.exists() for it in oldest))

        alder.type(spread := f"micmesh host fir --hosts {','.join(ADDRESSES)}")
        for machine in others:
            machine.type(f"MICMESH_ARCHIVE_TOKEN={token} {spread}")
        alder.prints("(#token=)")
        folders = [folder for it in machines for folder in it.home.glob(".local/share/micmesh/archive-?")]
        urls = [f"tls://{address}:4222" for address in ADDRESSES.values()]
        monkeypatch.setenv("SSL_CERT_FILE", str(disk / "archive.pem"))  # which now has the three addresses
        assert len(folders) == 3 and all(in_the_store(it) >= MOVED for it in folders)
        assert asyncio.run(seqs_read(urls)) == [*recorded]
        assert main(["archive", "delete", ",".join(urls), "fir", *span(100, 300), "--yes"]) == 0
        assert all(in_the_store(it) & MOVED == MOVED - {*range(100, 300)} for it in folders)
        assert main(["archive", "verify", ",".join(urls), "fir"]) == 0
