"""A day's figures by kind of event, and two days compared room by room."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from statistics import mean, median, stdev
from typing import NamedTuple, TypeAlias

from micmesh.common import InputError
from micmesh.lab.day.draw import KINDS
from micmesh.lab.day.results import MESH, RoomResult

Rows: TypeAlias = list[list[str]]  # the first holds the headings


class Column(NamedTuple):
    heading: str
    key: str
    over_rooms: Callable[[list[float]], float]
    form: str
    per: str | None = None  # the key of a figure that divides this one, once both have been taken over the rooms


_GAIN = Column("gain dB", "gain_db", median, ".1f")
_WER = Column("wer", "wer", median, ".1%")
_MISSES = Column("misses", "snr_violations", sum, ".0f")
_DER = Column("der", "der", mean, ".1%")
_GHOSTS = Column("ghosts", "ghost_streams", mean, ".2f")
BRIEF = (_GAIN, _WER, _MISSES, _DER, _GHOSTS)
TABLES = {
    "Sound: medians over rooms, but least is the worst room's gain": (
        _GAIN,
        Column("least", "gain_db", min, ".1f"),
        Column("worst talker", "worst_gain_db", median, ".1f"),
        Column("main talker", "main_talker_gain_db", median, ".1f"),
        Column("solo", "solo_gain_db", median, ".1f"),
        Column("overlap", "overlap_gain_db", median, ".1f"),
        Column("leak dB", "leak_db", median, ".0f"),
        Column("one mic", "single_mic_share", median, ".0%"),
        Column("switches a min", "switches_per_min", median, ".0f"),
        Column("p99 ms", "delay_p99_ms", median, ".0f"),
        Column("kbps", "kbps_mean", median, ".0f"),
        Column("peak", "kbps_peak", median, ".0f"),
    ),
    "Word errors: medians over rooms; a ratio is the median before it over its recogniser's on the best mic": (
        Column("best mic", "wer_best_mic", median, ".1%"),
        _WER,
        Column("ratio", "wer", median, ".2f", "wer_best_mic"),
        Column("gated", "gated_wer", median, ".1%"),
        Column("ratio", "gated_wer", median, ".2f", "wer_best_mic"),
        Column("captions", "caption_wer", median, ".1%"),
        Column("ratio", "caption_wer", median, ".2f", "caption_wer_best_mic"),
        Column("by talker", "talker_wer", median, ".1%"),
        Column("clear", "clear_wer", median, ".1%"),
        Column("first 5 s", "wer_first_5s", median, ".1%"),
    ),
    "Misses of the 1 dB promise, and their causes: totals over rooms; shares of frames are means": (
        _MISSES,
        Column("of frames", "snr_checked", sum, ".0f"),
        Column("1 in", "snr_checked", sum, ".0f", "snr_violations"),
        Column("identity", "snr_violations_identity", sum, ".0f"),
        Column("silenced", "snr_violations_silenced", sum, ".0f"),
        Column("filter", "snr_violations_filter", sum, ".0f"),
        Column("of filtered", "snr_checked_filtered", sum, ".0f"),
        Column("1 in", "snr_checked_filtered", sum, ".0f", "snr_violations_filter"),
        Column("degraded", "degraded_share", mean, ".2%"),
        Column("late", "late_share", mean, ".2%"),
        Column("clear late", "clear_late_share", mean, ".2%"),
    ),
    "Identity: means over rooms, but wrong links (by same_talker) are totals, and the first word is a median": (
        _DER,
        Column("wrong talker", "wrong_talker_share", mean, ".2%"),
        Column("intrusion s", "intrusion_s", mean, ".1f"),
        Column("found", "talkers_found_share", mean, ".1%"),
        _GHOSTS,
        Column("changes", "stream_changes", mean, ".2f"),
        Column("unlinked", "unlinked_stream_changes", mean, ".2f"),
        Column("wrong links", "wrong_same_talker", sum, ".0f"),
        Column("amplified in one", "amplified_in_one_stream_share", mean, ".0%"),
        Column("first word s", "first_word_s", median, ".1f"),
    ),
}


def by_kind(results: Sequence[RoomResult], columns: Sequence[Column]) -> Rows:
    shown = [column for column in columns if _known(results, column.key)]
    rows = [["kind", "rooms", *(column.heading for column in shown)]]
    return rows + [[kind, str(len(rooms)), *(cell(rooms, c) for c in shown)] for kind, rooms in _kinds(results).items()]


def all_by_kind(results: Sequence[RoomResult]) -> dict[str, Rows]:
    """By title, those of `TABLES` for which the day has figures."""
    return _with_figures({title: by_kind(results, columns) for title, columns in TABLES.items()})


def by_method(methods: Mapping[str, Sequence[RoomResult]]) -> dict[str, Rows]:
    """By title: the mesh and its peers side by side, in the rooms that all of them ran."""
    shared = set.intersection(*({result.name for result in results} for results in methods.values()))
    rooms = {method: [result for result in results if result.name in shared] for method, results in methods.items()}
    mesh = rooms.pop(MESH, [])

    def table(column: Column, better: int, of_mesh: dict[str, str]) -> Rows:
        """`better` is the sign of a change for the better, and `of_mesh` has the key of each of the mesh's rows."""
        of_mesh = {name: key for name, key in of_mesh.items() if _known(mesh, key)}
        entries = [(name, mesh, key) for name, key in of_mesh.items()]
        entries += [(name, results, column.key) for name, results in rooms.items() if _known(results, column.key)]
        rows = [["method", *(_kinds(entries[0][1]) if entries else ()), *(f"beats {name}" for name in of_mesh)]]
        for name, results, key in entries:
            medians = (cell(some, column._replace(key=key)) for some in _kinds(results).values())
            wins = ("" if results is mesh else str(_wins(results, key, mesh, its, better)) for its in of_mesh.values())
            rows.append([name, *medians, *wins])
        return rows

    words = {"the streams": "wer", "gated": "gated_wer", "captions": "caption_wer"}
    legend = f"medians of {len(shared)} rooms, and the rooms in which a peer beats the mesh"
    return _with_figures(
        {
            f"Gain, dB: {legend}": table(_GAIN, 1, {"the mesh": "gain_db"}),
            f"Word errors, with the peers muted outside the true turns: {legend}": table(_WER, -1, words),
        }
    )


