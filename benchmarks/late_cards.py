"""What late sound cards cost in rooms of the real day, on virtual time, and what finding their delays wins back.

    python -m benchmarks.late_cards --speech DIR --noises DIR --out DIR prompt unsurveyed late known uneven

`late` is `capture_delay_ms = 80`. So is `unsurveyed`, in which nothing finds the delays, and `known`, in which each
node has its true delay from boot. `uneven` is pieces of 20 ms that come up to 30 ms late, with a perfect clock. Each
is a day in DIR, for `micmesh day report DIR/late --against DIR/prompt`.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from random import Random
from typing import Any

from micmesh.common import RATE_HZ
from micmesh.lab.day import draw
from micmesh.lab.day.running import Day, DrawnRoom, _run_room
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.scenario import Scenario
from micmesh.node.coordinator.card_survey import CardSurvey
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings

_DELAY_MS = 80
_PIECE_S, _JITTER_S = 0.02, 0.03


def _tell_the_truth(scenario: Scenario) -> None:
    (room,), boot = scenario.rooms, Node.__init__
    delays_s = [Clock(scenario, room, node).capture_delay_s for node in range(room.nodes)]

    def boot_knowing(node: Node, me: int, *others: Any) -> None:
        boot(node, me, *others)
        node._capture.allow_for(round(1000 * (delays_s[me] - min(delays_s))))

    Node.__init__ = boot_knowing  # type: ignore[method-assign, assignment]


def _hold_back(random: Random) -> None:
    """Makes every sound card of this process hand its samples over in uneven pieces."""
    pieces: dict[SoundCard, tuple[int, float]] = {}  # how many it has handed over, and when the next is due

    def last_piece_s(card: SoundCard, now_s: float) -> float:
        count, due_s = pieces.get(card, (int(now_s / _PIECE_S) - 1, 0.0))
        while due_s <= now_s:
            count, due_s = count + 1, (count + 2) * _PIECE_S + random.uniform(0, _JITTER_S)
        pieces[card] = count, due_s
        return count * _PIECE_S - 0.5 / RATE_HZ

    read = SoundCard.read
    SoundCard.read = lambda self, now_s: read(self, last_piece_s(self, now_s))  # type: ignore[method-assign]


def run(arguments: argparse.Namespace, trial: tuple[str, int]) -> str:
    mode, number = trial
    kind, seed = draw.kind_of(number), arguments.first_seed + number
    room = DrawnRoom(kind, seed, draw.scenario(kind, seed, real=True))
    if mode not in ("prompt", "uneven"):
        room = room.with_keys([f"capture_delay_ms = {_DELAY_MS}"])
    if mode == "uneven":
        _hold_back(Random(seed))
    elif mode == "known":
        _tell_the_truth(room.scenario)
    elif mode == "unsurveyed":
        CardSurvey.note = lambda *_: None  # type: ignore[method-assign]
    sounds = arguments.speech, arguments.noises
    day = Day(arguments.out / mode, True, *sounds, False, NodeSettings(), keep_runs=True, use_cache=True)
    return f"{mode} {room.name}: {_run_room(day, room, ['mesh'])}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("modes", nargs="+", choices=["prompt", "unsurveyed", "late", "known", "uneven"])
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    parser.add_argument("--first-seed", type=int, default=8600)
    parser.add_argument("--rooms", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        for line in pool.map(partial(run, arguments), product(arguments.modes, range(arguments.rooms))):
            print(line, flush=True)


if __name__ == "__main__":
    main()
