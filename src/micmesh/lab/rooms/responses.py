"""A room's impulse responses as its microphones hear them, and the files that keep the talkers' ones."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.random import Generator
from scipy import signal

from micmesh.common import RATE_HZ, Point, Samples
from micmesh.lab.recording import read_responses
from micmesh.lab.rooms.acoustics import ImageSources
from micmesh.lab.scenario import Room
from micmesh.lab.scene.devices import DIFFUSE, load_devices, row_towards
from micmesh.lab.scene.propagation import DEVICE_TAPS, RESPONSE_SCALE
from micmesh.lab.scene.truth import Truth
from micmesh.lab.scene.voices import fixed_file, reflections_file

ROOM_AT_DESK = 0.1  # the gain of the node at the mixing desk, for all but the desk's own signal
_PA_DELAY_S = (0.010, 0.020)
_PA_BAND_HZ = ((80, 180), (5000, 7500))  # ranges of a ceiling loudspeaker's two corners
_SPEECH_SPECTRUM = signal.butter(1, (150, 800), "bandpass", fs=RATE_HZ, output="sos")
_BEST_GAIN = 1.5  # what a simulated talker has at its nearest node


class Responses:
    """From any point of the room to a microphone at any site, including the microphone's own response."""

    def __init__(self, folder: Path, truth: Truth, image_sources: ImageSources) -> None:
        self._truth = truth
        self._image_sources = image_sources
        self._devices = load_devices(folder)
        self.taps = image_sources.taps

    def between(self, source_m: Point, site: int, mic: int, by_direction: bool = False) -> Samples:
        """`by_direction` is slower, and differs only in rounding."""
        at = self._truth.sites[site]
        path = source_m, at.mics_m[mic]
        direct = self._image_sources.direct(*path)
        echoes = self._image_sources.reflections(*path, self._truth.absorption, by_direction).sum(axis=0)
        if self._devices is None:
            return np.asarray(direct + echoes)
        device = self._devices[at.node, mic, [row_towards(source_m, at), DIFFUSE]]
        return np.asarray(signal.fftconvolve([direct, echoes], device, axes=1).sum(axis=0)[: self.taps])

    def to_all(self, sources_m: Sequence[Point], by_direction: bool = False) -> Samples:
        """(site, microphone, source, tap)."""
        shape = len(self._truth.sites), self._truth.room.mics_per_node, len(sources_m)
        responses = np.empty((*shape, self.taps), np.float32)
        for site, mic, source in np.ndindex(shape):
            responses[site, mic, source] = self.between(sources_m[source], site, mic, by_direction)
        return responses

    def from_ceiling(self, random: Generator, loudspeakers: int = 4) -> Samples:
        """(site, microphone, tap): from loudspeakers that all play the same signal. The first four form a square."""
        length_m, width_m, height_m = self._truth.room.size_m
        grid = np.array([(0.27, 0.27), (0.27, 0.73), (0.73, 0.27), (0.73, 0.73)]) + random.uniform(-0.06, 0.06, (4, 2))
        grid = np.vstack([grid, random.uniform(0.05, 0.95, (max(loudspeakers - 4, 0), 2))])[:loudspeakers]
        places_m = [(x * length_m, y * width_m, height_m - 0.1) for x, y in grid.tolist()]
        band = signal.butter(2, [random.uniform(*span) for span in _PA_BAND_HZ], "bandpass", fs=RATE_HZ, output="sos")
        return np.asarray(signal.sosfilt(band, self.to_all(places_m).sum(axis=2)), np.float32)


def speech_gains(responses: Samples) -> Samples:
    """The power gain of each response, for a sound with the spectrum of speech."""
    impulse = signal.sosfilt(_SPEECH_SPECTRUM, signal.unit_impulse(DEVICE_TAPS))
    return np.asarray(
        np.square(signal.sosfilt(_SPEECH_SPECTRUM, responses)).sum(axis=-1) / (impulse @ impulse), np.float32
    )


def write_reflections(folder: Path, truth: Truth, image_sources: ImageSources, talker: int, place: int) -> None:
    place_m = truth.routes[talker].places_m[place]
    responses = [
        [
            (image_sources.reflections(place_m, mic_m, truth.absorption) * RESPONSE_SCALE).astype(np.float16)
            for mic_m in site.mics_m
        ]
        for site in truth.sites
    ]
    np.save(reflections_file(folder, talker, place), responses)


def write_loudspeakers(folder: Path, truth: Truth, image_sources: ImageSources, random: Generator) -> None:
    """The public address system's gain is set against talker 0's own sound, in mean power over the nodes."""
    room, responses = truth.room, Responses(folder, truth, image_sources)
    amplified = responses.from_ceiling(random, room.pa_loudspeakers)
    unamplified = responses.to_all(truth.layout.seats_m[:1])
    gain = speech_gains(unamplified).mean() / speech_gains(amplified).mean() * 10 ** (room.pa_db / 10)
    delay = round((room.pa_delay_ms / 1000 if room.pa_delay_ms else random.uniform(*_PA_DELAY_S)) * RATE_HZ)
    delayed = np.pad(amplified[..., :-delay], ((0, 0), (0, 0), (delay, 0))) * np.sqrt(gain)
    delayed[[site.node == truth.desk_node for site in truth.sites], :, 0] += _BEST_GAIN / ROOM_AT_DESK
    np.save(fixed_file(folder, None), delayed)


def write_measured(folder: Path, room: Room) -> None:
    """All responses get one gain, which brings them to the level of a simulated room."""
    assert room.responses is not None
    measured = read_responses(Path(room.responses))[: room.talkers, : room.nodes]
    measured = np.pad(measured, ((0, 0), (0, 0), (0, DEVICE_TAPS)))
    best = speech_gains(measured).max(axis=1)
    gain = _BEST_GAIN / np.sqrt(np.median(best)) if best.any() else 1
    devices = load_devices(folder)
    for talker, responses in enumerate(measured * gain):
        if devices is not None:
            responses = signal.fftconvolve(responses, devices[:, 0, DIFFUSE], axes=1)[:, : responses.shape[1]]
        np.save(fixed_file(folder, talker), responses[:, None].astype(np.float32))
