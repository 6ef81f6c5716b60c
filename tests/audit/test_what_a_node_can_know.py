"""A node has no way to the host's clock, to positions or to the truth."""

import ast
from operator import itemgetter
from pathlib import Path
from typing import Any

import pytest

import micmesh
from micmesh.archive import history, orders, segment
from micmesh.commands.cli import main
from micmesh.gateway.api import cursor, feed
from tests.lab.tiny_runs import log, write_scenario

PACKAGES = ("node", "protocol", "dsp", "orders.spans", "orders.takes", "terms")
PATHS = [Path(micmesh.__file__).parent.joinpath(*part.split(".")) for part in PACKAGES]
SOURCES = [path for it in PATHS for path in (it.rglob("*.py") if it.is_dir() else [it.with_suffix(".py")])]
PURE_MODULES = {
    *("bisect", "collections", "contextlib", "dataclasses", "enum", "functools", "hashlib", "heapq", "itertools"),
    *("array", "cmath", "copy", "math", "operator", "random", "re", "statistics", "struct", "types", "typing", "zlib"),
    *("constriction", "cryptography", "msgspec", "numpy", "scipy"),
}
READERS_OF_SHIPPED_FILES = {"importlib", "pathlib"}  # dsp loads its weights and its C kernels
MAPPER_OF_MEMORY = Path(micmesh.__file__).parent / "dsp/native/__init__.py"  # it maps no file


def imports_of(path: Path) -> set[str]:
    nodes = list(ast.walk(ast.parse(path.read_text())))
    plain = {alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names}
    return plain | {f"{n.module}.{alias.name}" for n in nodes if isinstance(n, ast.ImportFrom) for alias in n.names}


def test_a_node_imports_nothing_that_reaches_the_host_or_the_lab() -> None:
    assert len(SOURCES) > 40
    for path in SOURCES:
        allowed = PURE_MODULES | (READERS_OF_SHIPPED_FILES if "dsp" in path.parts else set())
        allowed |= {"mmap"} if path == MAPPER_OF_MEMORY else set()
        foreign = {name for name in imports_of(path) if not name.startswith(tuple(f"micmesh.{p}" for p in PACKAGES))}
        assert {name for name in foreign if name.partition(".")[0] not in allowed} == set(), path


def changes_of(frames: list[dict[str, Any]], label: str) -> list[int]:
    """Stream ids and epochs are made from the gateway's clock, so only their order can be compared."""
    ordered = sorted({frame[label] for frame in frames})
    return [ordered.index(frame[label]) for frame in frames]


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["", 'fault = [{ at_s = 5, target = "gateway", for_s = 0.5 }]'])
def test_the_sound_is_the_same_whatever_the_hosts_clock_reads(
    fault: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Keepers store the gateway's Unix stamps, so the host's time does pass through nodes. None may act on it."""
    # A successor reads the archive by pages of Unix time. Their number sets when it sends, and so which datagrams the
    # radio loses. Pages that divide the shift keep the gateway in step, while no round period is in step for a node.
    later_s, page_s = 12_345_679, 37
    for reader in (segment, orders, history, cursor, feed):
        monkeypatch.setattr(reader, "PAGE_S", page_s)
    scenario = write_scenario(tmp_path, f"duration_s = 8\n{fault}")
    frames, sounds = [], []
    for started_at in (1e9, 1e9 + later_s):  # with the same exponent, so that times round alike
        for module in ("world", "room", "run", "hosting"):
            monkeypatch.setattr(f"micmesh.lab.simulator.{module}.STARTED_AT", started_at)
        run = tmp_path / str(started_at)
        assert main(["run", scenario, "--virtual", "--out", str(run)]) == 0
        frames.append([event for event in log(run, "events") if event["type"] == "frame"])
        sounds.append([path.read_bytes() for path in sorted((run / "streams").rglob("*.flac"))])
    early, late = frames
    assert len(early) > 40
    assert late[0]["captured_at"] - early[0]["captured_at"] == pytest.approx(later_s, abs=1e-3)
    assert sounds[0] == sounds[1] != []
    labels = itemgetter("seq", "nodes", "reference", "degraded")
    assert list(map(labels, early)) == list(map(labels, late))
    for label in ("stream", "epoch"):
        assert changes_of(early, label) == changes_of(late, label)
