"""What the number of senders, their choice and their coding are worth: the replay of journal/lost-gain.md.

    python -m benchmarks.senders FOLDER board:8100 lively:8010 --ways usual 32 random --speech VOICES

Each room is tracked once and kept in FOLDER. Each way then feeds one filter and the guards, with the same references
and no radio, so that two ways differ by far less chance than two runs of the mesh do. A way is words, joined by +:

    32                       so many senders
    random, useful, busy     how they are chosen; by default, by each talker's scores in turn
    truth, best              with the true scores; with each talker's best node as reference
    m6, b200, h20            an incumbent's margin in dB; the bytes of a signal; the high band's microphones
    third, w2                only a third of the streams are made; so many sleeping rivals are woken for a frame
    clock1                   with that share of the clocks' errors in FOLDER/clocks.jsonl, which is a run's
"""

import argparse
import json
import multiprocessing
import pickle
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from benchmarks.air import draw_scenario
from micmesh.dsp import codec
from micmesh.dsp.mwf import filter as wiener
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.resample import read_at
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, SLOT_S
from micmesh.lab.replay.scoring import LATENCY_SLOTS
from micmesh.lab.rooms import render
from micmesh.lab.training.filter import real_tracks
from micmesh.lab.training.filter.dataset import write_example
from micmesh.lab.training.filter.example import Example, Track, _in_band
from micmesh.lab.training.filter.solo import SoloGuard

_REGROUP_SLOTS, _MARGIN_DB, _WARM_UP_FRAMES = 94, 3.0, 78


def record(folder: Path, name: str, seed: int, options: argparse.Namespace) -> None:
    scores, regroup, write = {}, real_tracks._regroup, Example.write

    def noted(groups: Any, tracker: Any, *more: Any) -> Any:
        scores[tracker.news.slot + LATENCY_SLOTS] = {it: dict(place.scores) for it, place in tracker.places.items()}
        return regroup(groups, tracker, *more)

    (rendered,) = render(draw_scenario(name, seed, options.seconds, []), options.speech, noises=options.noises).values()

    def write_also(folder: Path, scene: Any, energies: Any, tracks: dict[int, list[Track]]) -> None:
        """Tracks at slot -1 make the example keep the images at each talker's best node."""
        snrs = [i @ turns / (n @ turns + 1e-20) for i, n, turns in zip(*vars(energies).values(), strict=True)]
        write(
            folder,
            scene,
            energies,
            tracks | {-1: [Track(0, t, (int(it.argmax()),), {}, 0) for t, it in enumerate(snrs)]},
        )

    with patch.object(real_tracks, "_regroup", noted), patch.object(Example, "write", write_also):
        write_example(folder, rendered, False, np.random.default_rng(seed))
    (folder / "scores.pickle").write_bytes(pickle.dumps(scores))


def choose(way: set[str], scores_db: Any, talk: Any, references: list[int], before: list[int], count: int) -> list[int]:
    """`scores_db` is (track, node), and `talk` is each track's share of the speech."""
    margin_db = next((int(it[1:]) for it in way if it[0] == "m"), _MARGIN_DB)
    chosen, bonus_db = list(dict.fromkeys(references)), margin_db * np.isin(np.arange(scores_db.shape[1]), before)
    bids = 10 ** ((scores_db - scores_db.max(1, keepdims=True) + bonus_db) / 10)
    while len(chosen) < min(count, int((bids.max(0) > 1e-6).sum())):
        if "random" in way:
            worth = np.random.default_rng(0).random(bids.shape[1]) * (bids.max(0) > 1e-6)
        elif way & {"useful", "busy"}:  # each talker's SNR after maximum-ratio combining, in logarithms
            worth = (talk + 0.02 if "busy" in way else 1 + 0 * talk) @ np.log1p(bids / bids[:, chosen].sum(1)[:, None])
        else:
            worth = bids[len(chosen) % len(bids)].copy()
        worth[chosen] = -1
        chosen.append(int(worth.argmax()))
    return chosen


def unsteady(example: Example, clocks: Path, scale: float) -> None:
    """Shifts each node's sound, and the images there, by that share of the errors in a run's `clocks.jsonl`."""
    notes, times_s = defaultdict(list), np.arange(example.slots) * SLOT_S
    for note in map(json.loads, clocks.read_text().splitlines()):
        notes[note["node"]].append((note["true_s"], note["room_s"] - note["true_s"]))
    errors_s = np.array([np.interp(times_s, *np.transpose(notes[node])) for node in range(60)])
    errors_s -= np.median(errors_s, 0)
    shifts = scale * RATE_HZ * (errors_s - errors_s.mean(1, keepdims=True))

    def shifted(sound: Any, node: int) -> Any:
        starts, sound = BLOCK * np.arange(example.slots) + shifts[node], sound.astype(np.float32)
        return np.concatenate([read_at(sound, a, (b - a) / BLOCK, BLOCK) for a, b in pairwise(starts)], -1)

    example._pcm = np.array([shifted(sound[:1], node) for node, sound in enumerate(example._pcm)])
    example._images = np.array([shifted(example._images[row], node) for (_, node), row in example._pairs.items()])


def at_best_nodes(example: Example, tracks: list[Track]) -> list[Track]:
    """Each talker's reference becomes the node that is best over the whole run, unless that is another's."""
    tracks = [*tracks]
    for row, it in enumerate(tracks):
        if it.talker is not None and not it.is_spare:
            best = example.tracks[-1][it.talker].nodes
            tracks[row] = it if best[0] in {other.nodes[0] for other in tracks} else it._replace(nodes=best)
    return tracks


