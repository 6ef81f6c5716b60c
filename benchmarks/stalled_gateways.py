"""Counts takeovers and late frames while gateways stall, in a stubbed room on virtual time: journal/who-leads.md's rig.

    python -m benchmarks.stalled_gateways --trials 6 --jobs 3

Each machine stalls by itself, whichever role it has. After a minute of that the leader loses its power.
"""

import argparse
import math
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from statistics import median
from typing import NamedTuple

from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Note
from micmesh.protocol.timing import DEADLINE_S


class Machine(NamedTuple):
    share: float  # of its time, for which it stands still
    mean_s: float  # of a stall
    draw: Callable[[Random, float], float]  # a stall's length, given that mean


def exponential(random: Random, mean_s: float) -> float:
    return random.expovariate(1 / mean_s)


def long_tailed(random: Random, mean_s: float) -> float:
    """Log-normal: one stall in a hundred lasts over six times the mean."""
    return random.lognormvariate(math.log(mean_s) - 0.5, 1)


def even(random: Random, mean_s: float) -> float:
    return random.uniform(0.02, 2 * mean_s - 0.02)


STORIES: dict[str, tuple[Machine | None, Machine | None]] = {  # the first leader's machine, and the other
    "neither stalls": (None, None),
    "leader 33%, 20 to 200 ms": (Machine(1 / 3, 0.11, even), None),
    "leader 33%, 25 ms": (Machine(1 / 3, 0.025, exponential), None),
    "leader 36%, twin 1%, 25 ms": (Machine(0.36, 0.025, exponential), Machine(0.01, 0.025, exponential)),
    "twin 33%, 20 to 200 ms": (None, Machine(1 / 3, 0.11, even)),
    "both 33%, 20 to 200 ms": (Machine(1 / 3, 0.11, even),) * 2,
    "both 33%, 20 to 300 ms": (Machine(1 / 3, 0.16, even),) * 2,
    "both 12%, 25 ms": (Machine(0.12, 0.025, exponential),) * 2,
    "both 12%, 25 ms, long tail": (Machine(0.12, 0.025, long_tailed),) * 2,
    "both 15%, 2.5 ms, long tail": (Machine(0.15, 0.0025, long_tailed),) * 2,
    "both 2%, 10 ms, long tail": (Machine(0.02, 0.01, long_tailed),) * 2,
}


class Result(NamedTuple):
    takeovers_s: list[float]  # from the start of the stalls
    late_share: float
    recovery_s: float  # from the power cut to the takeover
    late_at_the_cut: int


def keep_stalling(room: StubbedRoom, seat: int, machine: Machine, random: Random) -> None:
    """From now on, that gateway's machine stalls."""
    world = room.world

    def stall() -> None:
        world.set_paused(seat, True)
        world.at(world.now_s + machine.draw(random, machine.mean_s), go_on)

    def go_on() -> None:
        world.set_paused(seat, False)
        world.at(world.now_s + exponential(random, machine.mean_s * (1 / machine.share - 1)), stall)

    go_on()


def play(story: str, seed: int, for_s: float = 60) -> Result:
    led_at: list[float] = []

    def note_a_takeover(_: int, effect: object) -> None:
        if isinstance(effect, Note) and effect.kind == "takeover":
            led_at.append(room.now)

    def lateness(since: float) -> list[bool]:
        return [at > frame.captured_at + DEADLINE_S for frame, at in room.frames if at > since]

    with StubbedRoom(seed=seed, standby_gateway=True) as room:
        room.run(4 + Random(seed).random())
        room.world.before_effect.append(note_a_takeover)
        leader, began_at = room.world.faults.observer.gateway, room.now
        for seat, machine in zip((leader, GATEWAY_ID + STANDBY_SEAT - leader), STORIES[story], strict=True):
            if machine:
                keep_stalling(room, seat, machine, Random(f"{seed} {seat}"))
        room.run(for_s)
        takeovers_s, are_late, cut_at = [at - began_at for at in led_at], lateness(began_at), room.now
        room.strike(do="kill", target="gateway")
        room.run(4)
        recovery_s = min((at - cut_at for at in led_at if at > cut_at), default=math.inf)
        return Result(takeovers_s, sum(are_late) / len(are_late), recovery_s, sum(lateness(cut_at)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=6)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", default="", help="the stories whose names have this text")
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.trials)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        plays = {story: pool.map(partial(play, story), seeds) for story in STORIES if arguments.only in story}
        for story, played in plays.items():
            results = list(played)
            firsts_s = [round(result.takeovers_s[0], 1) for result in results if result.takeovers_s]
            print(
                f"{story:28} takeovers {[len(result.takeovers_s) for result in results]}, the first at {firsts_s} s;",
                f"{median(result.late_share for result in results):.1%} late;",
                f"the cut: {[round(result.recovery_s, 2) for result in results]} s,",
                f"late {[result.late_at_the_cut for result in results]}",
                flush=True,
            )


if __name__ == "__main__":
    main()
