"""Prints when a run's rooms finished each phase, how long a frame's stages took, and where and when it was late."""

import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from itertools import takewhile
from pathlib import Path

import msgspec
import numpy as np

from micmesh.protocol.timing import DEADLINE_S, SLOT_S

_MOST_BACKFILL_FRAMES = int(3.0 / SLOT_S)
_FAULT_LASTS_S = 8
_STRETCH_S = 5


class Event(msgspec.Struct):
    type: str
    room: str
    received_at: float
    stream: str = ""
    seq: int = 0
    captured_at: float = 0.0
    emitted_at: float = 0.0
    degraded: bool = False
    takeover: bool = False

    @property
    def delay_s(self) -> float:
        return self.received_at - self.captured_at

    @property
    def is_late(self) -> bool:
        return self.delay_s > DEADLINE_S


def read_events(folder: Path) -> list[Event]:
    return msgspec.json.Decoder(Event).decode_lines((folder / "events.jsonl").read_bytes())


def _backfill_frames(stream: list[Event]) -> int:
    """Returns how many degraded frames open a stream that were captured before it was first sent."""
    first_sent_at = stream[0].emitted_at
    opening = takewhile(lambda frame: frame.degraded and frame.captured_at < first_sent_at, stream)
    return min(len(list(opening)), _MOST_BACKFILL_FRAMES)


def live_frames(events: list[Event]) -> list[Event]:
    """Returns all frames but a new stream's backfill. As for the checker, a stream that takes over has none."""
    successors = {(event.room, event.stream) for event in events if event.takeover}
    streams = defaultdict[tuple[str, str], list[Event]](list)
    for event in events:
        if event.type == "frame":
            streams[event.room, event.stream].append(event)
    frames: list[Event] = []
    for name, stream in streams.items():
        first = 0 if name in successors else _backfill_frames(stream)
        frames += stream[first:]
    return frames


def late_share(frames: list[Event]) -> float:
    return float(np.mean([frame.is_late for frame in frames]))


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
        "**from capture to the client**": [frame.delay_s for frame in frames],
        f"from then to its `saved` ({len(saving_s) / len(frames):.2%} had one)": saving_s,
    }
    print(f"\n| Milliseconds of a frame, of {len(frames):,} | Median | 90% | 99% | Slowest |\n|---|--:|--:|--:|--:|")
    for title, times_s in stages_s.items():
        _print_row(title, 1000 * np.array(times_s), (50, 90, 99, 100), ",.0f")


def _print_rooms(frames: list[Event], faults_at: list[float]) -> None:
    rooms = defaultdict[str, list[Event]](list)
    for frame in frames:
        rooms[frame.room].append(frame)
    print("\n| Room | Frames | Degraded | Late | Of those, already at the gateway | Of those, just after any fault |")
    print("|---|" + "--:|" * 5)
    ranked = sorted(rooms.items(), key=lambda item: late_share(item[1]))
    for name, room in [*ranked, ("all", frames)]:
        late = [frame for frame in room if frame.is_late]
        sent_late = sum(frame.emitted_at - frame.captured_at > DEADLINE_S for frame in late)
        after_faults = sum(any(0 <= frame.captured_at - at < _FAULT_LASTS_S for at in faults_at) for frame in late)
        degraded = np.mean([frame.degraded for frame in room])
        print(f"| {name} | {len(room)} | {degraded:.1%} | {late_share(room):.2%} | {sent_late} | {after_faults} |")


def _print_stretches(frames: list[Event], started_at: float) -> None:
    stretches = defaultdict[int, list[Event]](list)
    for frame in frames:
        stretches[_STRETCH_S * int((frame.captured_at - started_at) // _STRETCH_S)].append(frame)
    print("\n| Captured from second | Frames | Degraded | Late | Median, ms |\n|--:|--:|--:|--:|--:|")
    for second, stretch in sorted(stretches.items()):
        degraded = np.mean([frame.degraded for frame in stretch])
        median_ms = 1000 * np.median([frame.delay_s for frame in stretch])
        print(f"| {second} | {len(stretch)} | {degraded:.1%} | {late_share(stretch):.2%} | {median_ms:.0f} |")


def main(folder: Path) -> None:
    manifest = json.loads((folder / "run.json").read_text())
    events = read_events(folder)
    frames = live_frames(events)
    _print_phases(events, manifest["started_at"], manifest["started_at"] + manifest["scenario"]["duration_s"])
    _print_stages(frames, events)
    _print_rooms(frames, [fault["at"] for fault in manifest["faults"]])
    _print_stretches(frames, manifest["started_at"])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
