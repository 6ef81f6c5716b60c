"""The rooms that the tracker learns in: more varied than a venue's day, and with far more walks and changes of seat."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from numpy.random import Generator

from micmesh.lab.replay.sketched_room import SketchedRoom, record
from micmesh.lab.scenario import Scenario, parse, random_for

_DURATION_S = 80
_FOLDS = 4
_SIZES_M = {"rounds": ((11, 8.5), (20, 14)), "boardroom": ((9, 5), (16, 8)), "classroom": ((10, 8), (24, 17))}


def is_held_out(seed: int) -> bool:
    """The detector never meets such a room's readers and noises, so the association net learns its real errors."""
    return seed % 5 < 2


def record_room(seed: int, speech: Path, noises: Path, responses: Path | None) -> SketchedRoom:
    random = random_for(seed, "tracker's room")
    scenario = _scenario(seed, random, responses)
    with fold_of(speech, "*/", is_held_out(seed)) as voices, fold_of(noises, "*/*", is_held_out(seed)) as sounds:
        return record(scenario, voices if random.random() < 0.94 else None, sounds if random.random() < 0.8 else None)


def thinned(room: SketchedRoom, random: Generator) -> SketchedRoom:
    """The same room with few nodes: strewn about, as the lab's tables never are, or a few phones near the talkers."""
    count = int(random.choice([2, 3, 3, 4, 5, 6, 8, 10, 13, 16, 20, 20, 24, 24]))
    distances_m = np.linalg.norm(room.nodes_m[:, None] - room.mouths_m[0], axis=2)
    ranks = distances_m.argsort(axis=0).argsort(axis=0).min(axis=1)  # among those nearest to any one talker
    if count < 6:
        ranks = distances_m[:, 0].argsort().argsort()
    elif random.random() < 0.7:
        ranks = np.where(ranks == 0, -99, 0)
    kept = np.argsort(ranks + random.uniform(0, 6, len(ranks)))[:count]
    by_slot = {name: getattr(room, name)[:, kept] for name in ("sketches", "arrived")}
    by_talker = {name: getattr(room, name)[..., kept] for name in ("images", "rests")}
    return replace(room, nodes_m=room.nodes_m[kept], **by_slot, **by_talker)


@contextmanager
def fold_of(folder: Path, pattern: str, held_out: bool) -> Iterator[Path]:
    """A folder with links to every fourth of those that match, or to the others."""
    with TemporaryDirectory() as links:
        for index, path in enumerate(sorted(folder.glob(pattern))):
            if (index % _FOLDS == 0) == held_out:
                link = Path(links, path.relative_to(folder))
                link.parent.mkdir(exist_ok=True)
                link.symlink_to(path.resolve())
        yield Path(links)


def _scenario(seed: int, random: Generator, responses: Path | None) -> Scenario:
    layout = str(random.choice(list(_SIZES_M), p=[0.4, 0.25, 0.35]))
    nodes = int(random.integers(36, 61) if random.random() < 0.75 else random.integers(4, 36))
    talkers = min(int(random.choice([1, 2, 3, 4, 5, 6, 7, 8, 8, 8, 8, 10])), nodes // 2)
    room = {
        "name": "school",
        "layout": layout,
        "size_m": [*random.uniform(*_SIZES_M[layout]).tolist(), random.uniform(2.7, 5)],
        "rt60_s": random.triangular(0.28, 0.55, 1.0),
        "nodes": nodes,
        "talkers": talkers,
        "at_once": min(float(random.choice([0.7, 1, 1, 1.2, 1.3, 1.6, 2, 3, 3, 4.5, 6.5])), 0.9 * talkers),
        "skew": float(random.choice([0, 0, 0.5, 1, 2])),
        "sway_cm": random.uniform(0, 6),
        "snr_db": random.triangular(10, 23, 42),
        **_movements(talkers, random),
        **(_hazards(random) if random.random() < 0.8 else {}),
    }
    if responses and random.random() < 0.2:
        room["mic_responses"] = str(responses)
    radio = {"loss": float(random.choice([0, 0.02, 0.03, 0.05, 0.15]))}
    return parse({"seed": seed, "duration_s": _DURATION_S, "radio": radio, "room": [room]})


def _movements(talkers: int, random: Generator) -> dict[str, Any]:
    order = random.permutation(talkers).tolist()
    walkers = order[: random.choice([0, 1, 2, 3, 8], p=[0.3, 0.25, 0.2, 0.15, 0.1])]
    starts = [(talker, random.uniform(15, _DURATION_S - 15)) for talker in walkers if talker]
    if 0 in walkers:  # whoever talks most paces about
        starts += [(0, 12 + 14 * walk + random.uniform(0, 5)) for walk in range(4) if random.random() < 0.6]
    walks = [
        {"talker": talker, "at_s": at_s, "for_s": random.uniform(3, 8), "metres": random.uniform(1, 5)}
        for talker, at_s in starts
    ]
    seated, changes = order[len(walkers) :], []
    if len(seated) > 2 and random.random() < 0.25:
        at_s, (one, other) = random.uniform(30, 55), seated[:2]
        changes = [{"talker": one, "at_s": at_s, "do": "swap", "seat_of": other}]
        if random.random() < 0.5:
            changes = [{"talker": other, "at_s": at_s - 8, "do": "leave"}, changes[0] | {"do": "arrive"}]
    if seated[2:] and random.random() < 0.4:
        changes.append({"talker": seated[2], "at_s": random.uniform(30, 70), "do": "arrive"})
    return {"walks": walks, "changes": changes}


def _hazards(random: Generator) -> dict[str, Any]:
    chances_and_values = {
        "restless": (0.85, random.uniform(0.1, 1)),
        "mic_spread": (0.85, random.uniform(0.1, 1)),
        "interjections": (0.7, random.uniform(0, 0.5)),
        "clatter_per_min": (0.9, random.uniform(4, 45)),
        "applause_per_min": (0.3, random.uniform(0.7, 2)),
        "moved_mics_per_min": (0.5, random.uniform(1, 6)),
        "lectern_m": (0.2, random.uniform(1.5, 3.5)),
        "pa": (0.3, str(random.choice(["presenter", "roving"]))),
        "crowd_db": (0.15, random.uniform(-25, -10)),
        "music_db": (0.2, random.uniform(-25, -8)),
    }
    return {key: value for key, (chance, value) in chances_and_values.items() if random.random() < chance}
