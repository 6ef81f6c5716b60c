"""A stream's erased frames leave gaps in their segment. The room track's leave nothing, which must not seem a loss."""

import pytest

from micmesh.archive import scrub
from micmesh.archive.exchange import Request
from micmesh.archive.history import History
from micmesh.archive.segment import TrackFrame
from micmesh.archive.tiers.requests import Status
from micmesh.archive.writer import Writer
from micmesh.orders.facts import ROOM as WHOLE_ROOM
from micmesh.orders.facts import Erase
from micmesh.orders.takes import room_track_of
from tests.archive.erasures import delete
from tests.archive.test_store_mishaps import FRAMES, play
from tests.archive.tier_races import ROOM, TAKES, _frame

_TRACK = room_track_of(TAKES[0])
_TIMES = [_frame(TAKES[0], seq).captured_at for seq in range(FRAMES)]


async def read_pages(venue):
    return [page async for page in History(venue._union(), ROOM).pages()]


@pytest.mark.parametrize("leave_after_s", [0, 1e9], ids=["moved to the stores", "only copied"])
@pytest.mark.parametrize("only", [_TRACK, ""], ids=["the track alone", "every stream"])
def test_stores_are_not_called_damaged_once_some_of_the_room_track_has_been_erased(only, leave_after_s):
    @play
    async def _(venue):
        writer = Writer(venue._union())
        for at in _TIMES:
            assert (await writer.exchange(Request(2, (), track=(TrackFrame(_TRACK, at, 1, b"sound"),)))).stored
        await venue.record(leave_after_s)

        await delete(venue._union(), Erase(WHOLE_ROOM, TAKES[0], ((_TIMES[3] - 1, _TIMES[30] - 1),), only))
        for _ in range(2):
            pages = await read_pages(venue)
            assert [frame.captured_at for page in pages for frame in page.track] == _TIMES[:3] + _TIMES[30:]
            assert not [page.start for page in pages if page.is_short]
            assert not any([(await mover.answer(Status())).flawed_days for mover in venue.movers])
            await venue.move(0)
            await scrub.scrub(venue._union(), repair=True)

        for server in range(3):
            venue.stores[server].objects.clear()
            venue.start_mover(server)
        assert any(page.is_short for page in await read_pages(venue)), "a real loss still shows"
