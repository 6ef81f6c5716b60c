"""Streams whose talkers have no track, since another's stream has it. The filter has no source for them.

A second source at one place would take half of the voice there. So such a stream rests, and its guard has only its
microphone to send while its talker may be the one who is speaking.
"""

import math
from collections.abc import Iterable, Mapping

import numpy as np

from micmesh.dsp.mwf.estimate import Channel, Estimate
from micmesh.dsp.mwf.windows import Windows
from micmesh.dsp.primitives.highpass import highpass_middle
from micmesh.dsp.primitives.units import BLOCK, Samples
from micmesh.protocol.plan import Group


class WaitingStreams:
    def __init__(self) -> None:
        self._windows = Windows()
        self._channels: dict[int, Channel] = {}  # by their groups' tracks

    def arrange(self, groups: Iterable[Group]) -> None:
        rows = {channel: row for row, channel in enumerate(self._channels.values())}
        self._channels = {group.track: (group.reference, 0) for group in groups if group.is_waiting}
        self._windows.rearrange([rows.get(channel, -1) for channel in self._channels.values()])

    def skip(self) -> None:
        self._windows.clear()

    def push(self, blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]) -> dict[int, Estimate]:
        """As `Separator.push`."""
        self._windows.push([*self._channels.values()], blocks, repaired)
        estimates = {}
        for row, (track, channel) in enumerate(self._channels.items()):
            plain = None if (window := self._windows.whole(row)) is None else highpass_middle(window)
            estimates[track] = Estimate(np.zeros(BLOCK, np.float32), plain, (channel,), 0.0, math.inf, None)
        return estimates
