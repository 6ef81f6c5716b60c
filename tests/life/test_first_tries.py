"""The times and first tries that tests on the real clock cannot ask for, since a busy machine would miss them."""

import asyncio
import time
from contextlib import contextmanager
from contextvars import ContextVar
from unittest.mock import patch

import pytest
from yarl import URL

from micmesh.common import IDEMPOTENCY_KEY
from micmesh.devices import ledger_file
from micmesh.devices.ledger_file import LedgerFile
from micmesh.proxy.access.tokens import id_in
from tests.life.clients import SECRET
from tests.life.machines import HERE, PROXIES, ROOM
from tests.life.script import ARCHIVE, GATEWAYS, scripted, scripted_with_two_proxies
from tests.life.test_told import A, Desk

_ORDER_TAKES_S = 0.1  # what tests/field/judge.py allows a mute, if the proxy has a processor
_EXPORT_BEGINS_S = 1.0
_REVOKED_S = 3.2  # its answer waits for the 3 s in which a proxy that is cut off may still serve the token
MEETINGS, AS_THE_OWNER = URL(f"http://{A}/v1/rooms/{ROOM}/meetings"), {"Authorization": f"Bearer {SECRET}"}


async def ask_once(desk, method, *path, under=MEETINGS, within_s=0.2, **body):
    """Returns the answer, which must be a success, and come in that time."""
    asked_s = time.monotonic()
    status, answer = await desk.network.send(method, under.joinpath(*path), body, AS_THE_OWNER)
    assert status < 300, answer
    assert time.monotonic() - asked_s < within_s
    return answer


async def export_once(script, meeting):
    """Returns the frames from which its export is made. A refusal gives none."""
    asked_s = time.monotonic()
    frames = await script.venue.proxy.read_export(meeting)
    assert time.monotonic() - asked_s < _EXPORT_BEGINS_S
    return frames


async def hold_a_meeting_at_first_tries(script, desk):
    id = (await ask_once(desk, "POST", title="Board", retention_days=30))["id"]
    said = await script.say()
    assert (await ask_once(desk, "POST", id, "mute"))["confirmed"]
    await ask_once(desk, "POST", id, "unmute")
    said |= await script.say()
    await ask_once(desk, "PATCH", id, title="Panel")
    assert (await ask_once(desk, "POST", id, "close"))["confirmed"]
    assert await export_once(script, id) >= said
    assert (await ask_once(desk, "GET", id))["title"] == "Panel"
    await ask_once(desk, "DELETE", id, within_s=3)
    assert script.is_gone(said)

    tokens = MEETINGS.with_path("/v1/tokens")
    with patch("micmesh.proxy.access.token_api.origin_of", lambda _: tokens.origin()):
        issued = await ask_once(desk, "POST", under=tokens, who="AV", role="audio", room=ROOM)
    await ask_once(desk, "DELETE", id_in(issued["token"]), under=tokens, within_s=_REVOKED_S)


@scripted
async def test_every_request_of_a_meeting_is_answered_at_the_first_try(script):
    await hold_a_meeting_at_first_tries(script, Desk(script))


@scripted_with_two_proxies
async def test_so_it_is_with_two_proxies_and_a_standby(script):
    await hold_a_meeting_at_first_tries(script, Desk(script))


@scripted
async def test_so_it_is_four_seconds_after_a_power_cut(script):
    id = await (desk := Desk(script)).open(A)
    said = await script.say()
    await script.wait(2)
    await script.cut_the_power(5)
    await ask_once(desk, "POST", id, "close")
    assert await export_once(script, id) >= said
    await hold_a_meeting_at_first_tries(script, desk)


@scripted
async def test_an_export_begins_at_the_first_try_on_full_disks_and_once_they_have_room(script):
    id, said = await Desk(script).hold(A)
    for is_full in True, False:
        for server in script.venue.servers:
            server.fill(is_full)
        await script.wait(2)
        assert await export_once(script, id) >= said


@pytest.mark.parametrize("talks_for_s", [3 + eighths / 8 for eighths in range(4)])
@scripted
async def test_a_close_in_a_sentence_withholds_no_frame_though_all_restarts_soon_after(script, talks_for_s):
    id = await (desk := Desk(script)).open(A)
    script.venue.room.talk(6, [lambda plan: None])
    await asyncio.sleep(talks_for_s)
    await ask_once(desk, "POST", id, "close")
    await script.wait(2)
    await script.cut_the_power(5)
    assert (await ask_once(desk, "GET", id))["doubt"] is None
    assert await export_once(script, id) == script.venue.ledger.sounds.keys() != set()


@scripted_with_two_proxies
async def test_after_a_split_history_has_all_that_the_archive_has_at_the_first_reading(script):
    id = await (desk := Desk(script)).open(A)
    await script.faults.split()
    said = await script.say("Ada", "Bob", seconds=10)
    await script.faults.heal_all()
    await script.wait(20)
    await ask_once(desk, "POST", id, "close")
    await script.wait(5)
    assert await script.venue.proxy.read_live() >= await script.venue.read_archive() >= said


@contextmanager
def slow_disks(sync_s):
    """Each write of a proxy takes so long. Gives a list that gets each write or sleep that holds up a proxy's loop."""
    stalls, is_in_a_thread = list[str](), ContextVar("is_in_a_thread", default=False)

    def note(what):
        if HERE.get() in PROXIES and not is_in_a_thread.get():
            stalls.append(what)

    def write(*what, of=LedgerFile._write):
        note("a write of its ledger")
        return of(*what)

    async def in_a_thread(work, of=ledger_file.in_a_thread):
        await asyncio.sleep(sync_s if HERE.get() in PROXIES else 0)
        before = is_in_a_thread.set(True)
        await of(work)
        is_in_a_thread.reset(before)

    with (
        patch.object(LedgerFile, "_write", write),
        patch.object(ledger_file, "in_a_thread", in_a_thread),
        patch("time.sleep", lambda _: note("a sleep")),
        patch("os.fsync", lambda _: note("a sync")),
    ):
        yield stalls


@pytest.mark.parametrize("sync_s", [0.002, 0.5], ids=["quick disk", "slow disk"])
@pytest.mark.parametrize("cut", [(), (ARCHIVE,), (GATEWAYS,), (ARCHIVE, GATEWAYS)], ids=" and ".join)
@scripted_with_two_proxies
async def test_a_mute_holds_from_when_it_was_sent_whatever_its_proxy_waits_for(script, cut, sync_s):
    """It may be a repeat, so the proxy first asks the gateways. Nor may the proxy stand still, and leave it unread."""
    with slow_disks(sync_s) as stalls:
        id = await (desk := Desk(script)).open(A)
        script.venue.room.talk(8, [lambda plan: None])
        await asyncio.sleep(3)
        script.cut(*cut)
        sent_s = time.monotonic()
        await desk.network.send("POST", MEETINGS / id / "mute", {}, AS_THE_OWNER | {IDEMPOTENCY_KEY: "a key"})
        await script.faults.heal_all()
        await script.wait(8)
    served = await script.venue.read_archive() | await script.venue.proxy.read_live()
    last_s = max(script.venue.ledger.sounds[key].at_s for key in served)
    assert sent_s - 0.5 < last_s < sent_s + _ORDER_TAKES_S
    assert not stalls
