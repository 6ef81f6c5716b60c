"""A doubt in parts, from which a page words it with its own times and names."""

from msgspec import Struct

from micmesh.orders.doubts import Doubt
from micmesh.orders.takes import is_room_track
from micmesh.orders.verdict import FRAME_S
from micmesh.proxy.meetings.view import MeetingView


class DoubtDetails(Struct):
    start: float  # Unix times
    stop: float
    reason: str  # it follows "this sound"
    talkers: list[int]  # whose streams have sound in it
    streams: list[str]  # all of those, where its words name only the first few
    room_track: bool  # whether that has sound in it too


def details_of(doubt: Doubt, meeting: MeetingView) -> DoubtDetails:
    streams = set(doubt.streams)
    talkers = [number for number, talker in meeting.talkers.items() if streams.intersection(talker.streams)]
    tracks = set(filter(is_room_track, streams))
    start, stop = doubt.places[0], doubt.places[1] + FRAME_S
    return DoubtDetails(start, stop, doubt.reason, talkers, sorted(streams - tracks), bool(tracks))
