"""Which short remarks may be an erased talker's, by their voice and by the microphone that heard them best.

A remark is cleared only on evidence. One with too little voice to tell stays in doubt. The limits are measured in
journal/erasing-remarks.md. No voiceprint leaves this process.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import Self

import numpy as np

from micmesh.common import Floats
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.events import Frame

_WINDOW_FRAMES = 16  # about a second, as the score was fitted on
_LEAST_FRAMES = 6
_VOICED_DB = 15.0  # below a remark's loudest frame
_ALONE, _OVER_ANOTHER = -2.0, -5.0  # the log likelihood ratios under which a remark from elsewhere is another's
_LIKELIER = 3.0  # or by which it must be more like somebody who has spoken from its place


class Likeness:
    def __init__(self, speech: Sequence[Frame], references: Collection[int]) -> None:
        """`speech` are frames in which the talker speaks, and `references` all the nodes that have served them."""
        self._voiceprint = sum(_voiceprints(speech), Voiceprint())
        self._references = references

    @property
    def has_a_voice(self) -> bool:
        return bool(self._voiceprint.seconds)

    def may_have_said(self, remark: Sequence[Frame], others: Iterable[Self], *, is_over_another: bool) -> bool | None:
        """Each second is judged by itself, since a remark may have two voices. None if either sound has no voice."""
        if not (self.has_a_voice and (windows := _voiceprints(remark))):
            return None
        least = np.full(len(windows), _OVER_ANOTHER if is_over_another else _ALONE)
        for ratios in (it._ratios(windows) for it in others if it._has_the_place(remark)):
            least = np.where(ratios > 0, np.maximum(least, np.minimum(ratios - _LIKELIER, 0)), least)
        return self._has_the_place(remark) or bool(np.any(self._ratios(windows) > least))

    def _has_the_place(self, remark: Sequence[Frame]) -> bool:
        return any(it.reference in self._references for it in remark)

    def _ratios(self, windows: Sequence[Voiceprint]) -> Floats:
        return np.array([self._voiceprint.log_likelihood_ratio(it) for it in windows])


def one_may_have_said(
    voices: Sequence[Likeness], remark: Sequence[Frame], others: Sequence[Likeness], *, is_over_another: bool
) -> bool | None:
    """Returns False only if the remark is another's by each of those voices, and None if that cannot be told."""
    verdicts = {voice.may_have_said(remark, others, is_over_another=is_over_another) for voice in voices}
    if True in verdicts:
        return True
    return False if verdicts == {False} else None


def voiced(frames: Sequence[Frame]) -> list[Frame]:
    """Without the pauses."""
    powers = [float(it.waveform.var()) for it in frames]
    least = min([max(powers, default=0) * 10 ** (-_VOICED_DB / 10), *sorted(powers)[-_LEAST_FRAMES:]])
    return [it for it, power in zip(frames, powers, strict=True) if power and power >= least]


def has_a_voice(frames: Sequence[Frame]) -> bool:
    return bool(_voiceprints(frames))


def _voiceprints(frames: Sequence[Frame]) -> list[Voiceprint]:
    if len(frames) < _LEAST_FRAMES:
        return []
    sound, count = np.concatenate([it.waveform for it in frames]), max(round(len(frames) / _WINDOW_FRAMES), 1)
    embeddings = map(trained_net().embed, np.array_split(sound, count))
    seconds = len(frames) / count / _WINDOW_FRAMES
    return [Voiceprint.of(it.vector, seconds) for it in embeddings if it.speech_log_odds > 0]
