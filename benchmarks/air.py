"""Says where a room's gain goes, and what its air carries: the rig of journal/lost-gain.md.

    python benchmarks/air.py run out.jsonl seminar:8000-8007 board:8100 --speech VOICES --given radio
    python benchmarks/air.py table before.jsonl after.jsonl

A room is a scenario's name or a kind of the real day, and its seeds. It runs whole, on virtual time, but filters take
about as long as on a real core. `--given` lends one part the truth's help. Each kind of spoiled frame is priced by the
gain that the room would have if those frames were as clean as their stream's filtered ones.
"""

import argparse
import json
import multiprocessing
import shutil
import tempfile
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import numpy as np

from micmesh.dsp.mwf.filter import WienerFilter
from micmesh.lab import scenario as scenarios
from micmesh.lab.check.figures import cost_figures, figures
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.operations import read_usage
from micmesh.lab.check.room import Evidence, gather, judge, write_frames
from micmesh.lab.check.run import Run
from micmesh.lab.day import draw
from micmesh.lab.realtime.launcher import run_real
from micmesh.lab.realtime.placement import on_one_machine
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator import world
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.settings import NodeSettings
from micmesh.protocol import link, messages

_SCENARIOS = Path(__file__).parents[1] / "scenarios"
_VARIANTS = {"restless": ("lively", {"restless": 1.0}), "thirty": ("sixteen", {"talkers": 30})}
_SLOT_WORK_S, _SOURCE_WORK_S, _LEARNING_WORK_S = 0.005, 0.0009, 0.004
_SHOWN = [
    "gain_db",
    "late_share",
    "degraded_share",
    "single_mic_share",
    "snr_violations",
    "delay_p99_ms",
    "kbps_mean",
    "kbps_peak",
]


def draw_scenario(name: str, seed: int, seconds: float | None, given: list[str]) -> scenarios.Scenario:
    base, keys = _VARIANTS.get(name, (name, {}))
    text = draw.scenario(name, seed, real=True) if name in draw.KINDS else (_SCENARIOS / f"{base}.toml").read_text()
    table = tomllib.loads(text) | {"seed": seed} | ({"duration_s": seconds} if seconds else {})
    table["room"][0] |= keys | {"copies": 1} | ({"drift_ppm": 0, "wander_ppm": 0} if "clocks" in given else {})
    for key in table["room"][0].keys() & {"walks", "changes"}:
        table["room"][0][key] = [each for each in table["room"][0][key] if each["at_s"] < table["duration_s"]]
    if "radio" in given:
        table["radio"] = {"kbps": 40_000, "loss": 0, "delay_ms": 1, "jitter_ms": 0.2}
    return scenarios.parse(table)


class Meter:
    """Counts what is sent, and the time that filters would take."""

    def __init__(self) -> None:
        self.sent = Counter[str]()
        self.work_s = 0.0

    def patches(self, is_timed: bool) -> Iterator[Any]:
        send, separate, learn = link.Link.send, WienerFilter.separate, WienerFilter.learn

        def counted(station: link.Link, topic: int, message: Any, *more: Any, **named: Any) -> None:
            before, kind = station.sent_bytes, type(message).__name__
            send(station, topic, message, *more, **named)
            if isinstance(message, messages.Signal):
                kind += " again" if message.repeated else " fine" if message.fine else ""
            self.sent[kind] += station.sent_bytes - before

        def separated(wiener: WienerFilter, *arguments: Any) -> Any:
            found = separate(wiener, *arguments)
            assert wiener.trace
            self.work_s += _SLOT_WORK_S + _SOURCE_WORK_S * (len(wiener.network.awake) + len(wiener.trace.fit.sources))
            return found

        def learned(wiener: WienerFilter) -> None:
            self.work_s += _LEARNING_WORK_S * wiener._has_unlearned_frame
            learn(wiener)

        yield patch.object(link.Link, "send", counted)
        yield patch.object(WienerFilter, "separate", separated)
        yield patch.object(WienerFilter, "learn", learned)
        if is_timed:
            clock = SimpleNamespace(thread_time=lambda: self.work_s)
            yield patch.multiple(world, time=clock, SLOWDOWN=1, slow_nodes=lambda _, room: range(room.nodes))


def prices_db(evidence: Evidence) -> dict[str, float]:
    """By kind of frame, the mean over talkers of what mending those frames would gain."""
    prices = defaultdict[str, list[float]](list)
    for talker in range(len(evidence.best_mics)):
        parts = defaultdict[str, list[Any]](list)
        for sound in (sound for sound in evidence.sounds if sound.talker == talker):
            frames, named = sound.stream.frames, sound.stream.named_counts
            late, image = sound.delays_s > 0.25, sound.sums["image"]
            kinds = {"late": late, "degraded": frames["degraded"], "muted": sound.silent, "plain": sound.stream.single}
            kinds["thin"] = named < 0.7 * np.percentile(named, 90)
            scored = sound.in_turn & ~sound.backfill
            parts["kind"].append(np.select([*kinds.values()], [*kinds], "clean")[scored])
            parts["image"].append(image[scored])
            parts["error"].append(np.where(late, image, sound.sums["error"])[scored])
        kind, image, error = (np.concatenate([[], *parts[name]])[60:] for name in ("kind", "image", "error"))
        if (clean := kind == "clean").sum() > 20:
            mended = np.minimum(error, image * error[clean].sum() / image[clean].sum())
            for each in ("late", "degraded", "muted", "plain", "thin"):
                prices[each].append(10 * np.log10(error.sum() / np.where(kind == each, mended, error).sum()))
    return {each: round(float(np.mean(values)), 2) for each, values in prices.items()}


