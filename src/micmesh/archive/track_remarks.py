"""What an erasure spares of the room track.

The room track has whoever spoke, whether or not a stream has them, so no stream can show it to be free of a voice. An
erasure therefore takes all of it, as it takes the nodes' own recordings, except speech at a time when no stream speaks.
The track has the only copy of that. It is judged as a nameless stream is: a remark that is another's by its place and
its voice is spared, and any other is left to a person. See journal/room-track.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from micmesh.archive.likeness import Likeness, has_a_voice, one_may_have_said, voiced
from micmesh.archive.room_track import as_frames
from micmesh.archive.segment import TrackFrame
from micmesh.archive.spans import times_of
from micmesh.archive.summary import FRAME_S
from micmesh.events import Frame, is_nameless
from micmesh.orders.spans import Moment, Moments

_MAY_SPEAK = 0.5  # of a frame's `active`
_QUIET_PERCENTILE, _LOUD_DB = 5, 6.0  # a frame is loud if it is so far above the track's quiet ones
_ECHOES_S = 0.4  # around a stream's speech, in which the track still has that
_PAUSE_S = 0.3  # a longer one ends a remark
_LEAST_S = 0.15  # of loud frames
_MARGIN_S = 0.2  # for the faint start of a word, and its end


class TrackRemarks(NamedTuple):
    cleared: Moments  # they are somebody else's
    doubted: Moments  # they may be the erased talker's


class RemarkFinder:
    """Takes the room track and all the streams of a span."""

    def __init__(self) -> None:
        self._track: list[TrackFrame] = []
        self._speaking: list[Moment] = []  # in any stream

    def receive(self, frame: Frame | TrackFrame) -> None:
        if isinstance(frame, TrackFrame):
            self._track.append(frame)
        elif frame.audio and (frame.active >= _MAY_SPEAK or is_nameless(frame.stream)):
            self._speaking.append((frame.captured_at - _ECHOES_S, frame.captured_at + FRAME_S + _ECHOES_S))

    @property
    def covered(self) -> Moments:
        """The times of which it has the room track."""
        return times_of(self._track)

    def remarks(self, voices: Sequence[Likeness]) -> TrackRemarks:
        """Returns the speech that only the room track has, by whether it may be in one of those voices."""
        cleared, doubted = list[Moment](), list[Moment]()
        times = np.array([frame.captured_at for frame in self._track])
        for start, stop in self._unexplained_sounds():
            first, after = np.searchsorted(times, [start - FRAME_S, stop]).tolist()
            sound = voiced(list(as_frames(self._track[first:after])))
            if not has_a_voice(sound):
                continue
            is_anothers = one_may_have_said(voices, sound, (), is_over_another=False) is False
            (cleared if is_anothers else doubted).append((start, stop))
        return TrackRemarks(Moments(cleared), Moments(doubted))

    def _unexplained_sounds(self) -> Moments:
        """Returns the runs of loud frames in which no stream speaks, with their margins."""
        powers = {frame.captured_at: frame.waveform.var() for frame in as_frames(self._track)}
        if not powers:
            return Moments()
        loud = np.percentile([*powers.values()], _QUIET_PERCENTILE) * 10 ** (_LOUD_DB / 10)
        speaking = Moments(self._speaking)
        loud_frames = ((at, at + FRAME_S) for at, power in powers.items() if power > loud and at not in speaking)
        runs = (run for run in Moments(loud_frames, _PAUSE_S) if run[1] - run[0] >= _LEAST_S)
        return Moments((start - _MARGIN_S, stop + _MARGIN_S) for start, stop in runs)
