"""What each reader gets of a meeting that is not theirs (AX2, AX5, AX8, AX10, AX11, PA4)."""

import asyncio
import json
import time
from unittest.mock import Mock

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.access import tokens
from micmesh.proxy.access.admission import Admission
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.meetings.hidden import Hidden
from micmesh.proxy.meetings.liaison import Liaison
from micmesh.proxy.server import Venue
from micmesh.web.access import HISTORY_FROM, HISTORY_OF, Access, RefusalError
from tests.gateway.scripted_room import free_access, live_room, proxy, venue
from tests.patience import PatientClient
from tests.proxy.chromium import answer, browser, needs_chromium
from tests.proxy.earlier import Talker, view_of
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions, spoken
from tests.proxy.talking_venue import eventually
from tests.proxy.test_access import SECRET, status, token
from tests.proxy.virtual_venue import HOUR_S, ROOM, VirtualVenue

MEETINGS = "rooms", "aspen", "meetings"
INVITATION = *MEETINGS, "current", "invitation"
OPENING = {"title": "Sale of the firm", "retention_days": 1, "words": ["Acme"], "private": True}
ROLES = "audio", "operate"


@with_an_archive
def test_a_listener_is_shown_nothing_of_a_closed_meeting_whose_close_is_unconfirmed(monkeypatch):
    monkeypatch.setattr(Liaison, "is_confirmed", lambda *_: False)  # as while a node is off

    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None) as access:
            owner, listener, operator = (PatientClient(access.url, key) for key in (SECRET, *map(token, ROLES)))
            await owner.request("POST", *MEETINGS, body=OPENING)
            shown = (await listener.request("GET", "rooms"))["meetings"]["aspen"]
            assert (shown["title"], shown["words"]) == (OPENING["title"], OPENING["words"])
            await owner.request("POST", *MEETINGS, "current", "close")
            shown = (await listener.request("GET", "rooms"))["meetings"]["aspen"]
            assert (shown["state"], shown["title"], shown["words"], shown["talkers"]) == ("closed", "", [], {})
            assert (await operator.request("GET", "rooms"))["meetings"]["aspen"]["title"] == OPENING["title"]

    asyncio.run(story())


@pytest.mark.virtual
@pytest.mark.parametrize(("off_s", "may_catch_up"), [(HOUR_S / 2, True), (15 * HOUR_S, False)])
def test_the_hour_for_catching_up_passes_while_the_venue_is_off(tmp_path, off_s, may_catch_up):
    place = VirtualVenue(tmp_path)

    async def story():
        await place.start_the_proxy()
        grant = tokens.new_grant("desk", "audio", ROOM, 100 * HOUR_S)
        meeting = await place.hold("1")
        await place.switch_off_for(off_s)
        await place.start_the_proxy()
        limit = Admission(Access(), [ROOM], place.meetings, Mock(), (), Mock(), Mock()).history(grant, ROOM)
        assert (limit.get(HISTORY_OF) == meeting) == may_catch_up
        assert (float(limit[HISTORY_FROM]) < time.time() - 60) == may_catch_up

    place.play(story)


@pytest.mark.virtual
def test_a_line_waits_until_the_proxy_knows_under_which_meeting_its_sound_was_recorded(tmp_path):
    """The recogniser reads another proxy, which has heard of an unmute and then of the next meeting."""
    place, board = VirtualVenue(tmp_path), CaptionBoard()

    def say(text):
        board.add(spoken(time.time() + 1, time.time() + 2, place.room.id_for(1), text, True))
        board.add(spoken(time.time() + 2, time.time() + 3, place.room.id_for(2), text, False))

    async def story():
        await place.start_the_proxy()
        await place.open()
        board.tick(stale := place.orders.current)
        await place.switch("mute")
        await place.switch("unmute")
        say("later")
        assert b"later" not in (board.tick(stale) or b"") + board.snapshot()
        assert b"later" in board.tick(stale := place.orders.current)
        await place.switch("close")
        await asyncio.sleep(5)
        await place.open()
        say("secret")
        assert b"secret" not in (board.tick(stale) or b"") + board.snapshot()
        assert b"secret" in board.tick(place.orders.current)

    place.play(story)


