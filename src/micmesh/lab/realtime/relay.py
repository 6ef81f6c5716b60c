"""The process that is one room's air: it runs the channel and forwards what each station hears, in bundles.

Wake-ups are what cost. The relay is never woken by a packet: it looks often enough that the channel's own delay
hides the wait. It wakes a station only for an urgent arrival, and sends the rest just before the station's next step.

`NativeRelay` has the plain channel built in. `Relay` is its reference, and runs any channel that is written in Python.
The Wi-Fi channel knows a datagram's fate only once it has won the air, so each turn runs that channel's timeline up to
the present. Stamps stay true, but a station may get a datagram up to one turn after its stamp.
"""

import math
import time
from contextlib import suppress
from functools import partial
from operator import attrgetter
from random import Random

import msgspec

from micmesh.lab.emulation.channel import Channel, Conditions, Reception
from micmesh.lab.emulation.inbox import Delivery, on_wake_grid
from micmesh.lab.emulation.timeline import Timeline
from micmesh.lab.emulation.wifi import WifiChannel
from micmesh.lab.realtime._relay import Air
from micmesh.lab.realtime.labtime import RunTime
from micmesh.lab.realtime.wire import UPLINK, Address, Imposed, Port, RelayContact, Resting, Sent
from micmesh.lab.runs.logs import RoomLogs
from micmesh.lab.scenario import Radio
from micmesh.protocol.station import Tune

_LOOK_EVERY_S = 0.002
_LOOK_AT_WIFI_EVERY_S = 0.001  # it has no fixed delay in which a wait could hide
_EARLY_S = 0.008  # most lazy datagrams go this long before a step, so that a late relay costs the station only a few
_LATE_S = 0.05  # a station that has not spoken this long after its step was due is paused or dead
_UNHURRIED_S = 0.1
_METER_LAG_S = 0.3
_BUFFER_BYTES = 4_000_000


class NativeRelay:
    def __init__(self, radio: Radio, seed: int, contact: RelayContact) -> None:
        self._port = Port(contact, _BUFFER_BYTES, contact.address[1])
        self._air = Air(self._port.socket.fileno(), contact.mark, seed)
        self._radio: Radio | None = None
        self._impose(Conditions(radio))

    def run(self, run_time: RunTime, logs: RoomLogs) -> None:
        while True:
            self._air.run(run_time.now_s, _METER_LAG_S, self._obey)
            logs.air(self.read_meter(run_time.now_s() - _METER_LAG_S))

    def turn(self, now_s: float) -> float:
        return self._air.turn(now_s, self._obey)

    def read_meter(self, before_s: float) -> list[tuple[float, int, int, int]]:
        return sorted(self._air.read_meter(before_s))

    def _obey(self, packet: bytes) -> None:
        with suppress(msgspec.DecodeError):
            for item in UPLINK.decode(packet):
                if isinstance(item, Imposed):
                    self._impose(item.conditions)

    def _impose(self, conditions: Conditions) -> None:
        if (it := conditions.radio) != self._radio:
            self._radio = it
            self._air.set_radio(it.kbps, it.loss, it.burst_ms, it.delay_ms, it.jitter_ms, it.toll_us, it.shared_loss)
        self._air.heal()
        for partition in conditions.partitions:
            self._air.cut_off([*partition.cut_off], partition.one_way)


class _Listener:
    def __init__(self) -> None:
        self.bell: Address = ("", 0)
        self.quiet: Address = ("", 0)
        self.steps_at_s = math.inf
        self.outbox: list[Delivery] = []
        self.first_arrives_s = math.inf  # of those

    def lazy_due_s(self, now_s: float) -> float:
        ahead_s = self.steps_at_s - now_s
        if ahead_s < -_LATE_S:
            return now_s + _UNHURRIED_S
        if ahead_s > _EARLY_S:
            return self.steps_at_s - _EARLY_S
        # What that step cannot use waits for the station to say when its next is, unless it is slow to.
        return self.steps_at_s + (_EARLY_S if self.first_arrives_s > self.steps_at_s else -_LOOK_EVERY_S)


