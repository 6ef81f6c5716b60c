"""No sound shows a delay that all phones share. So their dates are marked as unproved, unless it is given."""

import json

import numpy as np
import pytest

from micmesh.commands import run
from micmesh.commands.cli import main
from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.lab.emulation import phones
from micmesh.node.settings import NodeSettings
from tests.bridge.table import Phone, Table

SCENARIO = """seed = 11
duration_s = 16
[[room]]
name = "aspen"
nodes = 5
talkers = 2
size_m = [6, 5, 3]
devices = "phones"
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN37, WK40: a delay that all phones share is not seen")
def test_phones_that_are_all_late_alike_are_dated_as_a_node_beside_them_would_be():
    table = Table(*(Phone(seat, 0.08) for seat in range(3))).run_until(6)
    assert all(abs(it.lag(4)) < 0.02 * RATE_HZ for it in table.phones)


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize(("late_ms", "given_ms"), [(80, None), (80, 80), (25, 25)])
def test_no_frame_of_late_phones_is_both_overdue_and_unmarked(tmp_path, monkeypatch, late_ms, given_ms):
    """With 80 ms no time is left to filter, so frames that are truly in time have to be degraded."""
    monkeypatch.setattr(phones, "_DELAYS_S", (late_ms / 1000, late_ms / 1000 + 0.005))
    monkeypatch.setattr(run, "settings_from", lambda _: NodeSettings(card_delay_ms=given_ms))
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    assert main(["run", str(tmp_path / "scenario.toml"), "--virtual", "--out", str(tmp_path / "run")]) == 0
    main(["check", str(tmp_path / "run"), "--jobs", "1"])

    events = map(json.loads, (tmp_path / "run/events.jsonl").read_text().splitlines())
    marks = {it["date_unproved"] for it in events if it["type"] == "frame"}
    assert marks == {given_ms is None}
    if given_ms:
        report = json.loads((tmp_path / "run/report.json").read_text())
        frames = np.genfromtxt(tmp_path / "run/detail/aspen.csv", delimiter=",", names=True)
        assert np.abs(frames["claimed_error_ms"][frames["anchor"] == 1]).max() < 15
        assert not {"order_late", "order_unmarked"} & {*report["broken"]}
        assert report["degraded_share"] < 0.5 or late_ms == 80
