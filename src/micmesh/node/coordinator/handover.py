"""Carries talkers from one coordinator's survey to the next, so that they keep their streams.

A coordinator signs its talkers in turn, and every node keeps the signatures. Its successor inherits the streams from
the last plan, and each is *unsigned* until the new survey has been given its signature.
"""

from collections.abc import Iterable, Mapping

from micmesh.node.coordinator.membership import Membership
from micmesh.node.coordinator.talker_tracker import TalkerTracker
from micmesh.protocol.link import Link
from micmesh.protocol.messages import SnapshotRequest, Topic, TrackSnapshot, inbox_topic
from micmesh.protocol.plan import Group

_UNSIGNED_S = 10.0  # how long an inherited stream may go without a signature before it is ended
_UNSURVEYED_S = 4.0  # and before talkers are looked for without it
_SIGN_EVERY_S = 0.25


class Handover:
    def __init__(self, link: Link, survey: TalkerTracker, signatures: dict[int, bytes], now_s: float) -> None:
        """`signatures` is the node's own store of them, by stream."""
        self.unsigned_since_s: dict[int, float] = {}  # by stream
        self._link = link
        self._survey = survey
        self._signatures = signatures
        self._asked = 0
        self._to_sign: list[int] = []
        self._sign_at_s = now_s

    def holds_up_the_survey(self, now_s: float) -> bool:
        """It would find an unsigned stream's talker again, under another id."""
        return any(now_s - since_s <= _UNSURVEYED_S for since_s in self.unsigned_since_s.values())

    def adopt(self, slot: int, has_room_time: bool, now_s: float) -> None:
        for stream, since_s in list(self.unsigned_since_s.items()):
            if stream in self._signatures and has_room_time:
                self._survey.adopt(stream, self._signatures[stream], slot)
            elif now_s - since_s < _UNSIGNED_S:
                continue
            del self.unsigned_since_s[stream]

    def ask(self, roll: Membership, now_s: float) -> None:
        """One node a beat, in turn, since any may have restarted too and all answering would jam the channel."""
        if self.unsigned_since_s and (nodes := sorted(roll.alive(now_s) - {self._link.me})):
            self._asked += 1
            wanted = SnapshotRequest(tuple(self.unsigned_since_s))
            self._link.send(inbox_topic(nodes[self._asked % len(nodes)]), wanted)

    def reclaim(self, groups: Mapping[int, Group], slot: int) -> None:
        """If nobody has a stream's signature, the talker whom its reference hears best is taken to be its own."""
        unsigned = {groups[stream].nodes[:1]: stream for stream in self.unsigned_since_s}
        for found, talker in self._survey.talkers.items():
            if found not in groups and talker.ranking and (stream := unsigned.pop(talker.ranking[:1], None)):
                self._survey.adopt(stream, self._survey.signature(found), slot)
                self._survey.forget(found)
                del self.unsigned_since_s[stream]

    def follow(self, begun: Iterable[int], ended: Iterable[int], now_s: float) -> None:
        """Takes note of a new plan's streams. Heads need their signatures at once."""
        for stream in ended:
            self._signatures.pop(stream, None)
        self._to_sign += begun
        self._sign_at_s = now_s

    def sign_next(self, stream: int) -> None:
        self._to_sign.append(stream)

    def sign(self, streams: Iterable[int], now_s: float) -> None:
        """One of them, if it is time."""
        if now_s < self._sign_at_s:
            return
        self._sign_at_s = now_s + _SIGN_EVERY_S
        self._to_sign = self._to_sign or list(streams)
        if self._to_sign and (stream := self._to_sign.pop()) in self._survey.talkers:
            self._signatures[stream] = self._survey.signature(stream)  # this node may be a head, and it needs them
            self._link.send(Topic.SIGNATURES, TrackSnapshot(stream, self._signatures[stream]))
