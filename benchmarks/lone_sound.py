"""How well a bridge tells a second of speech from a second of noise, when only one phone has heard it.

python -m benchmarks.lone_sound --speech DIR --noises DIR
"""

import argparse
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import soundfile
import soxr

from micmesh.bridge.analysis import clarities_of
from micmesh.bridge.lone_sound import likeness_to_any, may_be_other_speech
from micmesh.bridge.rates import SEGMENT
from micmesh.bridge.whereabouts import talking_parties
from micmesh.dsp.primitives.units import RATE_HZ, Floats
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.lab.rooms import made_up_sounds, render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene

_LIMITS = (-4, -3, -2, -1, 0, 1)
_FLOOR_DB = -25  # of the room's noise, against a noise's own level


def room(seed: int, folder: Path | None) -> Scene:
    keys = {"nodes": 2, "talkers": 2, "size_m": [7, 5, 3], "rt60_s": 0.3 + 0.15 * seed}
    return Scene.load(render(parse({"seed": 7700 + seed, "duration_s": 40, "room": [keys]}), folder)["aspen"])


def speech(folder: Path | None) -> Iterator[Floats]:
    """Yields each segment that holds at least 0.3 s of a turn, at two microphones of four rooms."""
    for seed in range(4):
        scene = room(seed, folder)
        for start in range(0, scene.samples - SEGMENT, SEGMENT):
            if max(scene.in_turn(talker, start, start + SEGMENT).mean() for talker in range(2)) > 0.3:
                yield from (scene.mic(node, start, start + SEGMENT) for node in range(2))


def in_segments(noises: Iterable[Floats]) -> Iterator[Floats]:
    random = np.random.default_rng(0)
    for noise in noises:
        sound = np.pad(noise / noise.std(), (random.integers(SEGMENT), SEGMENT))
        sound += random.normal(0, 10 ** (_FLOOR_DB / 20), len(sound))
        yield from sound[: len(sound) // SEGMENT * SEGMENT].reshape(-1, SEGMENT)


def report(name: str, segments: Iterable[Floats]) -> None:
    sounds = (segment.astype(np.float32) for segment in segments)
    lively = (sound for sound in sounds if talking_parties({0: sound}, {}))
    odds = np.array([trained_net().embed(sound).speech_log_odds for sound in lively])
    print(f"{name:12} {len(odds):8}", *(f"{np.sum(odds > limit):8}" for limit in _LIMITS))


def report_handled(name: str, folder: Path | None, rooms_away: int, noise_db: tuple[int, int]) -> None:
    """A phone is handled while it hears the room of another phone, or a different room."""
    random, likenesses, doubts = np.random.default_rng(2), list[float](), 0
    for seed in range(4):
        here, there = room(seed, folder), room((seed + rooms_away) % 4, folder)
        for start in range(0, here.samples - SEGMENT, SEGMENT // 2):
            heard = there.mic(0, start, start + SEGMENT)
            noise = made_up_sounds.handling(1.2, random)[:SEGMENT]
            noise *= heard.std() / noise.std() * 10 ** (random.uniform(*noise_db) / 20)
            sounds = {0: (heard + noise).astype(np.float32), 1: here.mic(1, start, start + SEGMENT).astype(np.float32)}
            is_alone = {0} in talking_parties(sounds, clarities_of(sounds))
            if is_alone and may_be_other_speech(0, {0: sounds[0]}):
                likenesses.append(likeness_to_any(0, sounds))
                doubts += may_be_other_speech(0, sounds)
    spread = np.quantile(likenesses, [0, 0.1, 0.5, 0.9, 1]).round(2)
    print(f"{name}: {len(likenesses)} lone segments pass for speech, and {doubts} are withheld; likeness {spread}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path, help="with a folder of recordings for each kind")
    arguments = parser.parse_args()
    print(f"{'':12} segments", *(f"{f'over {limit}':>8}" for limit in _LIMITS))
    report("speech", speech(arguments.speech))
    random = np.random.default_rng(1)
    report("handling", in_segments(made_up_sounds.handling(2.0, random) for _ in range(40)))
    report("paper", in_segments(made_up_sounds.paper(random) for _ in range(40)))
    for kind in ("breathing", "drinking", "knock", "mouse", "typing") if arguments.noises else ():
        recordings = map(soundfile.read, sorted((arguments.noises / kind).iterdir()))
        report(kind, in_segments(soxr.resample(sound, rate_hz, RATE_HZ) for sound, rate_hz in recordings))
    report_handled("In the room", arguments.speech, 0, (0, 25))
    report_handled("In another", arguments.speech, 1, (-30, 15))


if __name__ == "__main__":
    main()
