"""An erasure destroys what its preview has listed, the room track included, and withholds what a guess adds."""

import asyncio
from pathlib import Path
from random import Random

import pytest

from micmesh.events import Frame
from micmesh.orders.spans import Moments
from micmesh.orders.verdict import FRAME_S
from micmesh.protocol.plan import nameless_id
from tests.proxy.test_erasing_remarks import ADA, BOB, REMARK
from tests.proxy.test_erasing_the_room_track import TrackedHall, speech_of
from tests.proxy.virtual_venue import ROOM, VirtualVenue

ADA_LATER = f"{ADA}-later"


@pytest.fixture
def hall(tmp_path: Path) -> TrackedHall:
    return TrackedHall(tmp_path)


async def mute_and_unmute(venue: VirtualVenue) -> None:
    for action in ("mute", "unmute"):
        await venue.switch(action)
        await asyncio.sleep(2)


def doubted(venue: VirtualVenue, meeting: str) -> set[str]:
    """Returns the streams that have a doubt of their own."""
    doubts = venue.custodian.doubts.get(meeting, {}).values()
    return {venue.short(stream) for doubt in doubts if doubt.only for stream in doubt.streams}


def test_erasing_a_linked_remark_by_its_id_destroys_none_of_the_talker(hall: TrackedHall) -> None:
    """KU1."""

    async def story() -> None:
        meeting = await hall.begin()
        await hall.speak(hall.remark(BOB, 9))
        hall.link(REMARK, ADA)
        await hall.speak()
        await hall.erase(meeting, REMARK)
        await asyncio.sleep(15)
        assert hall.on_disk == hall.whole == {ADA}
        assert await hall.settle(meeting, erase=False) == 200
        assert hall.served == {ADA}

    hall.play(story)


def test_what_an_erased_talker_has_said_since_is_doubted_when_a_linked_remark_is_erased(hall: TrackedHall) -> None:
    """KU2."""

    async def story() -> None:
        meeting = await hall.begin()
        await hall.erase_ada(meeting)
        await hall.speak(hall.remark(ADA, 1))
        await hall.speak(hall.cast(ADA_LATER, ADA, 1))
        hall.link(REMARK, ADA_LATER)
        await hall.speak()
        await hall.erase(meeting, REMARK)
        await asyncio.sleep(15)
        assert hall.on_disk == hall.whole == doubted(hall, meeting) == {ADA_LATER} and not hall.served

    hall.play(story)


def test_so_it_is_if_the_link_comes_after_the_order(hall: TrackedHall) -> None:
    async def story() -> None:
        meeting = await hall.begin()
        await hall.erase_ada(meeting)
        await hall.speak(hall.remark(BOB, 9))
        await hall.speak(hall.cast(ADA_LATER, ADA, 1))
        await hall.erase(meeting, REMARK)
        assert hall.served == {ADA_LATER}
        hall.link(REMARK, ADA_LATER)
        await hall.speak()
        await asyncio.sleep(15)
        assert hall.whole == doubted(hall, meeting) == {ADA_LATER} and not hall.served

    hall.play(story)


@pytest.mark.parametrize("named", ["", ADA_LATER])
def test_the_room_track_goes_with_the_order_whichever_streams_that_names(hall: TrackedHall, named: str) -> None:
    """RC2. Her whisper is in no stream, and from before her first."""

    async def story() -> None:
        await hall.start_the_proxy()
        meeting = await hall.open()
        whisper = await hall.overhear(speech_of(ADA) * 1e-4 / speech_of(ADA).std(), 9, with_a_stream=False, over=BOB)
        await hall.speak(hall.cast(ADA, ADA, 1))
        bobs = await hall.overhear(speech_of(BOB), 9)
        await mute_and_unmute(hall)
        await hall.speak(hall.cast(ADA_LATER, ADA, 1))
        await hall.erase(meeting, "2", named)
        hers = [id for id, doubt in hall.custodian.doubts[meeting].items() if doubt.only.startswith(ADA)]
        assert await hall.settle(meeting, erase=True, doubts=hers) == 200
        await asyncio.sleep(15)
        assert hall.on_disk == hall.whole == {BOB}
        assert whisper.isdisjoint(hall.track_on_disk) and bobs <= hall.track_on_disk

    hall.play(story)


def test_a_verdict_on_a_stream_does_not_take_the_previous_speaker_for_a_talker_of_a_few_words(hall: TrackedHall):
    """RC5. He has her voice here, so only his long turn tells that he is a talker of his own."""

    async def story() -> None:
        await hall.start_the_proxy()
        meeting = await hall.open()
        hall.room.now = hall.room.clock()
        for stream, frames in (hall.cast(BOB, ADA, 2, (1.0,) * 64), 64), (hall.cast(ADA, ADA, 1), 16):
            hall.room.begin(hall.id_of(stream))
            for _ in range(frames):
                await asyncio.sleep(FRAME_S)
                hall.room.advance()
            hall.room.end(stream)
        hall.room.store()
        await mute_and_unmute(hall)
        await hall.speak(hall.cast(ADA_LATER, ADA, 1))
        await hall.erase(meeting, "2")
        assert doubted(hall, meeting) == {ADA, ADA_LATER}
        assert await hall.settle(meeting, erase=True) == 200
        await asyncio.sleep(15)
        assert hall.on_disk == hall.served == {BOB} and not hall.doubts(meeting)

    hall.play(story)


