"""`micmesh upgrade` of the stored venue, when the proxy's folder is not the one that 0.3.1 last wrote."""

import json
import shutil
import tarfile

import pytest

from micmesh.proxy.meetings.rooms import Rooms
from tests.stored.test_stored import STORED
from tests.stored.venue import ASPEN, Venue

MEETINGS = json.loads((STORED / "manifest.json").read_text("utf-8"))["meetings"]


@pytest.fixture
def venue(tmp_path):
    with tarfile.open(STORED / "venue.tar.xz") as packed:
        packed.extractall(folder := tmp_path / "venue")
    with Venue(folder, tmp_path / "logs") as venue:
        venue.start_the_archive()
        yield venue


def upgrade(venue, state):
    return venue.command("upgrade", "--state", state, "--archive", venue.archive)


def room_of(venue):
    return Rooms(venue.folder / "proxy", [ASPEN], venue._environment["MICMESH_TOKEN"])[ASPEN]


@pytest.mark.slow
@pytest.mark.parametrize("folder", ["lost", "from before the mute"])
def test_a_muted_room_stays_muted(venue, folder):
    state = venue.folder / "proxy"
    if folder == "lost":
        shutil.rmtree(state)
        state.mkdir()
    else:
        stored = json.loads((file := state / "meetings" / f"{MEETINGS['open']['id']}.json").read_text("utf-8"))
        stored["listening"] |= {"stop": None, "revision": stored["listening"]["revision"] - 1}
        file.write_text(json.dumps(stored), "utf-8")
    done = upgrade(venue, state)
    assert done.returncode == 0, done.stdout + done.stderr
    assert room_of(venue).ledger.live is None


@pytest.mark.slow
def test_a_first_run_with_the_wrong_folder_loses_no_title(venue):
    upgrade(venue, venue.folder)
    done = upgrade(venue, venue.folder / "proxy")
    assert done.returncode == 0, done.stdout + done.stderr
    assert {it.title for it in room_of(venue)} >= {it["title"] for it in MEETINGS.values()}
