"""How much can a person who speaks alone gain? The shipped filter, beside Wiener filters that the truth helps.

    python -m benchmarks.lone_talker FOLDER --seeds 8300 8301 8302 --speech VOICES --noises NOISES

Each seed is a room of the real day, cut to a minute and kept in FOLDER. The figures are gains over the best microphone,
for the talker who speaks alone most, in the frames in which nobody else does. journal/lone-talker.md has the results.
"""

import argparse
import multiprocessing
import os
import tomllib
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp import codec
from micmesh.dsp.mwf import filter as wiener
from micmesh.dsp.mwf.frame import power_of
from micmesh.dsp.mwf.grid import BINS, analyse, smooth, synthesise
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.stft import OVERLAP
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, Samples, Spectra
from micmesh.lab import scenario
from micmesh.lab.check.signals import in_band
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.scene import Scene
from micmesh.lab.training.filter.dataset import write_example
from micmesh.lab.training.filter.episode import CHECKED, WARM_UP_FRAMES, Conditions, play
from micmesh.lab.training.filter.example import Example
from micmesh.lab.training.filter.solo import SoloGuard

_DURATION_S = 60
_LONG_KEEP, _SHORT_KEEP = 0.997, 0.85


class Alone:
    """The frames in which one talker of a room speaks alone, and has a stream."""

    def __init__(self, example: Example) -> None:
        self.example, energies = example, example.energies
        turns = energies.in_turn
        alone = turns & (turns.sum(0) == 1) & (np.cumsum(turns, 1) > WARM_UP_FRAMES)
        self.talker = talker = int(alone.sum(1).argmax())
        self.is_quiet = turns.sum(0) == turns[talker]  # nobody else is in a turn
        self.references: dict[int, int] = {}  # by frame
        senders, tracks = Counter[int](), []
        for frame in range(2, example.slots - 3):
            tracks = example.tracks.get(frame + 1, tracks)
            senders.update(node for track in tracks for node in track.nodes)
            its = [track for track in tracks if track.talker == talker and not track.is_spare]
            if its and alone[talker, frame]:
                self.references[frame] = its[0].nodes[0]
        self.senders = list(dict.fromkeys([*self.references.values(), *dict(senders.most_common())]))[:24]
        frames = [*self.references]
        self.best_snr = (energies.image[talker][:, frames].sum(1) / energies.noise[talker][:, frames].sum(1)).max()

    def image(self, frame: int, node: int) -> Samples:
        return self.example.image_window(self.talker, node, frame + 1)[FRAME_OFFSET:][:BLOCK]

    def gain_db(self, voices: dict[int, Samples]) -> float:
        """`voices` are by frame."""
        image = np.concatenate([self.image(frame, node) for frame, node in self.references.items()])
        error = np.concatenate([voices[frame] for frame in self.references]) - image
        return float(10 * np.log10(np.square(in_band(image)).sum() / np.square(in_band(error)).sum() / self.best_snr))


def shipped(alone: Alone) -> dict[str, float]:
    example, guards = alone.example, defaultdict[int, SoloGuard](lambda: SoloGuard(1.0))
    voices, slots = defaultdict[str, dict[int, Samples]](dict), range(min(example.tracks), example.slots - 1)
    for estimates, labels in play(example, Separator(), Conditions(loss=0), slots, np.random.default_rng(0)):
        for row, track in enumerate(labels.tracks):
            if track.talker == alone.talker and not track.is_spare:
                voice, frame = (estimate := estimates[track.stream]).voice, labels.frame
                plain = voice if estimate.reference is None else estimate.reference
                sent = voice if estimate.reference is None else guards[track.stream].decide(estimate).samples
                error = np.square(in_band(voice - alone.image(frame, track.nodes[0]))).sum()
                is_safe = labels.energy[row] > error * labels.best_snr[row] * 10**-0.1
                is_safe |= labels.energy[row] < CHECKED * labels.usual[row]
                voices["the reference"][frame], voices["unguarded"][frame] = plain, voice
                voices["guarded"][frame] = 0 * voice if sent is None else sent
                voices["guarded by the truth"][frame] = voice if is_safe else plain
    return {name: alone.gain_db(each) for name, each in voices.items()}


