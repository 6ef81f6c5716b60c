"""Membership, as the coordinator sees it: which nodes are alive, and which follow it."""

import math
from collections import Counter
from collections.abc import Iterable
from statistics import median_high

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.fitness import Ranking, can_filter, outranks
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import DeadReference, Pulse, Signal, Sketches

_SPARE_SILENCE_S = 1.6  # six batches of sketches
_ROLL_CALL_S = 0.55  # two batches
_SENDER_SILENCE_S = 0.42  # six signals
_SOUNDLESS_BATCHES = 2
_REPORTED_DEAD_S = 12.0  # by then the tracker has judged the microphone itself


class Membership:
    def __init__(self, now_s: float) -> None:
        self._opened_at_s = now_s
        self._sketched_at_s: dict[int, float] = {}  # of the nodes whose last word was not a signal
        self._sent_at_s: dict[int, float] = {}  # the last word of the others, which may be sketches sent with it
        self._signalled_at_s: dict[int, float] = {}
        self._empty_batches = Counter[int]()  # in a row, while most nodes had sound
        self._alive: dict[tuple[float, float, bool], frozenset[int]] = {}  # the last answer: a step asks many times
        self._reported_dead_at_s: dict[int, float] = {}
        self.reports: dict[int, Sketches] = {}
        self.ranking = Ranking()
        self.jammed = False
        self.slack_s = 0.0  # see `Starvation`
        self.most_senders_slack_s = math.inf

    def note(self, heard: Heard) -> None:
        node, at_s = heard.sender, heard.at_s
        if isinstance(message := heard.message, Signal | Pulse):
            self._signalled_at_s[node], is_alone = at_s, False
        elif isinstance(message, Sketches):
            self.reports[node] = message
            self.ranking.note(node, message)
            is_alone = not message.has_sound and self._most_have_sound(at_s)
        else:
            if isinstance(message, DeadReference):
                self._reported_dead_at_s[message.node] = at_s
            return
        if is_alone:
            self._empty_batches[node] += 1
        else:
            self._empty_batches.pop(node, 0)
        at_s = max(at_s, self._sent_at_s.pop(node, at_s), self._sketched_at_s.pop(node, at_s))
        is_sending = at_s - self._signalled_at_s.get(node, -math.inf) < SLOT_S
        (self._sent_at_s if is_sending else self._sketched_at_s)[node] = at_s
        self._alive.clear()

    def is_taken(self, now_s: float) -> bool:
        """Whether every living node has had the time to be heard."""
        return now_s - self._opened_at_s > _ROLL_CALL_S

    def alive(self, now_s: float) -> frozenset[int]:
        """A node whose last word was a signal is missed sooner. On a jammed channel, silence means less."""
        if (question := (now_s, self.slack_s, self.jammed)) not in self._alive:
            patience, nodes = 3 if self.jammed else 1, []
            for heard_at_s, silence_s in (
                (self._sent_at_s, patience * _SENDER_SILENCE_S + min(self.slack_s, self.most_senders_slack_s)),
                (self._sketched_at_s, patience * _SPARE_SILENCE_S + self.slack_s),
            ):
                nodes += [node for node, at_s in heard_at_s.items() if at_s > now_s - silence_s]
            self._alive = {question: frozenset(nodes)}
        return self._alive[question]

    @property
    def soundless(self) -> set[int]:
        """They live, but have no card or one that has stopped, or withhold their sound since its time is in doubt."""
        silent = {node for node, batches in self._empty_batches.items() if batches >= _SOUNDLESS_BATCHES}
        return silent | self.ranking.without_microphone

    def reported_dead(self, now_s: float) -> set[int]:
        """The nodes whose microphones a head has lately found dead."""
        return {node for node, at_s in self._reported_dead_at_s.items() if now_s < at_s + _REPORTED_DEAD_S}

    def followers(self, coordinator: int, now_s: float) -> frozenset[int]:
        return self.alive(now_s).intersection([node for node, it in self.reports.items() if it.follows == coordinator])

    def are_alike(self, now_s: float) -> bool:
        """Whether the usual microphone would make as good a head as any node."""
        alive, ranking = self.alive(now_s), self.ranking
        handicaps = [ranking.handicaps[node] for node in alive & ranking.handicaps.keys()] or [0]
        best, usual = min(handicaps), median_high(handicaps)
        lent = (ranking.handicaps[node] for node in alive & ranking.without_microphone)
        return can_filter(usual) and not outranks(best, usual) and all(outranks(usual, it) for it in lent)

    def lenders(self, seatless: Iterable[int], usable: Iterable[int]) -> set[int]:
        """Those that may be heads outside any group: they have no microphone, or are fitter than the usable nodes."""
        handicaps = self.ranking.handicaps
        usual = median_high([handicaps.get(node, 0) for node in usable] or [0])
        return {it for it in seatless if it in self.ranking.without_microphone or outranks(handicaps[it], usual)}

    def _most_have_sound(self, now_s: float) -> bool:
        alive = self.alive(now_s) & self.reports.keys()
        return 2 * sum(self.reports[node].has_sound for node in alive) >= len(alive) > 0
