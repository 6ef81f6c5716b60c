"""A mixing desk's signal goes round the filter, straight to the stream of whoever holds the microphone.

The desk changes group most of a second after the microphone changes hands. As a filter's reference it would pull the
next voice into the former holder's source meanwhile. So the filter hears only the room, and says frame by frame
whether the holder is still the one who is speaking.
"""

from collections.abc import Mapping

from micmesh.dsp.mwf.estimate import Channel, Estimate
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.mwf.windows import Windows
from micmesh.dsp.primitives.highpass import highpass_middle
from micmesh.dsp.primitives.units import Samples

_MAYBE_SPEAKING, _LIKELY_SPEAKING = 0.05, 0.2
_AUDIBLE = 0.03  # of the usual energy
_KEEP = 0.98  # of the usual energy, for each frame of speech


class DeskFeed:
    """Stands in front of a separator, which must be arranged without the desk."""

    def __init__(self, separator: Separator) -> None:
        self._separator = separator
        self._windows = Windows()
        self._desk: Channel | None = None
        self._holder: int | None = None
        self._energy = self._spoken = 0.0  # fading sums

    def arrange(self, desk: int | None, holder: int | None) -> None:
        """Sets the node that is plugged into the desk, and the track that it serves."""
        channel = None if desk is None else (desk, 0)
        self._windows.rearrange([0 if channel == self._desk and channel else -1])
        self._desk, self._holder = channel, holder

    def skip(self, slots: int) -> None:
        """Lets slots go by unheard."""
        self._separator.skip(slots)
        self._windows.clear()

    def push(self, blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]) -> dict[int, Estimate]:
        """As `Separator.push`, but the holder's estimate is the desk's signal."""
        estimates = self._separator.push(blocks, repaired)
        if self._desk is None:
            return estimates
        self._windows.push([self._desk], blocks, repaired)
        if self._holder not in estimates:
            return estimates
        frame = None if (window := self._windows.whole(0)) is None else highpass_middle(window)
        active = estimates[self._holder].active
        voice = 0 * estimates[self._holder].voice if frame is None else frame
        energy = float(voice @ voice)
        self._energy += active * (energy - (1 - _KEEP) * self._energy)
        self._spoken += active * (1 - (1 - _KEEP) * self._spoken)
        usual = (self._energy + 1e-12) / (self._spoken + 1e-6)
        is_unclaimed = active < _MAYBE_SPEAKING and energy > _AUDIBLE * usual
        is_anothers = is_unclaimed and self._separator.rivals_chance(self._holder) > _LIKELY_SPEAKING
        active = _MAYBE_SPEAKING if is_unclaimed and not is_anothers else active  # the desk hears an onset first
        fed = Estimate(voice, frame, (self._desk,), active, usual, None, is_anothers=is_anothers)
        return estimates | {self._holder: fed}
