"""Where a talker goes on in a new stream, by a takeover or a plain link, nothing is missing and little is repeated."""

import math
from collections.abc import Iterator
from itertools import combinations, pairwise

import numpy as np

from audit.doubts import FRAME_DUE_S
from audit.record import Breach, Json
from audit.strict.events import FRAME_S, SEAM_S, by_stream, ends_at, families, name, of, track_of
from audit.strict.evidence import Evidence

_REPEAT_S = 1
_SPOKEN_S = 0.25  # a plain link's hole may hold this much speech


def check_joins(room: Evidence) -> Iterator[Breach]:
    kin = families(pair for pair in room.links if pair in room.takeovers or len({*map(track_of, pair)}) == 1)
    for reader, events in (("steady", room.steady), ("archive", room.archive)):
        streams = by_stream(of(events, "frame"))
        for family in set(kin.values()):
            talker = room.voices.talker(*family) if room.voices else None
            frames = (frame for stream in sorted(family) for frame in streams.get(stream, ()))
            for before, after in pairwise(sorted(frames, key=lambda it: it["captured_at"])):
                is_hole = after["captured_at"] - ends_at(before) > SEAM_S and before["stream"] != after["stream"]
                if is_hole and not room.minutes.may_erase(before) and not room.minutes.may_erase(after):
                    yield from _check_hole(room, reader, streams, talker, before, after)
            for pair in combinations(sorted(family & streams.keys()), 2):
                one, other = (np.array([it["captured_at"] for it in streams[s] if not it.get("lost")]) for s in pair)
                if (shared_s := (FRAME_S - abs(one[:, None] - other)).clip(0).sum()) > _REPEAT_S:
                    kind = "takeover_repeat" if pair[1] in room.chain.get(pair[0], ()) else "plain_repeat"
                    yield Breach(
                        kind, f"{reader}: {pair} share {shared_s:.2f} s from {room.when(max(one[0], other[0]))}"
                    )


def _check_hole(
    room: Evidence, reader: str, streams: dict[str, list[Json]], talker: int | None, before: Json, after: Json
) -> Iterator[Breach]:
    start, stop = ends_at(before), after["captured_at"]
    moments = [at for at in np.arange(start, stop - SEAM_S, FRAME_S) if not room.minutes.may_lack(at, at + FRAME_S)]
    if reader != "archive":
        withheld_at = _withheld_at(room, room.family[after["stream"]])
        moments = [at for at in moments if abs(withheld_at - at).min() > SEAM_S]
    had = [at for at in moments if room.faults.witnesses(at, was_live=reader == "archive" and room.was_live(at))]
    said = f"{reader} lacks {stop - start:.2f} s from {room.when(start)}, between {name(before)} and {name(after)}"
    said += f"; living nodes had {len(had) * FRAME_S:.2f} s of it ({room.faults.around(start, stop)})"
    if after["stream"] in room.chain.get(before["stream"], ()):
        if had or (moments and reader == "steady" and not room.minutes.mutes):
            yield Breach("takeover_gap", said)
    elif talker is not None and (voices := room.voices):
        linked = (frame for stream in room.family[after["stream"]] for frame in streams.get(stream, ()))
        filled_at = np.array([it["captured_at"] for it in linked if voices.carries(talker, it)] or [math.inf])
        unfilled = (before | {"captured_at": at} for at in had if abs(filled_at - at).min() > SEAM_S)
        if (spoken_s := FRAME_S * sum(voices.is_speaking(talker, it) for it in unfilled)) > _SPOKEN_S:
            yield Breach("plain_gap", f"{said}, and the talker spoke for {spoken_s:.2f} s")


def _withheld_at(room: Evidence, streams: frozenset[str]) -> np.ndarray:
    """Returns when the archive's frames of those streams begin, of those that a doubt may have kept from a client."""
    theirs = (frame for frame in room.archive if frame["stream"] in streams)
    return np.array(
        [frame["captured_at"] for frame in theirs if room.minutes.is_in_doubt(frame, FRAME_DUE_S)] or [math.inf]
    )
