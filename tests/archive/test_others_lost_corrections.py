"""A lost correction holds up only the sound that it was about."""

import pytest

from micmesh.archive import texts
from micmesh.archive.tiers.texts import Source, Text
from micmesh.archive.union import ArchiveUnreachableError
from tests.archive.test_kept_corrections import LINE, corrected, harm
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import TAKES, _frame


@pytest.mark.xfail(raises=ArchiveUnreachableError, reason="FA3: a reading is refused for its whole hour")
def test_a_later_meeting_of_the_same_hour_can_be_read():
    frame = _frame(TAKES[0], 60)
    later = Text("b-1", 0, b"good morning", (Source(frame.stream, frame.captured_at, frame.captured_at),))
    assert later.hour == LINE.hour

    @play
    async def _(venue):
        await corrected(venue, is_shared=True)
        harm(venue.stores[0], "is lost")
        await texts.add(venue._union(), [later])
        assert await texts.read(venue._union(), later.hour, since=frame.captured_at) == [later]
