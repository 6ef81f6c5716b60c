"""All that is done to a programme, for the command and for the library alike, and what its user must be told."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ
from micmesh.dsp.tracking.health import FAULT_MEANINGS
from micmesh.offline.alignment import Advance
from micmesh.offline.programme import Programme, Voice, play
from micmesh.offline.set_aside import SetAside
from micmesh.offline.small_rooms.remix import remixed
from micmesh.offline.small_rooms.voiceprints import has_two_people
from micmesh.offline.tape import Allocate, in_memory

_SMALL_ROOM = 4  # microphones, at most
_LOUD_SHARE = 0.1  # of a voice's mean energy in a frame that has any
_MOST_SHOWN = 6


@dataclass(frozen=True)
class Outcome:
    programme: Programme
    voices: Sequence[Voice]  # in the order in which they first sound
    set_aside: SetAside
    doubtful: Sequence[Voice]  # those that sound like more than one person

    @property
    def blind_stretches(self) -> list[range]:
        """Those in which fewer than two microphones were left, by the samples of the programme's span."""
        return self.set_aside.blind_stretches(self.programme.attendance)

    def name(self, microphone: int) -> str:
        return self.programme.recordings[self.programme.microphones[microphone][0]].name

    def troubles(self) -> Iterator[str]:
        """Yields a sentence for each microphone that was set aside, and one if too few were left."""
        for (microphone, fault), spells in self.set_aside.by_cause().items():
            yield f"{self.name(microphone)}: set aside {_when(spells)}, since {FAULT_MEANINGS[fault]}"
        if stretches := self.blind_stretches:
            yield (
                f"Fewer than two sound microphones were left {_when(stretches)}. Talkers could not be told apart by "
                "where they are, so one talker's sound may have another's words."
            )


def separated(programme: Programme, caution: float, advance: Advance, allocate: Allocate = in_memory) -> Outcome:
    """Returns the voices of a programme, and what went wrong."""
    set_aside = SetAside()
    voices = play(programme, caution, advance, set_aside, allocate)
    useless = set_aside.useless(len(programme.span))
    if (useful := len(programme.microphones) - len(useless)) > _SMALL_ROOM:
        return Outcome(programme, voices, set_aside, [])
    voices = remixed(programme, voices, useless if useful >= 2 else (), allocate)
    return Outcome(programme, voices, set_aside, [voice for voice in voices if voice.is_speech and _is_mixed(voice)])


def _is_mixed(voice: Voice) -> bool:
    energies = voice.frame_energies()[: len(voice.samples) // BLOCK]
    is_loud = energies > _LOUD_SHARE * energies.sum() / max(np.count_nonzero(energies), 1)
    return has_two_people(lambda start, count: voice.samples[start : start + count], np.flatnonzero(is_loud))


def _when(stretches: Sequence[range]) -> str:
    shown = [f"from {stretch.start / RATE_HZ:.0f} to {stretch.stop / RATE_HZ:.0f} s" for stretch in stretches]
    return ", ".join(shown[:_MOST_SHOWN]) + (", and more" if len(shown) > _MOST_SHOWN else "")
