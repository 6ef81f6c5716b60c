"""A lost correction holds up only the sound that it was about."""

import pytest

from micmesh.archive import texts
from micmesh.archive.tiers.texts import Source, Text
from micmesh.archive.union import ArchiveUnreachableError
from tests.archive.test_kept_corrections import LINE, corrected, harm
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import TAKES, _frame


@pytest.mark.parametrize("seq", [28, 32, 60])
def test_another_meeting_of_the_same_hour_can_be_read(seq):
    frame = _frame(TAKES[0], seq)
    other = Text("b-1", 0, b"good morning", (Source(frame.stream, frame.captured_at, frame.captured_at),))
    assert other.hour == LINE.hour

    @play
    async def _(venue):
        await corrected(venue, is_shared=True)
        harm(venue.stores[0], "is lost")
        await texts.add(venue._union(), [other])
        assert await texts.read(venue._union(), other.hour, frame.captured_at, frame.captured_at + 1) == [other]
        if frame.captured_at > LINE.sources[0].last:
            assert await texts.read(venue._union(), other.hour, frame.captured_at) == [other]
        with pytest.raises(ArchiveUnreachableError):
            await texts.read(venue._union(), LINE.hour, LINE.sources[0].first, LINE.sources[0].first + 1)
