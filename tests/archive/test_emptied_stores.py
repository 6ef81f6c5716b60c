"""A server whose catalogue names objects that its store has lost is no witness that there is nothing."""

import math
from contextlib import suppress

import pytest

from micmesh.archive import scrub
from micmesh.archive.segment import page_of
from micmesh.archive.union import ArchiveUnreachableError
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import TAKES, _frame


@pytest.mark.xfail(raises=AssertionError, reason="FA4: a store that has lost a page lists it as empty")
def test_a_page_that_only_a_silent_server_still_has_is_not_called_empty():
    @play
    async def _(venue):
        await venue.record()
        await scrub.scrub(venue._union(), repair=True)
        for server in 0, 1:
            venue.stores[server].objects.clear()
            venue.start_mover(server)
        venue.archive.servers[2].answers_from_s = math.inf
        with suppress(ArchiveUnreachableError):
            listing = await venue._union().listing(page_of(_frame(TAKES[0], 10).captured_at))
            assert any(listing.values())
