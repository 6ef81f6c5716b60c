"""A client of the clear signal on virtual time. It is shown what the ordinary client gets, as the live API would be."""

from collections import deque
from collections.abc import Callable

from micmesh.events import Event, Frame, Saved
from micmesh.gateway.clear import ClearFrames
from micmesh.lab.simulator.world import STARTED_AT, World


class VirtualClearClient:
    def __init__(self, world: World, receive: Callable[[Event], None]) -> None:
        self._world = world
        self._receive = receive
        self._waiting = deque[tuple[Event, ClearFrames]]()

    def ask(self, clear: ClearFrames) -> None:
        """Of each gateway as it boots. One asks the heads only while it leads."""
        clear.watchers.append(self._pass_on)

    def hear(self, event: Event, clear: ClearFrames) -> None:
        """Takes an event, and the clear frames of the gateway that published it."""
        if isinstance(event, Saved):
            return
        self._waiting.append((event, clear))
        if isinstance(event, Frame) and (due_s := clear.due_at_s(event) - STARTED_AT) > self._world.now_s:
            self._world.at(due_s, self._pass_on)
        self._pass_on()

    def _pass_on(self) -> None:
        while self._waiting:
            event, clear = self._waiting[0]
            if isinstance(event, Frame) and clear.due_at_s(event) - STARTED_AT > self._world.now_s:
                return
            self._waiting.popleft()
            self._receive(clear.version_of(event) if isinstance(event, Frame) else event)
