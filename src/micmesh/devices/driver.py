"""The loop that joins a station to its devices."""

import math
import select
from collections.abc import Callable, Iterable, Sequence

from micmesh.devices._driver import follow
from micmesh.devices.protocols import Devices
from micmesh.protocol.station import Append, Capture, Effect, Input, Note, Overslept, Remove, Send, Station, Tune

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
        self._unused: list[Capture] = []  # that a routine has declined
        self._patience_s = 0.0  # see `Tune`
        self._heard_at_s = self._patient_until_s = -math.inf

    def run(self, goes_on: Callable[[], bool] | None = None) -> None:
        """On a plain timer it leaves alone the devices that can have nothing for the station."""
        is_quiet, radio, microphone = False, self._devices.radio, self._devices.microphone
        lend_routine = microphone and getattr(self._station, "lend_routine", None)
        calls = self._devices.clock.now_s, microphone and microphone.read, radio.send, radio.rest, goes_on
        wiring = *self.filenos, *calls, Send, Overslept, _OVERSLEPT_S, LONGEST_SLEEP_S
        while goes_on is None or goes_on():
            rest_s = self.step(is_quiet)
            if lend_routine and self._due_s < self._patient_until_s and (routine := lend_routine(self._due_s)):
                self._due_s, unused = follow(routine, wiring, self._due_s, self._patient_until_s)
                self._unused, is_quiet = [it for it in unused if type(it) is Capture], False
                routine.close()
            else:  # not poll or epoll: they count in whole milliseconds
                is_quiet = rest_s > 0 and not select.select(self.filenos, (), (), rest_s)[0]

    def step(self, is_quiet: bool = False) -> float:
        """Steps the station once, and returns for how many seconds it may then be left alone."""
        devices, station = self._devices, self._station
        inputs: list[Input] = []
        if not (is_quiet and self._heard_at_s <= (now_s := devices.clock.now_s()) < self._patient_until_s):
            inputs += devices.radio.receive()
            has_heard = bool(inputs)
            inputs += devices.disk.finished()
            now_s = devices.clock.now_s()
            if has_heard:
                self._heard_at_s = now_s
        if now_s > self._due_s + _OVERSLEPT_S:
            inputs.append(Overslept(now_s - self._due_s))
        if self._unused:
            inputs.append(self._unused.pop())
        needs_sound = inputs or not is_quiet or now_s >= getattr(station, "needs_sound_at_s", now_s)
        if needs_sound and devices.microphone and (capture := devices.microphone.read(now_s)) is not None:
            inputs.append(capture)
        self._perform(station.step(now_s, inputs))
        wake_at_s = devices.radio.rest(wanted_s := min(station.wake_at_s, now_s + LONGEST_SLEEP_S))
        self._patient_until_s = self._heard_at_s + self._patience_s if wake_at_s == wanted_s else -math.inf
        if (rest_s := wake_at_s - devices.clock.now_s()) > 0:
            self._due_s = wake_at_s
            return rest_s
        self._due_s = math.inf
        return 0.0

    def rest_anew(self) -> float:
        """For when the station has changed its `wake_at_s` between two steps. Returns what `step` does."""
        now_s = self._devices.clock.now_s()
        wake_at_s = self._devices.radio.rest(min(self._station.wake_at_s, now_s + LONGEST_SLEEP_S))
        self._due_s = wake_at_s if wake_at_s > now_s else math.inf
        return max(wake_at_s - now_s, 0.0)

    def write_ahead(self, effects: Sequence[Effect]) -> None:
        """For datagrams that must be on the air, and appends that should be written, before the caller goes on."""
        self._perform(effects)
        if any(isinstance(effect, Send) for effect in effects):
            self._devices.radio.rest(min(self._station.wake_at_s, self._devices.clock.now_s() + LONGEST_SLEEP_S))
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
                    self._patience_s = effect.patience_s
                case Append():
                    devices.disk.append(effect)
                case Remove():
                    devices.disk.remove(effect.file)
                case Note():
                    devices.log(effect)