class Relay:
    def __init__(self, channel: Channel, contact: RelayContact, timeline: Timeline | None = None) -> None:
        """`timeline` is the one on which the channel schedules its work, if it has any."""
        self._channel = channel
        self._timeline = timeline
        self._now_s = -math.inf
        self._port = Port(contact, _BUFFER_BYTES, contact.address[1])
        self._listeners: dict[int, _Listener] = {}
        self._lazy_due_s: dict[_Listener, float] = {}
        self._urgent_due_s: dict[_Listener, float] = {}

    def run(self, run_time: RunTime, logs: RoomLogs) -> None:
        metered_s = -math.inf
        while True:
            now_s = run_time.now_s()
            next_s = self.turn(now_s)
            if now_s > metered_s + _METER_LAG_S:
                metered_s = now_s
                logs.air(self._channel.read_meter(now_s - _METER_LAG_S))
            time.sleep(max(0.0, next_s - run_time.now_s()))

    def turn(self, now_s: float) -> float:
        """Takes in what has been sent and forwards what is due. Returns when to do so again."""
        self._now_s = now_s
        sends: list[Sent] = []
        for items, source in self._port.drain(UPLINK):
            for item in items:
                if isinstance(item, Sent):
                    sends.append(item)
                elif isinstance(item, Resting):
                    self._note(item, source, now_s)
                else:
                    self._channel.impose(item.conditions)
        for sent in sorted(sends, key=attrgetter("at_s")):
            self._channel.send(sent.station, sent.topic, len(sent.datagram), sent.at_s, partial(self._deliver, sent))
        if self._timeline:
            self._timeline.run_until(now_s)
        for dues in (self._urgent_due_s, self._lazy_due_s):
            for listener in [listener for listener, due_s in dues.items() if due_s <= now_s]:
                self._forward(listener)
        look_s = _LOOK_AT_WIFI_EVERY_S if self._timeline else _LOOK_EVERY_S
        return min([now_s + look_s, *self._urgent_due_s.values()])

    def _note(self, resting: Resting, source: Address, now_s: float) -> None:
        if resting.station not in self._listeners:
            self._listeners[resting.station] = _Listener()
        listener = self._listeners[resting.station]
        listener.bell, listener.quiet = source, (source[0], resting.quiet_port)
        listener.steps_at_s = resting.until_s
        if listener.outbox:
            self._lazy_due_s[listener] = listener.lazy_due_s(now_s)
        self._channel.tune(resting.station, Tune(resting.lazy, resting.urgent))

    def _deliver(self, sent: Sent, reception: Reception) -> None:
        receiver, arrives_s, stamp_s, urgent = reception
        listener = self._listeners[receiver]
        if arrives_s < listener.first_arrives_s:
            listener.first_arrives_s = arrives_s
            self._lazy_due_s[listener] = min(self._lazy_due_s.get(listener, math.inf), listener.lazy_due_s(self._now_s))
        listener.outbox.append((arrives_s, stamp_s, urgent, sent.datagram))
        if urgent:
            self._urgent_due_s[listener] = min(self._urgent_due_s.get(listener, math.inf), on_wake_grid(arrives_s))

    def _forward(self, listener: _Listener) -> None:
        del self._lazy_due_s[listener]
        rings = self._urgent_due_s.pop(listener, None) is not None
        self._port.send(listener.outbox, listener.bell if rings else listener.quiet)
        listener.outbox.clear()
        listener.first_arrives_s = math.inf


def relay_for(radio: Radio, random: Random, contact: RelayContact) -> NativeRelay | Relay:
    if radio.wifi is None:
        return NativeRelay(radio, random.getrandbits(64), contact)
    timeline = Timeline(-math.inf)
    return Relay(WifiChannel(radio, radio.wifi, random, timeline.at), contact, timeline)
