"""The audit's own rooms: layouts, levels and motion that the system's simulator does not make."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyroomacoustics
import soundfile
from numpy.typing import NDArray
from scipy import fft, signal

from audit.talk import converse
from audit.truth import RATE_HZ, Sound, in_band

Points = NDArray[np.float64]

LAYOUTS = ("scatter", "horseshoe", "ring", "benches")
_TAPS = 12_288
_POSE_STEP_M = 0.01  # half a sample, so that a blend of two neighbouring poses is a pose between them


@dataclass(frozen=True)
class Room:
    name: str
    seed: int
    layout: str
    nodes: int
    talkers: int
    size_m: tuple[float, float, float]
    sabine_s: float
    at_once: float
    sway_m: float  # the mouth swings this far to either side
    speech_dbfs: float
    snr_db: float


def draw_room(seed: int, index: int) -> Room:
    random = np.random.default_rng([seed, index])

    def between(low: float, high: float) -> float:
        return round(random.uniform(low, high), 2)

    layout = LAYOUTS[(seed + index) % len(LAYOUTS)]
    return Room(
        name=f"{layout}{index}",
        seed=int(random.integers(2**32)),
        layout=layout,
        nodes=int(random.integers(20, 27)),
        talkers=int(random.integers(3, 5)),
        size_m=(between(8, 13), between(6.5, 9), between(2.7, 4)),
        sabine_s=between(0.25, 0.55),
        at_once=between(1.2, 2.0),
        sway_m=(0.0, 0.04, 0.02)[index % 3],
        speech_dbfs=between(-48, -26),
        snr_db=between(17, 32),
    )


def render(room: Room, speech: Path, duration_s: int, folder: Path) -> None:
    """Writes `mics/N.wav` for the system, and beside it what `Truth.load` reads."""
    random = np.random.default_rng(room.seed)
    samples = duration_s * RATE_HZ
    places = _place_nodes(room, random)
    dry, in_turn = converse(speech, room.talkers, samples, room.at_once, random)
    images = np.empty((room.talkers, room.nodes, samples), np.float32)
    for talker, mouth in enumerate(_seat_talkers(room, places, random)):
        poses, weights = _sway(mouth, room.sway_m, samples, random)
        voice = dry[talker] * 10 ** (random.uniform(-3, 3) / 20)
        images[talker] = _propagate(voice * weights, _responses(room, poses, places))
    best_power = np.mean([image[:, turns].var(axis=1).max() for image, turns in zip(images, in_turn, strict=True)])
    images /= np.sqrt(best_power)
    mics = images.sum(axis=0) + _noise(room, places, samples, random) * 10 ** (-room.snr_db / 20)
    gains = 10 ** ((room.speech_dbfs + random.uniform(-3, 3, (room.nodes, 1))) / 20)

    (folder / "mics").mkdir(parents=True)
    for node, sound in enumerate(mics * gains):
        soundfile.write(folder / "mics" / f"{node}.wav", sound.clip(-1, 1), RATE_HZ, "PCM_16")
    for image in images:
        image[:] = in_band(image * gains)
    np.save(folder / "images.npy", images)
    np.save(folder / "turns.npy", in_turn)
    np.save(folder / "places.npy", places)


def _place_nodes(room: Room, random: np.random.Generator) -> Points:
    along = np.arange(room.nodes) / room.nodes
    unit = {
        "scatter": random.uniform(0, 1, (2, room.nodes)),
        "horseshoe": np.stack([np.interp(along, np.arange(4) / 3, side) for side in ([1, 0, 0, 1], [0, 0, 1, 1])]),
        "ring": 0.5 + 0.4 * np.stack([np.cos(2 * np.pi * along), np.sin(2 * np.pi * along)]),
        "benches": np.stack([2 * along % 1, np.where(along < 0.5, 0.25, 0.75)]),
    }[room.layout].T
    floor = 1.5 + unit * (np.array(room.size_m[:2]) - 3) + random.uniform(-0.15, 0.15, unit.shape)
    return random.permutation(np.column_stack([floor, random.uniform(0.72, 0.8, room.nodes)]))


def _seat_talkers(room: Room, places: Points, random: np.random.Generator) -> list[Points]:
    mouths: list[Points] = []
    while len(mouths) < room.talkers:
        angle, reach_m = random.uniform(0, 2 * np.pi), random.uniform(0.35, 1.0)
        mouth = random.choice(places) + np.array([reach_m * np.cos(angle), reach_m * np.sin(angle), 0.45])
        if all(np.linalg.norm(mouth - other) > 1.2 for other in mouths):
            mouths.append(mouth)
    return mouths


def _sway(mouth: Points, sway_m: float, samples: int, random: np.random.Generator) -> tuple[Points, Sound]:
    """Poses along a line through the mouth, and each one's share of the voice at each sample."""
    reach = round(sway_m / _POSE_STEP_M)
    steps = np.arange(-reach, reach + 1)
    direction = random.normal(size=3) * (1, 1, 0.3)
    poses = mouth + np.outer(steps, direction / np.linalg.norm(direction) * _POSE_STEP_M)
    time_s = np.arange(samples) / RATE_HZ
    swing = np.mean([np.sin(2 * np.pi * time_s / random.uniform(*span_s)) for span_s in ((3, 6), (8, 20))], axis=0)
    return poses, np.maximum(0, 1 - np.abs(reach * swing - steps[:, None])).astype(np.float32)


def _responses(room: Room, sources: Points, places: Points) -> Sound:
    """[source, node, tap]"""
    pyroomacoustics.constants.set("num_threads", 1)
    absorption, order = pyroomacoustics.inverse_sabine(room.sabine_s, room.size_m)
    walls = pyroomacoustics.Material(absorption)
    box = pyroomacoustics.ShoeBox(room.size_m, fs=RATE_HZ, materials=walls, max_order=min(order, 28))
    for source in sources:
        box.add_source(source)
    box.add_microphone_array(places.T)
    box.compute_rir()
    responses = np.zeros((len(sources), len(places), _TAPS), np.float32)
    for node, heard in enumerate(box.rir):
        for index, response in enumerate(heard):
            responses[index, node, : len(response)] = response[:_TAPS]
    return responses


def _propagate(sources: Sound, responses: Sound) -> Sound:
    """What each node hears of all the sources together, by overlap-add."""
    samples = sources.shape[1]
    transfer = fft.rfft(responses, 2 * _TAPS)
    heard = np.zeros((responses.shape[1], samples + 2 * _TAPS), np.float32)
    for start in range(0, samples, _TAPS):
        if (block := sources[:, start : start + _TAPS]).any():
            spectra = np.einsum("sf,snf->nf", fft.rfft(block, 2 * _TAPS), transfer)
            heard[:, start : start + 2 * _TAPS] += fft.irfft(spectra)
    return heard[:, :samples]


def _noise(room: Room, places: Points, samples: int, random: np.random.Generator) -> Sound:
    """Two rumbling vents and each microphone's own hiss, at unit power together."""
    vents = random.uniform((0.1, 0.1, 0.85), (0.9, 0.9, 0.95), (2, 3)) * room.size_m
    rumble = signal.lfilter([1], [1, -0.9], random.normal(size=(2, samples))).astype(np.float32)
    heard = _propagate(rumble, _responses(room, vents, places))
    noise: Sound = 0.9 * heard / heard.std() + 0.44 * random.standard_normal(heard.shape, np.float32)
    return noise
