"""What an operator may choose for a room's nodes."""

from dataclasses import dataclass


@dataclass(frozen=True)
class NodeSettings:
    caution: float = 1.0  # trades gain for the 1 dB promise: more is safer, 0 turns the guard off
    silent_rests: bool = True  # if not, a resting stream carries its microphone whenever its talker might be speaking
    listens_from_boot: bool = True  # as in the lab, whose meeting is always open; `micmesh node` waits for one
