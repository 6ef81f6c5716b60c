"""The loop that joins a station to its devices."""

import select
from collections.abc import Iterable

from micmesh.devices.protocols import Devices
from micmesh.mesh.station import Append, Effect, Input, Note, Remove, Send, Station, Tune

LONGEST_SLEEP_S = 1.0


class Driver:
    """A node calls `run`. A program with an event loop of its own calls `step` when one of `filenos` is readable,
    when the time that the last `step` returned has passed, and whenever else it likes."""

    def __init__(self, station: Station, devices: Devices) -> None:
        self._station = station
        self._devices = devices
        self.filenos = (devices.radio.fileno(), devices.disk.fileno())

    def run(self) -> None:
        while True:
            # Not poll or epoll: they count in whole milliseconds.
            select.select(self.filenos, (), (), self.step())

    def step(self) -> float:
        """Steps the station once, and returns for how many seconds it may then be left alone."""
        devices = self._devices
        inputs: list[Input] = [*devices.radio.receive(), *devices.disk.finished()]
        now_s = devices.clock.now_s()
        if devices.microphone is not None and (capture := devices.microphone.read(now_s)) is not None:
            inputs.append(capture)
        self._perform(self._station.step(now_s, inputs))
        wake_at_s = devices.radio.rest(min(self._station.wake_at_s, now_s + LONGEST_SLEEP_S))
        return max(0.0, wake_at_s - devices.clock.now_s())

    def _perform(self, effects: Iterable[Effect]) -> None:
        devices = self._devices
        for effect in effects:
            match effect:
                case Send(topic, _, restamp) if restamp:
                    devices.radio.send(Send(topic, restamp(devices.clock.now_s())))
                case Send():
                    devices.radio.send(effect)
                case Tune():
                    devices.radio.tune(effect)
                case Append():
                    devices.disk.append(effect)
                case Remove():
                    devices.disk.remove(effect.file)
                case Note():
                    devices.log(effect)
