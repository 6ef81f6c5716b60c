"""`micmesh archive list`."""

import argparse
import math

from micmesh.archive import spans
from micmesh.archive.spans import Store, stamp
from micmesh.archive.stores import Servers
from micmesh.archive.summary import REMEMBERED, Extent
from micmesh.commands.archive.source import DAY_S, warn
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.orders.spans import Moments


async def list_held(store: Store, arguments: argparse.Namespace) -> int:
    """list the rooms, or one room's streams"""
    if arguments.room is not None:
        verdicts = await store.orders(arguments.room) if isinstance(store, Servers) else None
        for stream, extent in (streams := (await store.summary(arguments.room)).streams).items():
            if not (verdicts and _is_gone(extent, Moments(it[:2] for it in verdicts.gone(stream)))):
                state = "ended" if extent.ended else "open"
                print(f"{stream}\t{stamp(extent.began_at)}\t{extent.frames * SLOT_S:.1f} s\t{state}")
        if len(streams) >= REMEMBERED:
            warn(f"These are only the room's last {REMEMBERED} streams.")
    for room in await store.rooms() if arguments.room is None else ():
        kept_s = await store.retention_s(room) if isinstance(store, Servers) else math.inf
        kept = f"\tkept for {kept_s / DAY_S:g} days" if math.isfinite(kept_s) else ""
        print(f"{room}\t{await spans.held(store, room) or 'no audio'}{kept}")
    if isinstance(store, Servers) and (silent := await store.silent(arguments.room or "")):
        warn(f"{', '.join(silent)} does not answer, and is not in this list.")
    return 0


def _is_gone(extent: Extent, gone: Moments) -> bool:
    """Whether every frame is."""
    first_at = min(extent.began_at + extent.doubt_s(0), extent.reached_at)
    return any(start <= first_at and extent.reached_at < stop for start, stop in gone)
