"""What the lab does for a node as its duties change, since all nodes share the processors. See journal/roles.md.

A late head or sender costs a degraded frame, while a spare can wait. Only a coordinator needs the machine's load.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from micmesh import vital
from micmesh.devices.hardware import watch_the_load
from micmesh.node.node import Node
from micmesh.protocol.plan import Plan
from micmesh.protocol.station import Note

SPARE_NICENESS = 4
_COORDINATOR_NICENESS, _SENDER_NICENESS = 0, -7  # as far as this user may raise a priority


class Duties:
    def __init__(self, node: Node, log: Callable[[Note], None]) -> None:
        self._node = node
        self._me = node.link.me
        self._log = log
        self._niceness = SPARE_NICENESS
        self._watches_the_load = False

    def log(self, note: Note) -> None:
        self._log(note)
        if note.kind == "plan" and self._node.plan:
            self._follow(self._node.plan)

    def _follow(self, plan: Plan) -> None:
        niceness = _COORDINATOR_NICENESS if self._me == plan.coordinator else SPARE_NICENESS
        if self._me in plan.senders or self._me in plan.filterers:
            niceness = _SENDER_NICENESS
        if niceness != self._niceness:
            with suppress(PermissionError):
                os.nice(niceness - self._niceness)
                self._niceness = niceness
        if self._me == plan.coordinator and not self._watches_the_load:
            self._watches_the_load = True
            vital.start_thread("load", partial(watch_the_load, lambda: self._node.standing))
