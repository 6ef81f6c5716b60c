"""The gateway asks for the clear signal while a client wants it, shares out its air, and serves it in order."""

import asyncio
import math
from contextlib import aclosing
from random import Random

import numpy as np
import pytest
import uvloop
from msgspec.structs import asdict, replace

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.dsp import codec
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.events import Clear, Frame, Saved, from_message, to_message
from micmesh.gateway.api.clear import clear_runs
from micmesh.gateway.clear import ClearFrames
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import ClearFrame, ClearWanted
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timing import DEADLINE_S
from tests.gateway.scripted_room import ScriptedRoom, venue
from tests.node.test_head import TrueTime
from tests.protocol.bare_link import BareLink

CODED = codec.encode(np.random.default_rng(0).normal(0, 0.01, BLOCK).astype("f4"), 0.02)


class Bench:
    """Node n is the head of stream n."""

    def __init__(self) -> None:
        self.link, self.budget = BareLink(GATEWAY_ID), RepairBudget()
        self.plans = PlanFollower(self.link)
        self.plans.adopt(Plan(1, 0, 0, tuple(Group(node, 0, (node,), node, track=100 + node) for node in range(8))))
        self.clear = ClearFrames(self.link, TrueTime(self.link, Random(0)), self.plans, self.budget)
        self.slot = 0

    def talk(self, talkers: int, slots: int = 32) -> ClearWanted | None:
        """Returns the gateway's last wish."""
        for _ in range(slots):
            self.slot += 1
            for node in range(talkers):
                self.clear.receive(Heard(node, ClearFrame(node, self.slot, CODED), (self.slot + 2) * SLOT_S))
            self.clear.step((self.slot + 2) * SLOT_S)
        return next((wish for _, wish in reversed(self.link.said()) if isinstance(wish, ClearWanted)), None)


def watched() -> Bench:
    (bench := Bench()).clear.watchers.append(lambda: None)
    return bench


def published(stream: int, slot: int, audio: bytes = b"\1\0" * BLOCK, active: float = 1) -> Frame:
    at = frame_start_s(slot)
    return Frame("aspen", str(stream), 7, 1, (stream,), (), stream, False, False, BLOCK, "", at, at, audio, active)


def test_heads_are_asked_only_while_a_client_watches_and_talkers_share_300_kbps() -> None:
    assert Bench().talk(1) is None
    for talkers in (1, 3, 8):
        assert (wish := watched().talk(talkers))
        assert 0 < talkers * (wish.frame_bytes + 90) * 8 / SLOT_S <= 300_000
        assert wish.dereverberate == (talkers == 1)


@pytest.mark.parametrize(("congestion_level", "live_kbps"), [(1, 2000), (0, 3300)])
def test_the_clear_signal_is_shed_when_air_is_short_and_holds_off_after_congestion(
    congestion_level: int, live_kbps: int
) -> None:
    bench = watched()
    bench.plans.congestion_level, bench.budget.live_kbps = congestion_level, live_kbps
    assert bench.talk(1) == ClearWanted(0, dereverberate=True)
    assert bench.clear.due_at_s(published(1, bench.slot)) == -math.inf
    bench.plans.congestion_level, bench.budget.live_kbps = 0, 2000
    assert [wish and wish.frame_bytes > 0 for wish in (bench.talk(0), bench.talk(0, 64))] == [
        not congestion_level,
        True,
    ]


def test_a_frame_takes_its_own_heads_clear_audio_and_otherwise_stands_in_by_its_deadline() -> None:
    bench = watched()
    bench.talk(1, slots=3)
    for forged in (ClearFrame(1, 3, CODED), ClearFrame(0, 4, b"\xfe")):
        bench.clear.receive(Heard(0, forged, 5 * SLOT_S))
    clear = bench.clear.version_of(own := published(0, 3))
    assert bench.clear.due_at_s(own) == -math.inf
    assert clear.is_intact() and np.allclose(clear.waveform, codec.decode(CODED), atol=1e-4) and not clear.stand_in
    assert from_message(to_message(clear)) == clear
    for frame in (published(1, 3), published(0, 4)):
        assert 0.2 < bench.clear.due_at_s(frame) - frame.captured_at < DEADLINE_S
        assert bench.clear.version_of(frame) == Clear(**asdict(frame), stand_in=True)
    assert bench.clear.due_at_s(published(1, 3, audio=b"", active=0)) == -math.inf


def test_a_client_of_the_clear_signal_gets_every_frame_and_no_saved_and_is_forgotten_when_it_leaves() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(20)
        async with venue(room) as access:
            events = Client(access.url).events("aspen", from_start=True, clear=True)
            got = [await anext(events)]
            assert len(room.clear.watchers) == 1
            room.close()
            room.now += 1
            got += [event async for event in events]
            with pytest.raises(InputError, match="signal="):
                await Client(access.url).request("GET", "rooms", "aspen", "live", signal="loud")
            while room.clear.watchers:
                await asyncio.sleep(0.01)
        assert [event.seq for event in got if isinstance(event, Clear)] == [*range(20)]
        assert not any(type(event) in (Frame, Saved) for event in got)

    uvloop.run(story())


@pytest.mark.parametrize("in_one_run", [True, False])
@pytest.mark.parametrize(("behind_age_s", "waits"), [(0.23, False), (0.1, True), (3, True)])
def test_a_frame_waits_for_its_clear_version_unless_that_makes_one_behind_it_late(in_one_run, behind_age_s, waits):
    bench, first = watched(), published(0, 50)
    now = first.captured_at + 0.1
    behind = replace(published(1, 50, audio=b"", active=0), captured_at=now - behind_age_s)

    async def runs():
        for run in [[first, behind]] if in_one_run else [[first], [behind]]:
            yield run
        await asyncio.Future()

    async def story():
        asyncio.get_running_loop().time = lambda: 0.0
        async with aclosing(clear_runs(runs(), bench.clear, lambda: now)) as served:
            taking = asyncio.ensure_future(anext(served))
            for _ in range(20):
                await asyncio.sleep(0)
            assert taking.done() != waits
            bench.clear.receive(Heard(0, ClearFrame(0, 50, CODED), now))
            return [*await taking, *await anext(served)]

    assert [(it.stream, it.stand_in) for it in asyncio.run(story())] == [("0", not waits), ("1", True)]
