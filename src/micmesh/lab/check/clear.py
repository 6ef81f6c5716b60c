"""The clear signal as its own client recorded it, where a run asked for one. No promise is held against it."""

from collections import Counter
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from micmesh.lab.check.history import Stream
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import Mask
from micmesh.lab.check.sound import DEADLINE_S, Sound

CLEAR_LOG = "clear.jsonl"


class _Event(msgspec.Struct):
    type: str
    room: str
    received_at: float
    stream: str = ""
    seq: int = -1
    stand_in: bool = False


class _Receipt(NamedTuple):
    at_s: float
    stand_in: bool


_NEVER = _Receipt(np.inf, stand_in=False)


def has_clear(run: Run) -> bool:
    return any(run.lines(CLEAR_LOG))


def clear_stream(run: Run, room: str, stream: Stream) -> Stream:
    """The same frames, with the clear signal's audio."""
    return replace(stream, path=run.folder / "clear" / room / stream.path.name)


def clear_counts(run: Run, room: str, spoken: list[tuple[Sound, Mask]]) -> Counter[str]:
    """Over the frames that each mask marks. A clear frame has its own frame's true time, and one never sent is late."""
    counts = Counter[str]()
    events = (event for event in run.log(CLEAR_LOG, _Event, room) if event.type == "clear")
    receipts = {(it.stream, it.seq): _Receipt(it.received_at - run.started_at, it.stand_in) for it in events}
    for sound, marked in spoken if has_clear(run) else ():
        for seq, start_s in zip(sound.stream.frames["seq"][marked], sound.timing.starts_s[marked], strict=True):
            receipt = receipts.get((sound.stream.id, int(seq)), _NEVER)
            is_late = bool(receipt.at_s - start_s > DEADLINE_S)
            counts.update(clear_frames=1, clear_late=int(is_late), clear_stand_ins=int(receipt.stand_in))
    return counts
