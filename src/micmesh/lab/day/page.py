"""day.html: the table by kind, then the worst rooms with their worst moments to hear. It needs no other file."""

import math
from collections.abc import Sequence
from html import escape
from pathlib import Path

from micmesh.lab.check.markup import head, inline, player, table
from micmesh.lab.check.summary import shown
from micmesh.lab.day import tables
from micmesh.lab.day.results import RoomResult, exhibit_path

_LEAST_GAIN, _MOST_BROKEN = 8, 4  # rooms that are shown in full, besides the worst of each kind


def day_page(day: Path, results: Sequence[RoomResult], others: Sequence[RoomResult] | None) -> str:
    by_gain = sorted(results, key=lambda result: -math.inf if (gain := result.figures["gain_db"]) is None else gain)
    worst = _worst(by_gain)
    seeds = f"seeds {min(result.seed for result in results)} to {max(result.seed for result in results)}"
    parts = [
        head(escape(day.resolve().name)),
        f"<h1>A day of {len(results)} rooms</h1>",
        f'<p class="soft">{escape(str(results[0].conditions))}; {seeds}; on virtual time</p>',
        f"<h2>By kind of event</h2>{_titled(tables.all_by_kind(results))}",
        f"<p>{tables.room_counts(results)}</p>",
        *(f'<p class="bad">{escape(line)}</p>' for line in tables.troubles(results)),
    ]
    if others:
        parts += [
            f'<h2>Less the other day</h2><p class="soft">That was {escape(str(others[0].conditions))}. ',
            "Each is the mean change in a room, with its standard error.</p>",
            _titled(tables.changes_by_kind(results, others)),
            f"<details><summary>Room by room</summary>{_wide(tables.changes_by_room(results, others))}</details>",
        ]
    parts += ["<h2>The worst rooms</h2>", *(_room(day, result, result is worst[0]) for result in worst)]
    return "\n".join([*parts, "<h2>Every room, least gain first</h2>", _every_room(by_gain, worst), "</html>\n"])


def _broken(result: RoomResult) -> int:
    return int(sum(result.figures["broken"].values()) + result.figures["crashes"])


def _worst(by_gain: list[RoomResult]) -> list[RoomResult]:
    most_broken = sorted(filter(_broken, by_gain), key=_broken, reverse=True)[:_MOST_BROKEN]
    of_each_kind = {result.kind: result for result in reversed(by_gain)}.values()
    names = {result.name for result in (*by_gain[:_LEAST_GAIN], *most_broken, *of_each_kind)}
    return [result for result in by_gain if result.name in names]


def _wide(rows: tables.Rows) -> str:
    return f'<div class="wide">{table(([escape(cell) for cell in row] for row in rows[1:]), rows[0])}</div>'


def _titled(several: dict[str, tables.Rows]) -> str:
    return "".join(f'<p class="soft">{escape(title)}</p>{_wide(rows)}' for title, rows in several.items())


def _every_room(results: list[RoomResult], worst: list[RoomResult]) -> str:
    columns, rows = tables.BRIEF, []
    for result in results:
        name = escape(result.name)
        link = f'<a href="#{name}">{name}</a>' if result in worst else name
        rows.append([link, *(tables.cell([result], column) for column in columns)])
    return f'<div class="wide">{table(rows, ["room", *(column.heading for column in columns)])}</div>'


def _room(day: Path, result: RoomResult, is_open: bool) -> str:
    def exhibit(name: str) -> bytes | None:
        path = exhibit_path(day, result.name, name)
        return path.read_bytes() if path.is_file() else None

    figures, name = result.figures, escape(result.name)
    brief = [f"gain {shown('gain_db', figures['gain_db'])} dB"]
    brief += [] if figures["wer"] is None else [f"word errors {shown('wer', figures['wer'])}"]
    brief += [f'<span class="bad">{count:,} {escape(breach)}</span>' for breach, count in figures["broken"].items()]
    rows = []
    for talker in sorted(figures["talkers"], key=lambda talker: (talker.get("worst_moment") or {}).get("gain_db", 0)):
        if mic := exhibit(f"worst-{talker['talker']}-mic.mp3"):
            moment = talker["worst_moment"]
            when = f"{moment['at_s']:.0f} to {moment['at_s'] + moment['for_s']:.0f} s"
            gains = (shown("gain_db", each["gain_db"]) for each in (moment, talker))
            stream = exhibit(f"worst-{talker['talker']}-stream.mp3")
            rows.append([f"talker {talker['talker']}, {when}", *gains, player(mic), player(stream)])
    moments = table(rows, ("worst moments", "gain then, dB", "in the whole run", "best microphone", "the stream"))
    picture = exhibit("timeline.webp")
    timeline = f'<img alt="Frames, delay and air over time" src="{inline("image/webp", picture)}">' if picture else ""
    return (
        f"<details{' open' * is_open}><summary><b>{name}</b> {' &middot; '.join(brief)}</summary>"
        f'<div class="wide" id="{name}">{moments}</div>{timeline}'
        f'<p class="soft">Its scenario, for <code>micmesh run --virtual</code>:</p><pre>{escape(result.scenario)}</pre>'
        "</details>"
    )
