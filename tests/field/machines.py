"""A venue's machines, each a network namespace on one switch, and all that can go wrong with them and between them.

They are g0 and g1 (gateways), a0 to a2 (archive servers), door (the proxy), and n0, n1, ... (nodes).
"""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from tests.field import hosts

needs_machines = pytest.mark.skipif(
    bool(hosts.why_no_namespaces()) or not shutil.which("nft"), reason="it needs root, iproute2 and nftables"
)

_RULES = """table bridge cuts {
  set udp_cut { type ifname . ifname; }
  set tcp_cut { type ifname . ifname; }
  chain forward { type filter hook forward priority 0;
    ip protocol udp iifname . oifname @udp_cut drop
    ip protocol tcp iifname . oifname @tcp_cut drop
  }
}"""
_HEAL = "flush set bridge cuts udp_cut\nflush set bridge cuts tcp_cut"
_WITH_RESOLVER = "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
MORTAL = "setpriv", "--pdeathsig", "KILL"  # the command that follows does not outlive the test


def _number(machine: str) -> int:
    return 30 if machine == "door" else {"g": 10, "a": 20, "n": 100}[machine[0]] + int(machine[1:])


def address(machine: str) -> str:
    return f"192.0.2.{_number(machine)}"


class Machines(ExitStack):
    """While it is open, this thread is on the switch too, and no cut affects it."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self.began_at = folder, time.time()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.networks: dict[str, int] = {}  # of the machines that have power
        self._resolver = folder / "resolv.conf"
        self.enter_context(hosts.switch())
        self.callback(self._remove_all)
        _nft(_RULES)

    def say(self, *words: object) -> None:
        print(f"{time.time() - self.began_at:6.1f}", *words, flush=True)

    def log(self, machine: str) -> str:
        return (self.folder / f"{machine}.log").read_text()

    def plug_in(self, machine: str) -> None:
        """Gives it power and a fresh kernel, and starts nothing on it."""
        with hosts.host(_number(machine)):
            hosts.ip(f"link set eth0 address 02:00:00:00:00:{_number(machine):02x}")
            self.networks[machine] = hosts.current()

    def launch(self, machine: str, command: Sequence[object], secrets: Mapping[str, str], stdin: int) -> None:
        if machine not in self.networks:
            self.plug_in(machine)
        words = [*MORTAL, *((*_WITH_RESOLVER, self._resolver) if self._resolver.exists() else ()), *command]
        with hosts.inside(self.networks[machine]), (self.folder / f"{machine}.log").open("a") as log:
            self.processes[machine] = subprocess.Popen(
                [*map(str, words)],
                stdin=stdin,
                stdout=log,
                stderr=log,
                env={**os.environ, **secrets},
                start_new_session=True,
            )

    def use_name_servers(self, text: str) -> None:
        """The resolv.conf of whatever is started from now on. This machine's own file is not touched."""
        self._resolver.write_text(text)

    def on(self, machine: str, *ip_commands: str) -> None:
        self.say(f"{machine}: ip {'; '.join(ip_commands)}")
        with hosts.inside(self.networks[machine]):
            hosts.ip(*ip_commands)

    def kill(self, *machines: str) -> None:
        """The kernel lives, and closes the process's connections."""
        for process in filter(None, [self.processes.pop(machine, None) for machine in machines]):
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def power_off(self, *machines: str) -> None:
        """Nobody is told."""
        self.say("power off", *machines)
        for machine in machines:
            hosts.ip(f"link set port{_number(machine)} down")
            self.kill(machine)
        for machine in machines:
            hosts.ip(f"link delete port{_number(machine)}")
            os.close(self.networks.pop(machine))

    def freeze(self, *machines: str) -> None:
        self._signal(signal.SIGSTOP, machines)

    def thaw(self, *machines: str) -> None:
        self._signal(signal.SIGCONT, machines)

    def cut(self, these: Iterable[str], those: Sequence[str], kinds: str = "udp tcp", one_way: bool = False) -> None:
        """The radio is UDP, and the wired network is TCP. With `one_way`, `these` still hear `those`."""
        _nft(self._rules_of_a_cut(these, those, kinds, one_way))

    def heal(self) -> None:
        self.say("heal")
        _nft(_HEAL)

    def heal_all_but(self, these: Iterable[str], those: Sequence[str]) -> None:
        """In one step, so that no packet crosses between those two sides."""
        self.say("heal, but for this")
        _nft(f"{_HEAL}\n{self._rules_of_a_cut(these, those, 'udp tcp', one_way=False)}")

    def _rules_of_a_cut(self, these: Iterable[str], those: Sequence[str], kinds: str, one_way: bool) -> str:
        pairs = [(one, other) for one in these for other in those if one != other]
        self.say("cut", kinds, *dict(pairs), "->" if one_way else "<->", *those)
        pairs += [] if one_way else [(other, one) for one, other in pairs]
        elements = ",".join({f'"port{_number(one)}" . "port{_number(other)}"' for one, other in pairs})
        return "\n".join(f"add element bridge cuts {kind}_cut {{ {elements} }}" for kind in kinds.split())

    def _signal(self, number: signal.Signals, machines: Sequence[str]) -> None:
        self.say(number.name, *machines)
        for machine in machines:
            os.killpg(self.processes[machine].pid, number)

    def _remove_all(self) -> None:
        self.kill(*self.processes)
        for network in self.networks.values():
            os.close(network)


def _nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
