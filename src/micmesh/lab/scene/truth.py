"""All that is known about a simulated room except its audio. Sample numbers count on the room's true clock."""

from functools import cached_property
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from micmesh.common import Floats, Point
from micmesh.lab.scenario import Room

_NECK_TO_MOUTH_M = 0.1


class Table(msgspec.Struct, frozen=True):
    centre_m: tuple[float, float]
    size_m: tuple[float, float]
    round: bool


class Layout(msgspec.Struct, frozen=True):
    tables: list[Table]
    mics_m: list[list[Point]]  # by node, then microphone, before any move
    seats_m: list[Point]  # each talker's mouth, at its mean place before any walk or change of seat
    vents_m: list[Point]
    crowd_m: list[Point] = []

    @property
    def nodes_m(self) -> list[Point]:
        """A node is where its first microphone is."""
        return [mics[0] for mics in self.mics_m]


class Turn(msgspec.Struct, frozen=True):
    """Samples [start, stop) of a talker's dry voice, which are its stored speech from `speech_start` on.

    A word next to a cut may be given to the neighbouring turn, but a talker's turns joined in order are its transcript.
    `text` is empty for a reader with no transcript.
    """

    talker: int
    start: int
    stop: int
    text: str
    speech_start: int
    amplified: bool = False  # it also comes from the loudspeakers
    handover: int = 0  # samples for which it waits for a roving microphone

    @property
    def amplified_part(self) -> "Turn | None":
        if not self.amplified:
            return None
        return Turn(self.talker, self.start + self.handover, self.stop, "", self.speech_start + self.handover)


class Glide(msgspec.Struct, frozen=True, dict=True):
    """A vector that is at rest at each of `values` at each of `times_s`, and moves smoothly in between."""

    times_s: list[float]
    values: list[list[float]]

    def at(self, times_s: Floats) -> Floats:
        """(time, component)."""
        return _glide(*self._arrays, times_s, 0.0)

    @cached_property
    def _arrays(self) -> tuple[Floats, Floats]:
        return np.array(self.times_s), np.array(self.values)


class Posture(msgspec.Struct, frozen=True):
    """How a restless talker holds itself. Angles are azimuths in radians."""

    ahead: list[float]  # the way that the body faces at each place of the route, unwrapped
    yaw: Glide  # of the head, from straight ahead
    lean_m: Glide


class Route(msgspec.Struct, frozen=True, dict=True):
    """Where a talker's mouth is: on a line through `places_m`, the first of which is its seat, plus a sway."""

    places_m: list[Point]
    passes_s: list[float]  # when it is at each of `passed`; it moves evenly in between
    passed: list[int]
    sways_s: list[float]  # when it comes to rest at each of `sways_m`; it glides in between
    sways_m: list[Point]
    posture: Posture | None = None  # without one, the voice is the same in all directions

    def progress(self, times_s: Floats) -> Floats:
        """How far along `places_m` it is: 2.5 is halfway from the third place to the fourth."""
        return np.interp(times_s, self.passes_s, self.passed)

    def mouth_m(self, times_s: Floats) -> Floats:
        """(time, xyz)."""
        progress, places = self.progress(times_s), np.arange(len(self.places_m))
        line_m = np.stack([np.interp(progress, places, axis) for axis in np.transpose(self.places_m)], axis=1)
        mouth_m = _glide(*self._sways, times_s, line_m)
        if self.posture is not None:
            body, head = self._directions(self.posture, times_s)
            mouth_m += self.posture.lean_m.at(times_s) + _NECK_TO_MOUTH_M * (head - body)
        return mouth_m

    def facing(self, times_s: Floats) -> Floats | None:
        """(time, xyz): the unit vector that the face points along."""
        return None if self.posture is None else self._directions(self.posture, times_s)[1]

    def _directions(self, posture: Posture, times_s: Floats) -> Floats:
        """(body or head, time, xyz)."""
        ahead = np.interp(self.progress(times_s), np.arange(len(posture.ahead)), posture.ahead)
        angles = np.stack([ahead, ahead + posture.yaw.at(times_s)[:, 0]])
        return np.stack([np.cos(angles), np.sin(angles), np.zeros_like(angles)], axis=-1)

    @cached_property
    def _sways(self) -> tuple[Floats, Floats]:
        return np.array(self.sways_s), np.array(self.sways_m)


class Site(msgspec.Struct, frozen=True):
    """Somewhere that a node lies for a while."""

    node: int
    mics_m: list[Point]
    heading: float = 0.0  # radians that the node has been turned by


class Move(msgspec.Struct, frozen=True):
    """A node is carried to a new site."""

    start_s: float
    stop_s: float
    to: Site


class Disturbance(NamedTuple):
    """A short sound that is no talker's. It starts at this sample, and lasts 6 s at most."""

    kind: Literal["knock", "cup", "typing", "paper", "cough", "door", "applause"]
    start: int


class Truth(msgspec.Struct, frozen=True, dict=True):
    room: Room
    samples: int
    layout: Layout  # made up, if the room has measured `responses`
    routes: list[Route]  # by talker
    turns: list[Turn]  # in order of start
    gains: list[list[float]]  # by node, then microphone; 0 for a dead one
    absorption: float  # of energy, at every wall
    rt60_s: float  # as measured on the responses
    moves: list[Move] = []  # in order of start
    disturbances: list[Disturbance] = []
    readers: list[str] = []  # by talker: whose voice it has
    desk_node: int | None = None  # the node that is plugged into the mixing desk

    @cached_property
    def sites(self) -> list[Site]:
        """Each node's first site, under the node's number, and then the end of each move."""
        return [Site(*first) for first in enumerate(self.layout.mics_m)] + [move.to for move in self.moves]

    def site_weights(self, node: int, times_s: Floats) -> dict[int, Floats]:
        """For each site that the node is at or between at any of these times, a weight from 0 to 1 at each time."""
        weights, last = {node: np.ones(len(times_s))}, node
        for site, move in enumerate(self.moves, self.room.nodes):
            if move.to.node == node:
                through = np.clip((times_s - move.start_s) / (move.stop_s - move.start_s), 0, 1)
                weights[site] = np.sin(np.pi / 2 * through) ** 2
                weights[last] -= weights[site]
                last = site
        return {site: weight for site, weight in weights.items() if weight.any()}

    def mic_m(self, node: int, times_s: Floats, mic: int = 0) -> Floats:
        """(time, xyz)."""
        weights = self.site_weights(node, times_s).items()
        return np.asarray(sum(weight[:, None] * self.sites[site].mics_m[mic] for site, weight in weights))


def _glide(rests_s: Floats, values: Floats, times_s: Floats, origin: Floats | float) -> Floats:
    """Raised-cosine interpolation of offsets from an origin."""
    rest = np.clip(np.searchsorted(rests_s, times_s) - 1, 0, len(rests_s) - 2)
    through = np.clip((times_s - rests_s[rest]) / (rests_s[rest + 1] - rests_s[rest]), 0, 1)
    glide = np.sin(np.pi / 2 * through)[:, None] ** 2
    return np.asarray(origin + (1 - glide) * values[rest] + glide * values[rest + 1])