def test_a_feed_names_nobody_who_spoke_only_while_the_meeting_was_private():
    talkers = {1: Talker(["1"], "The witness"), 2: Talker(["2"], "The chair")}
    meeting, board = view_of("m", "aspen", "Board", 0, 1, talkers=talkers), CaptionBoard()
    board.add(spoken(10, 12, "1", "in private", True))
    assert json.loads(board.tick(meeting))["names"] == {"1": "The witness", "2": "The chair"}
    board.hidden = [Hidden(-1, 0.0, 20.0)]
    board.tick(meeting)
    assert json.loads(board.snapshot())["names"] == {}
    board.add(spoken(30, 32, "2", "in public", False))
    assert json.loads(board.tick(meeting))["names"] == {"2": "The chair"}
    board.add(spoken(30, 33, "2", "in public now", True))
    board.tick(meeting)
    assert json.loads(board.snapshot())["names"] == {"2": "The chair"}


@with_an_archive
def test_a_new_code_that_is_refused_leaves_the_old_one(monkeypatch):
    is_refused = False

    def attendee_site(venue, staffs, port):
        if is_refused:
            raise RefusalError(409, "other machines cannot read captions")
        return staffs.with_port(port)

    async def story():
        nonlocal is_refused
        async with venue(live_room()) as access:
            code = (await (staff := PatientClient(access.url)).request("GET", *INVITATION))["code"]
            is_refused = True
            with pytest.raises(InputError, match="other machines"):
                await Client(access.url).request("POST", *INVITATION)
            is_refused = False
            assert (await staff.request("GET", *INVITATION))["code"] == code

    monkeypatch.setattr(Venue, "attendee_site", attendee_site)
    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_code_ends_at_each_proxy_with_the_maker_of_a_token_that_was_shown_it():
    async def story():
        gateway, first, second = free_access(SECRET), free_access(SECRET), free_access(SECRET)
        async with (
            live_room().serving(gateway),
            proxy({"aspen": gateway.url}, first, lab_opens_at=None),
            proxy({"aspen": gateway.url}, second, lab_opens_at=None),
        ):
            owners = [PatientClient(place.url, SECRET) for place in (first, second)]
            await owners[0].request("POST", *MEETINGS, body=OPENING)
            ada = await owners[0].request("POST", "tokens", body={"who": "Ada", "role": "owner"})
            cy = await owners[0].request("POST", "tokens", body={"who": "Cy", "role": "operate"})
            wish = {"who": "Ben", "role": "operate"}
            ben = await PatientClient(first.url, ada["token"]).request("POST", "tokens", body=wish)
            kept = await PatientClient(second.url, ben["token"]).request("GET", *INVITATION)
            await owners[0].request("DELETE", "tokens", cy["id"])
            assert await status(kept["site"], "GET room", kept["code"]) == 200

            await owners[0].request("DELETE", "tokens", ada["id"])
            new = [await owner.request("GET", *INVITATION) for owner in owners]
            assert new[0]["code"] == new[1]["code"]
            for invitation in new:
                assert await status(invitation["site"], "GET room", invitation["code"]) == 200
                assert await status(invitation["site"], "GET room", kept["code"]) == 401

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_revoked_colleagues_page_of_captions_is_shut_out_and_the_owner_is_told_first(monkeypatch):
    script_captions(monkeypatch, [("1", f"phrase {number}", True) for number in range(600)], every_s=0.2)

    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None) as access, browser() as page:
            owner = PatientClient(access.url, SECRET)
            await owner.request("POST", *MEETINGS, body=OPENING)
            ada = await owner.request("POST", "tokens", body={"who": "Ada", "role": "owner"})
            ben = await owner.request("POST", "tokens", body={"who": "Ben", "role": "operate"})
            kept = await PatientClient(access.url, ben["token"]).request("GET", *INVITATION)
            bens_page, feeds = await page.context.new_page(), []
            bens_page.on("websocket", lambda feed: feeds.append(feed))
            await bens_page.goto(kept["url"])
            await bens_page.get_by_text("phrase").first.wait_for()

            await page.goto(f"{access.url}/people#token={ada['token']}")
            await page.click("[aria-label='Revoke Ben']")
            assert "captions’ code in aspen" in await answer(page, "Revoke")  # noqa: RUF001
            await eventually(lambda: all(feed.is_closed() for feed in feeds))
            await page.locator("[aria-label='Revoke Ben']").wait_for(state="detached")
            assert await status(kept["site"], "GET room", kept["code"]) == 401

    asyncio.run(story())
