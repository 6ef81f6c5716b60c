"""The loop that joins a station to its devices."""

import os
import select
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from micmesh.devices.protocols import Devices
from micmesh.mesh.station import Append, Effect, GiveWay, Input, Note, Overslept, Remove, Send, Station, Tune

LONGEST_SLEEP_S = 1.0
_OVERSLEPT_S = 0.003
_GIVING_WAY_NICENESS = 3  # on Linux it is a thread's own


class Driver:
    """A node calls `run`. A program with an event loop of its own calls `step` when one of `filenos` is readable,
    when the time that the last `step` returned has passed, and whenever else it likes."""

    def __init__(self, station: Station, devices: Devices) -> None:
        self._station = station
        self._devices = devices
        self.filenos = (devices.radio.fileno(), devices.disk.fileno())
        self._gives_way = False
        self._due_s = self._rest_s = 0.0

    def run(self) -> None:
        """Only root may raise a thread's priority again, so the steps that give way have a thread of their own.

        One thread always waits for the other: were both to run, the lowly one could stall with the interpreter's lock.
        """
        with ThreadPoolExecutor(1, initializer=os.nice, initargs=(_GIVING_WAY_NICENESS,)) as lowly:
            while True:
                self._run_while(gives_way=False)
                lowly.submit(self._run_while, gives_way=True).result()

    def step(self, *news: Input) -> float:
        """Steps the station once, and returns for how many seconds it may then be left alone."""
        devices = self._devices
        inputs: list[Input] = [*news, *devices.radio.receive(), *devices.disk.finished()]
        now_s = devices.clock.now_s()
        if devices.microphone is not None and (capture := devices.microphone.read(now_s)) is not None:
            inputs.append(capture)
        self._perform(self._station.step(now_s, inputs))
        wake_at_s = devices.radio.rest(min(self._station.wake_at_s, now_s + LONGEST_SLEEP_S))
        now_s = devices.clock.now_s()
        self._due_s = max(wake_at_s, now_s)
        return self._due_s - now_s

    def _run_while(self, gives_way: bool) -> None:
        while self._gives_way == gives_way:
            if self._rest_s:  # not poll or epoll: they count in whole milliseconds
                select.select(self.filenos, (), (), self._rest_s)
            overslept = gives_way and self._devices.clock.now_s() > self._due_s + _OVERSLEPT_S
            self._rest_s = self.step(Overslept()) if overslept else self.step()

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
                case GiveWay():
                    self._gives_way = effect.on
                case Append():
                    devices.disk.append(effect)
                case Remove():
                    devices.disk.remove(effect.file)
                case Note():
                    devices.log(effect)
