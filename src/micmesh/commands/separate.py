"""Turns your own recordings of one room into one file a talker, on the same code that the nodes run.

FOLDER holds one file from each device: any common format and rate, mono or not, at any gain, started up to 10 s
apart. The more devices, and the nearer to the talkers, the better. DIR gets talker-1.wav, talker-2.wav, ..., all in
step from the moment that the first device started, and separation.json, which says how the devices' clocks differed.

example:
  micmesh separate recordings --out talkers
"""

import argparse
import json
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import numpy as np
import soundfile
from tqdm import tqdm

from micmesh.commands.stations import add_caution, settings_from
from micmesh.common import InputError
from micmesh.dsp.primitives.units import RATE_HZ, SLOT_S
from micmesh.lab.offline.alignment import Alignment, align
from micmesh.lab.offline.playback import Programme, Voice, play
from micmesh.lab.offline.recordings import load, sound_files
from micmesh.lab.runs.run_folder import require_unused

_PEAK = 0.9
_BAR = "{l_bar}{bar}| {remaining} to go"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="the recordings")
    parser.add_argument("--out", type=Path, metavar="DIR", help="a new or empty folder (default: FOLDER/talkers)")
    add_caution(parser, default=0)  # nobody is promised anything frame by frame here, and the guard costs dear


def run(arguments: argparse.Namespace) -> int:
    files, settings = sound_files(arguments.folder), settings_from(arguments)
    out = arguments.out or arguments.folder / "talkers"
    require_unused(out)
    with tempfile.TemporaryDirectory(prefix="micmesh-") as scratch:
        recordings = [load(file, Path(scratch)) for file in tqdm(files, f"{'reading':10}", bar_format=_BAR, delay=1)]
        with _bar("aligning") as bar:
            alignment = align(recordings, bar.update)
        programme = Programme(recordings, alignment)
        out.mkdir(parents=True, exist_ok=True)
        with _bar("separating") as bar:
            voices = play(programme, settings, Path(scratch), bar.update)
        if not voices:
            raise InputError(f"no talker was found in {arguments.folder}; it takes some seconds of clear speech")
        _write(out, voices, programme, alignment)
    return 0


def _bar(stage: str) -> "tqdm[NoReturn]":
    # A little over 1, since shares that add up to a hair more than the total would be warned of.
    return tqdm(desc=f"{stage:10}", total=1 + 1e-9, bar_format=_BAR, mininterval=1, delay=1)


def _write(out: Path, voices: Sequence[Voice], programme: Programme, alignment: Alignment) -> None:
    talkers = []
    for number, voice in enumerate(voices, 1):
        name, gain = f"talker-{number}.wav", _PEAK / max(int(voice.samples.max()), -int(voice.samples.min()), 1)
        with soundfile.SoundFile(out / name, "w", RATE_HZ, 1, "PCM_16") as file:
            for piece in np.array_split(voice.samples, len(voice.samples) // 2**20 + 1):
                file.write(piece * gain)
        nearest = programme.recordings[voice.references.most_common(1)[0][0]].name
        sound_s = voice.references.total() * SLOT_S
        talkers.append({"file": name, "nearest": nearest, "sound_s": round(sound_s, 1)})
        print(f"{out / name}: {sound_s:.0f} s of sound, nearest to {nearest}")
    devices = [
        {
            "file": recording.name,
            "started_s": round((round(alignment.common(index, 0)) - programme.begins) / RATE_HZ, 4),
            "drift_ppm": round(alignment.drift_ppm(index), 2),
        }
        for index, recording in enumerate(programme.recordings)
    ]
    (out / "separation.json").write_text(json.dumps({"talkers": talkers, "devices": devices}, indent=2) + "\n")
