"""Renders new rooms, runs micmesh on them through new faults, listens, and holds the record against the promises."""

import argparse
import json
import secrets
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, replace
from itertools import repeat
from pathlib import Path
from statistics import mean

from threadpoolctl import threadpool_limits

from audit import aimed, system
from audit.record import Record
from audit.rooms import Room, draw_room, render
from audit.schedule import Table, draw_faults, has_standby, write_scenario
from audit.truth import Truth
from audit.verdict import Verdict, judge


def main() -> int:
    options = _parse_arguments()
    out: Path = (options.out or Path(f"runs/audit-{options.seed}")).resolve()
    rooms = [draw_room(options.seed, index) for index in range(len(aimed.PATTERNS) if options.aimed else options.rooms)]
    is_small = options.aimed or options.moves or options.boards
    rooms = [replace(room, nodes=aimed.NODES, talkers=aimed.TALKERS) if is_small else room for room in rooms]
    names = [room.name for room in rooms]
    print(f"Seed {options.seed}, in {out}", *rooms, sep="\n", flush=True)
    with ProcessPoolExecutor(len(rooms), initializer=threadpool_limits, initargs=(1,)) as pool:
        if not (out / "scenario.toml").exists():
            folders = [out / name for name in names]
            list(pool.map(render, rooms, repeat(options.speech), repeat(options.seconds), folders))
            faults, standbys = _draw_faults(rooms, options)
            tables = [_room_table(room, standby, out) for room, standby in zip(rooms, standbys, strict=True)]
            settings: Table = {"seed": options.seed, "duration_s": options.seconds}
            settings |= {"archive_hot_s": 2} if options.moves else {}
            if options.boards:
                settings |= {"radio.wifi.wired_nodes": 3}
                tables = [table | {"slow_nodes": 1} for table in tables]
            write_scenario(out / "scenario.toml", settings, tables, [] if options.calm else faults)
        if not (out / "run").exists():
            if options.virtual:
                system.run_on_virtual_time(out, options.heads)
            else:
                chaired = not options.calm and not options.aimed
                system.run_and_listen(out, names, options.seconds, options.seed, chaired, options.aimed, options.heads)
        verdicts = dict(zip(names, pool.map(_judge_room, repeat(out), names), strict=True))
    (out / "verdict.json").write_text(json.dumps({name: asdict(v) for name, v in verdicts.items()}, indent=1))
    _print(verdicts)
    return int(any(verdict.breaches for verdict in verdicts.values()))


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m audit", description=__doc__)
    parser.add_argument("--speech", type=Path, required=True, help="speech in LibriSpeech layout")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="of rooms and faults (default: new)")
    parser.add_argument("--out", type=Path, help="default: runs/audit-SEED; a run found there is only judged again")
    parser.add_argument("--rooms", type=int, default=4, help="each takes about 2 cores and 1.5 GB of disk")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--heads", choices=["auto", "each", "2"], default="auto", help="as for micmesh run")
    # It brings back the faults behind known bugs, which random ones seldom draw; how much more it finds was not
    # counted. It is off since it takes the place of the random rooms. `make audit` runs both. See
    # journal/promise-checks.md.
    parser.add_argument("--aimed", action="store_true", help="five small rooms, under the faults behind known bugs")
    # It lets the faults strike while sound moves to the store. It is off since a room's last five minutes never move.
    # Turn it on, with --seconds 720 or more, after a change to the archive. See journal/tiers.md.
    parser.add_argument("--moves", action="store_true", help="small rooms, whose sound leaves NATS as soon as it may")
    # It gives the roles to wired nodes, and lets the faults take them away. It is off since the plain channel is the
    # brief's. Turn it on after a change to roles or to the use of the air. See journal/promise-checks.md.
    parser.add_argument("--boards", action="store_true", help="three wired nodes, and nine slow ones on Wi-Fi")
    # It tells what is broken with no fault at all, which is no gain that was measured. It is off since the audit is of
    # faults. Turn it on to see whether a breach needs one. No journal entry covers it.
    parser.add_argument("--calm", action="store_true", help="no faults")
    # It repeats exactly, on any machine; its saving of time was not measured. It is off since it has no real processes,
    # and none of the audit's own clients. Turn it on to compare two commits. See journal/lab.md.
    parser.add_argument("--virtual", action="store_true", help="on virtual time, so without the audit's own clients")
    return parser.parse_args()


def _draw_faults(rooms: list[Room], options: argparse.Namespace) -> tuple[list[Table], list[bool]]:
    """With whether each room has a standby gateway."""
    nodes = {room.name: room.nodes for room in rooms}
    if options.aimed:
        return aimed.draw_faults([*nodes], options.seed), [it is aimed.two_gateways for it in aimed.PATTERNS]
    return draw_faults(nodes, options.seconds, options.seed), [*map(has_standby, range(len(rooms)))]


def _room_table(room: Room, standby: bool, out: Path) -> Table:
    recording = str(out / room.name / "mics")
    return {"name": room.name, "nodes": room.nodes, "recording": recording, "standby_gateway": standby}


def _judge_room(out: Path, room: str) -> Verdict:
    if not (out / room / "export").exists():
        system.export_archive(out / "run", room, out / room / "export")
    return judge(Record.load(out / "run", room, out / room), Truth.load(out / room))


def _print(verdicts: dict[str, Verdict]) -> None:
    for room, verdict in verdicts.items():
        print(f"\n{room}:", ", ".join(f"{name} {count}" for name, count in verdict.counts.items()))
        print(f"  gain_db {verdict.gains_db}, or counting late frames {verdict.gains_however_late_db}")
        for promise, count in Counter(breach.promise for breach in verdict.breaches).items():
            first = next(breach.detail for breach in verdict.breaches if breach.promise == promise)
            print(f"  BROKEN {promise} x{count}: {first}")
    broken = Counter(breach.promise for verdict in verdicts.values() for breach in verdict.breaches)
    gains_db = [gain for verdict in verdicts.values() for gain in verdict.gains_db]
    print(f"\nMean gain {mean(gains_db):.1f} dB." if gains_db else "", f"Broken: {dict(broken) or 'nothing'}.")


if __name__ == "__main__":
    sys.exit(main())
