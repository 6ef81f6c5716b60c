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
_ANCHOR_STEP_M = 0.25  # reflections are computed this far apart along a talker's path, and blended between
_FILTER_DELAY = 40  # samples, which pyroomacoustics puts before every response
_FINER = 8
_SOUND_M_S = 343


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
    walk_m: float  # talker 0 walks this far, and later back
    turning: float  # 0 to 1: at 1, the direct sound behind a turning head is 6 dB down
    knocks_per_min: int
    inverted_share: float  # of the microphones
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
        sway_m=(0.0, 0.15, 0.04)[index % 3],
        walk_m=(0.0, 0.0, 2.5)[index % 3],
        turning=(0.0, 1.0, 0.5)[index % 3],
        knocks_per_min=(0, 6, 3, 12)[index % 4],
        inverted_share=(0.0, 0.2)[index % 2],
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
        voice = dry[talker] * 10 ** (random.uniform(-3, 3) / 20)
        along_m = _sway(room.sway_m, samples, random) + _walk(0 if talker else room.walk_m, samples, random)
        images[talker] = _moving_voice(room, voice, mouth, along_m, places, random)
    best_power = np.mean([image[:, turns].var(axis=1).max() for image, turns in zip(images, in_turn, strict=True)])
    images /= np.sqrt(best_power)
    mics = images.sum(axis=0) + _noise(room, places, samples, random) * 10 ** (-room.snr_db / 20)
    _add_knocks(room, mics, places, random)
    gains = 10 ** ((room.speech_dbfs + random.uniform(-3, 3, (room.nodes, 1))) / 20)
    gains[random.random(room.nodes) < room.inverted_share] *= -1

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


def _sway(sway_m: float, samples: int, random: np.random.Generator) -> Points:
    time_s = np.arange(samples) / RATE_HZ
    swings = [np.sin(2 * np.pi * time_s / random.uniform(*span_s)) for span_s in ((3, 6), (8, 20))]
    return np.asarray(sway_m * np.mean(swings, axis=0))


def _walk(walk_m: float, samples: int, random: np.random.Generator) -> Points:
    """There in the first half of the run and back in the second, at 0.6 m/s."""
    there, back = random.uniform((0.15, 0.55), (0.45, 0.85)) * samples
    lasts = 1 + walk_m / 0.6 * RATE_HZ
    return np.interp(np.arange(samples), [there, there + lasts, back, back + lasts], [0, walk_m, walk_m, 0])


def _moving_voice(
    room: Room, voice: Sound, seat: Points, along_m: Points, places: Points, random: np.random.Generator
) -> Sound:
    """What each node hears of a mouth that is `along_m` from its seat, on a line toward the middle of the room.

    The direct sound has its exact delay at every sample. Only the reflections are blended between anchors.
    """
    heading = (np.array(room.size_m) / 2 - seat) * (1, 1, 0)
    heading /= np.linalg.norm(heading)
    steps = np.arange(np.floor(along_m.min() / _ANCHOR_STEP_M), np.ceil(along_m.max() / _ANCHOR_STEP_M) + 1)
    anchors = seat + np.outer(steps * _ANCHOR_STEP_M, heading)
    weights = np.maximum(0, 1 - np.abs(along_m / _ANCHOR_STEP_M - steps[:, None])).astype(np.float32)
    direct = _responses(room, anchors, places, reflections=0)
    heard = _propagate(voice * weights, _responses(room, anchors, places) - direct)

    at_1_m = np.median(np.linalg.norm(direct[0], axis=1) * np.linalg.norm(places - anchors[0], axis=1))
    fine, now = signal.resample_poly(voice, _FINER, 1), np.arange(len(voice))
    glances = np.arange(0, len(voice), 2 * RATE_HZ)
    facing = np.interp(now, glances, random.uniform(0, 2 * np.pi) + random.uniform(-1.5, 1.5, len(glances)))
    for node, away in enumerate(places - seat):
        distance_m = np.sqrt(away @ away - 2 * along_m * (away @ heading) + along_m**2)
        whole, part = np.divmod((now - _FILTER_DELAY - distance_m / _SOUND_M_S * RATE_HZ) * _FINER, 1)
        before, after = (fine.take(whole.astype(np.int64) + shift, mode="clip") for shift in (0, 1))
        behind = (1 - np.cos(facing - np.arctan2(away[1], away[0]))) / 2
        heard[node] += (before + part * (after - before)) * at_1_m / distance_m * (1 - room.turning * behind / 2)
    return heard


def _add_knocks(room: Room, mics: Sound, places: Points, random: np.random.Generator) -> None:
    """Ringing thuds 20 cm from a node, and rustles. At that node they peak 10 to 26 dB over a voice's mean level."""
    spots = places[random.choice(room.nodes, 6, replace=False)] + (0.14, 0.14, 0.02)
    responses = _responses(room, spots, places)
    time_s = np.arange(RATE_HZ) / RATE_HZ
    for _ in range(round(room.knocks_per_min * mics.shape[1] / RATE_HZ / 60)):
        ring = np.sin(2 * np.pi * random.uniform(200, 4000) * time_s) * random.choice([0, 2])
        knock = (ring + random.normal(size=RATE_HZ)) * np.exp(-time_s / random.choice([0.004, 0.02, 0.1]))
        heard = _propagate(knock[None].astype(np.float32), responses[random.integers(len(spots))][None])
        start = random.integers(mics.shape[1] - RATE_HZ)
        mics[:, start : start + RATE_HZ] += heard / np.abs(heard).max() * 10 ** (random.uniform(10, 26) / 20)


def _responses(room: Room, sources: Points, places: Points, reflections: int = 28) -> Sound:
    """[source, node, tap]"""
    pyroomacoustics.constants.set("num_threads", 1)
    absorption, order = pyroomacoustics.inverse_sabine(room.sabine_s, room.size_m)
    walls = pyroomacoustics.Material(absorption)
    box = pyroomacoustics.ShoeBox(room.size_m, fs=RATE_HZ, materials=walls, max_order=min(order, reflections))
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
