"""Mutes a stream while its talker is not speaking, for captions, outputs, `listen` and exports alike.

A stream may carry other people between its talker's turns, and each frame's `active` says so. The gate opens ahead of
speech, so that no onset is clipped, stays open for the echo, and moves smoothly, so that it makes no click.
"""

from collections import deque
from itertools import islice
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame, to_audio

LEAST_ACTIVE = 0.4  # a frame that no head judged has at least 0.5
LOOK_AHEAD = 2  # frames
HANGOVER = 4  # frames
_RAMP = RATE_HZ // 200
_activity_of = attrgetter("active")


class Gate:
    """One stream's gate.

    A caller that can wait uses `push`, which holds each frame for the look-ahead, and `flush` at the end. A caller with
    a deadline uses `announce` as each frame arrives and `gains` when it is due, and gets what look-ahead there is then.
    """

    def __init__(self) -> None:
        self._held = deque[Frame]()
        self._quiet_frames = HANGOVER + 1
        self._gain: float | None = None

    def push(self, frame: Frame) -> list[Frame]:
        """The frames that can now be judged, muted. A frame that the gate has changed no longer has its digest."""
        self.announce(frame)
        return [self._muted()] if len(self._held) > LOOK_AHEAD else []

    def flush(self) -> list[Frame]:
        return [self._muted() for _ in range(len(self._held))]

    def announce(self, frame: Frame) -> None:
        self._held.append(frame)

    def gains(self) -> Samples:
        """For each sample of the oldest frame that has been announced, which is then forgotten."""
        frame, before, gain = self.judge()
        return _ramp(frame.samples, before, gain)

    def judge(self) -> tuple[Frame, float, float]:
        """The oldest frame, which is then forgotten, with the gain before it and at its end."""
        frame = self._held.popleft()
        self._quiet_frames = 0 if frame.active >= LEAST_ACTIVE else self._quiet_frames + 1
        coming = map(_activity_of, islice(self._held, LOOK_AHEAD))
        gain = float(self._quiet_frames <= HANGOVER or max(coming, default=0) >= LEAST_ACTIVE)
        before, self._gain = gain if self._gain is None else self._gain, gain
        return frame, before, gain

    def _muted(self) -> Frame:
        return muted(*self.judge())


def faded_percent(active_percent: int) -> int:
    """The `active` of a next frame that no head judged. Speech fades in about a second, and only a judgement mutes."""
    return 50 + int(0.95 * max(active_percent - 50, 0))


def muted(frame: Frame, before: float, gain: float) -> Frame:
    if not frame.audio or before == gain == 1:
        return frame
    audio = to_audio(frame.waveform * _ramp(frame.samples, before, gain)) if before or gain else b""
    return replace(frame, audio=audio)


def _ramp(samples: int, before: float, gain: float) -> Samples:
    through = np.sin(np.pi / 2 * np.minimum(np.arange(1, samples + 1) / min(_RAMP, samples), 1)) ** 2
    return np.asarray(before + (gain - before) * through, np.float32)
