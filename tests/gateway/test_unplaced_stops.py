"""A stop has no floor on a new gateway's clock until its giver has seen that. Earlier speech stays owed meanwhile."""

import asyncio
from unittest.mock import patch

import pytest

from micmesh.events import Gap
from micmesh.orders.giver import Giver
from tests.gateway.test_door import in_a_meeting
from tests.gateway.test_resuming import connected, drain, of_kind, saves, seqs


@pytest.mark.parametrize("is_archived", [False, True])
def test_no_gap_stands_for_speech_before_a_mute_that_is_yet_to_be_placed(is_archived: bool) -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(20)
        room.now += 2
        with patch.object(Giver, "_place"):
            staff.mute()
        if is_archived:
            room.restart()
        async with connected(room, {"from": f"{stream}:0", "saved": f"{stream}:0", "epoch": "1"}) as got:
            assert not seqs(got, stream) and not of_kind(got, Gap)
            staff.ledger.aged.add(staff.meeting.id)
            staff.tell()
            await drain()
        assert seqs(got, stream) == [*range(20)] == saves(got, stream) and not of_kind(got, Gap)

    asyncio.run(story())
