"""The guard: sends the filter's estimate when that is safe, and else the reference passthrough, or silence.

No blind filter is never worse than its best microphone, so the 1 dB promise is kept by a decision on every frame.
`judge.py` makes it for all of a head's streams together, and a `Guard` carries it out.
A knock beside the reference puts other microphones so far ahead that no estimate is safe. Then one of them is sent,
as it is when the reference's microphone has died.
"""

import math
from collections.abc import Iterable

import numpy as np

from micmesh.dsp.codec import NoiseFloor
from micmesh.dsp.guard.decision import GuardDecision, fragile_ends
from micmesh.dsp.guard.judge import Verdict
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.network import FILTERED, PASSTHROUGH, SILENCE
from micmesh.dsp.primitives.units import BLOCK, Samples

_STEP_PER_ERROR = 0.4  # adds 1.3% to the error that is there already
PLAIN_STEP_PER_FLOOR = 0.6  # of a passthrough: adds 3% to the microphone's own noise
_FLOOR_FOUND_BLOCKS = 100  # a stream is born in mid-sentence, and its quietest block so far may be loud
_GATED_BLOCKS, _MOST_GATED_BLOCKS = 160, 960  # of sound, for which one closing of a gate counts, and many do
_FADE = np.sin(np.pi / 2 * np.minimum(np.arange(BLOCK, dtype=np.float32) / 64, 1)) ** 2  # 4 ms
_RINGING_PER_ERROR = 1e-3  # in power: what any filter that is run over the stream spreads into the next frame
_AUDIBLE_RUMBLE = 10 ** (-45 / 10)  # in power. Rumble may be the talker's plosive, and so much of it is in band.
_FADE_PER_ERROR = 0.25  # the most that fading from or to silence may add to a frame's error
_CLOSING_TURN = 0.75  # the chance of a turn under which silence may follow a pause's frame, which then fades out
_SUBSTITUTED_SHARE, _SUBSTITUTED_AT_ONCE = 0.01, 10  # the most frames of speech that may be another microphone's
_SUBSTITUTION_COST = 25.0  # in usual errors: such a frame is degraded, and changes the voice's colour


