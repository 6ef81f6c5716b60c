"""Gives each remark to its person: the talker whose stream the remark's track feeds.

The coordinator's first guess at a new track's talker is often wrong, and it corrects that by the voice. So a remark
waits until its track has fed one stream for some seconds of speech. If that never happens, it stays nameless.

A remark is one bare microphone, so it also stays nameless if that has mostly another voice.
See journal/remarks-under-a-voice.md.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from statistics import fmean
from typing import NamedTuple

from micmesh.dsp.tracking.places import LIKELY
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.gateway.record.remarks import Remark
from micmesh.protocol.messages import Hearing

_PROVING_DETECTIONS = 16  # four seconds of speech
_MOST_REMEMBERED = 256
_RECENT_DETECTIONS = 2048  # a minute of eight talkers
_LEAST_OWN_PERCENT = 60
_OVERHANG_SLOTS = 2  # of a window that still counts as within a remark


class _Seat(NamedTuple):
    stream: int  # a plan id
    detections: int  # at that track since it began to feed that stream


class Attribution:
    def __init__(self) -> None:
        self.links = deque[tuple[int, int]](maxlen=_MOST_REMEMBERED)  # plan ids, as in `Plan.links`
        self._unlinked = deque[tuple[int, list[int]]](maxlen=_MOST_REMEMBERED)  # plan ids, with their likeliest tracks
        self._seats: dict[int, _Seat] = {}  # by track, the last to be heard last
        self._recent = deque[Hearing](maxlen=_RECENT_DETECTIONS)
        self._meeting, self._opened_slot = "", -math.inf

    def follow(self, meeting: str, opened_slot: int) -> None:
        """Takes the room's latest meeting. No link may reach into another, so earlier remarks stay nameless."""
        if meeting != self._meeting:
            self._unlinked.clear()
            self._seats.clear()
        self._meeting, self._opened_slot = meeting, opened_slot

    def hear(self, detections: Iterable[Hearing]) -> None:
        """Takes every detection, as it is judged."""
        for detection in detections:
            self._recent.append(detection)
            if not detection.track or detection.slot < self._opened_slot:
                continue
            last = self._seats.pop(detection.track, _Seat(0, 0))
            count = last.detections + 1 if last.stream == detection.stream else 1
            self._seats[detection.track] = _Seat(detection.stream, count)
            if len(self._seats) > _MOST_REMEMBERED:
                del self._seats[next(iter(self._seats))]
            if count == _PROVING_DETECTIONS:
                self._link()

    def add(self, plan_id: int, remark: Remark, left_out: Mapping[int, int] | None = None) -> None:
        """Takes a remark that has been given that nameless stream.

        `left_out` has the plan ids, by track, of those whom the plans named then, but who had no frames.
        """
        first, stop = remark.span
        ends = range(first + WINDOW_SLOTS - _OVERHANG_SLOTS, stop + _OVERHANG_SLOTS + 1)
        within = [detection for detection in self._recent if detection.slot in ends]
        tracks = [it for it in _tracks_of(remark, within) if _own_percent(remark, it, within) >= _LEAST_OWN_PERCENT]
        if not tracks or min(remark.slots) < self._opened_slot:
            return
        if left_out and tracks[0] in left_out:
            self.links.append((plan_id, left_out[tracks[0]]))
        else:
            self._unlinked.append((plan_id, tracks))
            self._link()

    def _link(self) -> None:
        for plan_id, tracks in list(self._unlinked):
            seats = (self._seats[track] for track in tracks if track in self._seats)
            proved = (seat.stream for seat in seats if seat.stream and seat.detections >= _PROVING_DETECTIONS)
            if stream := next(proved, None):
                self._unlinked.remove((plan_id, tracks))
                self.links.append((plan_id, stream))


def _tracks_of(remark: Remark, detections: Sequence[Hearing]) -> list[int]:
    """Returns its tracks, likeliest first. One that has none takes the only track that its node heard best then."""
    if remark.tracks:
        return [track for track, _ in remark.tracks.most_common()]
    there = {detection.track for detection in detections if detection.track and detection.nodes[0] == remark.node}
    return list(there) if len(there) == 1 else []


def _own_percent(remark: Remark, track: int, detections: Sequence[Hearing]) -> float:
    """Returns how much of the speech at that remark's microphone is that track's, as a mean over the windows.

    A window in which only others were detected counts as theirs.
    """
    by_window = defaultdict[int, int](int)
    for detection in detections:
        is_own = detection.track == track if detection.track else detection.nodes[0] in remark.near
        if is_own or detection.percent >= 100 * LIKELY:
            by_window[detection.slot] = max(by_window[detection.slot], detection.share_percent if is_own else 0)
    return fmean(by_window.values()) if by_window else 100
