"""What an operator may choose for a room's nodes."""

from dataclasses import dataclass
from typing import Literal, TypeAlias

Heads: TypeAlias = Literal["auto", "each", "2"]


@dataclass(frozen=True)
class NodeSettings:
    caution: float = 1.0  # trades gain for the 1 dB promise: more is safer, 0 turns the guard off
    # Off: `--rests silent`. In 60 paired rooms it leaked 8 dB less, and word errors fell from 37% to 32%. It is off
    # since it missed the 1 dB promise 849 times against 323, and gained 0.5 ± 0.3 dB less. Turn it on where other
    # voices in a stream matter more than the promise. See journal/guard-on-the-mesh.md for the choice, and
    # journal/day.md for these figures.
    silent_rests: bool = False  # keeps other voices out of a resting stream, and misses the promise more often
    # Off: `--danse`, the textbook form. It takes a tenth less CPU. It is off since in 30 rooms it gained 1.4 ± 0.3 dB
    # less, 13 ms later, for 260 kbps more. Turn it on, on all nodes, to study DANSE and its convergence. The explorer
    # and the audit have not been run with it. See journal/danse-between-groups.md.
    danse: bool = False  # a head uses one fused signal from each other group, and not its members' own
    # Off: `--card-delay-ms`. With cards up to 80 ms late, true delays gave 8.4 dB and no breach of order in ten rooms,
    # and the survey 7.9 dB and 23. It is off since a node cannot know its card's delay. Give it, to all nodes, if the
    # delays have been measured. See journal/late-cards.md.
    card_delay_ms: int | None = None  # how late this node's sound card is; None leaves that to the survey
    heads: Heads = "auto"  # a head for each group, or two for all; the coordinator's setting counts. See `HeadChoice`.
    listens_from_boot: bool = True  # as in the lab, whose meeting is always open; `micmesh node` waits for one

    @property
    def wanted_heads(self) -> Heads:
        """DANSE between groups is between their own heads."""
        return "each" if self.danse else self.heads
