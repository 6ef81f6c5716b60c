"""The manual's procedures, done to a stored venue as they are written.

Nothing is read between their steps, since a reading mends what a step has left out.
"""

import asyncio
import shutil

import pytest

from micmesh.archive.stores import Servers
from micmesh.events import Groups, SameTalker
from tests.archive.tiered import S3_SECRETS
from tests.ports import reserved_port
from tests.stored.test_format_4 import GATEWAY, MANIFEST, assert_whole, unpacked
from tests.stored.venue import ARCHIVE_SECRET, ASPEN, SERVERS, until

pytestmark = [pytest.mark.slow, pytest.mark.whole_room]


@pytest.fixture
def venue(tmp_path):
    with unpacked(tmp_path) as venue:
        start(venue)
        yield venue


def start(venue, *options):
    venue.start_the_archive(*options)
    venue.start_a_gateway(ASPEN, GATEWAY)
    venue.start_the_nodes(ASPEN)
    venue.start_the_proxy()


def status_of(venue, action):
    return venue.command("archive", action, venue.archive, ASPEN).returncode


def plans_and_links(venue):
    """Of the streams that are kept, since nothing is copied of a page that is erased from end to end."""

    def is_kept(it):
        streams = it.groups if isinstance(it, Groups) else [it.stream] if isinstance(it, SameTalker) else []
        return any(key.partition(":")[0] in streams for key in MANIFEST["frames"]) if streams else False

    async def read():
        pages = Servers(venue.archive.split(","), ARCHIVE_SECRET).pages(ASPEN)
        return [it async for page in pages for it in page.events if is_kept(it)]

    return asyncio.run(read())


def test_each_server_is_replaced_in_turn(venue):
    stored = plans_and_links(venue)
    assert {*map(type, stored)} == {Groups, SameTalker}
    for name in SERVERS:
        venue.kill(name)
        shutil.rmtree(venue.folder / name)
        venue.start_the_archive()
        until("the refill", lambda: status_of(venue, "verify") == 0, 180)
    venue.kill("proxy")
    venue.start_the_proxy()
    assert_whole(venue)
    assert plans_and_links(venue)[: len(stored)] == stored


def test_the_token_the_secret_and_the_store_are_changed(venue):
    venue.kill(*venue.processes)
    for name in SERVERS:
        (venue.folder / name / "server.conf").unlink()
    venue.change_secrets(MICMESH_ARCHIVE_TOKEN="only-for-tests-a-new-token-8Kq2")
    start(venue)
    venue.kill(*venue.processes)
    venue.change_secrets(MICMESH_TOKEN="only-for-tests-a-new-secret-5Tz7")
    start(venue)
    venue.kill(*venue.processes)
    for name in SERVERS:
        shutil.copytree(venue.folder / name / "store", venue.folder / "big", dirs_exist_ok=True)
        shutil.rmtree(venue.folder / name / "store")
    start(venue, "--store", "big")
    assert_whole(venue, has_tokens=False)


def test_a_venue_is_restored_from_its_gateways_key_and_its_store(venue):
    assert status_of(venue, "scrub") == 0
    (venue.folder / "empty").mkdir()
    venue.command("upgrade", "--state", "empty", "--archive", venue.archive)  # copies the sound now, not in ten minutes
    venue.kill(*venue.processes)
    key = (venue.folder / GATEWAY / f"{ASPEN}.key").read_bytes()
    shutil.copytree(venue.folder / SERVERS[0] / "store", venue.folder / "backup")
    for name in *SERVERS, GATEWAY, "proxy":
        shutil.rmtree(venue.folder / name)
    (venue.folder / GATEWAY).mkdir()
    (venue.folder / GATEWAY / f"{ASPEN}.key").write_bytes(key)
    start(venue, "--store", "backup")
    assert venue.call("GET", "meetings", token=MANIFEST["tokens"]["revoked"]["token"])[0] == 401
    assert status_of(venue, "scrub") == 0
    assert_whole(venue)


def restore_with_the_store_out_of_reach(venue):
    """Starts the archive and the gateway on new disks. Returns a token from before."""
    token = venue.command("token", "owner", "*", "--who", "Ada").stdout.strip()
    for name in *SERVERS, f"{GATEWAY}/{ASPEN}.journal", "proxy":
        shutil.rmtree(venue.folder / name)
    venue.change_secrets(**S3_SECRETS)
    venue.start_the_archive("--store", f"http://127.0.0.1:{reserved_port()}/backup")
    venue.start_a_gateway(ASPEN, GATEWAY)
    return token


def test_a_restored_venue_takes_no_old_token_while_its_store_is_out_of_reach(tmp_path):
    with unpacked(tmp_path) as venue:
        token = restore_with_the_store_out_of_reach(venue)
        venue.start_the_proxy()
        for _ in range(10):
            assert venue.call("GET", "meetings", token=token)[0] == 503


def test_a_restored_venue_takes_no_old_token_on_the_word_of_a_gateway_that_has_read_only_the_new_servers(tmp_path):
    with unpacked(tmp_path) as venue:
        token = restore_with_the_store_out_of_reach(venue)
        where = {"token": venue.secrets_of(ASPEN)["MICMESH_TOKEN"], "at": GATEWAY}

        def has_read_the_archive():
            report = venue.ask("GET", f"rooms/{ASPEN}/listening", **where)
            return report["term"] and report["behind_from"] != 0

        venue.archive = ",".join(f"nats://127.0.0.1:{reserved_port()}" for _ in SERVERS)  # the proxy reaches none
        venue.start_the_nodes(ASPEN)
        venue.start_the_proxy()
        until("the gateway to read the archive", has_read_the_archive)
        for _ in range(3):
            assert venue.call("GET", "meetings", token=token)[0] == 503


@pytest.mark.parametrize("kind", ["*/[0-9]*", "*/text_*"], ids=["sound", "texts"])
def test_verify_finds_a_copy_that_is_damaged_or_removed_and_scrub_mends_it(kind, tmp_path):
    with unpacked(tmp_path) as venue:
        first = min(venue.folder.glob(f"{SERVERS[0]}/store/{ASPEN}/{kind}")).name.split("_")
        venue.start_the_archive()
        assert status_of(venue, "scrub") == 0
        for name in SERVERS[:2]:
            (path,) = venue.folder.glob(f"{name}/store/{ASPEN}/*/{first[0]}_{first[1]}_*")
            path.unlink() if name == SERVERS[0] else path.write_bytes(path.read_bytes()[:-1])
            assert [status_of(venue, it) for it in ("verify", "scrub", "verify")] == [1, 0, 0]
