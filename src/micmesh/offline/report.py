"""Says what became of each track of a folder: in lines for a person, and in `separation.json`."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any

import numpy as np

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.folder import Folder
from micmesh.offline.outcome import Outcome
from micmesh.offline.programme import Programme
from micmesh.offline.tracks import Track

_LEAST_SLIP = RATE_HZ // 1000
_MOST_SHOWN = 6


def lines(folder: Folder, programme: Programme | None) -> Iterator[str]:
    """There is no programme after a refusal."""
    for track in folder.tracks:
        facts = [_clock(track.length / RATE_HZ) + " long"] * bool(track.length)
        if track.left_out:
            facts.append(f"not used: {track.left_out}")
        elif programme:
            facts += _whereabouts(track, folder, programme)
        yield f"{track.name}: {'; '.join([*facts, *track.remarks])}"


def shortage(stretch: range, programme: Programme, file: str) -> str:
    most = programme.attendance[stretch.start // RATE_HZ : stretch.stop // RATE_HZ].max()
    when = f"from {_clock(stretch.start / RATE_HZ)} to {_clock(stretch.stop / RATE_HZ)}"
    return f"At most {most:.0f} microphone(s) recorded {when}: a talker's file may lack words there, which {file} has."


def summary(folder: Folder, programme: Programme) -> dict[str, Any]:
    return {
        "devices": [_device(track, folder, programme) for track in folder.tracks if not track.left_out],
        "left_out": [{"file": it.file, "track": it.name, "why": it.left_out} for it in folder.tracks if it.left_out],
    }


def troubles(outcome: Outcome) -> dict[str, Any]:
    """Returns what `separation.json` says of the microphones that were set aside."""
    set_aside = [
        {"track": outcome.name(microphone), "why": fault, "spans_s": in_seconds(spells)}
        for (microphone, fault), spells in outcome.set_aside.by_cause().items()
    ]
    return {"set_aside": set_aside, "under_two_microphones_s": in_seconds(outcome.blind_stretches)}


def in_seconds(stretches: Iterable[range]) -> list[list[float]]:
    return [[stretch.start / RATE_HZ, stretch.stop / RATE_HZ] for stretch in stretches]


def _whereabouts(track: Track, folder: Folder, programme: Programme) -> list[str]:
    spans = [f"{_clock(first_s)} to {_clock(stop_s)}" for first_s, stop_s in _spans_s(track, programme)]
    facts = ["at " + ", ".join(spans[:_MOST_SHOWN]) + ", ..." * (len(spans) > _MOST_SHOWN)]
    if slips := _slips(track, folder, programme):
        missing_s = sum(abs(it["missing_ms"]) for it in slips) / 1000
        facts.append(f"it paused or slipped {len(slips)} time(s), by {missing_s:.3f} s in all")
    placed = sum(folder.clips[row].piece.stop - folder.clips[row].piece.first for row in track.rows)
    if placed < track.length:
        facts.append(f"{_clock((track.length - placed) / RATE_HZ)} beside a pause matches nothing, and is not used")
    return facts


def _device(track: Track, folder: Folder, programme: Programme) -> dict[str, Any]:
    common, pieces = programme.alignment.common, {row: folder.clips[row].piece for row in track.rows}
    recorded = sum(piece.stop - piece.first for piece in pieces.values())
    lasted = sum(common(row, piece.stop) - common(row, piece.first) for row, piece in pieces.items())
    return {
        "file": track.file,
        "track": track.name,
        "length_s": round(track.length / RATE_HZ, 3),
        "started_s": round((round(common(track.rows[0], 0)) - programme.span.start) / RATE_HZ, 4),
        "spans_s": _spans_s(track, programme),
        "drift_ppm": round(1e6 * (recorded / lasted - 1), 2),
        "slips": _slips(track, folder, programme),
        "remarks": track.remarks,
    }


def _spans_s(track: Track, programme: Programme) -> list[list[float]]:
    edges: list[int] = []
    for span in (span for row in track.rows for span in programme.spans[row]):
        if edges and span.start - edges[-1] < _LEAST_SLIP:
            edges[-1] = span.stop
        else:
            edges += span.start, span.stop
    return [
        [round((edge - programme.span.start) / RATE_HZ, 3) for edge in it]
        for it in zip(edges[::2], edges[1::2], strict=True)
    ]


def _slips(track: Track, folder: Folder, programme: Programme) -> list[dict[str, float]]:
    alignment, slips = programme.alignment, list[tuple[float, float]]()
    for before, after in pairwise(track.rows):
        position = folder.clips[after].piece.first
        slips.append((position, alignment.common(after, position) - alignment.common(before, position)))
    for knots, positions in (alignment.courses[row] for row in track.rows if row in alignment.courses):
        slips += zip(positions.tolist(), np.diff(knots - positions).tolist(), strict=False)
    return [
        {"at_s": round(position / RATE_HZ), "missing_ms": round(1000 * missing / RATE_HZ, 1)}
        for position, missing in sorted(slips)
        if abs(missing) >= _LEAST_SLIP
    ]


def _clock(seconds: float) -> str:
    minutes, tenths = divmod(round(10 * seconds), 600)
    return (f"{minutes // 60}:{minutes % 60:02}" if minutes >= 60 else f"{minutes}") + f":{tenths / 10:04.1f}"
