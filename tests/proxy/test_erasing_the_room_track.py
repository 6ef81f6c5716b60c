"""An erasure takes the room track, with the talker's remarks that no stream has. It spares only other people's."""

import asyncio
from pathlib import Path

import numpy as np
import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.segment import TrackFrame
from micmesh.dsp import codec
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.orders.takes import ROOM_TRACK
from tests.proxy.test_erasing_remarks import ADA, BOB, Hall, reading
from tests.proxy.virtual_venue import ROOM

_HISS = np.random.default_rng(0).normal(0, 1e-4, 1024)
_REMARK = range(24, 44)  # of the listener's frames


class TrackedHall(Hall):
    async def overhear(self, sound: np.ndarray, node: int, *, with_a_stream: bool = True, over: str = "") -> set[float]:
        """Only the room track has that sound, while a listener's stream rests. Returns the times of its frames."""
        self.room.now, room, frames = self.room.clock(), self.room, []
        if with_a_stream:
            room.begin(self.id_of(self.cast(ADA + "-resting", ADA, 1, (0.0,) * 68)))
            self._cast[ADA + "-resting"] = (np.zeros(68 * 1024), *self._cast[ADA + "-resting"][1:])
        if over:
            room.begin(self.id_of(self.cast(over, over, 2, (1.0,) * 68)))
        for seq in range(68):
            await asyncio.sleep(SLOT_S)
            room.advance()
            block = _HISS + (sound[1024 * (seq - _REMARK.start) :][:1024] if seq in _REMARK else 0)
            frames.append(TrackFrame(room.id_for(ROOM_TRACK), room.now - 0.15, node, codec.encode(block, 1e-4)))
        if with_a_stream:
            room.end(ADA)
        if over:
            room.end(over)
        room.store()
        at_once(room._writer.exchange(Request(room._term, track=tuple(frames))))
        await asyncio.sleep(2)
        return {frames[seq].captured_at for seq in _REMARK}

    @property
    def track_on_disk(self) -> set[float]:
        segments = (segment for server in self.room.archive.servers for segment in server.segments(ROOM))
        return {frame.captured_at for segment in segments for frame in segment.contents().track}

    @property
    def track_served(self) -> set[float]:
        return {frame.captured_at for page in self.room.archive.read_back(ROOM) for frame in page.track}


@pytest.fixture
def hall(tmp_path: Path) -> TrackedHall:
    return TrackedHall(tmp_path)


def speech_of(who: str) -> np.ndarray:
    return reading(who)[46_000:]


@pytest.mark.parametrize("erase", [True, False])
@pytest.mark.parametrize(("who", "node"), [(ADA, 1), (ADA, 9), (BOB, 1)], ids=["theirs", "moved", "at their place"])
def test_a_remark_that_may_be_theirs_is_withheld_until_a_person_decides(hall: TrackedHall, who, node, erase) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        remark = await hall.overhear(speech_of(who), node)
        assert remark <= hall.track_served
        await hall.erase_ada(meeting)
        assert not hall.track_served and remark <= hall.track_on_disk and len(hall.doubts(meeting)) == 1
        assert await hall.settle(meeting, erase=erase) == 200
        await asyncio.sleep(5)
        assert not hall.doubts(meeting)
        assert not hall.track_on_disk if erase else remark <= hall.track_served

    hall.play(story)


def test_anothers_remark_is_spared_and_all_the_rest_goes(hall: TrackedHall) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        remark = await hall.overhear(speech_of(BOB), 9)
        await hall.erase_ada(meeting)
        assert remark <= hall.track_served and not hall.doubts(meeting)
        assert all(min(remark) - 0.4 < at < max(remark) + 0.4 for at in hall.track_on_disk)

    hall.play(story)


def test_a_remark_from_a_time_with_no_stream_is_not_destroyed_unheard(hall: TrackedHall) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        remark = await hall.overhear(speech_of(BOB), 9, with_a_stream=False)
        await hall.erase_ada(meeting)
        assert not hall.track_served and remark <= hall.track_on_disk and len(hall.doubts(meeting)) == 1

    hall.play(story)


def test_a_whisper_that_no_search_finds_goes_too_and_later_sound_stays(hall: TrackedHall) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        await hall.overhear(speech_of(ADA) * 1e-4 / speech_of(ADA).std(), 9)
        await hall.erase_ada(meeting)
        assert not hall.track_on_disk and not hall.doubts(meeting)
        assert await hall.overhear(speech_of(BOB), 9, with_a_stream=False) <= hall.track_served

    hall.play(story)


def test_their_remark_over_another_talker_goes_and_leaves_that_ones_stream_whole(hall: TrackedHall) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        await hall.overhear(speech_of(ADA), 9, over=BOB)
        await hall.erase_ada(meeting)
        assert not hall.track_on_disk and not hall.doubts(meeting) and hall.whole == {BOB}

    hall.play(story)
