"""Recovers the loudspeakers' voice, and gives it to the stream whose talker has lately spoken whenever they sounded."""

import math

import numpy as np

from micmesh.dsp import codec
from micmesh.dsp.clear.loudspeaker_voice import LoudspeakerVoice, Recovered
from micmesh.dsp.codec.framing import decode_frame
from micmesh.dsp.primitives.units import BLOCK, Floats
from micmesh.gateway.virtual_desk.jobs import Answer, Claim, Job
from micmesh.protocol.grouping import SENDERS

_LEAST_LEARNED_SLOTS = 60  # of amplified speech
_MATURE_SLOTS, _MATURE_STRIDE = 500, 3  # after so many with the same nodes, it learns from one slot in so many
_SOUNDING = 0.03  # a presence
_HANGOVER_SLOTS = 10
_SCORE_KEPT, _LEAST_SCORE = 0.75, 0.003
_RIVAL = 0.5  # of the best score
_LEAST_SHARE = 0.1  # of the loudspeakers' sound. A talker who spoke in less has lost the microphone to somebody new.
_ENERGY_KEPT = 0.99
_FADE_IN = np.minimum(np.arange(BLOCK, dtype=np.float32) / 128, 1)
_STEP_PER_RMS, _FRAME_BYTES = 0.02, 480  # as a head's clear frames have at best
_MOST_LEVELS = 64


class Worker:
    """Call `answer` with each job, and `learn` once the answer has left."""

    def __init__(self) -> None:
        self._voice = LoudspeakerVoice(SENDERS)
        self._job = Job(0, {}, [], is_amplified=False)
        self._recovered: Recovered | None = None  # for that job
        self._scores: dict[int, float] = {}  # by stream
        self._energies: dict[int, Floats] = {}  # by stream: fading sums of its own frames, the recovered ones, and 1
        self._most_score = 0.0  # of a talker who spoke whenever they sounded
        self._holder: int | None = None
        self._quiet_slots = _HANGOVER_SLOTS + 1

    def answer(self, job: Job) -> Answer:
        if job.slot != self._job.slot + 1:
            self._voice.interrupt()
            self._scores, self._holder = {}, None
        elif self._recovered:
            self._weigh(job.claims, self._recovered)
        self._job = job
        with np.errstate(all="ignore"):
            self._recovered = recovered = self._voice.push(codec.decode_each(job.signals))
        if not np.isfinite(recovered.samples).all():  # one NaN would stay in its sums for ever
            self._voice, self._recovered, self._holder = LoudspeakerVoice(SENDERS), None, None
            return Answer(job.slot)
        before, self._holder = self._holder, self._choose(recovered)
        if self._holder is None:
            return Answer(job.slot)
        own, voice, frames = self._energies[self._holder].tolist()
        samples = recovered.samples * math.sqrt(own / (voice + 1e-20)) * (1 if before == self._holder else _FADE_IN)
        step = _STEP_PER_RMS * math.sqrt(own / frames / BLOCK)
        return Answer(job.slot, self._holder, codec.encode(samples.clip(-1, 1), step, _FRAME_BYTES))

    def learn(self) -> None:
        job, learned_slots = self._job, self._voice.amplified_slots
        is_due = min(learned_slots, self._voice.steady_slots) < _MATURE_SLOTS or job.slot % _MATURE_STRIDE == 0
        if is_due and self._recovered and self._recovered.is_whole and (job.is_amplified or learned_slots):
            with np.errstate(all="ignore"):
                self._voice.learn(job.is_amplified)

    def _weigh(self, claims: list[Claim], recovered: Recovered) -> None:
        self._scores = {stream: _SCORE_KEPT * it for stream, it in self._scores.items() if it > _LEAST_SCORE / 100}
        self._most_score = _SCORE_KEPT * self._most_score + recovered.presence
        for claim in claims:
            try:
                own = decode_frame(claim.coded)
            except ValueError:
                continue
            if score := recovered.presence * claim.active_percent / 100 * own.any():
                self._scores[claim.stream] = self._scores.get(claim.stream, 0) + score
                energies = score * np.array([own @ own, recovered.samples @ recovered.samples, 1])
                self._energies[claim.stream] = _ENERGY_KEPT * self._energies.pop(claim.stream, 0) + energies
        for stream in [*self._energies][:-_MOST_LEVELS]:
            del self._energies[stream]
            self._scores.pop(stream, None)

    def _choose(self, recovered: Recovered) -> int | None:
        """Nobody, while the microphone may be changing hands: a head's frame is better than another's words."""
        self._quiet_slots = 0 if recovered.presence > _SOUNDING else self._quiet_slots + 1
        if not recovered.is_whole or self._voice.amplified_slots < _LEAST_LEARNED_SLOTS:
            return None
        least_score = max(_LEAST_SCORE, _LEAST_SHARE * self._most_score, *(_RIVAL * it for it in self._scores.values()))
        if len(rivals := [stream for stream, score in self._scores.items() if score > least_score]) != 1:
            return None
        (holder,), speaking = rivals, self._job.speaking
        if speaking and holder not in speaking:
            return None
        return holder if self._quiet_slots <= (_HANGOVER_SLOTS if holder == self._holder else 0) else None
