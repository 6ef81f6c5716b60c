"""Plays random schedules of faults against small rooms on virtual time, and holds each run against promises 1 to 3.

The nodes and gateways are real; only the acoustics are stubbed out. A seed always plays the same way.

  micmesh explore --schedules 2000 --jobs 8
  micmesh explore --lasting --schedules 2000     (faults for good, long outages, rot, rollbacks, a standby, a liar)
  micmesh explore --splits --schedules 500       (a gateway and nodes on each side of a split)
  micmesh explore --twins --schedules 2000       (one fault after another of a leader, its twin and their wire)
  micmesh explore --boards --schedules 1000      (slow nodes on Wi-Fi, and wired ones that come and go)
  micmesh explore --seed 1234 --schedules 1      (prints that schedule's faults)
"""

import argparse
import multiprocessing
import os
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from threadpoolctl import threadpool_limits
from tqdm import tqdm

from micmesh.commands.stations import add_heads_argument
from micmesh.common import InputError
from micmesh.lab.fuzz import boards, lasting, schedule, splits, twins
from micmesh.lab.fuzz.trial import Verdict, play
from micmesh.node.settings import Heads


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--schedules", type=int, default=100, metavar="N")
    parser.add_argument("--seed", type=int, default=0, help="of the first schedule; the others count up from it")
    kinds = parser.add_mutually_exclusive_group()
    # Long faults find bugs that brief ones cannot: in an early run, 12 of 300 such schedules failed. It is off since a
    # run draws one kind, and these last longer. Run it too after any change to saving or takeovers. See
    # journal/explorer.md.
    kinds.add_argument("--lasting", action="store_true", help="draw long faults, not brief and dense ones")
    # Splits find what two leaders do: 4 of the first 40 showed Y2. It is off since a run draws one kind. Run it too
    # after any change to takeovers. See journal/bugs/L13-what-the-checkers-did-not-see.md and
    # journal/bugs/Y2-an-end-after-a-takeover.md.
    kinds.add_argument("--splits", action="store_true", help="draw splits with a gateway and nodes on each side")
    # Twins find what a takeover within a frame leaves behind. It is off since a run draws one kind. Run it too after
    # any change to takeovers. See journal/mirror.md.
    kinds.add_argument("--twins", action="store_true", help="draw faults of a leader and of its twin, close together")
    # Stalls find what a twin does when it, or its leader, keeps bad time. It is off since a run draws one kind. Run it
    # too after any change to a twin's verdict. See journal/who-leads.md.
    kinds.add_argument("--stalls", action="store_true", help="draw those, while either gateway keeps stalling")
    # Boards find what goes wrong as roles pass between unlike nodes. It is off since a run draws one kind. Run it too
    # after any change to elections or to the choice of heads and keepers. See journal/roles.md.
    kinds.add_argument("--boards", action="store_true", help="draw Wi-Fi, slow nodes, and the loss of wired ones")
    add_heads_argument(parser)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), metavar="N")


def run(arguments: argparse.Namespace) -> int:
    if arguments.schedules < 1 or arguments.jobs < 1 or arguments.seed < 0:
        raise InputError("--schedules and --jobs must be 1 or more, and --seed 0 or more")
    seeds = range(arguments.seed, arguments.seed + arguments.schedules)
    kinds = {
        lasting.draw: arguments.lasting,
        splits.draw: arguments.splits,
        boards.draw: arguments.boards,
        twins.draw: arguments.twins,
        twins.draw_with_stalls: arguments.stalls,
    }
    draw = next((draw for draw, is_wanted in kinds.items() if is_wanted), schedule.draw)
    totals, failures = Counter[str](), 0
    with multiprocessing.get_context("spawn").Pool(min(arguments.jobs, len(seeds)), threadpool_limits, (1,)) as pool:
        verdicts = pool.imap_unordered(partial(_play, draw, arguments.heads), seeds)
        for verdict in tqdm(verdicts, total=len(seeds), unit="schedule", disable=None):
            totals += verdict.counts
            failures += bool(verdict.broken)
            if verdict.broken or len(seeds) == 1:
                tqdm.write("\n  ".join([f"seed {verdict.seed}", *verdict.trace, *verdict.broken[:3]]))
    print(f"{len(seeds)} schedules, {failures} with a broken promise")
    print(", ".join(f"{count} {name}" for name, count in sorted(totals.items())))
    return 1 if failures else 0


def _play(draw: Callable[[int], schedule.Schedule], heads: Heads, seed: int) -> Verdict:
    try:
        return play(replace(draw(seed), heads=heads))
    except Exception:  # a station that crashes is a finding like any other
        return Verdict(seed, [f"crash: {traceback.format_exc()}"], Counter(), [])
