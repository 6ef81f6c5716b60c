"""Real nodes and a real gateway under a hail of bad datagrams.

For a million of them: MICMESH_FUZZ=1000000 pytest tests/mesh/test_hostile_radio.py --timeout 0
"""

import math
import os
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import Any, get_args

import msgspec
import msgspec.inspect as kinds
import pytest

from micmesh.events import Event, Frame, Saved
from micmesh.lab.emulation.equipment import Boot, SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Scenario, parse
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Beacon, Message
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Arrival, Effect, Input, Send, Station

DATAGRAMS = int(os.environ.get("MICMESH_FUZZ", "10000"))
SCENARIO = parse({"seed": 3, "duration_s": 8, "room": [{"nodes": 6, "talkers": 2, "rt60_s": 0.3, "size_m": [6, 5, 3]}]})
KINDS = kinds.multi_type_info(get_args(Message))


@pytest.fixture(scope="module")
def scene() -> Scene:
    return Scene.load(render(SCENARIO, None)[SCENARIO.rooms[0].name])


class Besieged:
    """Slips datagrams in among those that a station really gets. It adds no step, so all else stays as it was."""

    def __init__(self, station: Station, forge: Callable[[Sequence[bytes]], list[bytes]]) -> None:
        self.wake_at_s = station.wake_at_s
        self._station = station
        self._forge = forge
        self._heard: list[bytes] = []

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        self._heard += [each.datagram for each in inputs if isinstance(each, Arrival)]
        forged = [Arrival(datagram, now_s) for datagram in self._forge(self._heard)] if self._heard else []
        effects = self._station.step(now_s, [*inputs, *forged])
        self.wake_at_s = self._station.wake_at_s
        return effects


class Siege:
    """A whole room's run, with `count` datagrams from `forge` spread over its stations and its time."""

    def __init__(self, scene: Scene, scenario: Scenario = SCENARIO) -> None:
        self.events: list[Event] = []
        self.sent: list[bytes] = []
        self.forged = 0
        self.room = VirtualRoom(
            scenario,
            scenario.rooms[0],
            self._make_node,
            lambda node, clock: SoundCard(LabMicrophone(scene, node, clock, scenario.duration_s)),
            lambda event, _: self.events.append(event),
        )
        self.room.world.before_effect.append(self._record)
        self.room.world.run_until(-2.5)

    def run(self, count: int, forge: Callable[[Sequence[bytes]], bytes], from_s: float = -2.5) -> None:
        world = self.room.world
        shares = dict.fromkeys(world.processes, 0)

        def attack(me: int, heard: Sequence[bytes]) -> list[bytes]:
            progress = min(1, max(0, world.now_s - from_s) / (SCENARIO.duration_s - 1 - from_s))
            due = math.ceil(progress * count / len(shares)) - shares[me]
            shares[me] += due
            self.forged += due
            return [forge(heard) for _ in range(due)]

        for me, seat in world.processes.items():
            seat.station = Besieged(seat.station, partial(attack, me))
        self.room.run()

    def _make_node(self, boot: Boot) -> Node:
        return Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files)

    def _record(self, _: int, effect: Effect) -> None:
        if isinstance(effect, Send):
            self.sent.append(effect.datagram)


def outsiders_forgery(random: Random, heard: Sequence[bytes]) -> bytes:
    real, other = random.choice(heard[-random.choice((3, 300, len(heard))) :]), random.choice(heard)
    cut = random.randrange(len(real))
    return random.choice(
        (
            real,
            random.randbytes(random.choice((0, 13, 14, 30, 100, 1400, 5000))),
            real[:cut],
            real + random.randbytes(1 + cut),
            real[:cut] + bytes([real[cut] ^ random.randrange(1, 256)]) + real[cut + 1 :],
            other[:14] + real[14:],
        )
    )


