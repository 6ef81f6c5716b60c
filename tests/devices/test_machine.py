"""A node's battery and Wi-Fi, against stand-ins for Linux's files and for `iw`; and what the systemd units run."""

import os
import re
import shlex
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

from micmesh.devices import battery, network
from micmesh.devices.multicast import FIRST_GROUP
from micmesh.proxy.programs import MICMESH
from tests.field import hosts
from tests.lab.tiny_runs import wait_until

UNITS = Path(__file__).parents[2] / "deploy/systemd"
IW = """cd "$(dirname "$0")"; [ -e "$2" ] || { echo "command failed: No such device (-19)" >&2; exit 237; }
case "$1 $3 $4 $5" in
    "dev get power_save ") echo "Power save: $(cat "$2")";;
    "dev set power_save off") [ -e locked ] && { echo "command failed: Operation not permitted (-1)" >&2; exit 255; }
        printf off > "$2";;
    *) exit 1;;
esac"""


def install(program: Path, script: str, monkeypatch: pytest.MonkeyPatch) -> None:
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)


def test_a_mouses_battery_is_not_the_nodes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(battery, "_SUPPLIES", tmp_path)
    for name, files, percent in [
        ("hidpp_battery_0", {"capacity": "5", "scope": "Device"}, None),
        ("ups", {"capacity": "80"}, 80),
        ("max17040", {"capacity": "70", "scope": "System"}, 70),
    ]:
        (tmp_path / name).mkdir()
        for file, text in files.items():
            (tmp_path / name / file).write_text(f"{text}\n")
        assert battery.battery_percent() == percent


@pytest.mark.slow
@pytest.mark.parametrize(("options", "own"), [([], "wlan0"), (["--interface", "wlan1"], "wlan1")])
def test_a_node_turns_power_saving_off_on_its_own_interface_alone(
    options: list[str], own: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    if reason := hosts.why_no_namespaces():
        pytest.skip(reason)
    install(tmp_path / "iw", IW, monkeypatch)
    with hosts.loopback():
        hosts.ip("link add wlan0 type veth peer name wlan1")
        for name, metric in (("wlan0", 100), ("wlan1", 600)):
            (tmp_path / name).write_text("on")
            hosts.ip(f"link set {name} up", f"route add default dev {name} metric {metric}")
        words = [*MICMESH, "node", "--stdin", "--disk", tmp_path / "node", f"--trust={0:016}", *options]
        with subprocess.Popen(words, stdin=subprocess.PIPE) as node:
            try:
                wait_until(lambda: (tmp_path / own).read_text() == "off")
            finally:
                node.kill()
    assert sorted(it.read_text() for it in tmp_path.glob("wlan?")) == ["off", "on"]


def test_power_saving_is_turned_off_each_time_it_returns_and_a_refusal_is_told_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    def between_looks(_: float) -> None:
        states.append(state.read_text())
        state.write_text("on")
        if len(states) == 2:
            (tmp_path / "locked").touch()
        if len(states) == 4:
            raise KeyboardInterrupt

    install(tmp_path / "iw", IW, monkeypatch)
    (state := tmp_path / "wlan0").write_text("on")
    states: list[str] = []
    monkeypatch.setattr(network, "time", SimpleNamespace(sleep=between_looks))
    with pytest.raises(KeyboardInterrupt):
        network.keep_awake("wlan0", FIRST_GROUP)
    assert states == ["off", "off", "on", "on"]
    (warning,) = (it for it in caplog.records if it.levelname == "WARNING")
    assert "not permitted" in warning.problem and "sudo iw dev wlan0 set power_save off" in warning.problem
    assert network.turn_off_power_saving("eth0") is None


def test_the_units_wait_for_ntp_but_not_for_ever(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for unit in ("micmesh-gateway@.service", "micmesh-proxy.service"):
        assert len(re.findall(r"^(Wants|After)=.*micmesh-clock.service", (UNITS / unit).read_text(), re.M)) == 2
    (command,) = re.findall(r"^ExecStart=-(timeout 90 .*)", (UNITS / "micmesh-clock.service").read_text(), re.M)
    install(tmp_path / "timedatectl", f"cat {tmp_path}/is_set; echo yes > {tmp_path}/is_set", monkeypatch)
    (tmp_path / "is_set").write_text("no\n")
    assert subprocess.run(shlex.split(command)).returncode == 0
    install(tmp_path / "timedatectl", "echo no", monkeypatch)
    assert subprocess.run(shlex.split(command.replace("90", "1.5"))).returncode == 124


@pytest.mark.parametrize("unit", ["micmesh-archive@", "micmesh-gateway@", "micmesh-proxy"])
def test_a_unit_hands_its_service_a_key_that_only_root_may_read(unit: str, tmp_path: Path) -> None:
    text = (UNITS / f"{unit}.service").read_text().replace("%i", "0").replace("%t", str(tmp_path))
    settings = dict(re.findall(r"^(\w+)=(.*)", text.replace("/etc/micmesh", str(tmp_path)), re.M))
    (private := tmp_path / settings["RuntimeDirectory"]).mkdir()
    words = settings["ExecStartPre"].removeprefix("-+").split()
    for file in map(Path, words[-2:]):
        file.touch(0o600)
    subprocess.run(words, check=True)
    assert [it.stat().st_mode & 0o777 for it in private.iterdir()] == [0o444] * 2
    assert settings["RuntimeDirectoryMode"] == "0700"
