"""A request to the archive is stored a page at a time, so a gateway can die with only some of it there."""

import asyncio
from itertools import filterfalse
from unittest.mock import patch

from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.events import SameTalker
from micmesh.gateway.api import feed
from micmesh.orders.takes import is_room_track
from tests.gateway.served_room import Reader, ServedRoom


def test_a_takeover_comes_before_its_frames_though_their_gateway_died_before_it_stored_the_links_page() -> None:
    """The outage crosses a page, so the successor's first frames belong in an earlier one than its link."""
    reader, stored, store = Reader(only_from=True), set[str](), Union.store

    async def story() -> None:
        with ServedRoom([reader], nodes=4, talkers=1, loss=0) as room:
            await room.serve(3)
            first = room.frames[0][0]

            async def only_the_first_page(union, segment):
                if segment.label.earliest > first.captured_at // 15 * 15 + 15:
                    raise ArchiveUnreachableError("the gateway is about to die")
                stored.update(filterfalse(is_room_track, segment.label.audible))
                await store(union, segment)

            reader.away_s = 99
            with patch.object(Union, "store", only_the_first_page):
                room.strike(do="kill", target="gateway", for_s=2.5)
                room.strike(do="pause", target="archive", count=3, for_s=5)
                await room.serve(3)
                room.gateway.listening.hear_the_proxy("", room.now)  # or it would withhold what came before its start
                while not stored - {first.stream}:
                    await room.serve(0.1)
                    assert room.now < first.captured_at + 20
                room.strike(do="kill", target="gateway", for_s=0.1, disk="old")
            await room.serve(0.05)
            reader.away_s = 0
            await room.serve(4)

    with patch.object(feed, "_RETRY_S", 0):
        asyncio.run(story())
    assert any(isinstance(it, SameTalker) and it.takeover and it.stream in stored for it in reader.got)
    assert not reader.late_takeovers()
