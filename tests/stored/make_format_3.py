"""Stores a small venue in format 3, as `make.py` does in format 2. It needs the code of commit 6a4f86db.

PYTHONPATH=. OLD_VENV/bin/python -m tests.stored.make_format_3 tests/stored/format-3
"""

import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

from tests.stored.make import Maker, pack
from tests.stored.venue import ASPEN, FLEET, GATEWAYS, NODES, Venue, lasting, until


def make(venue):
    maker, (leader, standby) = Maker(venue), GATEWAYS[ASPEN]
    venue.start_the_archive()
    venue.start_a_gateway(ASPEN, leader)
    venue.start_the_proxy()
    (venue.folder / standby).mkdir()
    shutil.copy(venue.folder / leader / f"{ASPEN}.key", venue.folder / standby)
    venue.start_a_gateway(ASPEN, standby)
    venue.start_the_nodes(ASPEN)
    until("new nodes", lambda: len(venue.ask("GET", FLEET)["waiting"]) == len(NODES[ASPEN]))
    waiting = [{key: it[key] for key in ("name", "public_key")} for it in venue.ask("GET", FLEET)["waiting"]]
    venue.ask("POST", FLEET, {"nodes": waiting})
    until("the nodes", lambda: venue.living_nodes() == NODES[ASPEN])
    maker.heard.append(venue.listen(from_start=False))
    maker.manifest["gone"] = []
    time.sleep(8)
    for step in (maker.mute_name_and_erase, maker.delete_a_meeting, maker.merge_and_take_over):
        step()
    meetings = {what: lasting(venue.ask("GET", it)) for what, it in maker.meetings.items()}
    return maker.manifest | {"meetings": meetings, "frames": venue.archived(), "roster": venue.roster()}


def main(make):
    """Stores the venue that `make` has filled, with the manifest that it returns."""
    out = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as folder, Venue(Path(folder), Path(tempfile.mkdtemp("-logs"))) as venue:
        manifest = make(venue)
        venue.kill(*venue.processes)
        out.mkdir(parents=True)
        pack(venue.folder, out / "venue.tar.xz")
    (out / "manifest.json").write_text(json.dumps(manifest, ensure_ascii=False) + "\n", "utf-8")


if __name__ == "__main__":
    main(make)
