"""A venue that was stored in format 4, with both tiers and corrections, opens whole. See `make_format_4.py`."""

import json
import tarfile
import time
from pathlib import Path

import pytest

from tests.stored.venue import ASPEN, GATEWAYS, MEETINGS, Venue, lasting, until

STORED = Path(__file__).with_name("format-4")
MANIFEST = json.loads((STORED / "manifest.json").read_text("utf-8"))
GATEWAY = GATEWAYS[ASPEN][0]


def unpacked(tmp_path):
    with tarfile.open(STORED / "venue.tar.xz") as packed:
        packed.extractall(folder := tmp_path / "venue")
    return Venue(folder, tmp_path / "logs")


def assert_whole(venue, *, has_tokens=True):
    """Its sound, meetings, names, retentions, corrections, erasures and revocations are as they were stored."""
    assert venue.archived() == MANIFEST["frames"]
    assert venue.call("GET", "meetings", token=MANIFEST["tokens"]["revoked"]["token"])[0] == 401
    if has_tokens and time.time() < MANIFEST["meetings"]["hot"]["opened_at"] + 365 * 86_400:
        assert venue.call("GET", "meetings", token=MANIFEST["tokens"]["good"]["token"])[0] == 200
    for what, stored in MANIFEST["meetings"].items():
        path = f"{MEETINGS}/{stored['id']}"
        assert lasting(venue.ask("GET", path)) == stored
        assert [it[3] for it in venue.transcript(path)["lines"]] == MANIFEST["transcripts"][what]
        assert venue.call("GET", f"{path}/export")[0] == 200
    (gone,) = MANIFEST["gone"]
    assert venue.call("GET", f"{gone['path']}/export")[0] == 404
    assert not (done := venue.command("archive", "verify", venue.archive, ASPEN)).returncode, done


@pytest.mark.slow
def test_the_first_meeting_is_only_in_the_stores(tmp_path):
    with unpacked(tmp_path) as venue:
        for path in venue.folder.glob("archive-*/store/*/*/[0-9]*"):
            path.unlink()
        venue.start_the_archive()
        closed_at = MANIFEST["meetings"]["erasure"]["closed_at"]
        cold = {key for key, it in MANIFEST["frames"].items() if it["captured_at"] < closed_at}
        assert len(cold) > 50 and venue.archived().keys() == MANIFEST["frames"].keys() - cold


@pytest.mark.slow
@pytest.mark.whole_room
def test_a_venue_of_format_4_opens_whole(tmp_path):
    with unpacked(tmp_path) as venue:
        venue.start_the_archive()
        assert venue.archived() == MANIFEST["frames"]
        venue.start_a_gateway(ASPEN, GATEWAY)
        venue.start_the_proxy()
        venue.start_the_nodes(ASPEN)
        until("the nodes", lambda: len(venue.living_nodes()) == len(MANIFEST["roster"]["members"]))
        assert venue.roster() == MANIFEST["roster"]
        assert_whole(venue)
        for path in (f"{MEETINGS}/{it['id']}" for it in MANIFEST["meetings"].values()):
            venue.ask("DELETE", path)
            until("the erasure", lambda path=path: venue.call("GET", path)[0] == 404)
        assert "no audio" in venue.command("archive", "list", venue.archive).stdout
        assert not any(venue.folder.glob("archive-*/store/*/*/text_*"))
