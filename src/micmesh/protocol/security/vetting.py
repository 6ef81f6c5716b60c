"""What a station refuses even from a proven member, because one such message could harm the room for good."""

import math
from functools import lru_cache

from micmesh.protocol.messages import (
    AirShortage,
    Archived,
    ClearWanted,
    Copied,
    DateReply,
    Erase,
    HearingsRequest,
    Heartbeat,
    HighestEpoch,
    LastPlan,
    Listening,
    LogRequest,
    LoudnessRequest,
    Message,
    Outdated,
    RecordsRequest,
    ReplicaSet,
    Replicate,
    RollCall,
    RoomSoundRequest,
    Takeover,
)
from micmesh.protocol.messages.checkup import Checkup
from micmesh.protocol.plan import GATEWAY_ID, Plan, counter_of

GATEWAY_ONLY = (
    AirShortage,
    Archived,
    Checkup,
    Copied,
    ClearWanted,
    DateReply,
    Erase,
    HearingsRequest,
    HighestEpoch,
    Listening,
    LogRequest,
    LoudnessRequest,
    RecordsRequest,
    ReplicaSet,
    Replicate,
    RollCall,
    RoomSoundRequest,
    Takeover,
)
NAMING_EPOCHS = (Heartbeat, HighestEpoch, LastPlan, Outdated)  # `is_allowed` reads no other message's content

FREE_COUNTER = 2**23  # half of all: over a year of ten plans a minute
_HEADROOM = 4096
_RISE_PER_S = 16  # so a member must lie without a break for six days to use up the rest
_TWINS_AFTER_S = 0.5  # longer than the radio can hold back the last datagram of a node that has rebooted
_TWIN_GONE_S = 2.0


class EpochCeiling:
    """Epochs never go down, so whoever could name the last one would end the room's plans.

    A station that has just booted must be free to jump to wherever its room has got. It may, as far as `FREE_COUNTER`.
    From there on the ceiling only creeps up, unless the gateway vouches for an epoch.
    """

    def __init__(self) -> None:
        self._ceiling = float(FREE_COUNTER)
        self._at_s = -math.inf

    def vouch(self, epoch: int) -> None:
        self._ceiling = max(self._ceiling, counter_of(epoch) + _HEADROOM)

    def admits(self, epoch: int, now_s: float) -> bool:
        if counter_of(epoch) + _HEADROOM > self._ceiling:
            self._ceiling += _RISE_PER_S * min(max(now_s - self._at_s, 0), 1)
        self._at_s = max(self._at_s, now_s)
        return counter_of(epoch) <= self._ceiling


class Twins:
    """Finds two machines that run with one node's key. Every station then hears only the one with the lower boot."""

    def __init__(self) -> None:
        self.heard_at_s: dict[int, float] = {}  # when each such node's other machine was last refused
        self.boots: dict[int, dict[bytes, list[float]]] = {}  # by node: when each boot was first and last heard

    def admits(self, node: int, boot: bytes, at_s: float, is_proven: bool) -> bool:
        boots = self.boots.setdefault(node, {})
        if is_proven:
            boots.setdefault(boot, [at_s, at_s])[1] = at_s
        if len(boots) < 2 or boot not in boots:
            return True
        self.boots[node] = alive = {each: span for each, span in boots.items() if at_s - span[1] < _TWIN_GONE_S}
        if any(other < boot and last_s > boots[boot][0] + _TWINS_AFTER_S for other, (_, last_s) in alive.items()):
            self.heard_at_s[node] = at_s
            return False
        return True


def is_allowed(sender: int, message: Message, at_s: float, epochs: EpochCeiling) -> bool:
    if sender == GATEWAY_ID:
        if isinstance(message, HighestEpoch):
            epochs.vouch(message.epoch)
        elif isinstance(message, Outdated):
            epochs.vouch(message.plan.epoch)
        return True
    if isinstance(message, Heartbeat | Outdated | LastPlan):
        is_own = not isinstance(message, Heartbeat) or message.plan.coordinator == sender
        return is_own and _is_well_formed(message.plan) and epochs.admits(message.plan.epoch, at_s)
    return not isinstance(message, GATEWAY_ONLY)


@lru_cache(maxsize=1)
def _is_well_formed(plan: Plan) -> bool:
    streams, nodes = [group.stream for group in plan.groups], [node for group in plan.groups for node in group.nodes]
    return len({*streams}) == len(streams) and len({*nodes}) == len(nodes)
