"""Open bugs of a gateway that gets each frame from both heads of a pair. Each has a page in journal/bugs."""

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import Frame
from tests.gateway.test_failover import leader_of
from tests.open_bugs import BugError, demand

pytestmark = pytest.mark.virtual

SILENCE_WINS = pytest.mark.xfail(strict=True, raises=BugError, reason="SD6: the first version to come is taken")


@pytest.mark.parametrize("is_silence_first", [False, pytest.param(True, marks=SILENCE_WINS)])
def test_a_frame_is_not_silent_if_one_head_has_found_that_too_risky(is_silence_first: bool) -> None:
    sound = codec.encode(np.random.default_rng(0).normal(0, 0.01, BLOCK).astype(np.float32), 2e-4)
    with StubbedRoom(talkers=1) as room:
        room.run(1)
        (playout,) = leader_of(room)._streams.playouts
        at = playout._next
        labels = playout.plan_id, at.slot, at.epoch, at.reference, (at.reference,), ()
        versions = [(Frame(*labels, sound, coarse=True), 0.0), (Frame(*labels, b""), 0.0)]
        if is_silence_first:
            versions.reverse()
        room.gateway._context.received.slots[at.slot].frames[playout.plan_id] = versions
        playout._choose(at.reached_at + SLOT_S, at.reached_at + 0.2)
        (chosen,) = playout.chosen
        demand(chosen.coded == sound, "the frame went out silent")
