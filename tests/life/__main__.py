"""Plays the stories of a range of seeds, and exits 1 if any breaks a promise.

python -m tests.life 0 1000            seeds 0 to 999, with the archive's servers in memory
python -m tests.life 0 30 --real       with real servers
python -m tests.life 0 30 --redundant  with two proxies, a standby and splits
python -m tests.life 0 30 --episodes   with faults that are drawn to meet the orders
python -m tests.life 0 30 --answers    with the real client, judged by what it was told
python -m tests.life 17                one story, step by step
"""

import argparse
import gc
import os
import signal
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial

import micmesh.commands  # noqa: F401  # before numpy, which would spin a BLAS thread on every core
from tests.life.answers import Answers
from tests.life.episodes import Episodes
from tests.life.safeguards import REMOVALS
from tests.life.story import Outcome, Story, play

_HANGS_AFTER_S = 180, 900


def _outcome(asked: argparse.Namespace, seed: int) -> Outcome:
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(_HANGS_AFTER_S[asked.real])
    try:
        with REMOVALS[asked.without].applied() if asked.without else nullcontext():
            story = Answers if asked.answers else Episodes if asked.episodes else Story
            return play(seed, is_real=asked.real, is_redundant=asked.redundant, story=story)
    except (Exception, KeyboardInterrupt):
        return Outcome(seed, breach=f"crashed\n{traceback.format_exc()}")
    finally:
        signal.alarm(0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int, nargs="?")
    # It tests the stories against NATS itself, where none has broken yet. It is off since it is slower, by a time that
    # was not recorded. Turn it on after a change to the archive. See journal/life.md.
    parser.add_argument("--real", action="store_true")
    parser.add_argument("--redundant", action="store_true")
    parser.add_argument("--episodes", action="store_true")
    parser.add_argument("--answers", action="store_true")
    parser.add_argument("--without", choices=REMOVALS, metavar="RULE", help="of safeguards.py")
    arguments, totals = parser.parse_args(), Counter[str]()
    seeds = range(arguments.first, arguments.stop or arguments.first + 1)
    gc.freeze()
    gc.set_threshold(20_000)
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), len(seeds))) as pool:
        for outcome in pool.map(partial(_outcome, arguments), seeds):
            if len(seeds) == 1:
                print(*outcome.told, sep="\n")
            if outcome.breach:
                print(f"seed {outcome.seed}: {outcome.breach}", flush=True)
            totals.update(broken=int(bool(outcome.breach)), saved=outcome.saved, gone=outcome.gone)
    print(f"{totals['broken']} of {len(seeds)} stories broke a promise.", end=" ")
    print(f"They saved {totals['saved']} frames, and destroyed {totals['gone']} by order.")
    return int(totals["broken"] > 0)


if __name__ == "__main__":
    sys.exit(main())
