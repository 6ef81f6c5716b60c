"""The doubts that a meeting lists at the end of a run. Their sound must stay in the archive, and reach no reader."""

from typing import NamedTuple

from audit.record import Json

ROOM_TRACK = "room"  # the stream of the frames that are cut from the export's room file
OF_A_VOICE = "erased talker's voice"  # in a doubt's words


class Doubt(NamedTuple):
    start: float
    stop: float
    streams: frozenset[str] | None  # None for all
    is_of_a_voice: bool
    listed_at: float

    def withholds(self, stream: str, start: float, stop: float, slack_s: float) -> bool:
        """Returns whether that span of the stream lies within the doubt, widened by `slack_s` on each side."""
        if self.streams is not None and stream not in self.streams:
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
        doubts.append(Doubt(details["start"], details["stop"], _streams_of(words), is_of_a_voice, listed_at))
    return doubts


def _streams_of(words: str) -> frozenset[str] | None:
    """Returns the streams that a doubt's words name, or None if they are too many to name."""
    listed = words.partition(" from ")[0].removeprefix("stream ")
    if listed == "sound":
        listed = words.partition(" (in ")[2].removesuffix(")")
    if listed.endswith(" more"):
        return None
    named = listed.replace("the room track", ROOM_TRACK).split(", ")
    return frozenset(stream.partition(" (")[0] for stream in named)  # its talker's name may follow
