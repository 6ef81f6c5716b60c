"""Checks rooms' networks, clocks, processors and microphones for a minute, and says what to change.

The nodes play the load of a lively meeting, unless one is going on. Have somebody walk round and talk meanwhile, for
the sound check. No sound leaves a node and nothing is saved: each gives three levels for the whole minute, and in a
muted room none. It exits with 1 if it finds a fault. docs/reference/limits.md has the limits.

examples:
  micmesh doctor
  micmesh doctor aspen birch --url https://venue.example:8700
"""

import argparse
import asyncio
import json
import sys
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from textwrap import wrap
from typing import Any

from micmesh.client.live import Client
from micmesh.commands.connecting import add_client_arguments, client_from
from micmesh.common import InputError, printable
from micmesh.protocol.messages.checkup import LONGEST_CHECKUP_S, SHORTEST_CHECKUP_S, USUAL_CHECKUP_S

_ASK_EVERY_S = 1.0
_WIDTH = 110
_COLUMNS = "link", "power", "slowness", "lost up", "down", "delay up", "down", "wander", "quiet", "loud", "peak"
_UNITS = (
    "Delays are in ms, at 99%. Wander is in µs. Levels are in dB of full scale. A server's core has a slowness of 1."
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("rooms", nargs="*", metavar="ROOM", help="default: all at once, so that rooms on one channel load each other")
    add("--seconds", type=float, default=USUAL_CHECKUP_S, metavar="N", help="fewer find less (default: %(default)s)")
    add("--json", action="store_true", help="print every figure, as one JSON object a room")
    add_client_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    if not SHORTEST_CHECKUP_S <= arguments.seconds <= LONGEST_CHECKUP_S:
        raise InputError(f"--seconds must be from {SHORTEST_CHECKUP_S} to {LONGEST_CHECKUP_S}")
    results = asyncio.run(_check_all(client_from(arguments), arguments.rooms, arguments.seconds))
    tables = (_table(it) for it in results if "error" not in it)
    for line in map(json.dumps, results) if arguments.json else chain(*tables, *map(_verdict, results)):
        print(*map(printable, line.split(" ")))
    return int(any("error" in it or _count_faults(it) for it in results))


async def _check_all(client: Client, wanted: Sequence[str], seconds: float) -> list[dict[str, Any]]:
    rooms = await client.rooms()
    if unknown := [it for it in wanted if it not in rooms]:
        raise InputError(f"there is no room {unknown[0]!r}; the rooms are {', '.join(rooms)}")
    rooms = list(dict.fromkeys(wanted or rooms))
    print(f"Checking {', '.join(rooms)} for {seconds:g} s. Walk round and talk.", file=sys.stderr)
    return await asyncio.gather(*(_check(client, room, seconds) for room in rooms))


async def _check(client: Client, room: str, seconds: float) -> dict[str, Any]:
    """One room that cannot be checked does not stop the others."""
    try:
        result = await client.request("POST", "rooms", room, "checkup", body={"seconds": seconds})
        while not result["complete"]:
            await asyncio.sleep(_ASK_EVERY_S)
            begun, result = result["id"], await client.request("GET", "rooms", room, "checkup")
            if result["complete"] and result["id"] != begun:
                raise InputError("another gateway has taken over; check again")
    except InputError as error:
        return {"room": room, "error": str(error)}
    return result


def _count_faults(result: Mapping[str, Any]) -> int:
    return sum(it["is_fault"] for it in result["findings"])


def _table(result: Mapping[str, Any]) -> Iterator[str]:
    rows = [(result["room"], *_COLUMNS), *map(_row, result["figures"]["nodes"])]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for name, *cells in rows:
        yield "  ".join([name.ljust(widths[0]), *map(str.rjust, cells, widths[1:])])
    yield from (_UNITS, "")


def _verdict(result: Mapping[str, Any]) -> Iterator[str]:
    if "error" in result:
        yield from (f"{result['room']} could not be checked: {result['error']}", "")
        return
    faults, load = _count_faults(result), "its meeting" if result["figures"]["was_listening"] else "a lively meeting"
    verdict = f"has {faults} fault{'s' * (faults > 1)}" if faults else "is in good order"
    yield f"{result['room']} {verdict}, under the load of {load}."
    for it in result["findings"]:
        label = "FAULT  " if it["is_fault"] else "Note   "
        yield from wrap(
            f"{it['found']} {it['remedy']}", _WIDTH, initial_indent=label, subsequent_indent=" " * len(label)
        )
    yield ""


def _row(node: Mapping[str, Any]) -> tuple[str, ...]:
    link = {True: "Wi-Fi", False: "cable"}.get(node["on_wifi"])
    power = {True: "battery", False: "mains"}.get(node["on_battery"])
    lost = (f"{node[f'lost_{way}'] / sent:.1%}" if (sent := node[f"sent_{way}"]) else None for way in ("up", "down"))
    figures = map(node.get, ("delay_up_p99_ms", "delay_down_p99_ms", "wander_us", "quiet_db", "loud_db", "peak_db"))
    return tuple(
        "-" if it is None else str(it) for it in (node["name"], link, power, node["slowness"], *lost, *figures)
    )
