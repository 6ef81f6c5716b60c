"""The loop that joins a station to its devices."""

import math
import select
from collections.abc import Callable, Iterable, Sequence

from micmesh.devices.protocols import Devices
from micmesh.protocol.station import Append, Effect, Input, Note, Overslept, Remove, Send, Station, Tune

LONGEST_SLEEP_S = 1.0
_OVERSLEPT_S = 0.003
_WRITTEN_WITHIN_S = 0.002  # half of what a frame has in hand for its way to a client


class Driver:
    """A node calls `run`. A program with an event loop of its own calls `step` when one of `filenos` is readable,
    when the time that the last `step` returned has passed, and whenever else it likes."""

    def __init__(self, station: Station, devices: Devices) -> None:
        self._station = station
        self._devices = devices
        self.filenos = (devices.radio.fileno(), devices.disk.fileno())
        self._due_s = math.inf

    def run(self, goes_on: Callable[[], bool] = lambda: True) -> None:
        while goes_on():
            if rest_s := self.step():
                select.select(self.filenos, (), (), rest_s)  # not poll or epoll: they count in whole milliseconds

    def step(self) -> float:
        """Steps the station once, and returns for how many seconds it may then be left alone."""
        devices = self._devices
        inputs: list[Input] = [*devices.radio.receive(), *devices.disk.finished()]
        now_s = devices.clock.now_s()
        if now_s > self._due_s + _OVERSLEPT_S:
            inputs.append(Overslept(now_s - self._due_s))
        if devices.microphone is not None and (capture := devices.microphone.read(now_s)) is not None:
            inputs.append(capture)
        self._perform(self._station.step(now_s, inputs))
        wake_at_s = devices.radio.rest(min(self._station.wake_at_s, now_s + LONGEST_SLEEP_S))
        rest_s = wake_at_s - devices.clock.now_s()
        self._due_s = wake_at_s if rest_s > 0 else math.inf
        return max(0.0, rest_s)

    def write_ahead(self, effects: Sequence[Effect]) -> None:
        """For appends that should be written before the caller goes on."""
        self._perform(effects)
        if any(isinstance(effect, Append) for effect in effects):
            self._devices.disk.await_writes(_WRITTEN_WITHIN_S)

    def _perform(self, effects: Iterable[Effect]) -> None:
        devices = self._devices
        for effect in effects:
            match effect:
                case Send() if not effect.restamp:
                    devices.radio.send(effect)
                case Send() if effect.restamp:
                    devices.radio.send(Send(effect.topic, effect.restamp(devices.clock.now_s())))
                case Tune():
                    devices.radio.tune(effect)
                case Append():
                    devices.disk.append(effect)
                case Remove():
                    devices.disk.remove(effect.file)
                case Note():
                    devices.log(effect)
