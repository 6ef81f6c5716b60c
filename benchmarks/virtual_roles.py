"""Runs a scenario on virtual time, and prints what each role's steps cost, and how many frames are silent.

    python -m benchmarks.virtual_roles scenarios/meeting.toml --out runs/a [other options of `micmesh run`]

It counts from 35 s, in a scenario of one room with no reboot. Devices are left out. The other stations' steps leave
each one's caches cold. A busy machine raises all the figures, so compare a role with the members and spares of its run.
"""

import sys
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any
from unittest.mock import patch

from benchmarks.replayed_nodes import role_of
from micmesh.commands.cli import main
from micmesh.gateway.core import Gateway
from micmesh.node.node import Node
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Frame, Message
from micmesh.protocol.station import Effect, Input

_FROM_S = 35.0

Step = Callable[[Any, float, Sequence[Input]], list[Effect]]


class Meter:
    def __init__(self) -> None:
        self.totals = defaultdict[str, float](float)
        self.counted_s = 0.0
        self._booted_s: dict[object, float] = {}

    def timing(self, step: Step) -> Step:
        """Returns that step, with its processor time counted."""

        def timed(station: Any, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
            self.counted_s = max(self.counted_s, now_s - self._booted_s.setdefault(station, now_s) - _FROM_S)
            cpu_s = time.thread_time()
            effects = step(station, now_s, inputs)
            cpu_s = time.thread_time() - cpu_s
            if self.counted_s:
                role = role_of(station, now_s) if isinstance(station, Node) else "gateway"
                self.totals[f"ms as {role}"] += 1000 * cpu_s
            return effects

        return timed

    def counting(self, seal: Callable[[Link, int, Message], bytes]) -> Callable[[Link, int, Message], bytes]:
        """Returns that way of sealing, with its frames counted."""

        def counted(link: Link, topic: int, message: Message) -> bytes:
            datagram = seal(link, topic, message)
            if self.counted_s and isinstance(message, Frame):
                kind = "frames with sound" if message.coded else "silent frames"
                self.totals[kind] += 1
                self.totals[f"bytes of {kind}"] += len(datagram)
            return datagram

        return counted


if __name__ == "__main__":
    meter = Meter()
    with (
        patch.object(Node, "step", meter.timing(Node.step)),
        patch.object(Gateway, "step", meter.timing(Gateway.step)),
        patch.object(Link, "_seal", meter.counting(Link._seal)),
    ):
        main(["run", *sys.argv[1:], "--virtual"])
    for name, total in sorted(meter.totals.items()):
        print(f"{total / meter.counted_s:8.1f} {name}, a second")