def prepare(options: argparse.Namespace, room: tuple[str, int]) -> Job:
    scenario = draw_scenario(*room, options.seconds, options.given)
    folder = Path(tempfile.mkdtemp(prefix="{}-{}-".format(*room)))
    return Job(scenario, render(scenario, options.speech, noises=options.noises), NodeSettings(), folder)


def run_room(options: argparse.Namespace, room: tuple[str, int]) -> None:
    job, meter = prepare(options, room), Meter()
    with ExitStack() as stack:
        for each in meter.patches(is_timed="time" not in options.given):
            stack.enter_context(each)
        run_virtual(job)
    seconds = job.scenario.duration_s
    kbps = {kind: round(sent * 8e-3 / seconds) for kind, sent in meter.sent.most_common(9)}
    check_room(options, room, job, cores_per_room=meter.work_s / seconds, kbps=kbps)


def check_room(options: argparse.Namespace, room: tuple[str, int], job: Job, **more: Any) -> None:
    run, findings = Run.load(job.folder), Findings()
    evidence = gather(run, job.scenario.rooms[0], findings)
    outcome = judge(evidence, findings)
    notes = [*map(json.loads, (job.folder / "notes.jsonl").read_text().splitlines())]
    found = figures([outcome], job.scenario.duration_s) | cost_figures(read_usage(run), [outcome.name], 1) | more
    found |= {"room": room[0], "seed": room[1], "prices_db": prices_db(evidence)}
    found |= {"notes": Counter(note["kind"] for note in notes)}
    found |= {"gains_db": [talker.spans["all"].gain_db for talker in outcome.talkers]}
    with options.out.open("a") as out:
        print(json.dumps(found, default=float), file=out)
    if options.keep:
        write_frames(evidence, job.folder / "frames.csv")
    else:
        shutil.rmtree(job.folder)


def run(options: argparse.Namespace) -> None:
    spans = [(name, *map(int, seeds.split("-"))) for name, seeds in (each.split(":") for each in options.rooms)]
    rooms = [(name, seed) for name, *seeds in spans for seed in range(seeds[0], seeds[-1] + 1)]
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        if not options.real:
            list(pool.map(partial(run_room, options), rooms))
            return
        jobs = list(pool.map(partial(prepare, options), rooms))
        for job in jobs:
            run_real(job, on_one_machine(job.scenario, None), None)
        list(pool.map(partial(check_room, options), rooms, jobs))


def table(options: argparse.Namespace) -> None:
    """Means by kind of room. Gain is also given against the first file's, in the rooms that both have."""
    files = [[*map(json.loads, path.read_text().splitlines())] for path in options.results]
    first = {(room["room"], room["seed"]): room["gain_db"] for room in files[0]}
    print("room file rooms change", *_SHOWN, "cores prices_db")
    for name in sorted({room["room"] for rooms in files for room in rooms}):
        for path, everything in zip(options.results, files, strict=True):
            if rooms := [room for room in everything if room["room"] == name]:
                changes = [it["gain_db"] - first[name, it["seed"]] for it in rooms if (name, it["seed"]) in first]
                change = f"{np.mean(changes):+.1f}±{np.std(changes) / max(len(changes) - 1, 1) ** 0.5:.1f}"
                means = [_mean(rooms, lambda it, key=key: it.get(key, 0)) for key in [*_SHOWN, "cores_per_room"]]
                prices = {k: _mean(rooms, lambda it, k=k: it["prices_db"].get(k)) for k in rooms[0]["prices_db"]}
                print(
                    f"{name:9} {path.stem:10} {len(rooms):2} {change:9}",
                    *means,
                    *(f"{k}={v}" for k, v in prices.items()),
                )


def _mean(rooms: list[dict[str, Any]], figure: Callable[..., float | None]) -> str:
    mean = np.mean([value for value in map(figure, rooms) if value is not None])
    return f"{mean:5.0f}" if abs(mean) >= 100 else f"{mean:5.2f}" if abs(mean) >= 0.1 else f"{mean:.4f}"


def main() -> None:
    commands = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    choices = commands.add_subparsers(required=True)
    (running := choices.add_parser("run")).set_defaults(command=run)
    running.add_argument("out", type=Path)
    running.add_argument("rooms", nargs="+", metavar="NAME:SEED[-SEED]")
    # It shows what a perfect part would gain. It is off since no room has one. Turn it on to find which part loses
    # gain. journal/lost-gain.md has this rig, but no figure of this option.
    running.add_argument("--given", nargs="*", default=[], choices=["radio", "time", "clocks"])
    running.add_argument("--seconds", type=float)
    running.add_argument("--speech", type=Path)
    running.add_argument("--noises", type=Path)
    running.add_argument("--jobs", type=int, default=4)
    # It shows heads that are too slow, which virtual time hides. It is off since rooms then run one at a time. Turn it
    # on to confirm a result. See journal/lost-gain.md for the figures.
    running.add_argument("--real", action="store_true", help="as real processes, one room after another")
    running.add_argument("--keep", action="store_true", help="leave each run in the folder for temporary files")
    (tabling := choices.add_parser("table")).set_defaults(command=table)
    tabling.add_argument("results", type=Path, nargs="+")
    options = commands.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