class Insider:
    """Holds every key, and sends messages of every kind in anyone's name: each field is overheard, or else absurd."""

    def __init__(self, siege: Siege, random: Random) -> None:
        self.well_formed = 0
        self._siege = siege
        self._random = random
        keys = siege.room.world.keys
        self._ear = Link(GATEWAY_ID, keys.of(GATEWAY_ID), random)
        self._mouths = [Link(me, keys.of(me), random) for me in (*range(6), *[GATEWAY_ID] * 6)]
        self._read = 0
        self._overheard: defaultdict[str, list[Any]] = defaultdict(list)  # by the name of the field

    def message(self, kind: kinds.Type) -> Any:
        self._overhear()
        return self._invent(kind, "")

    def forge(self, _: Sequence[bytes]) -> bytes:
        self._overhear()
        mouth = self._random.choice(self._mouths)
        mouth.send(0, self._invent(self._random.choice(KINDS), ""))
        effect, *_parts = mouth.flush()  # a long announcement goes in several
        datagram = effect.datagram if isinstance(effect, Send) else b""
        self.well_formed += self._ear.open(Arrival(datagram, 0)) is not None
        return datagram

    def _invent(self, kind: kinds.Type, name: str) -> Any:
        random, real = self._random, self._overheard[name][-20:]
        like = random.choice(real) if real else None
        if real and random.random() < (0.3 if isinstance(like, tuple | msgspec.Struct) else 0.75):
            return like
        match kind:
            case kinds.StructType(cls=cls, fields=fields):
                return cls(**{field.name: self._invent(field.type, field.name) for field in fields})
            case kinds.UnionType(types=types):
                return self._invent(random.choice(types), "")
            case kinds.VarTupleType(item_type=item):
                return tuple(self._invent(item, "") for _ in range(random.choice((0, 1, 3))))
            case kinds.TupleType(item_types=items):
                return tuple(self._invent(item, "") for item in items)
            case kinds.DictType(key_type=key, value_type=value):
                return {self._invent(key, "stream"): self._invent(value, "seq")}
        return absurd(random, kind, like)

    def _overhear(self) -> None:
        for datagram in self._siege.sent[self._read :]:
            if heard := self._ear.open(Arrival(datagram, 0)):
                self._remember("", heard.message)
                if heard.sender != GATEWAY_ID:  # with another boot, it would be shut out as a second machine
                    self._mouths[heard.sender]._boot = datagram[2:9]
                if isinstance(beacon := heard.message, Beacon):
                    for link in (self._ear, *self._mouths):
                        link.keep_time(beacon.time_base, beacon.count_s)
        self._read = len(self._siege.sent)

    def _remember(self, name: str, value: Any) -> None:
        if name:
            self._overheard[name].append(value)
        if isinstance(value, msgspec.Struct):
            for field in value.__struct_fields__:
                self._remember(field, getattr(value, field))
        elif isinstance(value, tuple):
            for item in value:
                self._remember("", item)


def absurd(random: Random, kind: kinds.Type, like: Any) -> Any:
    match kind:
        case kinds.IntType(ge=least, le=most, lt=above):
            near = (like if isinstance(like, int) else 0) + random.choice((-1000, -2, -1, 1, 2, 1000, 10**6))
            edges = (-(2**63) if least is None else least, most or (above or 2**64) - 1)
            return random.choice((*edges, max(near, 0), max(near, 0), random.randrange(8), random.randrange(8)))
        case kinds.FloatType():
            near_s = (like if isinstance(like, float) else 0) + random.uniform(-2, 2)
            return random.choice((near_s, near_s, 0.0, -1e300, 1e10, 1e300, math.inf, math.nan))
        case kinds.BytesType():
            real = like if isinstance(like, bytes) else b""
            return random.choice((b"", real[:-1], real[:-4], random.randbytes(len(real)), b"\xff" * 301, bytes(900)))
        case kinds.BoolType():
            return random.random() < 0.5
    return None


@pytest.mark.slow
def test_without_the_key_no_datagram_changes_one_byte_that_is_sent_or_published(scene: Scene) -> None:
    calm, stormy = Siege(scene), Siege(scene)
    calm.room.run()
    stormy.run(DATAGRAMS, partial(outsiders_forgery, Random(0)))
    assert stormy.forged >= DATAGRAMS
    assert {Frame, Saved} <= {type(event) for event in calm.events}
    assert stormy.events == calm.events
    assert stormy.sent == calm.sent


@pytest.mark.parametrize("seed", range(DATAGRAMS // 10_000))
def test_with_the_key_absurd_messages_crash_nothing(scene: Scene, seed: int) -> None:
    siege = Siege(scene)
    insider = Insider(siege, Random(seed))
    siege.run(2500, insider.forge, from_s=3)
    assert insider.well_formed > 1250
