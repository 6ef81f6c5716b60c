"""What single nodes cost on cold caches, from a recording of all that they were given in a room on virtual time.

    python benchmarks/replayed_nodes.py record TAPES scenarios/meeting.toml --out runs/a [options of `micmesh run`]
    python benchmarks/replayed_nodes.py replay TAPES/spare-1.tape TAPES/member-10.tape ...
    python benchmarks/replayed_nodes.py warm TAPES/head-27.tape ...

Each tape is replayed by a process of its own, which sleeps between steps as a node does. Only the steps are timed, and
not the devices. Two versions that replay the same tapes at once meet the same host, and the digest shows whether they
do the same. The scenario must have one room and no reboot. Tapes are pickles, so replay only your own.

`warm` does not sleep, and so shows what the same code takes when its data is in the caches. A head's steps that filter
are counted apart, since a frame waits for them.
"""

import gc
import hashlib
import multiprocessing
import pickle
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

from micmesh.commands.cli import main
from micmesh.lab.emulation.keys import LabKeys
from micmesh.node.node import Node
from micmesh.protocol.station import Append, Arrival, Effect, Input, Routine, Send

_FROM_S = 30.0  # after its boot, by when a node's clock has learned its rate
_SPEED = 1.5  # a pause of 40 ms leaves caches as cold as one of 64
_LEAST_WAIT_S = 5.0  # for the other processes to reach `_FROM_S`


@dataclass
class Tape:
    keys: tuple[Any, ...]  # the arguments of `LabKeys`
    me: int
    random: Any  # its state
    others: tuple[Any, ...]  # the node's other arguments
    steps: list[tuple[float, bytes]] = field(default_factory=list)
    roles: Counter[str] = field(default_factory=Counter)  # steps in each


def role_of(node: Node, now_s: float) -> str:
    held = {
        "head": node._head,
        "coordinator": node._coordinator,
        "keeper": node._keeper.is_named(now_s),
        "master": not node._time.only_follows,
        "member": node._is_active,
    }
    return next((name for name, it in held.items() if it), "spare")


def record(folder: Path, words: Sequence[str]) -> None:
    tapes: dict[Node, Tape] = {}
    boot, step = Node.__init__, Node.step

    def boot_a_tape(node: Node, me: int, keyring: Any, random: Random, *others: Any) -> None:
        tapes[node] = Tape(keys.call_args.args[1:], me, random.getstate(), others)
        boot(node, me, keyring, random, *others)

    def note_a_step(node: Node, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        tape = tapes[node]
        tape.steps.append((now_s, pickle.dumps(inputs)))
        tape.roles[role_of(node, now_s)] += now_s > tape.steps[0][0] + _FROM_S
        return step(node, now_s, inputs)

    with (
        patch.object(LabKeys, "__init__", autospec=True, side_effect=LabKeys.__init__) as keys,
        patch.multiple(Node, __init__=boot_a_tape, step=note_a_step),
    ):
        main(["run", *words, "--virtual"])
    folder.mkdir(parents=True, exist_ok=True)
    for tape in tapes.values():
        (folder / f"{tape.roles.most_common(1)[0][0]}-{tape.me}.tape").write_bytes(pickle.dumps(tape))


def replay(path: Path, sleeps: bool) -> tuple[dict[str, float], bytes]:
    """Returns the figures of a second, and a digest of what the node sent and stored."""
    tape: Tape = pickle.loads(path.read_bytes())
    random, totals, digest = Random(), defaultdict[str, float](float), hashlib.sha256()
    random.setstate(tape.random)
    node = Node(tape.me, LabKeys(*tape.keys).of(tape.me), random, *tape.others)
    routine: Routine | None = None
    from_s, began_s = tape.steps[0][0] + _FROM_S, None
    for now_s, pickled in tape.steps:
        if now_s > from_s and sleeps:
            began_s = began_s or time.monotonic() + _LEAST_WAIT_S + Random().random()
            time.sleep(max(began_s + (now_s - from_s) / _SPEED - time.monotonic(), 0))
        filtered_slot = node._head and node._head._pushed_slot
        inputs, way, cpu_s = pickle.loads(pickled), "routine", time.thread_time()
        effects = routine.step(now_s, inputs) if routine and Arrival not in map(type, inputs) else None
        if effects is None:
            if routine:
                routine.close()
            effects, way = node.step(now_s, inputs), "Python"
            routine = node.lend_routine(node.wake_at_s)
            if node._head and node._head._pushed_slot != filtered_slot:
                way = "filtering"
        if now_s > from_s:
            totals[f"ms in {way}"] += 1000 * (time.thread_time() - cpu_s)
            totals[f"steps in {way}"] += 1
        for effect in effects:
            digest.update(effect.datagram if type(effect) is Send else effect.data if type(effect) is Append else b"")
    return {name: total / (tape.steps[-1][0] - from_s) for name, total in totals.items()}, digest.digest()


def replay_all(paths: Sequence[Path], sleeps: bool) -> None:
    gc.freeze()  # as the lab's fork server does
    with multiprocessing.get_context("fork").Pool(len(paths)) as pool:
        results = dict(zip(paths, pool.map(partial(replay, sleeps=sleeps), paths, chunksize=1), strict=True))
    for role in sorted({path.name.partition("-")[0] for path in paths}):
        figures, digests = zip(*(results[path] for path in paths if path.name.startswith(role)), strict=True)
        means = {name: sum(it.get(name, 0) for it in figures) / len(figures) for name in sorted(figures[0])}
        digest = hashlib.sha256(b"".join(digests)).hexdigest()[:8]
        print(f"{role:12}", *(f"{mean:.2f} {name};" for name, mean in means.items()), digest)


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record(Path(sys.argv[2]), sys.argv[3:])
    else:
        replay_all([*map(Path, sys.argv[2:])], sleeps=sys.argv[1] != "warm")
