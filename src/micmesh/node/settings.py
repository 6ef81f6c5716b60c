"""What an operator may choose for a room's nodes."""

from dataclasses import dataclass
from typing import Literal, TypeAlias

from micmesh.protocol.messages.groups import DelaySource

Heads: TypeAlias = Literal["auto", "each", "2"]
Signals: TypeAlias = Literal["filtered", "plain"]


@dataclass(frozen=True)
class NodeSettings:
    caution: float = 1.0  # trades gain for the 1 dB promise: more is safer, 0 turns the guard off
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
    # Off: `--signals plain`. It gained 0.14 ± 0.20 dB more, and is off for its 220 kbps. Turn it on to study the bare
    # signals, or to rule their filters out as the cause of a fault. See journal/filtered-signals.md.
    signals: Signals = "filtered"  # whether a head reports its weights, by which the members filter their signals
    is_bridged: bool = False  # its sound comes from a bridge, which leaves no late cards to survey

    @property
    def delay_source(self) -> DelaySource:
        if self.card_delay_ms is not None:
            return DelaySource.GIVEN
        return DelaySource.NONE if self.is_bridged else DelaySource.SURVEY

    @property
    def reports_weights(self) -> bool:
        """With DANSE between groups a reference fuses its members' signals, so no head's weights apply to those."""
        return self.signals == "filtered" and not self.danse

    @property
    def wanted_heads(self) -> Heads:
        """DANSE between groups is between their own heads."""
        return "each" if self.danse else self.heads