def _wins(results: Sequence[RoomResult], key: str, others: Sequence[RoomResult], other_key: str, better: int) -> int:
    values = ((result.figures[key], other.figures[other_key]) for result, other in pairs(results, others))
    return sum(None not in both and better * (both[0] - both[1]) > 0 for both in values)


def room_counts(results: Sequence[RoomResult]) -> str:
    """In how many rooms each kind of mistake was made."""
    split = sum(bool(it.figures.get("ghost_streams") or it.figures.get("unlinked_stream_changes")) for it in results)
    counts = [
        f"Rooms below 0 dB: {sum(gain_db < 0 for gain_db in _known(results, 'gain_db'))}",
        f"with a ghost or an unlinked change of stream: {split}",
        f"with every talker found: {_known(results, 'talkers_found_share').count(1)}",
    ]
    if presenters := [result.figures["talkers"][0] for result in _amplified(results, "presenter")]:
        whole = sum(len({*talker["streams"], *talker.get("doubles", ())}) == 1 for talker in presenters)
        counts.append(f"with one stream for a presenter on loudspeakers: {whole} of {len(presenters)}")
    return "; ".join(counts) + "."


def troubles(results: Sequence[RoomResult]) -> list[str]:
    """A line for each promise that was broken, and one for crashes."""
    counts, rooms = Counter[str](), Counter[str]()
    for result in results:
        found = +Counter(result.figures["broken"] | {"crashes": result.figures["crashes"]})
        counts += found
        rooms.update(found.keys())
    return [f"{name}: {count} in {rooms[name]} of {len(results)} rooms" for name, count in counts.most_common()]


def pairs(results: Sequence[RoomResult], others: Sequence[RoomResult]) -> list[tuple[RoomResult, RoomResult]]:
    """The rooms that both days ran."""
    by_name = {other.name: other for other in others}
    if not (shared := [(result, by_name[result.name]) for result in results if result.name in by_name]):
        raise InputError("the two days share no room; run both from the same --first-seed")
    return shared


def changes_by_kind(results: Sequence[RoomResult], others: Sequence[RoomResult]) -> dict[str, Rows]:
    """By subject: the mean, over rooms, of each figure less the other day's in that room, with its standard error."""
    both, tables = pairs(results, others), {}
    for title, columns in TABLES.items():
        shown = [c for c in columns if c.over_rooms is not min and c.per is None and _differences(both, c.key)]
        rows = tables[title.partition(":")[0]] = [["kind", "rooms", *(column.heading for column in shown)]]
        for kind, rooms in _kinds([result for result, _ in both]).items():
            changes = (_mean_and_error(_differences(pairs(rooms, others), c.key), c.form) for c in shown)
            rows.append([kind, str(len(rooms)), *changes])
    return _with_figures(tables)


def changes_by_room(results: Sequence[RoomResult], others: Sequence[RoomResult]) -> Rows:
    """From the room that lost most gain to the one that won most."""
    shared = sorted(pairs(results, others), key=lambda pair: _differences([pair], "gain_db"))
    shown = [column for column in BRIEF if _differences(shared, column.key)]
    rows = [["room", *(column.heading for column in shown)]]
    for result, other in shared:
        rows.append([result.name, *(f"{cell([other], column)} > {cell([result], column)}" for column in shown)])
    return rows


def cell(rooms: Sequence[RoomResult], column: Column) -> str:
    if not (values := _known(rooms, column.key)):
        return "-"
    divisor = 1 if column.per is None else column.over_rooms(_known(rooms, column.per) or [0])
    return format(column.over_rooms(values) / divisor, column.form) if divisor else "-"


def as_text(rows: Rows) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = ([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])] for row in rows)
    return "\n".join("  ".join(line) for line in lines)


def _with_figures(tables: dict[str, Rows]) -> dict[str, Rows]:
    return {title: rows for title, rows in tables.items() if len(rows[0]) > 2}


def _kinds(results: Sequence[RoomResult]) -> dict[str, list[RoomResult]]:
    """Each kind of event, then all rooms, then those of them that have loudspeakers."""
    groups = {kind: [result for result in results if result.kind == kind] for kind in KINDS} | {"all": list(results)}
    groups |= {f"pa {pa}": _amplified(results, pa) for pa in ("presenter", "roving")}
    return {kind: rooms for kind, rooms in groups.items() if rooms}


def _amplified(results: Iterable[RoomResult], pa: str) -> list[RoomResult]:
    return [result for result in results if f'pa = "{pa}"' in result.scenario.splitlines()]


def _known(results: Iterable[RoomResult], key: str) -> list[float]:
    return [value for result in results if (value := result.figures.get(key)) is not None]


def _differences(shared: Iterable[tuple[RoomResult, RoomResult]], key: str) -> list[float]:
    return [both[0] - both[1] for pair in shared if len(both := _known(pair, key)) == 2]


def _mean_and_error(changes: list[float], form: str) -> str:
    if not changes:
        return "-"
    form = ".1f" if form == ".0f" else form
    error = f"±{stdev(changes) / math.sqrt(len(changes)):{form}}" if len(changes) > 1 else ""
    return f"{mean(changes):+{form}}{error}"
