"""Prints when a run's rooms finished each phase, how long a frame's stages took, and which rooms were late."""

import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np

from micmesh.protocol.timing import DEADLINE_S

_FETCHED_FRAMES = 40  # a stream's first frames are from before it was found
_FAULT_LASTS_S = 8


class Event(msgspec.Struct):
    type: str
    room: str
    received_at: float
    stream: str = ""
    seq: int = 0
    captured_at: float = 0.0
    emitted_at: float = 0.0
    degraded: bool = False


def _print_row(title: str, values: Iterable[float], percentiles: tuple[int, ...], style: str) -> None:
    figures = np.percentile(list(values) or [np.nan], percentiles)
    print(f"| {title} |", " | ".join(format(figure, style) for figure in figures), "|")


def _print_phases(events: list[Event], started_at: float, ended_at: float) -> None:
    rooms = defaultdict[str, list[Event]](list)
    for event in events:
        rooms[event.room].append(event)
    print("| Seconds until a room has | Half of the rooms | 90% | The last |\n|---|--:|--:|--:|")
    phases = (
        ("its first frame, from the start", "frame", 0, started_at),
        ("its first `saved`, from the start", "saved", 0, started_at),
        ("its last frame, from the end", "frame", -1, ended_at),
        ("its last `saved`, from the end", "saved", -1, ended_at),
    )
    for title, kind, place, since in phases:
        of_kind = ([event for event in room if event.type == kind] for room in rooms.values())
        _print_row(title, (room[place].received_at - since for room in of_kind if room), (50, 90, 100), ".1f")


def _print_stages(frames: list[Event], events: list[Event]) -> None:
    saved_at = {(event.room, event.stream, event.seq): event.received_at for event in events if event.type == "saved"}
    saving_s = [
        saved_at[place] - frame.received_at
        for frame in frames
        if (place := (frame.room, frame.stream, frame.seq)) in saved_at
    ]
    stages_s = {
        "from capture to the gateway's sending": [frame.emitted_at - frame.captured_at for frame in frames],
        "from there, through the proxy, to the client": [frame.received_at - frame.emitted_at for frame in frames],
        "**from capture to the client**": [frame.received_at - frame.captured_at for frame in frames],
        f"from then to its `saved` ({len(saving_s) / len(frames):.2%} had one)": saving_s,
    }
    print(f"\n| Milliseconds of a frame, of {len(frames):,} | Median | 90% | 99% | Slowest |\n|---|--:|--:|--:|--:|")
    for title, times_s in stages_s.items():
        _print_row(title, 1000 * np.array(times_s), (50, 90, 99, 100), ",.0f")


def _is_late(frame: Event) -> bool:
    return frame.received_at - frame.captured_at > DEADLINE_S


def _print_rooms(frames: list[Event], faults_at: list[float]) -> None:
    rooms = defaultdict[str, list[Event]](list)
    for frame in frames:
        rooms[frame.room].append(frame)
    print("\n| Room | Frames | Degraded | Late | Of those, already at the gateway | Of those, just after any fault |")
    print("|---|" + "--:|" * 5)
    ranked = sorted(rooms.items(), key=lambda item: np.mean([_is_late(frame) for frame in item[1]]))
    for name, room in [*ranked, ("all", frames)]:
        late = [frame for frame in room if _is_late(frame)]
        sent_late = sum(frame.emitted_at - frame.captured_at > DEADLINE_S for frame in late)
        after_faults = sum(any(0 <= frame.captured_at - at < _FAULT_LASTS_S for at in faults_at) for frame in late)
        degraded = np.mean([frame.degraded for frame in room])
        print(f"| {name} | {len(room)} | {degraded:.1%} | {len(late) / len(room):.2%} | {sent_late} | {after_faults} |")


def main(folder: Path) -> None:
    manifest = json.loads((folder / "run.json").read_text())
    events = msgspec.json.Decoder(Event).decode_lines((folder / "events.jsonl").read_bytes())
    frames = [event for event in events if event.type == "frame" and event.seq >= _FETCHED_FRAMES]
    _print_phases(events, manifest["started_at"], manifest["started_at"] + manifest["scenario"]["duration_s"])
    _print_stages(frames, events)
    _print_rooms(frames, [fault["at"] for fault in manifest["faults"]])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
