#!/usr/bin/env python3
"""A venue's day: rooms drawn from five kinds of event, one scenario file each.

A tidy day has still mouths, ideal microphones and no sound but voices and ventilation.
A real day has the same rooms with restless talkers, uneven microphones, clatter, loudspeakers and changes of seat.
This file is also the script scenarios/draw_day.py, so it imports only the standard library.
"""

import argparse
import random
from pathlib import Path
from typing import NamedTuple


class Kind(NamedTuple):
    """Pairs are ranges to draw from."""

    layout: str
    length_m: tuple[float, float]
    rt60_s: tuple[float, float]
    talkers: tuple[int, int]
    at_once: tuple[float, float]
    skew: tuple[float, float]
    presenter_walks: tuple[int, int]
    other_walks: tuple[int, int]


KINDS = {
    "keynote": Kind("classroom", (16, 24), (0.6, 0.9), (2, 6), (0.95, 1.05), (1.6, 2.4), (0, 4), (0, 0)),
    "panel": Kind("classroom", (13, 20), (0.45, 0.75), (4, 7), (1.05, 1.25), (0.3, 0.9), (0, 0), (0, 1)),
    "board": Kind("boardroom", (10, 16), (0.3, 0.55), (5, 8), (1.1, 1.4), (0.5, 1.3), (0, 0), (0, 1)),
    "workshop": Kind("rounds", (13, 20), (0.45, 0.75), (7, 8), (2, 3.5), (0, 0.8), (0, 1), (0, 2)),
    "reception": Kind("rounds", (13, 20), (0.5, 0.85), (8, 8), (4.5, 6.5), (0, 0.3), (0, 0), (0, 2)),
}


def kind_of(number: int) -> str:
    """The kind of a day's room, by its number from 0."""
    return list(KINDS)[number % len(KINDS)]


def scenario(name: str, seed: int, real: bool, mixed_microphones: bool = False) -> str:
    """The TOML of one room of that kind."""
    draw, kind = random.Random(seed), KINDS[name]
    length, talkers = draw.uniform(*kind.length_m), draw.randint(*kind.talkers)
    size = [length, length * (0.5 if kind.layout == "boardroom" else 0.7), 2.4 + length * draw.uniform(0.04, 0.12)]
    starts: list[tuple[int, float]] = [(0, 25 + 22 * n) for n in range(draw.randint(*kind.presenter_walks))]
    walkers = draw.sample(range(1, talkers), draw.randint(*kind.other_walks))
    starts += [(talker, draw.uniform(30, 100)) for talker in walkers]
    walks = ", ".join(
        f"{{ talker = {talker}, at_s = {at:.0f}, for_s = {draw.uniform(3, 8):.0f}, "
        f"metres = {draw.uniform(1, 3.5):.1f} }}"
        for talker, at in starts
    )
    tidy = (
        f"seed = {seed}\nduration_s = 120\n\n[radio]\nloss = {draw.uniform(0.01, 0.04):.3f}\n\n"
        f'[[room]]\nname = "{name}"\nlayout = "{kind.layout}"\nsize_m = {[round(side, 1) for side in size]}\n'
        f"rt60_s = {draw.uniform(*kind.rt60_s):.2f}\nnodes = {draw.randint(40, 60)}\ntalkers = {talkers}\n"
        f"at_once = {draw.uniform(*kind.at_once):.2f}\nskew = {draw.uniform(*kind.skew):.2f}\n"
        f"sway_cm = {draw.uniform(2, 5):.1f}\nsnr_db = {draw.uniform(16, 30):.0f}\nwalks = [{walks}]\n"
    )
    seated = [talker for talker in range(1, talkers) if talker not in dict(starts)]
    keys = hazards(name, draw, seated) if real else {}
    if mixed_microphones:  # drawn last, so that the rest of the room is the same without them
        keys["suppressors"] = draw.choice([0.1, 0.3, 0.75])
        keys["floor_spread_db"] = draw.randint(0, 12)
    return tidy + "".join(f"{key} = {value}\n" for key, value in keys.items())


def hazards(name: str, draw: random.Random, seated: list[int]) -> dict[str, object]:
    keys: dict[str, object] = {
        "restless": round(draw.uniform(0.3, 0.7), 2),
        "mic_spread": round(draw.uniform(0.3, 0.7), 2),
        "mics_per_node": draw.choice([1, 1, 2]),
        "interjections": 0.05 if name == "keynote" else round(draw.uniform(0.1, 0.35), 2),
        "clatter_per_min": draw.randint(4, 18),
    }
    if name in ("keynote", "panel"):
        keys["applause_per_min"] = draw.choice([0, 0.5])
        keys["pa"] = draw.choice(['"none"', '"presenter"', '"presenter"' if name == "keynote" else '"roving"'])
    else:
        keys["moved_mics_per_min"] = draw.choice([0, 1, 2])
    if name == "keynote":
        keys["lectern_m"] = draw.choice([0, 2, 3])
    if name == "reception":
        keys[draw.choice(["crowd_db", "music_db"])] = draw.randint(-25, -15)
    if name in ("board", "workshop") and draw.random() < 0.5:
        (one, other), at_s = draw.sample(seated, 2), draw.randint(45, 70)
        swap = f'{{ talker = {one}, at_s = {at_s}, do = "swap", seat_of = {other} }}'
        leave = f'{{ talker = {other}, at_s = {at_s - 8}, do = "leave" }}'
        keys["changes"] = draw.choice([f"[{swap}]", f"[{leave}, {swap.replace('swap', 'arrive')}]"])
    return keys


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__)
    cli.add_argument("out", type=Path)
    cli.add_argument("--first-seed", type=int, required=True)
    cli.add_argument("--rooms", type=int, default=100)
    # It draws a real room's hazards, and is off since they are in a scenario. Turn it on as for `micmesh day --real`,
    # whose comment has the figures. See journal/real-rooms.md.
    cli.add_argument("--real", action="store_true")
    # As `micmesh day --mixed-microphones`, whose comment says when to turn it on. See journal/noisy-microphones.md.
    cli.add_argument("--mixed-microphones", action="store_true")
    args = cli.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    for n in range(args.rooms):
        toml = scenario(kind_of(n), args.first_seed + n, args.real, args.mixed_microphones)
        (args.out / f"{n}-{kind_of(n)}.toml").write_text(toml)
