"""What the filter hands to the guard: one frame of one talker, and the network's outlook on it."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Self, TypeAlias

from micmesh.dsp.mwf.network import MARGINS_DB, PASSTHROUGH, Tensor
from micmesh.dsp.primitives.units import Samples

Channel: TypeAlias = tuple[int, int]  # (node, microphone); another node's signal is (node, 0)
GROUP_MIC = -1  # in a channel, it stands for the fused signal of the group whose reference that node is
UNJUDGED = 0.5  # the chance of speech in a frame that the filter could not look at


class Outlook(NamedTuple):
    """The risk head's outputs. Options are the estimate, silence, and the reference passthrough."""

    margin_logits: Tensor  # (..., option, margin): that the frame is checked, and falls short of that margin
    log_errors: Tensor  # (..., option): the energy of the error, over the reference's
    evidence: Tensor = None  # (..., feature): the risk head's inputs

    @classmethod
    def read(cls, outputs: Tensor, evidence: Tensor = None) -> Self:
        """A passthrough names one microphone and is that microphone, so it has no risk."""
        logits = outputs[..., : PASSTHROUGH * len(MARGINS_DB)]
        shaped = logits.reshape(*outputs.shape[:-1], PASSTHROUGH, len(MARGINS_DB))
        return cls(shaped, outputs[..., PASSTHROUGH * len(MARGINS_DB) :], evidence)


@dataclass(frozen=True)
class Estimate:
    voice: Samples  # as the reference would have heard it alone
    reference: Samples | None  # what the reference did hear, less its rumble; None if either block was lost
    channels: tuple[Channel, ...]  # all that shaped `voice`
    active: float  # the chance that the talker is speaking
    usual_energy: float  # of a frame of the talker's speech, at the reference
    outlook: Outlook | None  # None unless both of the frame's windows were filtered, for this same reference
    missing_channels: int = 0
    clearer: Mapping[Channel, float] = field(default_factory=dict)  # than the reference: its noise over that one's
    is_anothers: bool = False  # the reference is a mixing desk, and somebody else has taken its microphone
    is_tracked: bool = False  # the tracker has just heard this talker's place, and the filter hears no other talker
    is_dead: bool = False  # the reference's microphone has died, so only the others say whether the talker is speaking
    rumble: Samples | None = None  # what was taken out of `reference`
