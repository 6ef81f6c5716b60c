"""The native loop gives a routine what the driver would give its station, and ends at any news."""

from itertools import count
from socket import socketpair
from types import SimpleNamespace

import pytest

from micmesh.devices.driver import Driver
from micmesh.devices.protocols import Devices
from micmesh.protocol.station import Arrival, Capture, Overslept, Send, Tune


class Counting:
    """A station, its own routine, and its devices. Its clock moves on only while it sleeps."""

    def __init__(self, lends):
        self.steps, self.sent, self.routine_steps, self.is_lent = [], [], 0, False
        self.wake_at_s = self.needs_sound_at_s = self._now_s = 0.0
        self._lends, self._bell, self._numbers, self._arrivals, self._read_at_s = lends, socketpair(), count(), [], None

    def run(self):
        disk = SimpleNamespace(fileno=self.fileno, finished=list)
        self._ring()
        Driver(self, Devices(self, self, disk, print, self)).run(self._goes_on)
        return self

    def step(self, now_s, inputs):
        if self.is_lent and len(self.steps) % 7 == 0:
            return None
        self.routine_steps += self.is_lent
        self.steps.append((now_s, [*inputs]))
        self.wake_at_s = now_s + 1 / 1024
        sends = [Send(1, bytes([len(self.steps)])), Send(2, b"", lambda at_s: str(at_s).encode())]
        return sends if self.is_lent else [*sends, Tune(frozenset(), frozenset(), 0.05)]

    def lend_routine(self, first_step_s):
        self.is_lent = self._lends
        return self if self._lends else None

    def close(self):
        self.is_lent = False

    def now_s(self):
        return self._now_s

    def read(self, now_s):
        is_new, self._read_at_s = now_s != self._read_at_s, now_s
        return Capture(next(self._numbers), None) if is_new else None

    def fileno(self):
        return self._bell[0].fileno()

    def receive(self):
        arrivals, self._arrivals = self._arrivals, []
        self._bell[0].recv(len(arrivals))
        return arrivals

    def send(self, send):
        self.sent.append(send)

    def tune(self, tune):
        pass

    def rest(self, until_s):
        if len(self.steps) % 20 == 0:
            self._ring()
        return until_s

    def _ring(self):
        self._arrivals.append(Arrival(b"news", self._now_s))
        self._bell[1].send(b"!")

    def _goes_on(self):
        self._now_s = self.wake_at_s + (len(self.steps) % 9 == 5) / 128
        return len(self.steps) < 100


def test_a_routine_and_its_station_get_the_same_steps_between_them():
    native, twin = Counting(True).run(), Counting(False).run()
    assert (native.steps, native.sent) == (twin.steps, twin.sent)
    assert native.routine_steps > 60 and not native.is_lent
    assert sum(type(it) is Overslept for _, inputs in native.steps for it in inputs) > 8


def test_a_devices_error_ends_the_loop():
    station = Counting(True)
    station.read = lambda now_s: 1 / 0 if station.is_lent else None
    with pytest.raises(ZeroDivisionError):
        station.run()
