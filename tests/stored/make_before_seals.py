"""Stores a small venue whose orders have no seals, in both tiers. It needs the code of commit f19b7a90.

PYTHONPATH=. OLD_VENV/bin/python -m tests.stored.make_before_seals tests/stored/0.4.1
"""

import time

from tests.stored.make import Maker
from tests.stored.make_format_3 import main
from tests.stored.moving import move_everything
from tests.stored.sound import ADA, BEN
from tests.stored.venue import ASPEN, GATEWAYS, MEETINGS, lasting, until


def make(venue):
    maker, gateway = Maker(venue), GATEWAYS[ASPEN][0]
    command = venue.command
    venue.command = lambda *words: command(*(word for word in words if word != "--streams-only"))  # it has no others
    venue.start_the_archive()
    venue.start_the_room(gateway)
    maker.heard.append(venue.listen(from_start=False))
    maker.manifest["gone"] = []
    maker.mute_name_and_erase()
    venue.correct(maker.meetings["erasure"])
    transcript = [line[3] for line in venue.transcript(maker.meetings["erasure"])["lines"]]
    move_everything(venue)
    for held in [path for path in venue.folder.glob(f"{ASPEN}-[0-9]/**/*") if path.is_file()]:
        if ".key" not in held.name:
            held.unlink()  # as they would be by then, or the keepers give those frames to NATS again
    venue.start_the_room(gateway)
    maker.heard.append(venue.listen(from_start=False))
    maker.leave_a_doubt()
    venue.command("archive", "retain", venue.archive, ASPEN, "--days", 36_500).check_returncode()

    meeting = until("a meeting", lambda: venue.ask("POST", MEETINGS, {"title": "Deleted", "retention_days": 36_500}))
    path = f"{MEETINGS}/{meeting['id']}"
    time.sleep(2)
    for talker in ADA, BEN:
        venue.speak(talker, 3)
    venue.close_a_meeting(path)
    before = venue.archived()
    venue.kill("archive-2")  # so it still has that sound, and has not heard of the deletion
    venue.call("DELETE", path)
    until("the deletion", lambda: venue.call("GET", path)[0] == 404 and venue.archived().keys() < before.keys())
    frames = venue.archived()
    return maker.manifest | {
        "meetings": {what: lasting(venue.ask("GET", path)) for what, path in maker.meetings.items()},
        "doubts": sorted(venue.ask("GET", maker.meetings["doubt"])["doubts"]),
        "transcript": transcript,
        "deleted": {"path": path, "frames": sorted(before.keys() - frames.keys())},
        "frames": frames,
    }


if __name__ == "__main__":
    main(make)
