"""Which topics a gateway hears, and which of them wake it. See journal/twin-cost.md.

A twin needs only what would make its first frames: the heads' frames, and the references' signals as fallbacks. It
hears the rest again as soon as its leader's radio is in doubt, since it must then compare the two radios.
"""

import math

from micmesh.protocol.link import Link
from micmesh.protocol.messages import Topic, inbox_topic, signal_topic
from micmesh.protocol.plan import GATEWAY_ID, Plan

_HEARD_FOR_S = 3.0  # a sender after the last plan that named it, which may still be in force
_ON_THE_AIR_EVERY_S = 0.3  # a leader announces more often
_DOUBTED_FOR_S = 1.0
_ALWAYS = Topic.SKETCHES, Topic.REPORTS, Topic.SNAPSHOTS, Topic.FRAMES, Topic.CLEAR, Topic.ACKS


class Tuner:
    def __init__(self, link: Link) -> None:
        self.hears_all = True
        self._link = link
        self._senders: dict[int, float] = {}  # with when a plan last named each
        self._references: dict[int, float] = {}  # likewise
        self._doubted_at_s = -math.inf  # the leader's radio
        self._urgent: tuple[int, ...] = ()

    def follow(self, plan: Plan | None, now_s: float) -> None:
        """Call it for each new plan, and a few times a second."""
        references = {group.reference for group in plan.published if group.nodes} if plan else set()
        self._senders = _lately(self._senders | dict.fromkeys(plan.senders if plan else (), now_s), now_s)
        self._references = _lately(self._references | dict.fromkeys(references, now_s), now_s)
        self._listen()

    def mirror(self, on_the_air_at_s: float, now_s: float, *, is_deaf: bool) -> None:
        """For a twin. It last heard its leader on the air then, and the leader says whether it `is_deaf`."""
        if is_deaf or now_s > on_the_air_at_s + _ON_THE_AIR_EVERY_S:
            self._doubted_at_s = now_s
        self._hear(everything=now_s < self._doubted_at_s + _DOUBTED_FOR_S)

    def hear_all(self) -> None:
        self._hear(everything=True)

    def wake_for(self, topics: tuple[int, ...]) -> None:
        if topics != self._urgent:
            self._urgent = topics
            self._link.listen(self.wake_for, urgent=topics)

    def _hear(self, *, everything: bool) -> None:
        if everything != self.hears_all:
            self.hears_all = everything
            self._listen()

    def _listen(self) -> None:
        senders = self._senders if self.hears_all else self._references
        self._link.listen(self, lazy=[*_ALWAYS, inbox_topic(GATEWAY_ID), *map(signal_topic, senders)])


def _lately(named_at_s: dict[int, float], now_s: float) -> dict[int, float]:
    return {node: at_s for node, at_s in named_at_s.items() if now_s - at_s < _HEARD_FOR_S}
