"""What the filter hands to the guard: one frame of one talker, and the evidence to judge it by."""

from dataclasses import dataclass
from typing import TypeAlias

from micmesh.dsp.primitives.units import Floats, Samples

Channel: TypeAlias = tuple[int, int]  # (node, microphone); another node's signal is (node, 0)


@dataclass(frozen=True)
class Evidence:
    """What the model made of the newest window, which has the frame in its middle.

    Powers are on the scale of `stft.analyse`. Classes are this talker, the other talkers, a stranger, and the noise.
    """

    error_power: Floats  # (bin,), expected of the voice
    # (channel,), summed over the low band, for the channels that were there; the reference, if it was, comes first.
    heard_power: Floats
    talker_power: Floats  # the talker's part of it
    rest_power: Floats  # and what is left when that part is taken out
    audible: Floats  # (class,), the chance that it can be heard at all
    activity: Floats  # (class,), the share of the spectrum in which it is the loudest
    learned_frames: Floats  # (class,)
    origins: Floats  # see `wiener.origins`
    mismatch: Floats  # at low, middle and high frequencies: 1 if the sound is as the model expects; 0 if not fitted
    missing_channels: int
    slots_since_change: int  # of the channels or talkers
    slots_at_reference: int  # since this talker's reference last moved


@dataclass(frozen=True)
class Estimate:
    voice: Samples  # as the reference would have heard it alone
    reference: Samples | None  # what the reference did hear, less its rumble; None if either block was lost
    channels: tuple[Channel, ...]  # all that shaped `voice`
    error_rms: float  # how far the model expects `voice` to be from the truth
    dozing: bool  # no wanted talker sounds, so at most the sentinel ran, and `voice` is silence
    evidence: Evidence | None  # None if nothing was fitted: the lookout passed it, or under two channels were whole

    @property
    def joint(self) -> bool:
        """Whether more than one node shaped `voice`."""
        return self.channels[0][0] != self.channels[-1][0]
