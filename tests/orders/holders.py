"""Holders of one room's orders, on a clock that a test moves."""

from itertools import count

import msgspec

from micmesh.orders.exchange import Offer, Peer, Reply, reply_to
from micmesh.orders.facts import Extent
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.recorder import Recorder
from micmesh.orders.takes import take_for
from micmesh.orders.verdict import FRAME_S, Verdicts

DATE = 1_800_000_000.0
_NAMES = count(1)


class World:
    def __init__(self):
        self.now = 0.0
        self.time_base = 0  # the nodes'; 0 if a test does not say

    def holder(self, date_error_s=0.0):
        return Holder(self, date_error_s)

    def gateway(self, term, date_error_s=0.0):
        return Gateway(self, term, date_error_s)


class Holder:
    def __init__(self, world, date_error_s):
        self.world, self.date_error_s = world, date_error_s
        self.boot = next(_NAMES)
        self.ledger = Ledger(lambda: world.now)
        self.verdicts = Verdicts(self.ledger)
        self.restart()

    def restart(self):
        self.giver = Giver(self.ledger, f"g{next(_NAMES)}", self.date)
        self._peers = {}

    def date(self):
        return DATE + self.world.now + self.date_error_s

    @property
    def meeting(self):
        return self.ledger.meeting(self.ledger.latest.meeting)

    def react(self):
        self.giver.place()

    def meet(self, other):
        """Exchanges until the two are in step. Returns how many requests that took."""
        peer = self._peers.setdefault(other.boot, Peer(self.ledger))
        for requests in range(1, 200):
            offer, receipt = peer.offer()
            offer = msgspec.json.decode(msgspec.json.encode(offer), type=Offer)
            reply_to(offer, other.ledger, other.boot)
            if offer.is_whole and isinstance(other, Gateway):
                other.recorder.brief(other.date())
            other.react()
            peer.take(
                msgspec.json.decode(msgspec.json.encode(reply_to(offer, other.ledger, other.boot)), type=Reply), receipt
            )
            self.react()
            if peer.is_in_step:
                return requests
        raise AssertionError("they never came into step")

    def kinds(self, frames):
        return {it.kind if (it := self.verdicts.of(*frame)) else "served" for frame in frames}


class Gateway(Holder):
    def __init__(self, world, term, date_error_s):
        super().__init__(world, date_error_s)
        self.term, self._began_at = term, self.date()
        self.recorder = Recorder(self.ledger, term, 0, 2700.0)

    def react(self):
        self.recorder.step(self.date(), self._began_at, self.world.time_base)

    def record(self, seconds, plan=7):
        """By the last order that it knows. Returns each frame's stream and place."""
        self.react()
        span = self.recorder.spans[-1]
        assert span.stop > self.date()
        take, frames = take_for(self.term, span.listen.label), []
        for _ in range(round(seconds / FRAME_S)):
            frames.append((f"{plan}-{take}", self.date()))
            self.world.now += FRAME_S
            self.recorder.note_frame(*frames[-1])
            self.react()
        self.ledger.add(Extent(span.listen.meeting, take, frames[0][1] - 1, frames[-1][1] + 1))
        return frames
