"""A day's figures by kind of event, and two days compared room by room."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from statistics import mean, median, stdev
from typing import NamedTuple, TypeAlias

from micmesh.common import InputError
from micmesh.lab.day.draw import KINDS
from micmesh.lab.day.results import RoomResult

Rows: TypeAlias = list[list[str]]  # the first holds the headings


class Column(NamedTuple):
    heading: str
    key: str
    over_rooms: Callable[[list[float]], float]
    form: str


COLUMNS = (
    Column("gain dB", "gain_db", median, ".1f"),
    Column("least", "gain_db", min, ".1f"),
    Column("worst talker", "worst_gain_db", median, ".1f"),
    Column("wer", "wer", median, ".1%"),
    Column("best mic", "wer_best_mic", median, ".1%"),
    Column("ratio", "wer_ratio", median, ".2f"),
    Column("captions", "caption_wer", median, ".1%"),
    Column("first 5 s", "wer_first_5s", median, ".1%"),
    Column("misses", "snr_violations", sum, ".0f"),
    Column("of frames", "snr_checked", sum, ".0f"),
    Column("one mic", "single_mic_share", median, ".0%"),
    Column("found", "talkers_found_share", mean, ".1%"),
    Column("ghosts", "ghost_streams", mean, ".2f"),
    Column("changes", "stream_changes", mean, ".2f"),
    Column("mixed", "mixed_streams", mean, ".2f"),
    Column("loudly", "loudly_mixed_streams", mean, ".2f"),
    Column("first word s", "first_word_s", median, ".1f"),
    Column("p99 ms", "delay_p99_ms", median, ".0f"),
    Column("kbps", "kbps_mean", median, ".0f"),
)
LEGEND = (
    "Ratio is word errors over the best microphone's. All are medians over rooms, except: least is the worst room's "
    "gain; misses (of the 1 dB promise) and frames are totals; found, ghosts, changes (of stream) and mixed (streams, "
    "at any level or loudly) are means."
)
_COMPARED = tuple(column for column in COLUMNS if column.heading not in ("least", "best mic", "of frames"))


def by_kind(results: Sequence[RoomResult], columns: Sequence[Column] = COLUMNS) -> Rows:
    shown = [column for column in columns if _known(results, column.key)]
    rows = [["kind", "rooms", *(column.heading for column in shown)]]
    for kind, rooms in _kinds(results).items():
        values = ((column, _known(rooms, column.key)) for column in shown)
        rows.append([kind, str(len(rooms)), *(format(c.over_rooms(v), c.form) if v else "-" for c, v in values)])
    return rows


def identities(results: Sequence[RoomResult]) -> str:
    """In how many rooms each kind of mistake about who is who was made."""

    def rooms_with(*keys: str) -> int:
        return sum(any(result.figures.get(key) for key in keys) for result in results)

    split = "ghost_streams", "stream_changes"
    return (
        f"Rooms with a ghost or a changed stream: {rooms_with(*split)}; "
        f"with those or a mixed one: {rooms_with(*split, 'mixed_streams')} "
        f"({rooms_with(*split, 'loudly_mixed_streams')} if only loud mixing counts); "
        f"with every talker found: {_known(results, 'talkers_found_share').count(1)}."
    )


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


def changes_by_kind(results: Sequence[RoomResult], others: Sequence[RoomResult]) -> Rows:
    """The mean, over rooms, of each figure less the other day's in the same room, with its standard error."""
    shown = [column for column in _COMPARED if _differences(pairs(results, others), column.key)]
    rows = [["kind", "rooms", "more gain", *(column.heading for column in shown)]]
    for kind, rooms in _kinds([result for result, _ in pairs(results, others)]).items():
        shared = pairs(rooms, others)
        better = sum(change > 0 for change in _differences(shared, "gain_db"))
        changes = (_mean_and_error(_differences(shared, column.key), column.form) for column in shown)
        rows.append([kind, str(len(shared)), str(better), *changes])
    return rows


def changes_by_room(results: Sequence[RoomResult], others: Sequence[RoomResult]) -> Rows:
    """From the room that lost most gain to the one that won most."""
    shared = sorted(pairs(results, others), key=lambda pair: _differences([pair], "gain_db"))
    keys = ("gain_db", "wer", "snr_violations", "ghost_streams", "stream_changes")
    shown = [column for column in _COMPARED if column.key in keys and _differences(shared, column.key)]
    rows = [["room", *(column.heading for column in shown)]]
    for result, other in shared:
        rows.append([result.name, *(f"{cell(other, column)} > {cell(result, column)}" for column in shown)])
    return rows


def cell(result: RoomResult, column: Column) -> str:
    value = _figure(result, column.key)
    return "-" if value is None else str(value) if isinstance(value, int) else format(value, column.form)


def as_text(rows: Rows) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = ([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])] for row in rows)
    return "\n".join("  ".join(line) for line in lines)


def _kinds(results: Sequence[RoomResult]) -> dict[str, list[RoomResult]]:
    groups = {kind: [result for result in results if result.kind == kind] for kind in KINDS} | {"all": list(results)}
    return {kind: rooms for kind, rooms in groups.items() if rooms}


def _figure(result: RoomResult, key: str) -> float | None:
    figures = result.figures
    if key == "wer_ratio":
        return figures["wer"] / figures["wer_best_mic"] if figures.get("wer_best_mic") else None
    return figures.get(key)


def _known(results: Iterable[RoomResult], key: str) -> list[float]:
    return [value for result in results if (value := _figure(result, key)) is not None]


def _differences(shared: Iterable[tuple[RoomResult, RoomResult]], key: str) -> list[float]:
    return [both[0] - both[1] for pair in shared if len(both := _known(pair, key)) == 2]


def _mean_and_error(changes: list[float], form: str) -> str:
    if not changes:
        return "-"
    error = f"±{stdev(changes) / math.sqrt(len(changes)):{form}}" if len(changes) > 1 else ""
    return f"{mean(changes):+{form}}{error}"
