"""The doubts that a meeting lists at the end of a run. Their sound must stay in the archive, and reach no reader."""

import math
from typing import NamedTuple

from audit.record import Json

ROOM_TRACK = "room"  # the stream of the frames that are cut from the export's room file
OF_A_VOICE = "erased talker's voice"  # in a doubt's words
FRAME_DUE_S = 10  # a client that is always there has a frame by then, also a rescued one
SAVED_DUE_S = 30  # and its `saved`


class Doubt(NamedTuple):
    start: float
    stop: float
    streams: frozenset[str]
    is_of_a_voice: bool
    listed_at: float

    def withholds(self, stream: str, start: float, stop: float, slack_s: float) -> bool:
        """Returns whether that span of the stream lies within the doubt, widened by `slack_s` on each side."""
        if stream not in self.streams:
            return False
        return start >= self.start - slack_s and stop <= self.stop + slack_s


def standing_doubts(minutes: list[Json]) -> list[Doubt]:
    """Returns those of the chair's last look. A doubt keeps its id only while it does not grow."""
    looks = [line for line in minutes if line["type"] == "meeting"]
    if not looks:
        return []
    meeting, doubts = looks[-1]["answer"], []
    for id, words in meeting.get("doubts", {}).items():
        is_of_a_voice = OF_A_VOICE in words and not looks[-1].get("settles")  # a settled one excuses nothing
        details = meeting["doubt_details"][id]
        listed_at = next(look["received_at"] for look in looks if id in look["answer"]["doubts"])
        streams = frozenset(details["streams"]) | ({ROOM_TRACK} if details["room_track"] else set())
        doubts.append(Doubt(details["start"], details["stop"], streams, is_of_a_voice, listed_at))
    return doubts


def was_overdue(emitted_at: float, ordered_at: float, faults: list[Json], within_s: float) -> bool:
    """Returns whether the room had `within_s` with no fault between the two. A doubt begins only with its order."""
    calm_from = emitted_at
    for fault in sorted(faults, key=lambda fault: fault["at"]):
        if fault["at"] < calm_from + within_s:
            is_for_good = fault["until"] in (None, math.inf)
            calm_from = max(calm_from, fault["at"] if is_for_good else fault["until"])
    return calm_from + within_s < ordered_at
