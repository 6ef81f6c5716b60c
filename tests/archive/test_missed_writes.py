"""A write that reached two servers is told from a copy that the third has lost."""

from unittest.mock import AsyncMock

from micmesh.archive.exchange import Request
from micmesh.archive.scrub import Scrubber
from micmesh.archive.writer import Writer
from tests.archive.test_store_mishaps import play
from tests.archive.tier_races import TAKES, _frame


def test_a_dying_gateways_last_write_is_not_called_rot():
    @play
    async def _(venue):
        await venue.write()
        scrubber = Scrubber(union := venue._union(), writer := Writer(union))
        await writer.exchange(Request(2))
        for _ in range(30):
            await scrubber.step()
        (dying := venue._union()).replicas[2].put = AsyncMock(return_value=None)
        await Writer(dying).exchange(Request(1, ((_frame(TAKES[0], 0).emitted_at, _frame(TAKES[0], 0)),)))
        for _ in range(30):
            venue.now += 10
            await scrubber.step()
        assert scrubber.rot_found_at < 0
