"""While an erasure's search waits, clients have live sound, and are still owed all that it may spare."""

import asyncio
from itertools import pairwise

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Frame, Gap, SameTalker, Saved
from micmesh.gateway.api import feed
from micmesh.orders.facts import FIRST, LAST, Release
from micmesh.orders.takes import take_of
from tests.gateway.served_room import Reader, ServedRoom
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_resuming import of_kind, saves, seqs


@pytest.mark.slow
@pytest.mark.parametrize("only_from", [False, True])
@pytest.mark.parametrize("away_s", [0, 12])
def test_a_client_gets_live_sound_during_a_search_and_afterwards_every_frame_that_is_spared(
    away_s: float, only_from: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(feed, "_RETRY_S", 0)

    def reconnect() -> None:
        reader.leave()
        reader._gateway = None

    async def story() -> None:
        with ServedRoom([reader], nodes=4, talkers=1, loss=0) as room:
            staff = listening_from_boot(room)
            await room.serve(2)
            if away_s:
                reconnect()
                room.run(away_s)
            stream, had, forget = room.frames[0][0].stream, len(of_kind(reader.got, Frame)), staff.forget(9)
            await room.serve(1)
            assert of_kind(reader.got, Frame)[-1].captured_at > room.now - 0.35
            reconnect()
            await room.serve(2)
            assert len(seqs(reader.got, stream)) == had and not of_kind(reader.got, Frame)[-1].degraded
            staff.ledger.add(Release(forget.meeting, forget.id, take_of(stream), ((FIRST, LAST),)))
            staff.tell()
            await room.serve(1)
            reader.leave()
        got, (end,) = reader.got, of_kind(reader.got, End)
        assert seqs(got, stream) == [*range(end.seq + 1)] == sorted({*saves(got, stream)}) and not of_kind(got, Gap)
        assert [it.earlier for it in of_kind(got, SameTalker)] == [stream]
        assert not any(it.skips for it in of_kind(got, Saved))
        times = sorted(it.captured_at for it in of_kind(got, Frame))
        assert all(later - earlier == pytest.approx(SLOT_S, abs=0.002) for earlier, later in pairwise(times))

    reader = Reader(only_from)
    asyncio.run(story())
