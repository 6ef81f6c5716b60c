"""What the faults in `run.json` destroyed, and so which live frames the archive may lack."""

import math
from collections import defaultdict
from collections.abc import Iterator

from audit.record import Frame, Json, Record

_OLD_DISK_S = 21
_UNKEPT_S = 1  # from a frame's emission until two keepers must have it
_BOOT_S = 5  # until a restarted node is expected to record
_BACK_S = 2  # after a fault, until a gateway reaches its keepers again


def until(fault: Json) -> float:
    return float(fault["until"] or math.inf)


def hits_gateway(fault: Json) -> bool:
    return bool(fault["target"] == "gateway" or max(fault.get("loss", 0), fault.get("shared_loss", 0)) >= 0.9)


def witnesses(record: Record, nodes: int, captured_at: float, asked_at: float) -> set[int]:
    """The nodes that recorded a moment, and were neither killed nor frozen from a little before it until asked."""
    stops = (fault for fault in record.faults if fault["do"] in ("kill", "pause"))
    struck = (fault for fault in stops if fault["at"] < asked_at and until(fault) > captured_at - _BOOT_S)
    return set(range(nodes)).difference(*(fault["nodes"] for fault in struck))


def excused(record: Record) -> dict[str, Frame]:
    """By name, the frames that some client got, that none heard called saved, and of which faults took every copy."""
    kept = {str(frame) for frame in record.archive.frames}
    kept |= {f"{saved['stream']}:{saved['seq']}" for reading in record.live for saved in reading.of("saved")}
    missing = {str(frame): frame for reading in record.live for frame in reading.frames if str(frame) not in kept}
    copies = defaultdict[str, list[Json]](list)
    for sync in record.syncs:
        copies[sync["digest"]].append(sync)
    unkept, replaced = list(_spells_without_keepers(record)), set(record.takeovers.values())

    def is_excused(frame: Frame) -> bool:
        syncs, at = copies[frame.digest], frame.emitted_at
        blows = [fault for fault in record.faults if hits_gateway(fault) and until(fault) + _BACK_S > at]
        return (
            any(fault["do"] == "kill" or frame.stream in replaced for fault in blows)
            and all(any(_takes(fault, sync) for fault in record.faults) for sync in syncs)
            and (len({sync["node"] for sync in syncs}) > 1 or any(a - _UNKEPT_S <= at <= b for a, b in unkept))
        )

    return {name: frame for name, frame in missing.items() if is_excused(frame)}


def _takes(fault: Json, sync: Json) -> bool:
    """A kill takes a moment to land, so a sync from within its span came before it."""
    if sync["node"] not in fault["nodes"] or until(fault) < sync["at"]:
        return False
    rolled_back = fault.get("disk") == "old" and fault["at"] - sync["at"] < _OLD_DISK_S
    return bool(fault["until"] is None or fault.get("disk") == "empty" or rolled_back)


def _spells_without_keepers(record: Record) -> Iterator[tuple[float, float]]:
    for fault in record.faults:
        at, struck = fault["at"], {*fault["nodes"]}
        out = {node for other in record.faults if other["at"] <= at < until(other) for node in other["nodes"]}
        keepers = {sync["node"] for sync in record.syncs if at - _BACK_S < sync["at"] <= at}
        if fault["target"] == "gateway" and fault["do"] in ("kill", "pause"):
            yield at, at + fault.get("landing_s", 0)
        elif fault["target"] in ("gateway", "radio") or (keepers & struck and len(keepers - out) < 2):
            yield at, at
