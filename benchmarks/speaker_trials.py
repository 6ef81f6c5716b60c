"""Equal error rate (EER) of speaker embeddings across places, and the calibration of ours.

    python -m benchmarks.speaker_trials collect TRIALS --speech DIR --seeds 7101 7102 ...
    python -m benchmarks.speaker_trials score TRIALS [--weights NPZ ...] [--teacher FOLDER]

`collect` runs rooms in which everyone changes places halfway. Each talker is enrolled on 10 s of their stream from
before, and tested against all who are in that room on pieces from after: of their stream, and of its reference
microphone. Others are usually talking. `score` prints each embedding's EER, and fits `dsp/speaker/scoring.py`.
"""

import argparse
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import minimize

from micmesh.commands.cli import main as micmesh
from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.speaker.embedding import SpeakerNet, trained_net
from micmesh.dsp.speaker.scoring import SEGMENT_FRAMES, Voiceprint, score_features
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.room import gather
from micmesh.lab.check.run import Run

TALKERS, SEGMENT = 8, SEGMENT_FRAMES * BLOCK
ENROLLED, TESTED = 10, 16  # segments
WALKS_FROM_S, WALKS_TO_S = 60, 80

Embed = Callable[[Samples], Samples]


def scenario(seed: int) -> str:
    walks = (f"{{ talker = {t}, at_s = {WALKS_FROM_S + 2 * t}, for_s = 4, metres = 3 }}" for t in range(TALKERS))
    room = f"nodes = 48\nat_once = {2 + seed % 3 / 2}\nrt60_s = {0.4 + seed // 2 % 3 * 0.15}"
    return f"seed = {seed}\nduration_s = 150\n[[room]]\n{room}\nwalks = [{', '.join(walks)}]\n"


def collect(out: Path, speech: Path, seed: int) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        (file := Path(scratch, "room.toml")).write_text(scenario(seed))
        micmesh(["run", str(file), "--virtual", "--speech", str(speech), "--out", f"{scratch}/run"])
        run = Run.load(Path(scratch, "run"))
        evidence = gather(run, run.scenario.rooms[0], Findings())
        pieces: dict[str, list[Samples]] = {}
        for sound in evidence.sounds:
            stream = sound.stream
            for row in np.flatnonzero(sound.in_turn & ~sound.silent & (stream.frames["active"] >= 0.5)):
                start, audio = round(sound.timing.starts[row]), stream.audio(*stream.edges[row : row + 2])
                if start < WALKS_FROM_S * RATE_HZ:
                    pieces.setdefault(f"enrolled-{sound.talker}", []).append(audio)
                elif start > WALKS_TO_S * RATE_HZ:
                    microphone = evidence.truth.mic(int(stream.frames["reference"][row]), start, start + BLOCK)
                    pieces.setdefault(f"stream-{sound.talker}", []).append(audio)
                    pieces.setdefault(f"microphone-{sound.talker}", []).append(microphone)
    kept = {name: np.concatenate(frames)[: TESTED * SEGMENT] for name, frames in pieces.items()}
    np.savez_compressed(out / f"{seed}.npz", allow_pickle=False, **{k: v.astype(np.float16) for k, v in kept.items()})


def trials(folder: Path, signal: str) -> Iterator[tuple[dict[int, Samples], dict[int, Samples]]]:
    """For each room, the enrolment and the test sound by talker."""
    for file in sorted(folder.glob("*.npz")):
        room = {name: sound.astype(np.float32) for name, sound in np.load(file).items()}
        enrolled = {t: room[name][: ENROLLED * SEGMENT] for t in range(TALKERS) if (name := f"enrolled-{t}") in room}
        tested = {t: room[name] for t in range(TALKERS) if (name := f"{signal}-{t}") in room}
        yield {t: sound for t, sound in enrolled.items() if len(sound) >= ENROLLED * SEGMENT // 2}, tested


def cut(sound: Samples, segments: int) -> Samples:
    return sound[: len(sound) // (segments * SEGMENT) * segments * SEGMENT].reshape(-1, segments * SEGMENT)


def by_segments(net: SpeakerNet, sound: Samples) -> Voiceprint:
    """As the gateway does it."""
    return Voiceprint.of([net.embed(segment).vector for segment in cut(sound, 1)])


def equal_error_percent(scores: Floats, same: NDArray[np.bool_]) -> float:
    ordered = same[np.argsort(scores)]
    missed, accepted = np.cumsum(ordered) / ordered.sum(), 1 - np.cumsum(~ordered) / (~ordered).sum()
    return float(100 * np.maximum(missed, accepted).min())


def report(name: str, embed: Embed, folder: Path) -> None:
    for signal in ("stream", "microphone"):
        errors = []
        for segments in (1, 2, 4):
            scored = []
            for enrolled, tested in trials(folder, signal):
                prints = {talker: embed(sound) for talker, sound in enrolled.items()}
                tests = [(talker, embed(piece)) for talker, sound in tested.items() for piece in cut(sound, segments)]
                scored += [(prints[known] @ test, known == talker) for known, (talker, test) in product(prints, tests)]
            scores, same = map(np.array, zip(*scored, strict=True))
            errors.append(f"{equal_error_percent(scores, same):5.1f}% of {same.sum():3}")
        print(f"{name:24} {signal:11} EER at 1, 2, 4 s: {'  '.join(errors)}", flush=True)


def calibrate(net: SpeakerNet, folder: Path) -> None:
    """Logistic regression with equal priors, so that the score is a log-likelihood ratio."""
    rows, labels = [], []
    for rooms in trials(folder, "stream"):
        enrolled, tested = ({t: [net.embed(it).vector for it in cut(s, 1)] for t, s in r.items()} for r in rooms)
        for known, talker, first, second in product(enrolled, tested, (2, 4, 10), (1, 2, 3, 5, 8)):
            for start in range(0, len(tested[talker]) - second + 1):
                test = Voiceprint.of(tested[talker][start : start + second])
                rows.append(score_features(Voiceprint.of(enrolled[known][-first:]), test))
                labels.append(known == talker)
    features, signs = np.array(rows), np.where(labels, 1, -1)
    shares = np.where(labels, 1 / np.sum(labels), 1 / (len(labels) - np.sum(labels))) / 2
    fit = minimize(lambda weights: shares @ np.logaddexp(0, -signs * (features @ weights)), np.zeros(len(rows[0])))
    print(f"weights {fit.x.round(2).tolist()}, cost of the log-likelihood ratio {fit.fun / np.log(2):.3f} bits")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["collect", "score"])
    parser.add_argument("trials", type=Path)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+")
    parser.add_argument("--weights", type=Path, nargs="+", help="in place of the shipped ones")
    parser.add_argument("--teacher", type=Path, help="as for `micmesh train speaker`")
    arguments = parser.parse_args()
    if arguments.action == "collect":
        arguments.trials.mkdir(parents=True, exist_ok=True)
        with ProcessPoolExecutor() as pool:
            list(pool.map(partial(collect, arguments.trials, arguments.speech), arguments.seeds))
        return
    nets = {file.stem: SpeakerNet(np.load(file)) for file in arguments.weights or ()} or {"shipped": trained_net()}
    for name, net in nets.items():
        report(name, lambda sound: by_segments(net, sound).direction, arguments.trials)  # noqa: B023
        calibrate(net, arguments.trials)
    if arguments.teacher:
        from micmesh.lab.training.speaker.teacher import Teacher

        report("CAM++", Teacher(arguments.teacher).embed, arguments.trials)


if __name__ == "__main__":
    main()
