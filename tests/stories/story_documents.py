"""What the documents say of the project itself."""

import re
import subprocess
import sys
from pathlib import Path

from tests.field import hosts

_ROOT = Path(__file__).parents[2]


def test_the_demo_plays_a_room_and_reports_on_it(tmp_path: Path) -> None:
    with hosts.loopback():
        subprocess.run([sys.executable, "-m", "micmesh", "demo"], cwd=tmp_path, stdin=subprocess.DEVNULL, check=True)
    assert (tmp_path / "runs/demo-1/report.html").exists()


def test_every_promise_names_checks_that_exist() -> None:
    rows = re.findall(r"(?m)^\| P(\d+) \| .* \| (.*) \|$", (_ROOT / "audit/PROMISES.md").read_text())
    assert [int(number) for number, _ in rows] == [*range(1, 88)]
    judges = "".join(path.read_text() for path in (_ROOT / "audit").rglob("*.py"))
    for number, checks in rows:
        assert "`" in checks, number
        for names in re.findall(r"(?:audit|strict|full room)((?: `\w+`)+)", checks):
            assert all(f'"{name}"' in judges for name in re.findall(r"\w+", names)), (number, names)
        for file, test in re.findall(r"`([\w/]+\.py)(?:::(\w+))?`", checks):
            assert f"def {test}" in (_ROOT / "tests" / file).read_text(), (number, test)
