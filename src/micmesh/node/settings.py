"""What an operator may choose for a room's nodes."""

from dataclasses import dataclass


@dataclass(frozen=True)
class NodeSettings:
    caution: float = 1.0  # trades gain for the 1 dB promise: more is safer, 0 turns the guard off
    silent_rests: bool = False  # keeps other voices out of a resting stream, and misses the promise more often
    danse: bool = False  # a head uses one fused signal from each other group, and not its members' own
    card_delay_ms: int | None = None  # how late this node's sound card is; None leaves that to the survey
    listens_from_boot: bool = True  # as in the lab, whose meeting is always open; `micmesh node` waits for one
