"""What a node finds out about its machine, against stand-ins for Linux's files."""

import time
from pathlib import Path

import pytest

from micmesh.devices import battery, hardware, network
from micmesh.devices.hardware import HardwareGauge


def test_it_follows_the_link_and_the_power(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(battery, "_SUPPLIES", tmp_path)
    monkeypatch.setattr(network, "_INTERFACES", tmp_path)
    for folder in ("wlan0/phy80211", "BAT0", "AC"):
        (tmp_path / folder).mkdir(parents=True)
    gauge = HardwareGauge(None, has_microphone=True)
    for route, status, online, is_loose in [("wlan0", "Discharging", 0, True), ("eth0", "Discharging", 1, False)]:
        monkeypatch.setattr(hardware, "routed_interface", lambda _, route=route: route)
        (tmp_path / "BAT0/status").write_text(f"{status}\n")
        (tmp_path / "AC/online").write_text(f"{online}\n")
        found = gauge.read()
        assert found.on_wifi == found.on_battery == is_loose


def test_only_a_clear_and_lasting_change_of_speed_counts(monkeypatch: pytest.MonkeyPatch) -> None:
    readings = iter([4, 4, 5, 3, 12, 12, 5, *[9] * 6])
    monkeypatch.setattr(hardware, "measure_slowness", readings.__next__)
    gauge = HardwareGauge("lo", has_microphone=True)
    assert [gauge.read().slowness for _ in range(11)] == [4] * 10 + [9]


def test_waiting_for_a_processor_is_not_slowness(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(hardware, "_sample_of_work", lambda: time.sleep(0.05))
    assert hardware.measure_slowness() < 50  # by the wall clock it is over 100
