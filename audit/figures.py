"""Runs the commands behind the documents' figures of time, and fails if one gives more than twice what its page says.

    python -m audit.figures [WORD ...]

With words, it runs only the commands that have one of them. Use a quiet machine with three cores or more.
"""

import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

_ROOT = Path(__file__).parents[1]
_LEEWAY = 2.0  # the pages' own runs differ by so much
_NOISE = 0.05  # in the figure's unit
_FIGURES, _TIMINGS = "docs/figures.md", "docs/reference/timings.md"
_NUMBER = r"(\d+(?:\.\d+)?)"
_RECORD = "benchmarks.segments record FILE benchmarks/features/room.toml"


class Figure(NamedTuple):
    page: str
    row: str  # how it begins
    column: int
    printed: str  # a pattern, whose group is the figure

    @property
    def stated(self) -> float:
        """The worst in its cell."""
        (row,) = (it for it in (_ROOT / self.page).read_text().splitlines() if it.startswith(f"| {self.row}"))
        return max(map(float, re.findall(_NUMBER, row.split("|")[1 + self.column])))


def _delay(row: str) -> list[Figure]:
    return [Figure(_FIGURES, f"{row} |", 1, rf"broken=0 .*p99_ms={_NUMBER}")]


def _loss(column: int) -> list[Figure]:
    rows = {"The last of 12": "clients", "An order is answered": "order", "A mute is confirmed": "mute"}
    rows |= {"`micmesh rtp` has": "rtp", "The other proxy gives Ogg": "ogg", "It gives captions": "captions"}
    return [Figure(_FIGURES, row, column, f'"{key}": {_NUMBER}') for row, key in rows.items()]


def _hosted() -> list[Figure]:
    rows = {"Open a meeting": "open", "Mute, until": "mute", "Find a meeting": "find", "Search the": "search"}
    rows |= {"Read a transcript": "transcript", "A clip of": "clip", "Export 34 MB": "export"}
    rows |= {"Erase a talker": "erase", "Delete a meeting": "delete"}
    untimed = {("clip", 0), ("erase", 3), ("delete", 3)}
    return [
        Figure(_TIMINGS, row, 2 + interface, rf"\| {key} \|(?:[^|]*\|){{{interface}}} {_NUMBER}")
        for row, key in rows.items()
        for interface in range(4)
        if (key, interface) not in untimed
    ]


COMMANDS: dict[str, list[Figure]] = {  # what follows `python -m`
    "benchmarks.proxy_delay 100": _delay("100"),
    "benchmarks.proxy_delay 100 --tls": _delay("100, with TLS"),
    "benchmarks.proxy_delay 300": _delay("300"),
    "tests.proxy.losing_a_proxy kill": _loss(1),
    "tests.proxy.losing_a_proxy freeze": _loss(2),
    f"{_RECORD} && benchmarks.features FILE small": _hosted(),
}


def judge(figures: list[Figure], output: str) -> Iterator[tuple[bool, str]]:
    """Whether each holds, and a line that says so. One that was not printed does not."""
    for it in figures:
        found = re.search(it.printed, output)
        holds = found is not None and float(found[1]) <= _LEEWAY * it.stated + _NOISE
        told = f"{it.row.rstrip(' |')}, column {it.column}: {it.stated:g} in {it.page}, and now {found and found[1]}"
        yield holds, f"  {'holds ' if holds else 'BROKEN'} {told}"


def _run(command: str) -> str:
    """Its output, or none if it fails."""
    with tempfile.TemporaryDirectory() as folder:
        for step in command.replace("FILE", f"{folder}/recording").split(" && "):
            done = subprocess.run([sys.executable, "-m", *step.split()], cwd=_ROOT, stdout=subprocess.PIPE, text=True)
            if done.returncode:
                return ""
    return done.stdout


def main(words: list[str], run: Callable[[str], str] = _run) -> int:
    verdicts = []
    for command in (it for it in COMMANDS if not words or any(word in it for word in words)):
        print(command, flush=True)
        for holds, line in judge(COMMANDS[command], run(command)):
            verdicts.append(holds)
            print(line, flush=True)
    return int(not (verdicts and all(verdicts)))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
