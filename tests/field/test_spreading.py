"""`micmesh host --hosts` gives the other machines all that its spare copies had, though nobody reads it."""

import asyncio
import shutil
from contextlib import ExitStack

import pytest

from micmesh.archive.stores import Servers
from micmesh.archive.tiers.texts import Source, Text
from micmesh.events import Frame
from tests.archive.tiered import BEGINS_AT, record
from tests.field import hosts
from tests.field.test_guide import ADDRESSES, Machine

CORRECTION = Text("a-1/text", 1, b"taken out", (Source("7-1-x", BEGINS_AT, BEGINS_AT + 1),))
KEPT_S = 36_000 * 86_400.0


async def give_orders(archive):
    await archive.add_texts("fir", [CORRECTION])
    await archive.retain("fir", KEPT_S)
    await archive.delete("fir", BEGINS_AT + 5, BEGINS_AT + 7)


async def held_by(archive):
    seqs = [it.seq async for page in archive.pages("fir") for it in page.events if isinstance(it, Frame)]
    return seqs, await archive.texts("fir", CORRECTION.hour), await archive.retention_s("fir")


@pytest.mark.slow
@pytest.mark.whole_room
def test_each_further_machine_gets_the_sound_the_corrections_and_the_orders(tmp_path, monkeypatch):
    if reason := hosts.why_no_namespaces():
        pytest.skip(reason)
    with hosts.switch(), ExitStack() as stack:
        alder, *others = (Machine(stack, name, tmp_path) for name in ADDRESSES)
        alder.type("micmesh host fir")
        alder.prints("(http.*#token=.*)")
        disk = next(alder.home.rglob("archive.token")).parent
        token, urls = (disk / "archive.token").read_text(), [f"tls://127.0.0.1:{4222 + it}" for it in range(3)]
        monkeypatch.setenv("SSL_CERT_FILE", str(disk / "archive.pem"))
        with hosts.inside(alder.network):
            record(urls, token=token, seconds=9)
            asyncio.run(give_orders(Servers(urls, token, patience_s=60)))
        (path,) = disk.glob("archive-0/store/*/*/text_*")  # of the copy that stays
        path.write_bytes(path.read_bytes()[:-1])
        for machine in alder, *others:
            machine.type(f"MICMESH_ARCHIVE_TOKEN={token} micmesh host fir --hosts alder,birch,cedar")
        alder.prints("(http.*#token=.*)")
        monkeypatch.setenv("SSL_CERT_FILE", shutil.copy(disk / "archive.pem", tmp_path))  # it now names the hosts
        for address in ADDRESSES.values():
            alone = Servers([f"tls://{address}:4222"], token, patience_s=60)
            assert asyncio.run(held_by(alone)) == ([0, 1, 2, 3, 4, 7, 8], [CORRECTION], KEPT_S)
