"""What other settings of the gate would do to finished runs: word errors, and the talkers' own sound that is muted.

    python -m benchmarks.gate_settings RUN... [--jobs N]

A setting is the least `active`, then the frames of look-ahead and of hangover. Onsets are the first 0.3 s of turns.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from micmesh import gate
from micmesh.client.asr import Recogniser
from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check import words
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.room import gather
from micmesh.lab.check.run import Run

SETTINGS = [(0, 0, 0), (0.4, 2, 4), (0.4, 0, 4), (0.4, 1, 4), (0.4, 2, 0), (0.4, 2, 8), (0.2, 2, 4), (0.7, 2, 4)]
_ONSET = round(0.3 * RATE_HZ)


def measure(folder: Path) -> Floats:
    """By setting: word errors and words; the talkers' energy that is muted and all of it; the same of their onsets."""
    run = Run.load(folder)
    evidence, recogniser, rows = gather(run, run.scenario.rooms[0], Findings()), Recogniser(), []
    assert evidence.truth.scene is not None
    said = words._said(evidence.truth.scene)
    for setting in SETTINGS:
        vars(gate).update(zip(("_LEAST_ACTIVE", "_LOOK_AHEAD", "_HANGOVER"), setting, strict=True))
        streams, energies = words._gated(evidence, set()), np.zeros(4)
        texts = [words._transcript(recogniser, partial(words._cut, pcm), len(pcm)) for pcm in streams]
        for sound, pcm in zip(evidence.sounds, streams, strict=True):
            if sound.talker is not None:
                own = sound.sums["image"] * (sound.in_turn & ~sound.silent)
                muted = (
                    np.add.reduceat(pcm != 0, sound.stream.edges[:-1], dtype=int) < sound.stream.frames["samples"] / 10
                )
                onset = ~evidence.truth.in_turn(sound.talker, sound.timing.starts - _ONSET)
                energies += [own[muted].sum(), own.sum(), own[muted & onset].sum(), own[onset].sum()]
        rows.append([words._errors(said, texts), sum(len(text.split()) for text in said.values()), *energies])
    return np.array(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", type=Path, nargs="+")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        sums = np.array(list(pool.map(measure, arguments.runs)))
    for setting, (wer, muted, onsets) in zip(SETTINGS, (sums[..., ::2] / sums[..., 1::2]).mean(axis=0), strict=True):
        print(f"{setting}: {wer:.1%} word errors; {muted:.2%} of own sound muted, and {onsets:.2%} of onsets")


if __name__ == "__main__":
    main()
