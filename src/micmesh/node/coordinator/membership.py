"""Membership, as the coordinator sees it: which nodes are alive, and which follow it."""

from collections import Counter

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import DeadReference, Signal, Sketches

_SPARE_SILENCE_S = 1.6  # six batches of sketches
_ROLL_CALL_S = 0.55  # two batches
_SENDER_SILENCE_S = 0.42  # six signals
_SOUNDLESS_BATCHES = 2
_REPORTED_DEAD_S = 12.0  # by then the tracker has judged the microphone itself


def _has_sound(report: Sketches) -> bool:
    """In a jam a node sends only its level."""
    return bool(report.sketches) or report.level_db is not None


class Membership:
    def __init__(self, now_s: float) -> None:
        self._opened_at_s = now_s
        self._heard_at_s: dict[int, float] = {}
        self._signalled_at_s: dict[int, float] = {}
        self._empty_batches = Counter[int]()  # in a row, while most nodes had sound
        self._reported_dead_at_s: dict[int, float] = {}
        self.reports: dict[int, Sketches] = {}
        self.jammed = False
        self.slack_s = 0.0  # see `Starvation`

    def note(self, heard: Heard) -> None:
        if isinstance(message := heard.message, Sketches):
            self.reports[heard.sender] = message
            is_alone = not _has_sound(message) and self._most_have_sound(heard.at_s)
            self._empty_batches[heard.sender] = self._empty_batches[heard.sender] + 1 if is_alone else 0
        elif isinstance(message, Signal):
            self._empty_batches[heard.sender] = 0
            self._signalled_at_s[heard.sender] = heard.at_s
        elif isinstance(message, DeadReference):
            self._reported_dead_at_s[message.node] = heard.at_s
            return
        else:
            return
        self._heard_at_s[heard.sender] = max(heard.at_s, self._heard_at_s.get(heard.sender, heard.at_s))

    def is_taken(self, now_s: float) -> bool:
        """Whether every living node has had the time to be heard."""
        return now_s - self._opened_at_s > _ROLL_CALL_S

    def alive(self, now_s: float) -> frozenset[int]:
        """A node whose last word was a signal is missed sooner. On a jammed channel, silence means less."""
        patience = 3 if self.jammed else 1
        return frozenset(
            node
            for node, at_s in self._heard_at_s.items()
            if now_s - at_s - self.slack_s
            < patience * (_SENDER_SILENCE_S if self._was_sending(node) else _SPARE_SILENCE_S)
        )

    @property
    def soundless(self) -> set[int]:
        """They live, but their cards have stopped, or their sound is withheld since its time is in doubt."""
        return {node for node, batches in self._empty_batches.items() if batches >= _SOUNDLESS_BATCHES}

    def reported_dead(self, now_s: float) -> set[int]:
        """The nodes whose microphones a head has lately found dead."""
        return {node for node, at_s in self._reported_dead_at_s.items() if now_s < at_s + _REPORTED_DEAD_S}

    def following(self, coordinator: int, now_s: float) -> int:
        return sum(self.reports[node].follows == coordinator for node in self.alive(now_s) & self.reports.keys())

    def _most_have_sound(self, now_s: float) -> bool:
        alive = self.alive(now_s) & self.reports.keys()
        return 2 * sum(_has_sound(self.reports[node]) for node in alive) >= len(alive) > 0

    def _was_sending(self, node: int) -> bool:
        return node in self._signalled_at_s and self._heard_at_s[node] - self._signalled_at_s[node] < SLOT_S