class Guard:
    """Makes one track's frames as the verdicts say."""

    def __init__(self) -> None:
        self._floor = NoiseFloor()
        self._blocks = self._gated_blocks = 0
        self._has_sound = False  # the last block of the reference
        self._last = GuardDecision(None)
        self._ended_with = SILENCE  # the option whose sound the last frame had at its end
        self._ringing_power = 0.0
        self._substitutions = float(_SUBSTITUTED_AT_ONCE)  # that it may still make

    @property
    def floor_rms(self) -> float:
        """A gate that closes to digital silence hides the floor, which may then be as low as any."""
        return 0.0 if self._gated_blocks else self._floor.rms

    @property
    def knows_the_floor(self) -> bool:
        return self._blocks >= _FLOOR_FOUND_BLOCKS

    def decide(self, estimate: Estimate, verdict: Verdict, members: Iterable[int] = ()) -> GuardDecision:
        """Returns the frame. `members` are the nodes whose signals could be sent in the reference's place.

        They are read only for a frame that might be replaced, since finding them may mean decoding those signals.
        """
        decision = self._at_the_reference(estimate, verdict)
        self._substitutions += _SUBSTITUTED_SHARE * (estimate.active > 0.5)
        self._substitutions = min(self._substitutions, _SUBSTITUTED_AT_ONCE)
        if (node := self._clearer_member(estimate, verdict, members)) is not None:
            self._substitutions -= 1
            self._ended_with = FILTERED  # so the next frame has nothing to fade from
            decision = GuardDecision(None, substitute=node)
        self._last = decision
        return decision

    def lacks_its_reference(self, estimate: Estimate) -> bool:
        """Whether that is dead in its talker's turn. Between turns it may only be behind a noise gate."""
        return estimate.is_dead and (estimate.active > 0.5 or self._last.substitute is not None)

    def substitute(self, verdict: Verdict, node: int) -> GuardDecision:
        """For a frame that lacks its reference: that node's own signal goes out, unless the verdict is silence."""
        is_silent = verdict.option == SILENCE
        self._ended_with = SILENCE if is_silent else FILTERED
        self._last = GuardDecision(None, substitute=None if is_silent else node)
        return self._last

    def _clearer_member(self, estimate: Estimate, verdict: Verdict, members: Iterable[int]) -> int | None:
        """Returns the member whose signal should replace this frame, if any."""
        if verdict.option == FILTERED or estimate.active <= 0.5 or not estimate.outlook:
            return None
        if self._substitutions < 1 or fragile_ends(self._last)[1]:
            return None
        clearer = [(estimate.clearer[node, 0], node) for node in members if (node, 0) in estimate.clearer]
        if not clearer:
            return None
        noise, node = min(clearer)
        return node if _is_worth_substituting(estimate, verdict, noise) else None

    def _note_the_floor(self, reference: Samples, power: float) -> None:
        self._floor.update(reference)
        self._blocks += 1
        had_sound, self._has_sound = self._has_sound, power > 0 or bool(reference.any())
        if self._has_sound:
            self._gated_blocks = max(self._gated_blocks - 1, 0)
        elif had_sound:
            self._gated_blocks = min(self._gated_blocks + _GATED_BLOCKS, _MOST_GATED_BLOCKS)

    def _at_the_reference(self, estimate: Estimate, verdict: Verdict) -> GuardDecision:
        reference, outlook, option = estimate.reference, estimate.outlook, verdict.option
        assert reference is not None
        power = _mean_square(reference)
        self._note_the_floor(reference, power)
        before, self._ended_with = self._ended_with, option
        errors = np.full(PASSTHROUGH + 1, self._floor.rms**2) if outlook is None else np.exp(outlook.log_errors) * power
        ringing_power = self._ringing_power
        # All that the filter took away may have been the talker, whatever the network foretold.
        removed_power = _mean_square(reference - estimate.voice) if option == FILTERED else 0.0
        self._ringing_power = _RINGING_PER_ERROR * max(float(errors[option]), removed_power) * (option != PASSTHROUGH)
        if option == SILENCE or (estimate.is_anothers and verdict.silent_risk < 0.5):
            return GuardDecision(None)
        step, noise_power = _STEP_PER_ERROR * math.sqrt(errors[option]), float(errors[PASSTHROUGH])
        if option == FILTERED:
            is_closing = estimate.active < 0.5 and verdict.turn < _CLOSING_TURN
            samples = self._faded(estimate.voice, reference, before, is_closing, errors[option])
            return GuardDecision(samples, step, True, noise_power)
        step = min(step, PLAIN_STEP_PER_FLOOR * self._floor.rms * min(self._blocks / _FLOOR_FOUND_BLOCKS, 1))
        if verdict.is_degraded:  # nothing is promised, so its end is not fragile, and silence may follow it
            return GuardDecision(reference, step, is_degraded=True)
        if verdict.silent_risk > estimate.active:  # what the filter takes for noise may be the person
            noise_power = min(noise_power, self._floor.rms**2)
        if estimate.rumble is not None:
            ringing_power += _AUDIBLE_RUMBLE * _mean_square(estimate.rumble - estimate.rumble.sum() / BLOCK)
        return GuardDecision(reference, step, noise_power=noise_power, ringing_power=ringing_power)

    def _faded(self, voice: Samples, reference: Samples, before: int, is_closing: bool, error_power: float) -> Samples:
        """A frame that names one node must be that node's signal, so only a filtered frame can hold a crossfade."""
        if before == FILTERED and not is_closing:
            return voice
        samples = reference + _FADE * (voice - reference) if before == PASSTHROUGH else voice
        faded = samples * (_FADE if before == SILENCE else 1) * (_FADE[::-1] if is_closing else 1)
        # Fading a voice that is already loud would break the promise. The gateway mends such a fragile end.
        if _mean_square(samples - faded) >= _FADE_PER_ERROR * error_power:
            return samples
        self._ended_with = SILENCE if is_closing else FILTERED
        return faded


def _mean_square(samples: Samples) -> float:
    """Returns a block's power. On cold caches `mean` and `var` take several times as long."""
    return float(samples.dot(samples)) / BLOCK


def _is_worth_substituting(estimate: Estimate, verdict: Verdict, noise: float) -> bool:
    """Whether another microphone, with that share of the reference's noise, should replace the verdict's option."""
    assert estimate.reference is not None
    assert estimate.outlook
    level = float(estimate.reference.dot(estimate.reference)) / estimate.usual_energy
    errors = np.exp(estimate.outlook.log_errors) * level
    return bool(errors[verdict.option] - noise * errors[PASSTHROUGH] > _SUBSTITUTION_COST * verdict.usual_error)
