"""What a store cannot give now must not pass for something that never was."""

import shutil

import pytest

from tests.archive.tiered import S3_SECRETS
from tests.ports import reserved_port
from tests.stored.test_format_4 import GATEWAY, MANIFEST, unpacked
from tests.stored.test_procedures import status_of
from tests.stored.venue import ASPEN, SERVERS, until

pytestmark = [pytest.mark.slow, pytest.mark.whole_room]


def restore(venue, store):
    venue.kill(*venue.processes)
    for name in *SERVERS, f"{GATEWAY}/{ASPEN}.journal", "proxy":
        shutil.rmtree(venue.folder / name)
    venue.start_the_archive("--store", store)
    venue.start_a_gateway(ASPEN, GATEWAY)
    venue.start_the_proxy()


def test_no_search_is_whole_before_a_restored_venue_has_read_its_store(tmp_path):
    with unpacked(tmp_path) as venue:
        venue.change_secrets(**S3_SECRETS)
        restore(venue, f"http://127.0.0.1:{reserved_port()}/backup")
        status_of(venue, "scrub")  # by its end the servers have tried the store
        status, found = venue.call("GET", "transcripts?q=samples")
        assert status == 503 or not found["whole"]
        assert venue.call("GET", f"rooms/{ASPEN}/meetings/{MANIFEST['meetings']['erasure']['id']}")[0] == 503
        assert status_of(venue, "list") == 1


def test_a_backup_under_another_archive_token_brings_back_no_revoked_token(tmp_path):
    with unpacked(tmp_path) as venue:
        venue.start_the_archive()
        until("the orders in the store", lambda: status_of(venue, "scrub") == 0)
        venue.kill(*SERVERS)
        shutil.copytree(venue.folder / SERVERS[0] / "store", venue.folder / "backup")
        venue.change_secrets(MICMESH_ARCHIVE_TOKEN="only-for-tests-a-later-token")
        restore(venue, "backup")
        scrubbed = status_of(venue, "scrub")
        assert venue.call("GET", "meetings", token=MANIFEST["tokens"]["revoked"]["token"])[0] in (401, 503)
        verified = venue.command("archive", "verify", venue.archive, ASPEN)
        assert scrubbed and verified.returncode == 2 and "start this server once with" in verified.stderr
