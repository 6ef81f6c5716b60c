"""Word errors of `micmesh separate` on two to four microphones, against opening only the louder microphone.

    python -m benchmarks.small_rooms --speech DIR [--first-seed 7000] [--rooms 20] [--jobs 1]

A room is a minute of people who take turns, and often answer with a word. In three rooms of four, each has a
microphone of their own, on the lapel or on the table. The fourth is the lab's, with restless talkers and microphones
anywhere. Microphones have unlike gains and floors, and some suppress noise. In every other room, one channel is 4.4 ms
late, and jumps by 4 ms. Errors are cpWER, by the lab's recogniser, so a word in the wrong file counts twice.
"""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyroomacoustics
import soundfile
from meeteval.wer import cp_word_error_rate
from numpy.random import Generator
from scipy import signal
from scipy.ndimage import uniform_filter1d

from micmesh.client.asr import PhraseCutter, Recogniser
from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.check.signals import in_band
from micmesh.lab.check.words import plain
from micmesh.lab.rooms import render
from micmesh.lab.rooms.speech import Piece, librispeech_readers, pieces
from micmesh.lab.rooms.suppression import suppressed
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene

_DURATION_S = 60
_LENGTH = _DURATION_S * RATE_HZ
_ANSWER_SHARE = 0.35
_LONGEST_ANSWER = RATE_HZ
_LATE, _JUMP = round(0.0044 * RATE_HZ), round(0.004 * RATE_HZ)


class Room(NamedTuple):
    sounds: Samples  # (microphone, sample)
    said: list[str]  # by talker


class Score(NamedTuple):
    microphones: int
    talkers: int
    files: int
    words: int
    errors: int
    louder_errors: int


def room(seed: int, speech: Path) -> Room:
    """Returns the room of that seed, as a receiver would have recorded it."""
    random = np.random.default_rng(seed)
    microphones = int(random.choice([2, 2, 3, 4]))
    talkers = max(microphones - int(random.random() < 0.3), 2)
    if seed % 4 == 3:
        sounds, said = _lab_room(seed, speech, microphones, talkers)
    else:
        sounds, said = _table(random, speech, microphones, talkers)
    if random.random() < 0.5:
        moment = round(random.uniform(0.3, 0.7) * _LENGTH)
        later = _LATE + _JUMP * int(random.choice([-1, 1]))
        sounds[-1] = np.concatenate([np.roll(sounds[-1], _LATE)[:moment], np.roll(sounds[-1], later)[moment:]])
    return Room(sounds * (0.5 / np.abs(sounds).max()), said)


def _lab_room(seed: int, speech: Path, microphones: int, talkers: int) -> Room:
    keys = {"nodes": microphones, "talkers": talkers, "at_once": 0.95, "size_m": [6, 5, 3], "rt60_s": 0.35}
    hazards = {"restless": 0.4, "interjections": 0.3, "mic_spread": 0.4, "suppressors": 0.5, "floor_spread_db": 8}
    scenario = parse({"seed": seed, "duration_s": _DURATION_S, "room": [keys | hazards]})
    scene = Scene.load(render(scenario, speech)["aspen"])
    said = [" ".join(turn.text for turn in scene.turns if turn.talker == talker) for talker in range(talkers)]
    return Room(np.array([scene.mic(node, 0, _LENGTH) for node in range(microphones)]), said)


def _table(random: Generator, speech: Path, microphones: int, talkers: int) -> Room:
    dry, said = _conversation(random, speech, talkers)
    responses = _responses(random, microphones, talkers)
    sounds = np.zeros((microphones, _LENGTH), np.float32)
    for microphone, talker in np.ndindex(microphones, talkers):
        sounds[microphone] += signal.oaconvolve(dry[talker], responses[microphone][talker])[:_LENGTH]
    noise_rms = sounds.std() * 10 ** (-random.uniform(18, 35) / 20)
    for sound in sounds:
        noise = signal.lfilter([1], [1, -0.8], random.normal(size=_LENGTH))
        noise *= noise_rms * 10 ** (random.uniform(-4, 4) / 20) / noise.std()
        sound += noise
        if random.random() < 0.4:
            sound[:] = suppressed(sound, noise, random.uniform(10, 25))
        sound *= 10 ** (random.uniform(-2, 2) / 20)
    return Room(sounds, said)


