"""A venue that 0.4.1 stored has no seals. What was erased stays erased. See `make_before_seals.py`."""

import json
import shutil
import tarfile
import time
from pathlib import Path

import pytest

from micmesh.archive.old_facts import rooms_to_seal
from tests.stored.venue import ASPEN, GATEWAYS, MEETINGS, SERVERS, Venue, lasting, until

STORED = Path(__file__).with_name("0.4.1")
MANIFEST = json.loads((STORED / "manifest.json").read_text("utf-8"))
GATEWAY = GATEWAYS[ASPEN][0]

pytestmark = [pytest.mark.slow, pytest.mark.whole_room]


@pytest.fixture
def venue(tmp_path):
    with tarfile.open(STORED / "venue.tar.xz") as packed:
        packed.extractall(folder := tmp_path / "venue")
    with Venue(folder, tmp_path / "logs") as venue:
        yield venue


def has_sealed(venue):
    return not any(rooms_to_seal(venue.folder / name) for name in SERVERS)


def assert_whole(venue):
    venue.start_a_gateway(ASPEN, GATEWAY)
    venue.start_the_proxy()
    paths = {what: f"{MEETINGS}/{meeting['id']}" for what, meeting in MANIFEST["meetings"].items()}
    until("the doubts", lambda: sorted(venue.ask("GET", paths["doubt"])["doubts"]) == MANIFEST["doubts"])
    assert {what: lasting(venue.ask("GET", path)) for what, path in paths.items()} == MANIFEST["meetings"]
    assert [line[3] for line in venue.transcript(paths["erasure"])["lines"]] == MANIFEST["transcript"]
    assert [venue.call("GET", f"{paths[what]}/export")[0] for what in ("erasure", "doubt")] == [200, 409]
    assert venue.call("GET", MANIFEST["deleted"]["path"])[0] == 404
    assert venue.archived() == MANIFEST["frames"]
    until("the server that had missed the deletion", lambda: verify(venue).returncode == 0)
    assert venue.archived(source=venue.archive.split(",")[2]) == MANIFEST["frames"]

    venue.ask("POST", f"{paths['doubt']}/settle", {"erase": False})
    for path in paths.values():
        venue.ask("DELETE", path)
        until("the erasure", lambda path=path: venue.call("GET", path)[0] == 404)
    assert "no audio" in venue.command("archive", "list", venue.archive).stdout


def verify(venue):
    return venue.command("archive", "verify", venue.archive, ASPEN)


def test_it_opens_whole_though_its_servers_are_killed_as_they_seal_and_its_proxy_has_no_folder(venue):
    shutil.rmtree(venue.folder / "proxy")
    for turn in range(6):
        venue.start_the_archive()
        time.sleep(0.1 * turn)
        venue.kill(*SERVERS)
    venue.start_the_archive()
    until("the seals", lambda: has_sealed(venue))
    assert_whole(venue)


def test_it_opens_whole_with_a_new_token(venue):
    venue.start_the_archive()
    until("the seals", lambda: has_sealed(venue))
    venue.kill(*SERVERS)
    for name in SERVERS:
        (venue.folder / name / "server.conf").unlink()
    venue.change_secrets(MICMESH_ARCHIVE_TOKEN="only-for-tests-a-new-token-8Kq2")
    venue.start_the_archive()
    assert_whole(venue)
