# ruff: noqa
"""usage: tap.py OUT SEED SPEECH NOISES: runs one real-day room, and keeps what its heads heard."""

import os, sys, pickle, time, tomllib, shutil

os.environ["MICMESH_JOBS"] = "1"
from pathlib import Path
import numpy as np
from micmesh.lab import scenario as scenarios
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.settings import NodeSettings
from micmesh.node.head import head
from micmesh.dsp.mwf import separator
from micmesh.lab.check import words
from micmesh.lab.check.report import check_run

HEARD, AIMS, MISS = {}, {}, [0, 0]
_push, _filter = separator.Separator.push, head.Head._filter


def filter_(self, slot, own):
    self._separator.at = slot
    _filter(self, slot, own)
    if self._plan and self._plan.epoch >= AIMS.get(slot, (-1,))[0]:
        AIMS[slot] = (
            self._plan.epoch,
            [(g.stream, tuple(g.nodes), g.moves) for g in self._plan.groups if g.nodes],
            self._separator._paths,
        )


def push(self, blocks, repaired):
    for slot, each in ((self.at, blocks), (self.at - 1, repaired)):
        for (node, mic), b in each.items():
            if mic == 0 and node not in HEARD.setdefault(slot, {}):
                HEARD[slot][node] = (b * 256).astype("f2")
    MISS[0] += sum(c not in blocks for c in self._channels)
    MISS[1] += len(self._channels)
    return _push(self, blocks, repaired)


head.Head._filter, separator.Separator.push = filter_, push
out, seed = Path(sys.argv[1]).resolve(), int(sys.argv[2])
kind = draw.kind_of(seed)
folder = out / f"{kind}-{seed}"
shutil.rmtree(folder, ignore_errors=True)
(folder / "logs").mkdir(parents=True)
toml = draw.scenario(kind, seed, True)
(folder / "scenario.toml").write_text(toml)
sc = scenarios.parse(tomllib.loads(toml))
t = time.time()
os.environ["MICMESH_CACHE"] = str(folder / "cache")
scenes = render(sc, Path(sys.argv[3]), noises=Path(sys.argv[4]))
run_virtual(Job(sc, scenes, NodeSettings(), folder))
pickle.dump((HEARD, AIMS), open(folder / "heard.pkl", "wb"))
print(folder.name, "ran", round(time.time() - t), "missing", MISS[0] / MISS[1], flush=True)
