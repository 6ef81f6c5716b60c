"""An erasure destroys nothing that it was not given."""

import asyncio
import math
from contextlib import nullcontext
from io import BytesIO
from unittest.mock import AsyncMock, Mock, patch

import pytest
import soundfile

from micmesh.client import Client, UnconfirmedError
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.orders.facts import Placement
from micmesh.proxy.meetings.archivist_api import ArchivistApi
from micmesh.web.access import RefusalError
from tests.proxy.talking_venue import SECRET, hall, servers
from tests.proxy.virtual_venue import ROOM, VirtualVenue, _call

__all__ = ["hall", "servers"]


@pytest.mark.parametrize("named", ["", "701", "701-again", "701,701-again"])
def test_after_a_mute_an_erasure_destroys_only_the_streams_that_it_names(tmp_path, named):
    """The mesh keeps the plan id, though another person may have taken the seat."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting, spared = await venue.open(), {"701", "701-again"} - {*named.split(",")}
        await venue.speak("701")
        for action in ("mute", "unmute"):
            await venue.switch(action)
        await venue.speak("701-again")
        await venue.speak("702")
        await venue.switch("close")
        for streams in (named, ""):
            await asyncio.sleep(3)
            status = await venue.erase(meeting, "1", streams)
            assert venue.left_a_doubt(status) if spared else status == 200
            assert venue.whole == venue.on_disk == spared | {"702"} and venue.served == {"702"}
        if spared:
            assert await venue.settle(meeting, erase=True) == 200 and venue.on_disk == {"702"}

    venue.play(story)


def test_a_talkers_speech_leaves_the_servers_that_answer_while_a_search_waits_for_a_dead_one(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting, servers = await venue.open(), venue.room.archive.servers
        for talker in ("701", "702"):
            await venue.speak(talker)
        await venue.switch("close")
        await asyncio.sleep(20)
        servers[2].answers_from_s = math.inf
        servers[1].lose_power("empty")
        venue.replace_the_gateway()
        await asyncio.sleep(20)
        venue.room.store()
        assert await venue.erase(meeting, "1") == 503
        await asyncio.sleep(15)
        assert {it.stream[:3] for it in servers[0].events(ROOM) if isinstance(it, Frame)} == {"702"}
        servers[2].answers_from_s = -math.inf
        await asyncio.sleep(25)
        assert venue.on_disk == venue.whole == venue.served == {"702"} and not venue.troubles

    venue.play(story)


@pytest.mark.slow
def test_a_line_that_staff_gave_to_another_outlasts_the_erasure_of_its_streams_talker(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.wait(32)
            await hall.say("702")
            await hall.close(client)
            line = (await hall.transcript(client))[1]
            line = await client.request("PATCH", *hall.meeting, "transcript", line["id"], body={"talker": 1})
            preview = await client.request("GET", *hall.meeting, "talkers", "2", "erasure")
            assert preview["own_s"] < 0.3 and 2.7 < preview["withheld_s"] < 3.5
            with pytest.raises(UnconfirmedError, match="only withheld"):
                await client.request("DELETE", *hall.meeting, "talkers", "2")
            assert len((await client.request("GET", *hall.meeting))["doubts"]) == 1
            await client.request("POST", *hall.meeting, "settle", body={"erase": False})
            assert line in await hall.transcript(client)

    asyncio.run(story())


def test_a_doubt_says_whose_stream_it_is_about(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        for talker in ("701", "702"):
            await venue.speak(talker)
        venue.link("702", "701")
        await venue.speak()
        await venue.erase(meeting, "1", "701")
        (doubt,) = venue.api.describe(venue.view(meeting))["doubts"].values()
        assert venue.names(meeting)["702"] in doubt
        (details,) = venue.api.describe(venue.view(meeting))["doubt_details"].values()
        assert [stream.partition("-")[0] for stream in details.streams] == ["702"] and not details.room_track

    venue.play(story)


@pytest.mark.parametrize("erase", [False, True])
def test_while_a_stream_is_in_doubt_its_speech_is_withheld_in_the_others_too(tmp_path, erase):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        for action in ("mute", "unmute"):
            await venue.switch(action)
        await venue.speak("701-again", "702")
        await venue.speak("703")
        await venue.switch("close")
        await asyncio.sleep(3)
        assert venue.left_a_doubt(await venue.erase(meeting, "1", "701")) and len(venue.doubts(meeting)) == 1
        assert venue.served == {"703"} and venue.whole == {"701-again", "702", "703"}
        assert await venue.settle(meeting, erase=erase) == 200 and not (venue.doubts(meeting) or venue.withheld)
        assert venue.on_disk == venue.whole == ({"703"} if erase else {"701-again", "702", "703"})

    venue.play(story)


@pytest.mark.slow
def test_an_archivist_hears_what_is_in_doubt_and_a_guest_is_not_told_of_it(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            for action in ("mute", "unmute"):
                await client.request("POST", *hall.meeting, action)
            await hall.wait(8)
            await hall.say("701")
            await hall.close(client)
            guest = Client(url, (await client.request("POST", *hall.meeting, "guests", body={"who": "Acme"}))["token"])
            with pytest.raises(UnconfirmedError, match="only withheld"):
                await client.request("DELETE", *hall.meeting, "talkers", "1")
            path = *hall.meeting, "doubts", next(iter((await client.request("GET", *hall.meeting))["doubts"])), "audio"
            await client.download(clip := BytesIO(), *path)
            sound, rate_hz = soundfile.read(BytesIO(clip.getvalue()))
            assert 2.5 < len(sound) / rate_hz < 4 and sound.any()
            for asking, why in (
                (client.download(BytesIO(), *path, minute="1"), "the end of the sound"),
                (guest.download(BytesIO(), *path), "needs a token for archive"),
                (guest.download(BytesIO(), *hall.meeting, "export"), "^(?!.*erased).*archivist has yet to decide"),
            ):
                with pytest.raises(InputError, match=why):
                    await asking
            assert "erased talker" not in str(await guest.request("GET", *hall.meeting))

    asyncio.run(story())


def test_clearing_a_name_joins_no_talkers_whom_staff_have_told_apart(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        for stream, name in ("701", "Ada"), ("702", "Bbo"):
            await venue.speak(stream)
            await venue.change(meeting, stream, name=name)
        venue.link("702", "701")
        await venue.speak()
        for name, shown in ("", "Talker 2"), ("", "Talker 2"), ("Bob", "Bob"):
            await venue.change(meeting, "702", name=name)
            assert venue.names(meeting) == {"701": "Ada", "702": shown}

    venue.play(story)


def test_a_doubt_that_has_not_been_searched_for_an_erased_talker_is_not_played(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await venue.start_the_proxy()  # so that no successor erases for the mute
        venue.gateway_answers = False
        with patch.object(venue.custodian, "share_only", AsyncMock(side_effect=InputError)):
            await venue.switch("mute")
            await venue.speak("701-again")
            venue.replace_the_gateway()
        venue.gateway_answers = True
        await venue.speak()
        archivist = ArchivistApi(venue.meetings, venue.api, Mock(), Mock(clip=AsyncMock(return_value=b"WAV")), 0, 0)

        async def hear():
            (doubt,) = venue.doubts(meeting)
            return await _call(archivist.routes(), "GET", "/{doubt}/audio", None, meeting=meeting, doubt=doubt)

        assert await hear() == b"WAV"
        assert venue.left_a_doubt(await venue.erase(meeting, "1"))
        with pytest.raises(RefusalError, match="erased talker"):
            await hear()

    venue.play(story)


@pytest.mark.parametrize("meanwhile", ["nothing", "erase", "keep"])
def test_a_clip_is_refused_for_a_verdict_but_not_for_a_closer_reading_of_when_the_meeting_closed(tmp_path, meanwhile):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        for action in ("mute", "unmute"):
            await venue.switch(action)
        await venue.speak("701-again")
        venue.request_s = 0.2  # so the gateway takes the close for that much younger than it is
        await venue.switch("close")
        await asyncio.sleep(3)
        assert venue.left_a_doubt(await venue.erase(meeting, "1"))
        doubt, other = venue.doubts(meeting)

        async def clip(*_):
            placed, venue.request_s = {*venue.view(meeting).facts.all(Placement)}, 0.002
            if meanwhile != "nothing":
                await venue.settle(meeting, erase=meanwhile == "erase", doubts=[other])
            await asyncio.sleep(5)
            assert placed != {*venue.view(meeting).facts.all(Placement)}
            return b"WAV"

        archivist = ArchivistApi(venue.meetings, venue.api, Mock(), Mock(clip=clip), 0, 0)
        with nullcontext() if meanwhile == "nothing" else pytest.raises(RefusalError, match="ask again"):
            assert (
                await _call(archivist.routes(), "GET", "/{doubt}/audio", None, meeting=meeting, doubt=doubt) == b"WAV"
            )

    venue.play(story)
