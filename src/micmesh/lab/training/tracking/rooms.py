"""The rooms that the tracker learns in, each also with only some of its nodes."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.sketch import LEVEL_BYTES, LEVEL_STEP_DB
from micmesh.lab.replay.sketched_room import SketchedRoom, record
from micmesh.lab.scenario import random_for
from micmesh.lab.training.noises import recast
from micmesh.lab.training.rooms import draw_room

_DURATION_S = 80
_TIDY_SHARE = 0.12
_FOLDS = 4
_DROPOUT_SHARE = 0.3  # of the rooms
_DROPOUT_GAP_S = 8.0  # on average. A floor that a dropout has lowered is raised again after about as long.


def is_held_out(seed: int) -> bool:
    """The detector never meets such a room's readers and noises, so the association net learns its real errors."""
    return seed % 5 < 2


def record_room(seed: int, speech: Path, noises: Path, responses: Path | None) -> SketchedRoom:
    random = random_for(seed, "tracker's room")
    scenario = draw_room(seed, _DURATION_S, _TIDY_SHARE, responses)
    scenario = msgspec.structs.replace(
        scenario, room_tables=(msgspec.structs.replace(scenario.rooms[0], mics_per_node=1),)
    )  # only the first is sketched
    with (
        fold_of(speech, "*/", is_held_out(seed)) as voices,
        fold_of(noises, "*/*", is_held_out(seed)) as recorded,
        recast(sorted(recorded.glob("*/*")), random) as sounds,
    ):
        return record(scenario, voices if random.random() < 0.94 else None, sounds if random.random() < 0.9 else None)


def variants(
    room: SketchedRoom, random: Generator, dropout_share: float = _DROPOUT_SHARE
) -> tuple[SketchedRoom, SketchedRoom]:
    """The room with all of its nodes, and with some. Either has dropouts, with a chance of `dropout_share`."""
    room = _with_another_desk(room, random)
    few = (_thinned if random.random() < 0.5 else _cropped)(room, random)
    room, few = (with_dropouts(it, random) if random.random() < dropout_share else it for it in (room, few))
    return room, few


def with_dropouts(room: SketchedRoom, random: Generator) -> SketchedRoom:
    """The same room with microphones that are faint for a moment, as at a mute switch or a loose plug."""
    sketches = room.sketches.copy()
    slots, nodes, _ = sketches.shape
    early = random.integers(round(5 / SLOT_S))  # no rule on levels can tell a dropout then
    for first in early, *random.integers(slots, size=round(slots * SLOT_S / _DROPOUT_GAP_S)):
        where = slice(first, first + round(random.uniform(0.2, 2) / SLOT_S)), random.integers(nodes), LEVEL_BYTES
        fall_db = random.uniform(10, 70 if first == early else 40)
        sketches[where] = (sketches[where] - fall_db / LEVEL_STEP_DB).clip(1, 255)
    return replace(room, sketches=sketches)


def _thinned(room: SketchedRoom, random: Generator) -> SketchedRoom:
    """The same room with few nodes: strewn about, as the lab's tables never are, or a few phones near the talkers."""
    count = int(random.choice([2, 3, 3, 4, 5, 6, 8, 10, 13, 16, 20, 20, 24, 24]))
    distances_m = np.linalg.norm(room.nodes_m[:, None] - room.mouths_m[0], axis=2)
    ranks = distances_m.argsort(axis=0).argsort(axis=0).min(axis=1)  # among those nearest to any one talker
    if count < 6:
        ranks = distances_m[:, 0].argsort().argsort()
    elif random.random() < 0.7:
        ranks = np.where(ranks == 0, -99, 0)
    return _with_only(room, np.argsort(ranks + random.uniform(0, 6, len(ranks)))[:count])


def _cropped(room: SketchedRoom, random: Generator) -> SketchedRoom:
    """The same room with nodes in only a patch or a strip of it, so that most talkers are far from them all."""
    count = min(int(random.choice([8, 12, 18, 18, 24, 30])), max(4, 6 * len(room.nodes_m) // 10))
    offsets_m = (room.nodes_m - random.choice(room.nodes_m)) * [*random.choice([1, 0.15], 2, p=[0.7, 0.3]), 1]
    return _with_only(room, np.argsort(np.linalg.norm(offsets_m, axis=1) * ~room.is_desk)[:count])


def _with_another_desk(room: SketchedRoom, random: Generator) -> SketchedRoom:
    """The same room with its desk's signal at any level, and over a hiss of its own."""
    sketches = room.sketches.copy()
    steps = sketches[:, room.is_desk, LEVEL_BYTES].astype(np.float32)
    hiss = np.quantile(steps, 0.05, axis=0) + random.uniform(-15, 22) / LEVEL_STEP_DB + random.normal(0, 2, steps.shape)
    gain = random.uniform(-12, 15) / LEVEL_STEP_DB
    sketches[:, room.is_desk, LEVEL_BYTES] = (np.maximum(steps, hiss) + gain).clip(1, 255)
    return replace(room, sketches=sketches)


def _with_only(room: SketchedRoom, kept: NDArray[np.intp]) -> SketchedRoom:
    by_slot = {name: getattr(room, name)[:, kept] for name in ("sketches", "arrived")}
    by_talker = {name: getattr(room, name)[..., kept] for name in ("images", "rests")}
    by_node = {name: getattr(room, name)[kept] for name in ("nodes_m", "capture_delays", "is_desk")}
    return replace(room, **by_slot, **by_talker, **by_node)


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
