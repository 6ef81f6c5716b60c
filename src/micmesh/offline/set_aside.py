"""Which microphones the stages set aside as they played a programme, when, and why."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats
from micmesh.dsp.tracking.health import MicrophoneFault

_LEAST_BLIND_S = 3


class MicrophoneWarning(UserWarning):
    """A microphone was not used, or the result may be poor for want of microphones."""


class Spell(NamedTuple):
    """A time for which one microphone was set aside, in samples of the programme's span."""

    microphone: int
    fault: MicrophoneFault
    first: int
    stop: int


class SetAside:
    """`play` calls `note` for each slot, in order."""

    def __init__(self) -> None:
        self.spells: list[Spell] = []
        self._latest: dict[int, int] = {}  # by microphone: the index of its last spell

    def note(self, start: int, faults: Mapping[int, MicrophoneFault]) -> None:
        for microphone, fault in faults.items():
            index = self._latest.get(microphone)
            if index is not None and self.spells[index].fault == fault and self.spells[index].stop == start:
                self.spells[index] = self.spells[index]._replace(stop=start + BLOCK)
            else:
                self._latest[microphone] = len(self.spells)
                self.spells.append(Spell(microphone, fault, start, start + BLOCK))

    def by_cause(self) -> dict[tuple[int, MicrophoneFault], list[range]]:
        """Returns the times of each microphone's spells of each fault."""
        times: dict[tuple[int, MicrophoneFault], list[range]] = {}
        for spell in sorted(self.spells):
            times.setdefault((spell.microphone, spell.fault), []).append(range(spell.first, spell.stop))
        return times

    def useless(self, length: int) -> set[int]:
        """Returns the microphones that had no speech to give for most of that length. One that clips still has."""
        lost: dict[int, int] = {}
        for spell in self.spells:
            if spell.fault != "clipping":
                lost[spell.microphone] = lost.get(spell.microphone, 0) + spell.stop - spell.first
        return {microphone for microphone, samples in lost.items() if samples > length / 2}

    def blind_stretches(self, attendance: Floats) -> list[range]:
        """Returns those in which they left fewer than two microphones. `attendance` counts all, for each second."""
        left = attendance.copy()
        for spell in self.spells:
            left[round(spell.first / RATE_HZ) : round(spell.stop / RATE_HZ)] -= 1
        edges = np.flatnonzero(np.diff((left < 2) & (attendance >= 2), prepend=0, append=0)).reshape(-1, 2).tolist()
        return [range(first * RATE_HZ, stop * RATE_HZ) for first, stop in edges if stop - first >= _LEAST_BLIND_S]
