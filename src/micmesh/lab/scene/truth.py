"""All that is known about a simulated room except its audio. Sample numbers count on the room's true clock."""

from functools import cached_property

import msgspec
import numpy as np

from micmesh.common import Floats, Point
from micmesh.lab.scenario import Room


class Table(msgspec.Struct, frozen=True):
    centre_m: tuple[float, float]
    size_m: tuple[float, float]
    round: bool


class Layout(msgspec.Struct, frozen=True):
    tables: list[Table]
    mics_m: list[list[Point]]  # by node, then microphone
    seats_m: list[Point]  # each talker's mouth, at its mean place before any walk
    vents_m: list[Point]

    @property
    def nodes_m(self) -> list[Point]:
        """A node is where its first microphone is."""
        return [mics[0] for mics in self.mics_m]


class Turn(msgspec.Struct, frozen=True):
    """Samples [start, stop) of a talker's dry voice, which are its stored speech from `speech_start` on.

    A word next to a cut may be given to the neighbouring turn, but a talker's turns joined in order are its transcript.
    """

    talker: int
    start: int
    stop: int
    text: str
    speech_start: int


class Route(msgspec.Struct, frozen=True, dict=True):
    """Where a talker's mouth is: on a line through `places_m`, the first of which is its seat, plus a sway."""

    places_m: list[Point]
    passes_s: list[float]  # when it is at each of `passed`; it moves evenly in between
    passed: list[int]
    sways_s: list[float]  # when it comes to rest at each of `sways_m`; it glides in between
    sways_m: list[Point]

    def progress(self, times_s: Floats) -> Floats:
        """How far along `places_m` it is: 2.5 is halfway from the third place to the fourth."""
        return np.interp(times_s, self.passes_s, self.passed)

    def mouth_m(self, times_s: Floats) -> Floats:
        """(time, xyz)."""
        rests_s, sways_m = self._sways
        rest = np.clip(np.searchsorted(rests_s, times_s) - 1, 0, len(rests_s) - 2)
        through = np.clip((times_s - rests_s[rest]) / (rests_s[rest + 1] - rests_s[rest]), 0, 1)
        glide = np.sin(np.pi / 2 * through)[:, None] ** 2
        progress, places = self.progress(times_s), np.arange(len(self.places_m))
        line_m = np.stack([np.interp(progress, places, axis) for axis in np.transpose(self.places_m)], axis=1)
        mouth_m: Floats = line_m + (1 - glide) * sways_m[rest] + glide * sways_m[rest + 1]
        return mouth_m

    @cached_property
    def _sways(self) -> tuple[Floats, Floats]:
        return np.array(self.sways_s), np.array(self.sways_m)


class Truth(msgspec.Struct, frozen=True):
    room: Room
    samples: int
    layout: Layout
    routes: list[Route]  # by talker
    turns: list[Turn]  # in order of start
    gains: list[list[float]]  # by node, then microphone; 0 for a dead one
    absorption: float  # of energy, at every wall
    rt60_s: float  # as measured on the responses
