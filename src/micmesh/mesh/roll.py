"""The coordinator's roll call: who is alive, who follows it, and whether the channel is coping."""

from micmesh.dsp.units import SLOT_S
from micmesh.mesh.link import Heard
from micmesh.mesh.messages import MAX_THRIFT, Muster, Signal, Sketches

_SPARE_SILENCE_S = 1.6  # six batches of sketches
_SENDER_SILENCE_S = 0.55  # eight signals
_CONGESTED_S = 0.06  # signals that come this long after their slot are too late for the filters
_CLEAR_S = 0.036
_CATCH_UP_THRIFT = MAX_THRIFT - 1
_CATCH_UP_LAPSES_S = 0.8
_TIGHTEN_EVERY_S = 0.25
_LOOSEN_EVERY_S = 1.0


class Roll:
    def __init__(self, now_s: float) -> None:
        self._opened_at_s = now_s
        self._heard_at_s: dict[int, float] = {}
        self._signalled_at_s: dict[int, float] = {}
        self._delays_s: list[float] = []
        self._judged_at_s = self._clear_since_s = now_s
        self.reports: dict[int, Sketches] = {}
        self._needed_thrift = 0
        self._catch_up_until_s = now_s
        self.thrift = 0

    def note(self, heard: Heard, room_s: float) -> None:
        if isinstance(message := heard.message, Muster):
            self._catch_up_until_s = heard.at_s + _CATCH_UP_LAPSES_S * message.wants_air
        if isinstance(message, Sketches):
            self.reports[heard.sender] = message
        elif isinstance(message, Signal):
            self._signalled_at_s[heard.sender] = heard.at_s
            self._delays_s.append(room_s - (message.slot + 1) * SLOT_S)
        else:
            return
        self._heard_at_s[heard.sender] = max(heard.at_s, self._heard_at_s.get(heard.sender, heard.at_s))

    def is_taken(self, now_s: float) -> bool:
        """Whether every living node has had the time to be heard."""
        return now_s - self._opened_at_s > _SENDER_SILENCE_S

    def alive(self, now_s: float) -> frozenset[int]:
        """A node whose last word was a signal is missed sooner. On a jammed channel, silence means less."""
        patience = 3 if self._needed_thrift else 1
        return frozenset(
            node
            for node, at_s in self._heard_at_s.items()
            if now_s - at_s < patience * (_SENDER_SILENCE_S if self._was_sending(node) else _SPARE_SILENCE_S)
        )

    def following(self, coordinator: int, now_s: float) -> int:
        return sum(self.reports[node].follows == coordinator for node in self.alive(now_s) & self.reports.keys())

    def judge_channel(self, now_s: float) -> None:
        """Cuts rates quickly when signals queue, and restores them slowly."""
        if now_s - self._judged_at_s < _TIGHTEN_EVERY_S:
            return
        delay_s = sorted(self._delays_s)[3 * len(self._delays_s) // 4] if self._delays_s else 0
        self._judged_at_s, self._delays_s = now_s, []
        if delay_s > _CLEAR_S:
            self._clear_since_s = now_s
            self._needed_thrift = min(self._needed_thrift + (delay_s > _CONGESTED_S), MAX_THRIFT)
        elif now_s - self._clear_since_s > _LOOSEN_EVERY_S:
            self._clear_since_s = now_s
            self._needed_thrift = max(self._needed_thrift - 1, 0)
        # While the gateway is behind, every frame is late however good it is, so its fetching gets the air.
        self.thrift = max(self._needed_thrift, _CATCH_UP_THRIFT * (now_s < self._catch_up_until_s))

    def _was_sending(self, node: int) -> bool:
        return node in self._signalled_at_s and self._heard_at_s[node] - self._signalled_at_s[node] < SLOT_S
