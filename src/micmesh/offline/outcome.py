"""All that is done to a programme, for the command and for the library alike, and what its user must be told."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.dsp.tracking.health import FAULT_MEANINGS
from micmesh.offline.alignment import Advance
from micmesh.offline.doubts import Doubts, doubts_about
from micmesh.offline.programme import Programme, Voice, play
from micmesh.offline.set_aside import SetAside
from micmesh.offline.small_rooms.remix import remixed
from micmesh.offline.tape import Allocate, in_memory

_SMALL_ROOM = 4  # microphones, at most
_MOST_SHOWN = 6


@dataclass(frozen=True)
class Outcome:
    programme: Programme
    voices: Sequence[Voice]  # in the order in which they first sound
    set_aside: SetAside
    doubts: Doubts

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

    def doubts_in_words(self, names: Mapping[Voice, str]) -> Iterator[str]:
        """Yields a sentence for each sign that the voices are not one person each."""
        for voice in self.doubts.mixed:
            yield f"{names[voice]} sounds like more than one person, whom the microphones could not tell apart"
        if self.doubts.is_one_spot:
            yield "the microphones sound as if they lay in one spot, which splits and mixes talkers; spread them out"


def separated(programme: Programme, caution: float, advance: Advance, allocate: Allocate = in_memory) -> Outcome:
    """Returns the voices of a programme, and what went wrong."""
    set_aside = SetAside()
    voices = play(programme, caution, advance, set_aside, allocate)
    useless = set_aside.useless(len(programme.span))
    useful = [microphone for microphone in range(len(programme.microphones)) if microphone not in useless]
    if len(useful) <= _SMALL_ROOM:
        voices = remixed(programme, voices, useless if len(useful) >= 2 else (), allocate)
    return Outcome(programme, voices, set_aside, doubts_about(voices, programme, useful))


def _when(stretches: Sequence[range]) -> str:
    shown = [f"from {stretch.start / RATE_HZ:.0f} to {stretch.stop / RATE_HZ:.0f} s" for stretch in stretches]
    return ", ".join(shown[:_MOST_SHOWN]) + (", and more" if len(shown) > _MOST_SHOWN else "")