def _responses(random: Generator, microphones: int, talkers: int) -> list[list[Floats]]:
    """Returns (microphone, talker). A microphone that nobody has lies in front of an empty seat."""
    size_m = random.uniform([5, 4, 2.6], [8, 6.5, 3.2])
    absorption, order = pyroomacoustics.inverse_sabine(random.uniform(0.25, 0.6), size_m)
    material = pyroomacoustics.Material(absorption)
    box = pyroomacoustics.ShoeBox(size_m, fs=RATE_HZ, materials=material, max_order=min(order, 25))
    radius_m, inward_m = random.uniform(0.7, 1.6), random.uniform(0.05, 0.5)
    for seat in range(microphones):
        angle = 2 * np.pi * (seat + random.uniform(-0.15, 0.15)) / microphones
        outward = np.array([np.cos(angle), np.sin(angle)])
        if seat < talkers:
            box.add_source([*(size_m[:2] / 2 + radius_m * outward), 1.2])
        box.add_microphone([*(size_m[:2] / 2 + (radius_m - inward_m) * outward), max(1.05 - inward_m, 0.76)])
    box.compute_rir()
    return list(box.rir)


def _conversation(random: Generator, speech: Path, talkers: int) -> tuple[Samples, list[str]]:
    """Returns each talker's dry voice, and their words."""
    readers = librispeech_readers(speech)
    turns: list[list[Piece]] = []
    answers: list[list[Piece]] = []
    for reader in random.choice(len(readers), talkers, replace=False):
        cut = [*pieces(readers[reader].utterances(random), random, interjections=0.5)]
        turns.append([piece for piece in cut if len(piece.samples) > _LONGEST_ANSWER])
        answers.append([piece for piece in cut if len(piece.samples) <= _LONGEST_ANSWER])
    dry, said = np.zeros((talkers, _LENGTH), np.float32), [""] * talkers
    talker, start = 0, RATE_HZ // 2
    while True:
        is_answer = random.random() < _ANSWER_SHARE
        unused = answers[talker] if is_answer and answers[talker] else turns[talker]
        unused.append(piece := unused.pop(0))
        if (stop := start + len(piece.samples)) > _LENGTH:
            return dry, said
        dry[talker, start:stop] += piece.samples / piece.samples.std() * 10 ** (random.uniform(-4, 4) / 20)
        said[talker] += " " + " ".join(piece.words)
        start = stop + round(random.uniform(-0.1, 0.6) * RATE_HZ)
        talker = (talker + int(random.integers(1, talkers))) % talkers


def louder(sounds: Samples) -> Samples:
    """Returns what an automatic mixer gives: each microphone, while it is the loudest over half a second."""
    chosen = uniform_filter1d(np.square(sounds, dtype=float), RATE_HZ // 2, axis=1).argmax(axis=0)
    return np.array([sound * (chosen == microphone) for microphone, sound in enumerate(sounds)])


def separated(sounds: Samples) -> list[Samples]:
    """Returns the talkers' files of `micmesh separate`, or none if it refuses."""
    with tempfile.TemporaryDirectory() as scratch:
        soundfile.write(source := Path(scratch, "receiver.wav"), sounds.T, RATE_HZ, "PCM_24")
        subprocess.run([sys.executable, "-m", "micmesh", "separate", source], capture_output=True, check=False)
        return [soundfile.read(file, dtype="float32")[0] for file in sorted(Path(scratch).glob("*/talker-*.wav"))]


def word_errors(said: list[str], files: list[Samples], recogniser: Recogniser) -> int:
    heard = []
    for sound in files:
        cutter = PhraseCutter(12.0)
        phrases = [*cutter.push(in_band(sound)), *filter(None, [cutter.unfinished()])]
        heard.append(plain(" ".join(recogniser.transcribe(phrase.samples) for phrase in phrases)))
    return int(cp_word_error_rate([*map(plain, said)], heard or [""]).errors)


def score(speech: Path, seed: int) -> Score:
    sounds, said = room(seed, speech)
    files, recogniser = separated(sounds), Recogniser()
    words = sum(len(plain(text).split()) for text in said)
    errors = word_errors(said, files, recogniser), word_errors(said, [*louder(sounds)], recogniser)
    return Score(len(sounds), len(said), len(files), words, *errors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, default=7000)
    parser.add_argument("--rooms", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    seeds, scores = range(arguments.first_seed, arguments.first_seed + arguments.rooms), list[Score]()
    print("seed", *Score._fields)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for seed, each in zip(seeds, pool.map(partial(score, arguments.speech), seeds), strict=True):
            print(seed, *each, flush=True)
            scores.append(each)
    total = Score(*np.sum(scores, axis=0))
    print(
        f"word errors: {total.errors / total.words:.1%}, and {total.louder_errors / total.words:.1%} for the louder "
        f"microphone, which has fewer in {sum(each.louder_errors < each.errors for each in scores)} of {len(scores)} "
        f"rooms; a file for each talker in {sum(each.files == each.talkers for each in scores)}"
    )


if __name__ == "__main__":
    main()
