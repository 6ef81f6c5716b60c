"""Has a lab's node watch the machine's load once it coordinates. A thousand watchers would be a load themselves."""

from collections.abc import Callable
from functools import partial

from micmesh import vital
from micmesh.devices.hardware import watch_the_load
from micmesh.node.node import Node
from micmesh.protocol.plan import Plan
from micmesh.protocol.station import Note


class Duties:
    def __init__(self, node: Node, log: Callable[[Note], None]) -> None:
        self._node = node
        self._me = node.link.me
        self._log = log
        self._watches_the_load = False

    def log(self, note: Note) -> None:
        self._log(note)
        if note.kind == "plan" and self._node.plan:
            self._follow(self._node.plan)

    def _follow(self, plan: Plan) -> None:
        if self._me == plan.coordinator and not self._watches_the_load:
            self._watches_the_load = True
            vital.start_thread("load", partial(watch_the_load, lambda: self._node.standing))