def replay(folder: Path, way: set[str]) -> dict[str, float]:
    example, scores = Example(folder), pickle.loads((folder / "scores.pickle").read_bytes())
    truth, count = example.energies, next((int(word) for word in way if word.isdigit()), 24)
    for word in (it for it in way if it.startswith("clock")):
        unsteady(example, folder.parent / "clocks.jsonl", float(word[5:]))
    size, high = (next((int(it[1:]) for it in way if it[0] == k and it[1:].isdigit()), 0) for k in "bh")
    woken = next((int(it[1:]) for it in way if it[0] == "w"), 99)
    patch.multiple(wiener, LOW_MICS=count + 2, HIGH_MICS=high or 12, _WOKEN=woken).start()
    separator, began_s = Separator(), time.process_time()
    floors, guards = defaultdict(codec.NoiseFloor), defaultdict(lambda: SoloGuard(1.0))
    tracks, nodes, regrouped_slot, talk = list[Track](), list[int](), 0, defaultdict(float)
    sounds = np.zeros((len(truth.image), 2, example.slots, BLOCK), np.float32)  # by talker: the stream, and the image
    best_snrs, references = np.zeros((2, len(truth.image), example.slots))
    for slot in range(2, example.slots - 1):
        if example.tracks.get(slot):
            before, tracks = {it.stream: (it.nodes[0], it.moves) for it in tracks}, example.tracks[slot]
            tracks = at_best_nodes(example, tracks) if "best" in way else tracks
            for track in (it for it in tracks if it.stream in before and before[it.stream][1] != it.moves):
                separator.forget(track.stream)
            if (
                before != {it.stream: (it.nodes[0], it.moves) for it in tracks}
                or slot > regrouped_slot + _REGROUP_SLOTS
            ):
                db = np.array([[scores[slot][it.stream].get(n, -200) for n in range(example.nodes)] for it in tracks])
                for row, it in enumerate(tracks):
                    if "truth" in way and it.talker is not None:
                        image, noise = (
                            each[it.talker] @ truth.in_turn[it.talker] for each in (truth.image, truth.noise)
                        )
                        db[row] = 10 * np.log10(image / noise + 1e-20)
                shares = np.array([talk[it.stream] + 1 for it in tracks])
                nodes = choose(way, db, shares / shares.sum(), [it.nodes[0] for it in tracks], nodes, count)
                regrouped_slot = slot
            at = {it.stream: (it.nodes[0], 0) for it in tracks}
            wanted = [it.stream for it in tracks if "third" not in way or it.stream % 3 == 0]
            separator.arrange([(node, 0) for node in nodes], at, wanted)
            separator.aim({it.stream: it.paths for it in tracks})
        if not tracks:
            continue
        blocks = {(node, 0): example.block(node, 0, slot) for node in nodes}
        for (node, _), block in blocks.items():
            floors[node].update(block)
        coded = {(n, 0): codec.encode(blocks[n, 0], 0.7 * floors[n].rms, size or 320) for n in nodes[len(tracks) :]}
        estimates = separator.push(blocks | codec.decode_each(coded), {})
        for it in (it for it in tracks if it.stream in estimates):
            estimate = estimates[it.stream]
            talk[it.stream] = 0.999 * talk[it.stream] + estimate.active
            if it.talker is not None and not it.is_spare and estimate.reference is not None:
                decision, frame = guards[it.stream].decide(estimate), slot - 1
                sounds[it.talker, 0, frame] = 0 if decision.samples is None else decision.samples
                sounds[it.talker, 1, frame] = example.image_window(it.talker, it.nodes[0], slot)[FRAME_OFFSET:][:BLOCK]
                named = nodes if decision.filtered else [it.nodes[0]]
                snrs = truth.image[it.talker, named, frame] / truth.noise[it.talker, named, frame]
                best_snrs[it.talker, frame], references[it.talker, frame] = snrs.max(), it.nodes[0]
    return {"cpu_s": time.process_time() - began_s} | score(example, sounds, best_snrs)


def score(example: Example, sounds: Any, best_snrs: Any) -> dict[str, float]:
    truth, gains_db, misses = example.energies, [], 0
    for talker, in_turn in enumerate(truth.in_turn):
        stream, image = (_in_band(it.ravel()).reshape(-1, BLOCK)[: len(in_turn)] for it in sounds[talker])
        own, error = np.vecdot(image, image), np.vecdot(stream - image, stream - image)
        if (scored := in_turn & (np.cumsum(in_turn) > _WARM_UP_FRAMES) & (own > 1e-12)).sum() > _WARM_UP_FRAMES:
            best = (truth.image[talker] @ scored / (truth.noise[talker] @ scored)).max()
            gains_db.append(10 * np.log10(own[scored].sum() / error[scored].sum() / best))
            is_checked = in_turn & (own > 0.01 * own[scored].mean())
            misses += int(np.sum(is_checked & (1.26 * own < error * best_snrs[talker, : len(in_turn)])))
    return {"gain_db": float(np.mean(gains_db)), "misses": misses}


def run_room(options: argparse.Namespace, room: tuple[str, int]) -> None:
    if not ((folder := options.folder / "-".join(map(str, room))) / "scores.pickle").exists():
        record(folder, *room, options)
    for way in options.ways:
        print(json.dumps({"room": folder.name, "way": way} | replay(folder, {*way.split("+")})), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("rooms", nargs="+", metavar="NAME:SEED")
    parser.add_argument("--ways", nargs="+", default=["usual"], metavar="WORD+WORD")
    parser.add_argument("--seconds", type=float)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(run_room, options), [(n, int(s)) for n, s in (it.split(":") for it in options.rooms)]))


if __name__ == "__main__":
    main()