def helped(alone: Alone, scene: Scene, nodes: list[int], *, coded: bool, earlier: int = 0) -> dict[str, float]:
    """Wiener filters that are told each bin's true powers, and the true covariances of the frames before.

    The first few nodes, as many as `earlier`, are also used half a block earlier, which makes the filter longer.
    """
    length, references = alone.example.slots * BLOCK, alone.references
    images = np.array([scene.image(alone.talker, node, 0, length) for node in nodes])
    mics = np.array([scene.mic(node, 0, length) for node in nodes])
    for row in [row for row, node in enumerate(nodes) if coded and node not in references.values()]:
        mics[row] = _coded(mics[row])
    mics, images = (np.vstack([each, np.roll(each[:earlier], BLOCK // 2, 1)]) for each in (mics, images))
    long, short, noise = np.zeros((3, BINS, len(mics), len(mics)), np.complex64)
    voices, before = defaultdict[str, dict[int, Samples]](dict), dict[str, Spectra]()
    for frame in range(alone.example.slots - 2):
        span = slice(frame * BLOCK, (frame + 2) * BLOCK)
        heard, voice = analyse(mics[:, span]), analyse(images[:, span])
        if frame in references or frame + 1 in references:
            now = _estimates(heard, voice, 0.5 * (_unit(long) + _unit(short)), _unit(noise))
            for name in now if frame in references else ():
                last, this = (synthesise(each[name][nodes.index(references[frame])]) for each in (before, now))
                voices[name][frame] = this[:BLOCK] + np.pad(last[BLOCK:], (0, BLOCK - OVERLAP))
            before = now
        if alone.example.energies.in_turn[alone.talker, frame]:
            long, short = _LONG_KEEP * long + (outer := _outer(voice)), _SHORT_KEEP * short + outer
        if alone.is_quiet[frame]:
            noise = _LONG_KEEP * noise + _outer((heard - voice) / np.sqrt(power_of(heard - voice).mean(0) + 1e-20))
    return {name: alone.gain_db(each) for name, each in voices.items()}


def _estimates(heard: Spectra, voice: Spectra, spatial: Spectra, noise: Spectra) -> dict[str, Spectra]:
    """The voice at every microphone."""
    voices, rests, identity = power_of(voice), power_of(heard - voice), np.eye(len(heard), dtype=np.float32)
    model = voices.mean(0)[:, None, None] * (spatial + 0.002 * identity)
    # The diagonal stands for sound that only one microphone has, such as a knock.
    noise = rests.mean(0)[:, None, None] * noise + (0.03 * smooth(rests).T[:, None] + 1e-16) * identity
    filtered = (model @ np.linalg.solve(model + noise, heard.T[..., None]))[..., 0].T
    errors = power_of(filtered - voice)
    return {
        "a true mask on one microphone": heard * (voices / (voices + rests + 1e-20)),
        "true covariances and powers": filtered,
        "and a true mask after that": filtered + (heard - filtered) * (errors / (errors + rests + 1e-20)),
    }


def _outer(spectra: Spectra) -> Spectra:
    return np.asarray(spectra.T[:, :, None] * spectra.T[:, None].conj())


def _unit(covariance: Spectra) -> Spectra:
    level: NDArray[np.float32] = np.diagonal(covariance, 0, 1, 2).real.mean(1)
    return np.asarray(covariance * (1 / (level + 1e-20))[:, None, None])


def _coded(samples: Samples) -> Samples:
    floor, blocks = codec.NoiseFloor(), []
    for block in samples.reshape(-1, BLOCK):
        floor.update(block)
        blocks.append(codec.decode(codec.encode(block, 0.7 * floor.rms, Conditions().signal_bytes)))
    return np.concatenate(blocks)


def room(folder: Path, speech: Path | None, noises: Path | None, seed: int) -> dict[str, float]:
    os.environ["MICMESH_JOBS"] = "1"
    drawn = tomllib.loads(draw.scenario(kind := draw.kind_of(seed), seed, True)) | {"duration_s": _DURATION_S}
    drawn["room"][0]["walks"] = [walk for walk in drawn["room"][0]["walks"] if walk["at_s"] < _DURATION_S - 10]
    drawn["room"][0].pop("changes", None)
    (rendered,) = render(scenario.parse(drawn), speech, noises=noises).values()
    if not Example.is_in(folder := folder / f"{seed}-{kind}"):
        with patch("shutil.rmtree"):  # the scene is still needed
            write_example(folder, rendered, False, scenario.random_for(seed, "tracks"))
    alone, scene = Alone(Example(folder)), Scene.load(rendered)
    figures = shipped(alone)
    with patch.object(codec, "encode", lambda block, *_: block), patch.object(codec, "decode_each", dict):
        figures["unguarded, with no codec"] = shipped(alone)["unguarded"]
    with patch.object(wiener, "HIGH_MICS", wiener.LOW_MICS):
        figures["unguarded, all senders above 1.6 kHz"] = shipped(alone)["unguarded"]
    figures |= helped(alone, scene, alone.senders, coded=True)
    for name, nodes, earlier in [
        ("no codec", alone.senders, 0),
        ("no codec, a longer filter", alone.senders, 12),
        ("no codec, all nodes", [*range(alone.example.nodes)], 0),
    ]:
        figures[name] = helped(alone, scene, nodes, coded=False, earlier=earlier)["true covariances and powers"]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    arguments = parser.parse_args()
    with multiprocessing.get_context("fork").Pool(job_limit()) as pool:
        rooms = pool.map(partial(room, arguments.folder, arguments.speech, arguments.noises), arguments.seeds, 1)
    print(f"{'':38} mean", *(f"{seed:5}" for seed in arguments.seeds))
    for name in rooms[0]:
        gains_db = [each[name] for each in rooms]
        print(f"{name:37}", *(f"{gain_db:5.1f}" for gain_db in (np.mean(gains_db), *gains_db)))


if __name__ == "__main__":
    main()
