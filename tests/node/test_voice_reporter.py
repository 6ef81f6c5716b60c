"""Which heads tell the coordinator how a talker sounds."""

import pytest

from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.primitives.units import BLOCK
from micmesh.node.head.assignment import Assignment
from micmesh.node.head.voice_reporter import VoiceReporter
from micmesh.protocol.plan import Group
from tests.speech import voice

STREAM, CANDIDATE = (Group(stream, 0, (1,), 1, track=5) for stream in (9, 5))


@pytest.mark.parametrize(
    ("before", "group", "slots"),
    [
        (Assignment(), CANDIDATE, range(10)),
        (Assignment((), (STREAM,)), STREAM, range(10)),
        (Assignment(), STREAM, range(24, 36)),
    ],
    ids=["a new place", "after standing by", "at no notice"],
)
def test_only_a_head_that_stands_in_at_no_notice_lets_its_filter_settle_before_it_reports(before, group, slots) -> None:
    reporter, reported_slots = VoiceReporter(), []
    for slot, block in enumerate(voice(5)[: 70 * BLOCK].astype("f4").reshape(-1, BLOCK), -30):
        estimate = Estimate(block, block, ((1, 0),), 1.0, 1.0, None)
        reporter.push(100 + slot, before if slot < 0 else Assignment((group,)), {group.track: estimate})
        while reporter.work():
            reported_slots += [slot for _ in reporter.take()]
    assert reported_slots[0] in slots
