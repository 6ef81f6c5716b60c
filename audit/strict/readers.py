"""Each kind of client gets each stream in order, and misses nothing."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.doubts import FRAME_DUE_S, SAVED_DUE_S
from audit.record import Breach, Json
from audit.strict.events import SEAM_S, by_stream, ends_at, follows, key, name, of
from audit.strict.evidence import Evidence

_CLEAR_SHARES = "epoch", "nodes", "reference", "degraded", "samples", "captured_at"


def check_order(room: Evidence) -> Iterator[Breach]:
    for reader, events in room.readers.items():
        due, ended, connected_at = dict[str, int](), set[str](), room.started_at
        unlinked = {later for later, _ in room.takeovers}
        for event in events:
            match event["type"], event.get("stream", ""):
                case "connected", _:
                    connected_at = event["received_at"]
                case "same_talker", stream if event.get("takeover"):
                    unlinked.discard(stream)
                case "end", stream:
                    ended.add(stream)
                case "gap", stream:
                    yield from _check_gap(room, reader, event, due.get(stream, 0), connected_at)
                    due[stream] = max(due.get(stream, 0), event["last"] + 1)
                case "frame", stream:
                    if stream in unlinked:
                        yield Breach("link_after_frame", f"{reader} got {name(event)} before its takeover")
                    unlinked.discard(stream)
                    seq = "no more" if stream in ended else due.get(stream, event["seq"] * (reader == "latecomer"))
                    if event["seq"] != seq:
                        yield Breach("seq_order", f"{reader} got {name(event)} where {seq} was due")
                    due[stream] = event["seq"] + 1


def _check_gap(room: Evidence, reader: str, gap: Json, due: int, connected_at: float) -> Iterator[Breach]:
    stream, first, last = gap["stream"], gap["first"], gap["last"]
    said = f"{reader} got a gap ({gap['why']}) for {stream}:{first} to {last} at {room.when(gap['received_at'])}"
    inside = [room.live[stream, seq] for seq in range(first, last + 1) if (stream, seq) in room.live]
    if reader != "recorder" and inside and inside[-1]["captured_at"] > connected_at:
        yield Breach("gap_live", f"{said}, for sound from after it connected")
    if gap["why"] != "deleted" and last >= max(first, due) and room.readers[reader] is room.steady:
        yield Breach("gap_damaged", f"{said}, and never had all of those frames")


def check_resuming(room: Evidence) -> Iterator[Breach]:
    """A reader may lack the frames that a successor repeats."""
    repeated_from = {earlier: link.get("from_seq") for (_, earlier), link in room.takeovers.items()}
    served = (frame for frame in room.archive if not room.minutes.may_erase(frame))
    archived = [frame for frame in served if repeated_from.get(frame["stream"]) != 0]
    for reader, events in room.readers.items():
        if reader in ("latecomer", "recorder"):
            continue
        got, saved = ({key(it) for it in of(events, kind)} for kind in ("frame", "saved"))
        lacks = defaultdict(list)
        for frame in archived:
            due_within_s = SAVED_DUE_S if key(frame) in got else FRAME_DUE_S
            if room.minutes.is_in_doubt(frame, due_within_s if events is room.steady else math.inf):
                continue
            if key(frame) not in got and frame["seq"] < (repeated_from.get(frame["stream"]) or math.inf):
                lacks["frames", frame["stream"]].append(frame["seq"])
            elif key(frame) in got and key(frame) not in saved:
                lacks["`saved`", frame["stream"]].append(frame["seq"])
        for (what, stream), seqs in lacks.items():
            yield Breach("resume_lacks", f"{reader} never got {len(seqs)} {what} of {stream}, from {seqs[0]}")
        for kind, label in (("groups", "epoch"), ("end", "stream")):
            if missed := {it[label] for it in of(room.steady, kind)} - {it[label] for it in of(events, kind)}:
                yield Breach("resume_lacks", f"{reader} never got the `{kind}` of {sorted(missed)}")
        if unlinked := room.links.keys() - {(it["stream"], it["as"]) for it in of(events, "same_talker")}:
            yield Breach("resume_lacks", f"{reader} never got the links {sorted(unlinked)}")


def check_stitched(room: Evidence) -> Iterator[Breach]:
    for frames in by_stream(of(room.stitched, "frame")).values():
        for one, other in pairwise(frames):
            if abs(step_s := other["captured_at"] - ends_at(one)) > SEAM_S or not follows(one, other):
                yield Breach("stitched_order", f"Client.frames gave {name(other)} {step_s:+.2f} s after {name(one)}")
    yield from (Breach("stitched_order", f"Client.frames raised {it['error']}") for it in of(room.stitched, "raised"))


def check_clear(room: Evidence) -> Iterator[Breach]:
    due = defaultdict[str, int](int)
    for event in of(room.clear, "clear", "frame", "saved", "gap"):
        stream = event["stream"]
        if event["type"] == "gap":
            due[stream] = max(due[stream], event["last"] + 1)
            continue
        own = room.live.get(key(event), event)
        if (event["type"], event["seq"]) != ("clear", due[stream]) or any(event[it] != own[it] for it in _CLEAR_SHARES):
            yield Breach("clear_differs", f"a `{event['type']}` {name(event)} came where {due[stream]} was due")
        due[stream] = event["seq"] + 1
