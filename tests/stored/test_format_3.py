"""A venue that was stored in format 3 opens whole, before and after its sound has moved. See `make_format_3.py`."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.stored.moving import move_everything
from tests.stored.test_stored import upgrade
from tests.stored.venue import ASPEN, GATEWAYS, MEETINGS, Venue, lasting, until

STORED = Path(__file__).with_name("format-3")


@pytest.mark.slow
@pytest.mark.whole_room
def test_a_venue_of_format_3_opens_whole(tmp_path):
    manifest = json.loads((STORED / "manifest.json").read_text("utf-8"))
    with tarfile.open(STORED / "venue.tar.xz") as packed:
        packed.extractall(folder := tmp_path / "venue")
    with Venue(folder, tmp_path / "logs") as venue:
        venue.start_the_archive()
        assert venue.archived() == manifest["frames"]
        upgrade(venue)
        move_everything(venue)
        assert venue.archived() == manifest["frames"]
        assert not (done := venue.command("archive", "verify", venue.archive, ASPEN)).returncode, done
        # This has left no summary in NATS. The gateway that leads was killed in mid-meeting, and has its old journal.
        killed, last_leader = GATEWAYS[ASPEN]
        venue.start_a_gateway(ASPEN, killed)
        venue.start_the_nodes(ASPEN)
        until("a takeover", lambda: '"takeover"' in (venue.logs / f"{killed}.log").read_text())
        venue.start_the_proxy()
        venue.start_a_gateway(ASPEN, last_leader)
        assert venue.roster() == manifest["roster"]
        (gone,) = manifest["gone"]
        assert venue.call("GET", f"{gone['path']}/export")[0] == 404
        until("the proxy's first sweep", lambda: venue.call("GET", gone["path"])[0] == 404)
        for stored in reversed(manifest["meetings"].values()):
            path = f"{MEETINGS}/{stored['id']}"
            assert lasting(venue.ask("GET", path)) == stored
            assert venue.call("GET", f"{path}/export")[0] == 200
        history = venue.listen(from_start=True)  # it lacks the frames that are withheld at the edge of each stop
        until("the history", lambda: len(manifest["frames"].keys() - history.frames.keys()) < 16)
        assert all(history.facts[key]["digest"] == manifest["frames"][key]["digest"] for key in history.frames)
        venue.ask("DELETE", path)
        until("the erasure", lambda: venue.call("GET", path)[0] == 404)
        streams = tuple(f"{one}:" for it in stored["talkers"].values() for one in it["streams"])
        assert venue.archived().keys() == {it for it in manifest["frames"] if not it.startswith(streams)}
