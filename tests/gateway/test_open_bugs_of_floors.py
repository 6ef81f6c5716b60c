"""Open bugs of where a stop lies on a new gateway's clock. Each has a page in journal/bugs."""

import asyncio
from unittest.mock import patch

import pytest

from micmesh.events import Gap
from micmesh.orders.facts import Clock, Floor, Stop
from micmesh.orders.giver import Giver
from tests.gateway.test_door import in_a_meeting
from tests.gateway.test_resuming import connected, drain, of_kind, seqs
from tests.open_bugs import BugError, demand


@pytest.mark.xfail(strict=True, raises=BugError, reason="BJ1: a floor that may yet rise is taken for final")
def test_no_gap_stands_for_speech_that_a_better_floor_then_spares() -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(20)
        last_at = room.now
        room.now += 2
        with patch.object(Giver, "_place"):
            staff.mute()
        (stop,), (clock,) = staff.meeting.all(Stop), staff.meeting.all(Clock)
        room.learn(Floor(stop.meeting, stop.id, clock.term, last_at - 0.3))
        query = {"from": f"{stream}:0", "saved": f"{stream}:0", "epoch": "1"}
        async with connected(room, query) as live:
            assert seqs(live, stream)
            staff.ledger.aged.add(staff.meeting.id)
            staff.tell()
            await drain()
        async with connected(room, query) as history:
            assert seqs(history, stream) == [*range(20)]
        demand(not of_kind(live, Gap), of_kind(live, Gap))

    asyncio.run(story())
