"""Runs `Identities` on the frames that have been published, and passes its findings to the coordinator."""

import math
from collections import deque
from collections.abc import Iterable

from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.dsp.speaker.embedding import SpeakerNet
from micmesh.events import Frame
from micmesh.gateway.voices.identity import Finding, Identities
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Relabel, Verdict, inbox_topic
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Note

_COPIES = 3  # a slot apart, which is longer than a spell of loss
_STALE_S = 4.0  # the plan has moved on since an older frame, and a gateway that is catching up has no time to spare
_NOISE_LOG_ODDS = -3.0  # refusing a person costs far more than admitting a noise


class VoiceMonitor:
    """With no net it finds nothing, and the tracker alone says who is who."""

    def __init__(self, link: Link, plans: PlanFollower, net: SpeakerNet | None) -> None:
        self._link = link
        self._plans = plans
        self._net = net
        self._identities = Identities(net) if net else None
        self._frames = deque[Frame]()
        self._links: list[tuple[int, int]] = []
        self._unsent: list[tuple[float, Relabel]] = []  # with when each is due
        self._number = 0

    def published(self, frames: Iterable[Frame], now_s: float) -> None:
        if self._identities:
            self._frames += (frame for frame in frames if frame.audio and now_s - frame.captured_at < _STALE_S)

    def ended(self, stream: int) -> None:
        self._frames = deque(frame for frame in self._frames if frame.stream != str(stream))
        if self._identities:
            self._identities.end(stream)

    def forget(self) -> None:
        """Drops every voiceprint, as the end of a meeting must."""
        self._frames.clear()
        self._identities = Identities(self._net) if self._net else None

    def rejects(self, stream: int, first_sound: Samples, now_s: float) -> bool:
        """Whether a stream that is not yet published is only a noise. If so, the coordinator is told."""
        if is_noise := bool(self._net and self._net.embed(first_sound).speech_log_odds < _NOISE_LOG_ODDS):
            self._act(Finding(Verdict.NOBODY, stream), now_s)
        return is_noise

    def take_links(self) -> list[tuple[int, int]]:
        """Each stream that has turned out to go on from an earlier one, with that one."""
        links, self._links = self._links, []
        return links

    def step(self, now_s: float) -> float:
        """Makes at most one embedding, which takes about 2 ms, so that no live frame waits for longer."""
        while self._frames and self._identities:
            if self._identities.hear(frame := self._frames.popleft()):
                if finding := self._identities.judge(int(frame.stream), now_s):
                    self._act(finding, now_s)
                break
        for due_s, relabel in self._unsent:
            if due_s <= now_s and (plan := self._plans.newest):
                self._link.send(inbox_topic(plan.coordinator), relabel)
        self._unsent = [(due_s, relabel) for due_s, relabel in self._unsent if due_s > now_s]
        return min((due_s for due_s, _ in self._unsent), default=math.inf)

    def _act(self, finding: Finding, now_s: float) -> None:
        verdict, stream, other, link = finding
        if link:
            self._links.append(link)
        if verdict is not None:
            self._number = max(self._number + 1, int(1000 * now_s))
            relabel = Relabel(self._number, verdict, stream, other)
            self._unsent += [(now_s + copy * SLOT_S, relabel) for copy in range(_COPIES)]
        name = verdict.name.lower() if verdict else "returned"
        self._link.emit(Note("voice", {"verdict": name, "stream": stream, "other": other, "link": link}))
