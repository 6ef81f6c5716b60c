"""Judges a finished run by the strict promises, writes strict.json beside it, and exits with 1 on any breach."""

import argparse
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

from audit.strict.evidence import about_run, load
from audit.strict.verdict import judge


def main() -> int:
    parser = argparse.ArgumentParser("python -m audit.strict", description=__doc__)
    parser.add_argument("folder", type=Path, help="of `python -m audit`, or of `python -m audit.full_room`")
    top = parser.parse_args().folder
    rooms = [room["name"] for room in about_run(top)[1]["scenario"]["room"]]
    with ProcessPoolExecutor(len(rooms)) as pool:
        verdicts = dict(zip(rooms, pool.map(_judge_room, repeat(top), rooms), strict=True))
    (top / "strict.json").write_text(json.dumps(verdicts, indent=1))
    for room, breaches in verdicts.items():
        lines = [f"BROKEN {kind} x{len(cases)}: {cases[0]}" for kind, cases in breaches.items()]
        print(f"{room}:", *lines or ["Every strict promise held."], sep="\n  ")
    return int(any(verdicts.values()))


def _judge_room(top: Path, room: str) -> dict[str, list[str]]:
    return judge(load(top, room))


if __name__ == "__main__":
    sys.exit(main())
