"""Stores a small venue in format 4, with both tiers and corrected transcripts. It needs the code of commit 7da82d50.

PYTHONPATH=. OLD_VENV/bin/python -m tests.stored.make_format_4 tests/stored/format-4
"""

from tests.stored.make import Maker
from tests.stored.make_format_3 import main
from tests.stored.moving import move_everything
from tests.stored.sound import ADA, BEN
from tests.stored.venue import ASPEN, GATEWAYS, MEETINGS, lasting, until


def make(venue):
    maker, gateway = Maker(venue), GATEWAYS[ASPEN][0]
    venue.start_the_archive()
    venue.start_the_room(gateway)
    maker.heard.append(venue.listen(from_start=False))
    maker.manifest["gone"] = []
    wish = {"role": "owner", "room": "*", "days": 366}
    tokens = {who: venue.ask("POST", "tokens", wish | {"who": who}) for who in ("good", "revoked")}
    venue.ask("DELETE", f"tokens/{tokens['revoked']['id']}")
    maker.mute_name_and_erase()
    maker.delete_a_meeting()
    venue.correct(maker.meetings["erasure"])
    move_everything(venue)
    for held in [it for it in venue.folder.glob(f"{ASPEN}-*/**/*") if it.is_file() and ".key" not in it.name]:
        held.unlink()  # as they would be by then, or the keepers give those frames to NATS again
    venue.start_the_room(gateway)
    meeting = until("a meeting", lambda: venue.ask("POST", MEETINGS, {"title": "In NATS", "retention_days": 20_000}))
    path = maker.meetings["hot"] = f"{MEETINGS}/{meeting['id']}"
    for talker in ADA, BEN, ADA:
        venue.speak(talker, 4, 2)
    venue.close_a_meeting(path)
    venue.correct(path)
    return maker.manifest | {
        "meetings": {what: lasting(venue.ask("GET", it)) for what, it in maker.meetings.items()},
        "transcripts": {what: [it[3] for it in venue.transcript(it)["lines"]] for what, it in maker.meetings.items()},
        "tokens": {who: {"id": it["id"], "token": it["token"]} for who, it in tokens.items()},
        "frames": venue.archived(),
        "roster": venue.roster(),
    }


if __name__ == "__main__":
    main(make)
