"""The guard: sends the filter's estimate when that is safe, and else the reference passthrough, or silence.

No blind filter is never worse than its best microphone, so the 1 dB promise is kept by a decision on every frame.
`policy.py` makes it, from the outlook of the network's risk head.
A knock beside the reference puts other microphones so far ahead that no estimate is safe. Then one of them is sent,
as it is when the reference's microphone has died.
"""

import math
from collections.abc import Collection

import numpy as np

from micmesh.dsp.codec import NoiseFloor
from micmesh.dsp.guard.decision import GuardDecision, fragile_ends
from micmesh.dsp.guard.policy import Policy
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


class Guard:
    # `silent_rests` leaks less, and is off since it misses the 1 dB promise more. `NodeSettings.silent_rests` has the
    # figures, and says when to turn it on. See journal/guard-on-the-mesh.md.
    def __init__(self, caution: float, silent_rests: bool = False) -> None:
        self._policy = Policy(caution, silent_rests)
        self._floor = NoiseFloor()
        self._blocks = self._gated_blocks = 0
        self._has_sound = False  # the last block of the reference
        self._usual_energy = 0.0  # when the talker last spoke
        self._last = GuardDecision(None)
        self._ringing_power = 0.0

    @property
    def floor_rms(self) -> float:
        """A gate that closes to digital silence hides the floor, which may then be as low as any."""
        return 0.0 if self._gated_blocks else self._floor.rms

    @property
    def knows_the_floor(self) -> bool:
        return self._blocks >= _FLOOR_FOUND_BLOCKS

    @property
    def is_unsure(self) -> bool:
        return self._policy.is_unsure

    @property
    def is_mixed(self) -> bool:
        return self._policy.impurity() > 1

    def begin_a_stream(self) -> None:
        """What has gone out so far is not in the stream that it guards from now on."""
        self._policy.begin_a_stream()

    def note_rivals(self, others_speak: bool) -> None:
        """Says whether another talker accounts for the sound of the next frame."""
        self._policy.others_speak = others_speak

    def note_loudspeakers(self, others_are_amplified: bool) -> None:
        """Says whether anybody but this stream's talker speaks through loudspeakers."""
        self._policy.others_are_amplified = others_are_amplified

    def may_mute(self, estimate: Estimate, elsewhere: bool = False) -> bool:
        """For a frame whose reference was lost. A fallback would let other voices into a stream that is at rest."""
        return self._policy.choose(None, estimate.active, 0, elsewhere) == SILENCE

    def decide(self, estimate: Estimate, elsewhere: bool = False, members: Collection[int] = ()) -> GuardDecision:
        """`elsewhere` says that the talker may be speaking from a place that the filter takes for another's.

        `members` are the nodes whose signals could be sent in the reference's place.
        """
        self._note_the_level(estimate)
        elsewhere |= estimate.is_tracked and self._policy.has_long_rested  # the filter has lost its talker
        decision = self._at_the_reference(estimate, elsewhere)
        clearer = [(noise, node) for (node, mic), noise in estimate.clearer.items() if node in members and mic == 0]
        if clearer and estimate.outlook and not fragile_ends(self._last)[1]:
            noise, node = min(clearer)
            if self._policy.substitutes(estimate.outlook, _energy(estimate), noise):
                decision = GuardDecision(None, substitute=node)
        self._last = decision
        return decision

    def lacks_its_reference(self, estimate: Estimate) -> bool:
        """Whether that is dead in its talker's turn. Between turns it may only be behind a noise gate."""
        return estimate.is_dead and (estimate.active > 0.5 or self._last.substitute is not None)

    def substitute(self, estimate: Estimate, node: int, elsewhere: bool = False) -> GuardDecision:
        """For a frame that lacks its reference: that node's own signal goes out, until the stream rests."""
        self._last = GuardDecision(None, substitute=None if self.may_mute(estimate, elsewhere) else node)
        return self._last

    def _note_the_level(self, estimate: Estimate) -> None:
        """Only speech teaches a talker's level. One that falls in a rest was forgotten, as with a new reference."""
        if estimate.active > 0.5:
            self._usual_energy = estimate.usual_energy
        elif estimate.usual_energy < self._usual_energy / 2:
            self._policy.forget_the_level()

    def _note_the_floor(self, reference: Samples) -> None:
        self._floor.update(reference)
        self._blocks += 1
        had_sound, self._has_sound = self._has_sound, bool(reference.any())
        if self._has_sound:
            self._gated_blocks = max(self._gated_blocks - 1, 0)
        elif had_sound:
            self._gated_blocks = min(self._gated_blocks + _GATED_BLOCKS, _MOST_GATED_BLOCKS)

    def _at_the_reference(self, estimate: Estimate, elsewhere: bool) -> GuardDecision:
        reference, outlook = estimate.reference, estimate.outlook
        assert reference is not None
        self._note_the_floor(reference)
        before = self._policy.option if self._last.substitute is None else FILTERED  # so it has nothing to fade from
        option = self._policy.choose(outlook, estimate.active, _energy(estimate), elsewhere)
        power = float(reference.dot(reference)) / BLOCK
        errors = np.full(PASSTHROUGH + 1, self._floor.rms**2) if outlook is None else np.exp(outlook.log_errors) * power
        ringing_power = self._ringing_power + _AUDIBLE_RUMBLE * estimate.rumble_power
        # All that the filter took away may have been the talker, whatever the network foretold.
        removed_power = float(np.square(reference - estimate.voice).mean()) if option == FILTERED else 0.0
        self._ringing_power = _RINGING_PER_ERROR * max(float(errors[option]), removed_power) * (option != PASSTHROUGH)
        if option == SILENCE or (estimate.is_anothers and not elsewhere):
            return GuardDecision(None)
        step, noise_power = _STEP_PER_ERROR * math.sqrt(errors[option]), float(errors[PASSTHROUGH])
        if option == PASSTHROUGH:
            # The gateway follows a fragile end with the bare microphone, which would be the loud frame that was muted.
            may_be_the_talker = self._policy.is_in_doubt or self._policy.is_closing
            if may_be_the_talker and not self._policy.hears_loudspeakers(estimate.active):
                noise_power = min(noise_power, self._floor.rms**2)
            plain_step = PLAIN_STEP_PER_FLOOR * self._floor.rms * min(self._blocks / _FLOOR_FOUND_BLOCKS, 1)
            return GuardDecision(reference, min(step, plain_step), noise_power=noise_power, ringing_power=ringing_power)
        return GuardDecision(self._faded(estimate.voice, reference, before, errors[option]), step, True, noise_power)

    def _faded(self, voice: Samples, reference: Samples, before: int, error_power: float) -> Samples:
        """A frame that names one node must be that node's signal, so only a filtered frame can hold a crossfade."""
        if before == FILTERED and not self._policy.is_closing:
            return voice
        samples = reference + _FADE * (voice - reference) if before == PASSTHROUGH else voice
        faded = samples * (_FADE if before == SILENCE else 1) * (_FADE[::-1] if self._policy.is_closing else 1)
        # Fading a voice that is already loud would break the promise. The gateway mends such a fragile end.
        return faded if np.square(samples - faded).mean() < _FADE_PER_ERROR * error_power else samples


def _energy(estimate: Estimate) -> float:
    """The reference's, over the talker's usual energy there."""
    assert estimate.reference is not None
    return float(estimate.reference.dot(estimate.reference)) / estimate.usual_energy
