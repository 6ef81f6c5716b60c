"""Numbers the talkers that a room's gateway reports, in bounded time: every room's sound passes through this process.

No honest room comes near these limits. What lies beyond one waits for a later report.
"""

import math
import time

from micmesh.proxy.meetings import Meeting
from micmesh.web.status import ListeningReport

_STREAMS_AT_ONCE = 64  # new ones, links or live ones, from one report
_FEWEST_AT_ONCE, _MOST_COMPARED = 4, 16_384  # each new stream or link is compared with every known stream
_MOST_CREDIT = 1024  # new streams
_CREDIT_PER_S = 0.2


class StreamIntake:
    def __init__(self) -> None:
        self._credit, self._credited_at_s = float(_MOST_CREDIT), time.monotonic()

    def take(self, meeting: Meeting, report: ListeningReport, *, is_latest: bool = True) -> None:
        """A gateway that was away fetches the sound of earlier spans, and of earlier meetings, only afterwards."""
        streams = {stream: True for stream, span in report.earlier_streams.items() if _is_of(meeting, *span)}
        later = {stream for stream, at in report.began_at.items() if at > (meeting.closed_at or math.inf)}
        streams |= {it: has_ended for it, has_ended in report.streams.items() if is_latest and it not in later}
        now_s, known = time.monotonic(), _numbers(meeting)
        self._credit = min(self._credit + (now_s - self._credited_at_s) * _CREDIT_PER_S, _MOST_CREDIT)
        at_once = min(max(_MOST_COMPARED // max(len(known), 1), _FEWEST_AT_ONCE), _STREAMS_AT_ONCE)
        new = [stream for stream in streams if stream not in known][: min(int(self._credit), at_once)]
        self._credit, self._credited_at_s = self._credit - len(new), now_s
        for stream in new:
            meeting.talker_of(stream)
        known = _numbers(meeting)
        links = [(one, other) for one, other in report.same_talker if one in known and other in known]
        for stream, earlier in [(one, other) for one, other in links if known[one] != known[other]][-at_once:]:
            if not meeting.are_known_apart(stream, earlier):
                meeting.link(stream, earlier, is_guess=True)
        live = [stream for stream, has_ended in streams.items() if not has_ended]
        meeting.assign_channels(set(live[-_STREAMS_AT_ONCE:]))


def _is_of(meeting: Meeting, start: float, stop: float) -> bool:
    """In a blind span it could be of a meeting that the folder lacks."""
    blind = (it for it in meeting.blind_spans if not it.is_cleared)
    is_unsure = meeting.guessed_from or any(start < (it.stop or math.inf) and stop > it.start for it in blind)
    return meeting.opened_at < (start + stop) / 2 < meeting.heard_until and not is_unsure


def _numbers(meeting: Meeting) -> dict[str, int]:
    """Each stream's talker."""
    return {stream: number for number, talker in meeting.talkers.items() for stream in talker.streams}