def test_a_talker_of_whom_a_stream_is_kept_is_not_listed_as_erased_and_can_be_merged(hall: TrackedHall) -> None:
    """PA1."""

    async def story() -> None:
        meeting = await hall.begin()
        await mute_and_unmute(hall)
        await hall.speak(hall.cast(ADA_LATER, BOB, 1))
        await hall.speak(hall.cast(BOB, BOB, 2))
        await hall.switch("close")
        await asyncio.sleep(3)
        await hall.erase(meeting, "1", ADA)
        assert await hall.settle(meeting, erase=False) == 200
        assert hall.view(meeting).listed_talkers[1].erased_at is None
        assert await hall.change(meeting, "1", same_as=2) == 200
        assert hall.served == {ADA_LATER, BOB}

    hall.play(story)


def test_naming_a_stream_takes_nothing_between_it_and_the_talkers_stream_in_doubt(hall: TrackedHall) -> None:
    """The two have one plan id, and lie in one page of the archive."""

    async def story() -> None:
        meeting = await hall.begin()
        for action in ("mute", "unmute"):
            await hall.switch(action)
        await hall.speak(hall.cast(BOB, BOB, 2))
        await hall.speak(hall.cast(ADA_LATER, ADA, 1))
        await hall.erase(meeting, "1", ADA_LATER)
        await asyncio.sleep(15)
        assert hall.on_disk == hall.whole == {ADA, BOB}

    hall.play(story)


def test_the_preview_says_how_much_of_the_room_track_goes(hall: TrackedHall) -> None:
    """WD2."""

    async def story() -> None:
        meeting = await hall.begin()
        await hall.overhear(speech_of(BOB), 9)
        before, preview = hall.track_on_disk, await hall.preview(meeting, ADA)
        await hall.erase_ada(meeting)
        gone_s = FRAME_S * len(before - hall.track_on_disk)
        assert gone_s > 2 and hall.track_on_disk and preview["room_track_s"] == pytest.approx(gone_s, abs=0.2)

    hall.play(story)


def frames_on_disk(venue: VirtualVenue) -> set[tuple[str, float]]:
    events = (event for server in venue.room.archive.servers for event in server.events(ROOM))
    return {(event.stream, event.captured_at) for event in events if isinstance(event, Frame)}


async def draw_a_meeting(venue: VirtualVenue, random: Random) -> str:
    """With mutes, takeovers, remarks, links and merges. Returns its id."""
    await venue.start_the_proxy()
    meeting, spoken = await venue.open(), list[str]()
    for turn in range(6):
        streams = [f"{plan}-{turn}" for plan in random.sample(range(701, 705), random.choice([1, 1, 2]))]
        if random.random() < 0.3:
            streams = [str(nameless_id(1, 9 + turn))]
        await venue.speak(*streams)
        if spoken and random.random() < 0.3:
            venue.link(streams[0], random.choice(spoken))
            await venue.speak()
        spoken += streams
        match random.choice(["mute", "takeover", "merge", "", ""]):
            case "mute":
                await mute_and_unmute(venue)
            case "takeover":
                venue.replace_the_gateway(forgets=False)
                await asyncio.sleep(3)
            case "merge":
                other = random.choice([*venue.view(meeting).talkers])
                await venue.change(meeting, streams[0], same_as=other)
    await venue.switch("close")
    await asyncio.sleep(5)
    return meeting


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("seed", range(12))
def test_what_is_gone_is_what_the_previews_have_listed(tmp_path: Path, seed: int) -> None:
    venue, random = VirtualVenue(tmp_path), Random(seed)

    async def story() -> None:
        meeting = await draw_a_meeting(venue, random)
        for _ in range(2):
            number, talker = random.choice([*venue.view(meeting).talkers.items()])
            stream = random.choice(talker.streams)
            order = random.choice([(str(number), ""), (stream, ""), (str(number), stream)])
            before, preview = frames_on_disk(venue), await venue.preview(meeting, *order)
            await venue.erase(meeting, *order)
            await asyncio.sleep(15)
            moments = Moments(map(tuple, preview["moments"]))
            listed = {
                (stream, at)
                for stream, at in before
                if stream in preview["streams"] or moments.overlap(at + 1e-4, at + FRAME_S - 1e-4)
            }
            assert before - frames_on_disk(venue) == listed
            if order[0] == stream or order[1]:
                assert stream in preview["streams"]
            assert doubted(venue, meeting) <= {*map(venue.short, preview["withheld_streams"])}
            while venue.doubts(meeting):
                assert await venue.settle(meeting, erase=False) == 200

    venue.play(story)
