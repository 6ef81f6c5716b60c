"""Whether a leader may have been replaced unawares, as on the smaller side of a split. It then publishes nothing."""

import math

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.rival import SPLIT_S, Rival
from micmesh.gateway.failover.standby import HEALED_S
from micmesh.protocol.timing import LEASE_S


class Rivalry:
    """`nodes` is always the count in the leader's last announcement."""

    def __init__(self, context: GatewayContext, term: int) -> None:
        self.rival: Rival | None = None  # if the room has two gateways
        self.counts_the_roster_until_s = -math.inf  # if it may have begun on the smaller side of a split
        self.alone_at_s = math.inf  # when it last knew that no other gateway leads
        self.is_in_doubt, self.doubts_until_s = False, -math.inf  # of that
        self._context = context
        self._term = term

    def review(self, nodes: int, now_s: float) -> bool:
        """Returns whether the leader needs a new term.

        After a doubt in which a standby could take over, the nodes that are back get time to say that it has.
        """
        self.is_in_doubt, needs_a_new_term = self._may_have_been_replaced(nodes, now_s), False
        if self.is_in_doubt and now_s > self.alone_at_s + LEASE_S - SPLIT_S:
            self.doubts_until_s = now_s + HEALED_S
            needs_a_new_term = self._only_missing_nodes_could_tell(nodes, now_s)
        self.is_in_doubt |= now_s < self.doubts_until_s
        if not self.is_in_doubt:
            self.alone_at_s = now_s
        return needs_a_new_term

    def is_in_a_minority(self, nodes: int, now_s: float, within_s: float | None = None) -> bool:
        received = self._context.received
        heard = sum(received.reaches(node, now_s, within_s) for node in received.heard_at_s)
        counts_all = now_s < self.counts_the_roster_until_s
        return 2 * heard < (len(received.heard_at_s) if counts_all else nodes)

    def _only_missing_nodes_could_tell(self, nodes: int, now_s: float) -> bool:
        """Nobody else leads now, but somebody may have."""
        is_hearing = self._context.received.channel.hearing_for_s(now_s) > LEASE_S
        is_down = self.rival is not None and self.rival.is_down(now_s)
        return is_hearing and is_down and self.is_in_a_minority(nodes, now_s)

    def _may_have_been_replaced(self, nodes: int, now_s: float) -> bool:
        """A standby that is down now may have led since the doubt began."""
        if self.rival is None or self.rival.stands_by(now_s, self._term):
            return False
        if self.rival.is_down(now_s) and now_s < self.alone_at_s + LEASE_S:
            return False
        is_quiet = self._context.plans.starvation.is_room_starved or now_s > self._context.listening.stopped_at_s
        return self.is_in_a_minority(nodes, now_s, None if is_quiet else SPLIT_S)
