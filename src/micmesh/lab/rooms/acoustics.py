"""Impulse responses of a shoebox room, by pyroomacoustics' image-source method (Allen and Berkley, 1979).

The image rooms are found once and serve every source. Late reflections are far denser than samples, so beyond
`_ECHOES_PER_S` a random subset carries the energy of all. A response then costs the same in any room.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyroomacoustics
from numpy.random import Generator
from scipy import signal

from micmesh.common import RATE_HZ, SPEED_M_S, Floats, InputError, Point, Samples
from micmesh.lab.scenario import Room
from micmesh.lab.scene.propagation import DIRECTIONS

_ECHOES_PER_S = 24_000
_SINC_TAPS = 41
_SINC_PHASES = 20
_ABSORPTIONS = (0.07, 0.99)  # from bare tiles to open windows
_MAX_ORDER = 130  # of reflection: three million image sources
_RT60_TOLERANCE = 0.15
# Image sources all have the same sign, and would add up to a DC offset that no real room holds.
_DC_BLOCKER = signal.butter(2, 20, "highpass", fs=RATE_HZ, output="sos").astype(np.float32)


@dataclass(frozen=True)
class ImageSources:
    """The images of a room in its walls, one a row, without the room itself."""

    size_m: Point
    taps: int
    centres_m: Floats
    flips: Floats  # -1 along each axis in which the image is reversed
    orders: Floats  # the number of reflections on the path
    weights: Floats

    def reflections(self, source_m: Point, mic_m: Point, absorption: float, by_direction: bool = True) -> Samples:
        """(direction, tap): all paths but the direct one, by which of `DIRECTIONS` they leave in, or all in one row."""
        paths_m = mic_m - self.centres_m - self.flips * (source_m - np.divide(self.size_m, 2))
        lengths_m = np.sqrt(np.einsum("pa,pa->p", paths_m, paths_m))
        directions = np.argmax((self.flips * paths_m) @ DIRECTIONS.T, axis=1) if by_direction else 0
        rows = len(DIRECTIONS) if by_direction else 1
        amplitudes = self.weights * np.exp(self.orders * (math.log1p(-absorption) / 2)) / lengths_m
        delays = np.maximum(lengths_m * (RATE_HZ / SPEED_M_S), _SINC_TAPS // 2 + 1)
        heard = delays < self.taps - _SINC_TAPS
        # The responses are built end to end, in one call.
        responses = _impulses((delays + self.taps * directions)[heard], amplitudes[heard], rows * self.taps)
        return np.asarray(signal.sosfilt(_DC_BLOCKER, responses.reshape(-1, self.taps)), np.float32)

    def direct(self, source_m: Point, mic_m: Point) -> Samples:
        """The direct path, which has an amplitude of 1 at 1 m."""
        distance_m = np.array([math.dist(source_m, mic_m)])
        direct = _impulses(distance_m * (RATE_HZ / SPEED_M_S) + _SINC_TAPS, 1 / distance_m, self.taps + _SINC_TAPS)
        return direct[_SINC_TAPS:]

    def response(self, source_m: Point, mic_m: Point, absorption: float) -> Samples:
        whole: Samples = self.direct(source_m, mic_m) + self.reflections(source_m, mic_m, absorption).sum(axis=0)
        return whole

    def rt60_s(self, pairs_m: Sequence[tuple[Point, Point]], absorption: float) -> float:
        """The median, over pairs of source and microphone, of twice the time that the sound takes to fall 30 dB."""
        responses = (self.response(source_m, mic_m, absorption).astype(np.float64) for source_m, mic_m in pairs_m)
        measure = pyroomacoustics.experimental.measure_rt60
        return float(np.median([measure(response, RATE_HZ, decay_db=30) for response in responses]))


def check_rt60(room: Room) -> None:
    """Refuses at once what Sabine's formula rules out."""
    least, most = _ABSORPTIONS
    if not least <= _sabine_s(room) / room.rt60_s <= most:
        span = f"{_sabine_s(room) / most:.2f} to {_sabine_s(room) / least:.2f} s"
        raise InputError(f"room {room.name}: rt60_s: a room of this size_m can have {span}, not {room.rt60_s:g}")


def find_image_sources(room: Room, random: Generator) -> ImageSources:
    size_m = np.array(room.size_m)
    heard_for_s = room.rt60_s + float(np.linalg.norm(size_m)) / SPEED_M_S
    # Sabine's absorption is no more than the walls will turn out to need, so paths of a higher order are 70 dB down.
    orders = min(math.ceil(7 * math.log(10) * room.rt60_s / _sabine_s(room)), _MAX_ORDER)
    shoebox = pyroomacoustics.ShoeBox(size_m, fs=RATE_HZ, max_order=orders)
    shoebox.add_source(size_m / 2)
    shoebox.add_microphone(size_m / 3)
    shoebox.image_source_model()
    cells = np.rint(shoebox.sources[0].images.T / size_m - 0.5)
    distances_m = np.linalg.norm(cells * size_m, axis=1)
    echoes_per_s = 4 * math.pi * distances_m**2 * SPEED_M_S / size_m.prod()
    represented = np.maximum(echoes_per_s / _ECHOES_PER_S, 1)
    kept = (distances_m > 0) & (distances_m < SPEED_M_S * heard_for_s) & (random.random(len(cells)) * represented < 1)
    cells, represented = cells[kept], represented[kept]
    signs = np.where(represented > 1, random.choice([-1, 1], len(cells)), 1)
    taps = 64 * math.ceil((heard_for_s * RATE_HZ + _SINC_TAPS) / 64)
    flips = 1 - 2 * (cells % 2)
    return ImageSources(
        room.size_m, taps, (cells + 0.5) * size_m, flips, np.abs(cells).sum(axis=1), signs * represented**0.5
    )


def find_absorption(
    room: Room, image_sources: ImageSources, pairs_m: Sequence[tuple[Point, Point]]
) -> tuple[float, float]:
    """The absorption that gives the room its RT60, and that RT60 as measured. Sabine's can be 60% too long."""
    absorption = _sabine_s(room) / room.rt60_s
    tried = []
    for _ in range(8):
        rt60_s = image_sources.rt60_s(pairs_m, absorption)
        tried.append((abs(rt60_s / room.rt60_s - 1), absorption, rt60_s))
        if tried[-1][0] < 0.02:
            break
        absorption = min(1 - (1 - absorption) ** (rt60_s / room.rt60_s), _ABSORPTIONS[1])
    miss, absorption, rt60_s = min(tried)
    if miss > _RT60_TOLERANCE:
        raise InputError(
            f"room {room.name}: rt60_s: the nearest that this room comes to {room.rt60_s:g} is {rt60_s:.2f}"
        )
    return absorption, rt60_s


def _sabine_s(room: Room) -> float:
    """The RT60 by Sabine's formula, times the absorption."""
    x, y, z = room.size_m
    return 24 * math.log(10) / SPEED_M_S * x * y * z / (2 * (x * y + y * z + z * x))


def _impulses(delays: Floats, amplitudes: Floats, taps: int) -> Samples:
    """Band-limited impulses at fractional delays, in samples."""
    response = np.zeros(taps, np.float32)
    times_s, heights = (delays / RATE_HZ).astype(np.float32), amplitudes.astype(np.float32)
    pyroomacoustics.libroom.rir_builder(response, times_s, heights, RATE_HZ, _SINC_TAPS, _SINC_PHASES, 1)
    return response
