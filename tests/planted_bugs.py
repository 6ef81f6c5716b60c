"""Plants one bug at a time in a copy of the source, runs that part's tests, and says which bugs no test notices.

    python -m tests.planted_bugs                     every bug; exits 1 if any survives
    python -m tests.planted_bugs keeper mute-1       one part's bugs, and one more

A bug that survives needs a new test. One that no longer fits the source needs rewriting, and counts as a survivor.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parent.parent


class Bug(NamedTuple):
    name: str
    tests: list[str]
    harm: str
    file: str
    old: str
    new: str


def read_bugs() -> list[Bug]:
    parts = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
    return [
        Bug(f"{name}-{number}", part["tests"], **bug)
        for name, part in parts.items()
        for number, bug in enumerate(part["bug"], 1)
    ]


def failures(tests: Iterable[str], source: Path, *options: str) -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", f"--basetemp={folder}", *options]
        command += [f"tests/{name}.py" for name in tests]
        environment = os.environ | {"PYTHONPATH": str(source)}
        done = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True, check=False)
    failed = re.findall(r"^FAILED (.+?)(?: - .*)?$", done.stdout, re.MULTILINE)
    if done.returncode and not failed:
        raise SystemExit(f"The tests could not be run:\n{done.stdout}{done.stderr}")
    return failed


def try_out(bug: Bug, failing_anyway: list[str]) -> tuple[bool, str]:
    """Whether a test noticed, and what to say."""
    with tempfile.TemporaryDirectory() as folder:
        source = shutil.copytree(ROOT / "src", Path(folder, "src"), ignore=shutil.ignore_patterns("__pycache__"))
        path = source / "micmesh" / bug.file
        if not path.exists() or path.read_text().count(bug.old) != 1:
            return False, f"NO LONGER FITS {bug.file}"
        path.write_text(path.read_text().replace(bug.old, bug.new))
        failed = failures(bug.tests, source, "--exitfirst", *(f"--deselect={test}" for test in failing_anyway))
    return bool(failed), f"caught by {failed[0]}" if failed else "SURVIVED"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    names = set(arguments.names)
    bugs = [bug for bug in read_bugs() if not names or names & {bug.name, bug.name.partition("-")[0]}]
    tests, survivors = sorted({name for bug in bugs for name in bug.tests}), 0
    if failing_anyway := failures(tests, ROOT / "src", f"--numprocesses={arguments.jobs}"):
        print("These fail with no bug, and are left out:", *failing_anyway, sep="\n  ", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for bug, (is_caught, verdict) in zip(bugs, pool.map(try_out, bugs, repeat(failing_anyway)), strict=True):
            print(f"{bug.name}, {bug.harm}: {verdict}", flush=True)
            survivors += not is_caught
    print(f"{survivors} of {len(bugs)} survived.")
    return int(survivors > 0)


if __name__ == "__main__":
    sys.exit(main())
