"""The files for running a venue say what the code does, and the tools that read them accept them."""

import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml

from micmesh.commands.cli import main
from micmesh.proxy.access.admission import _RULES
from micmesh.web.alarms import Alarm

ROOT = Path(__file__).parents[1]
UNITS = sorted((ROOT / "deploy/systemd").iterdir())


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_promtool_accepts_the_rules_and_every_kind_of_alarm_fires_one(tmp_path: Path) -> None:
    subprocess.run(["promtool", "check", "rules", ROOT / "deploy/alerts.yml"], check=True)
    kinds = [kind for kind in Alarm if kind != Alarm.FRAMES_LOST]  # too brief: its rule counts the frames
    series = [{"series": f'micmesh_alarm{{room="aspen",kind="{kind}"}}', "values": "1x5"} for kind in kinds]
    fired = {"expr": 'count(ALERTS{alertstate="firing"})', "eval_time": "5m", "exp_samples": [{"value": len(kinds)}]}
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [fired]}
    (tmp_path / "test.yml").write_text(yaml.dump({"rule_files": [str(ROOT / "deploy/alerts.yml")], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


def test_the_guide_explains_every_kind_of_alarm() -> None:
    guide = (ROOT / "docs/manual/alarms.md").read_text()
    assert [kind for kind in Alarm if f"`{kind}`" not in guide] == []


@pytest.mark.parametrize("unit", [it for it in UNITS if it.stem != "micmesh-clock"], ids=lambda unit: unit.name)
def test_a_unit_gives_only_options_that_its_command_has(unit: Path, capsys: pytest.CaptureFixture[str]) -> None:
    _, command, *words = shlex.split(re.findall("^ExecStart=(.*)", unit.read_text(), re.MULTILINE)[0])
    with pytest.raises(SystemExit, match="0"):
        main([command, "--help"])
    usage = capsys.readouterr().out
    assert all(f"{word} " in usage for word in words if word.startswith("--"))


def test_the_openapi_description_has_every_route_that_has_a_rule_of_access() -> None:
    paths = yaml.safe_load((ROOT / "docs/reference/openapi.yaml").read_text())["paths"]
    described = {f"{method.upper()} {path}" for path, methods in paths.items() for method in methods}
    assert _RULES.keys() - described == set()
