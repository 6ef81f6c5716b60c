"""What an operator may choose for a room's nodes."""

from dataclasses import dataclass


@dataclass(frozen=True)
class NodeSettings:
    caution: float = 1.0  # trades gain for the 1 dB promise: 1 keeps it, more is safer still, 0 turns the guard off
    explain: bool = False  # notes every frame's span and every estimate, for those who train the guard
