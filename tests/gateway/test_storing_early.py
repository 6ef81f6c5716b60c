"""A frame that keepers are slow to sync goes to the archive without them, and any gateway can go on to save it."""

import zlib
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from micmesh.archive import scrub
from micmesh.archive.history import read_summary
from micmesh.archive.segment import PAGE_S
from micmesh.archive.spans import _saved_frames, is_as_saved
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, Gap, Saved
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol import wal_records
from micmesh.protocol.wal import WriteAheadLog
from tests.gateway.staff import erase_in
from tests.gateway.test_failover import assert_all_is_saved

pytestmark = pytest.mark.virtual


@contextmanager
def no_keeper_takes_a_frame() -> Iterator[None]:
    """Nor does the gateway's journal."""
    with pytest.MonkeyPatch.context() as patched:
        patched.setattr(WriteAheadLog, "put", lambda *_, **__: False)
        yield


def saved(room: StubbedRoom) -> set[str]:
    return {it.digest for it, _ in room.notices if isinstance(it, Saved)}


def test_a_frame_is_in_history_at_once_and_is_called_saved_only_when_two_nodes_have_it() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(2)
        with no_keeper_takes_a_frame():
            since = room.now
            room.run(4)
            waiting = {frame.digest for frame, at in room.frames if since < at < room.now - 1}
            assert waiting and waiting.isdisjoint(saved(room))
            pages = room._room.archive.memory.history("stubbed")
            exported = {
                frame.digest: it.on for page in pages for frame, it in _saved_frames(page) if is_as_saved(frame, it)
            }
            assert {exported[digest] for digest in waiting} == {()}
            summary = at_once(read_summary(room._room.archive.memory.open("stubbed")))
            assert all(extent.reached_at < since for extent in summary.streams.values())
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [3, 3 * PAGE_S])
def test_a_successor_saves_what_only_the_archive_has_however_old(for_s: float, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(scrub, "RECENT_PAGES", 1)
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(2)
        with no_keeper_takes_a_frame():
            room.run(for_s)
            room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        live = {frame.digest for frame, at in room.frames if at < room.now - 1}
        assert len(live) > 14 * for_s
        room.run(15)
        assert live <= saved(room)
        assert live <= {it.digest for it in room.archived() if isinstance(it, Saved)}


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [0.55, 0.65, 0.8, 2.0])
def test_a_frontier_passes_no_frame_that_only_its_gateway_has(after_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(2)
        with no_keeper_takes_a_frame():
            room.run(after_s)
            room.strike(do="kill", target="gateway", for_s=1, disk="empty")
            room.run(0.5)
        room.run(4)
        assert not any(isinstance(it, Gap) for it in room.archived())


@pytest.mark.slow
def test_an_erasure_takes_a_frame_that_was_stored_early_with_its_original_and_no_successor_brings_it_back() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(2)
        archive, start, stop = room._room.archive.memory, room.now + 1, room.now + 2
        with no_keeper_takes_a_frame():
            room.run(4)
            room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        erased = {frame.digest for frame, _ in room.frames if start - SLOT_S < frame.captured_at < stop}
        spared = {frame.digest for frame, at in room.frames if at < room.now - 1} - erased

        def on_the_servers() -> set[str]:
            segments = (it for server in archive.servers for it in server.segments("stubbed"))
            packed = b"".join(zlib.decompress(it.body[4:]) for it in segments)
            return {it.digest.hex() for it in wal_records.parse(packed)} | {
                it for it in erased if it.encode() in packed
            }

        assert erased and erased <= on_the_servers()
        erase_in(room, start, stop)
        assert erased.isdisjoint(on_the_servers())
        room.run(10)
        assert erased.isdisjoint(on_the_servers() | saved(room)) and spared <= saved(room)


@pytest.mark.slow
def test_a_rescued_frame_does_not_wait_for_keepers_either() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(2)
        room.strike(do="pause", target="archive", count=3, for_s=3)
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=0.2)
        live = {frame.digest for frame, at in room.frames if at < room.now - 0.1}
        with no_keeper_takes_a_frame():
            room.run(5)
        assert live <= {it.digest for it in room.archived() if isinstance(it, Frame)}
