"""What the clear signal costs and gains: each room of a real day is run with a client of it, and without.

    python -m benchmarks.clear OUT --speech DIR --noises DIR --seeds 3000 3001 ... [--jobs 8]

With no seeds, it only prints the table of what is in OUT. Processor time is that of the clear signal's own code in the
heads and the gateway. The best microphone is also read by the captions' recogniser.
"""

import argparse
import json
import os
import shutil
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.clear import ClearFrames
from micmesh.lab import scenario as scenarios
from micmesh.lab.check.report import check_run
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.head.clear import ClearEmitter
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Link
from micmesh.protocol.messages import ClearFrame, Message

PAIRED = "gain_db", "wer", "caption_wer", "late_share", "degraded_share", "snr_violations", "kbps_peak"
MEDIANS = (
    "wer",
    "clear_wer",
    "caption_wer",
    "wer_best_mic",
    "caption_wer_best_mic",
    "clear_stand_in_share",
    "kbps",
    "cores",
)
MAXIMA = "clear_late_share", "peak_kbps", "cores", "kbps_peak"
TIMED = (ClearEmitter, "deliver"), (ClearEmitter, "learn"), (ClearFrames, "receive"), (ClearFrames, "version_of")
SLOTS_A_SECOND = 16


class Meter:
    """Counts the clear signal's bytes and processor time, for the rest of this process's life."""

    def __init__(self) -> None:
        self.cpu_s, self.bytes_by_slot = 0.0, Counter[int]()
        for owner, name in TIMED:
            setattr(owner, name, self._timed(getattr(owner, name)))
        send = Link.send

        def metered(link: Link, topic: int, message: Message) -> None:
            before = link.sent_bytes
            send(link, topic, message)
            if isinstance(message, ClearFrame):
                self.bytes_by_slot[message.slot] += link.sent_bytes - before

        Link.send = metered

    def figures(self, duration_s: float) -> dict[str, float]:
        kbits = np.array(
            [self.bytes_by_slot[slot] / 125 for slot in range(min(self.bytes_by_slot), max(self.bytes_by_slot))]
        )
        peak = np.convolve(kbits, np.ones(SLOTS_A_SECOND)).max() / (SLOTS_A_SECOND * SLOT_S)
        return {"kbps": kbits.sum() / duration_s, "peak_kbps": peak, "cores": self.cpu_s / duration_s}

    def _timed(self, work: Callable[..., Any]) -> Callable[..., Any]:
        def timed(*arguments: Any, **keywords: Any) -> Any:
            began_s = time.process_time()
            result = work(*arguments, **keywords)
            self.cpu_s += time.process_time() - began_s
            return result

        return timed


def run_room(out: Path, speech: Path, noises: Path, seed: int) -> None:
    kind, scratch, reports = draw.kind_of(seed), out / str(seed), {}
    os.environ |= {"MICMESH_JOBS": "1", "MICMESH_CACHE": str(scratch / "cache")}
    scenario = scenarios.parse(tomllib.loads(draw.scenario(kind, seed, real=True)))
    scenes = render(scenario, speech, noises=noises)
    for name in ("off", "on"):
        meter = Meter()
        crashes = run_virtual(Job(scenario, scenes, NodeSettings(), scratch / name, clear=name == "on")).crashes
        assert not crashes, crashes
        reports[name] = check_run(scratch / name, words=True, html=False)
    reports["on"] |= meter.figures(scenario.duration_s)
    (out / f"{seed}.json").write_text(json.dumps({"kind": kind, **reports}))
    shutil.rmtree(scratch)


def print_table(rooms: list[dict[str, Any]]) -> None:
    for kind in (*draw.KINDS, "all"):
        if on := [room["on"] for room in rooms if kind in ("all", room["kind"])]:
            ratio = np.median([it["caption_wer"] / it["caption_wer_best_mic"] for it in on])
            print(f"{kind}, {len(on)} rooms: captions over the best microphone {ratio:.2f}")
            print("  medians:", *(f"{key} {np.median([it[key] for it in on]):.3f}" for key in MEDIANS))
            print("  most:", *(f"{key} {max(it[key] for it in on):.4g}" for key in MAXIMA))
    for key in PAIRED:
        changes = np.array([room["on"][key] - room["off"][key] for room in rooms])
        print(f"{key}, on less off: {changes.mean():+.4g} ± {changes.std() / len(changes) ** 0.5:.2g}")


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("out", type=Path)
    cli.add_argument("--speech", type=Path)
    cli.add_argument("--noises", type=Path)
    cli.add_argument("--seeds", type=int, nargs="*", default=[])
    cli.add_argument("--jobs", type=int, default=8)
    given = cli.parse_args()
    with ProcessPoolExecutor(given.jobs, max_tasks_per_child=1) as pool:
        list(pool.map(partial(run_room, given.out, given.speech, given.noises), given.seeds))
    print_table([json.loads(path.read_text()) for path in sorted(given.out.glob("*.json"))])
