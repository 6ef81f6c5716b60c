"""A stop keeps its force and its place, though the proxy's disk is full or every holder restarts."""

import asyncio
import errno
from contextlib import suppress

import pytest

from micmesh.client import UnconfirmedError
from micmesh.common import IDEMPOTENCY_KEY
from micmesh.devices.ledger_file import LedgerFile
from micmesh.proxy.meetings.room_file import RoomFile
from tests.life.script import ARCHIVE, GATEWAYS, scripted
from tests.life.test_first_tries import AS_THE_OWNER, MEETINGS
from tests.life.test_told import A, Desk


def fill_every_disk(it, monkeypatch):
    """The gateway's is emptied later, which comes to the same."""

    def write(file, *what, of=LedgerFile._write):
        if isinstance(file, RoomFile):
            raise OSError(errno.ENOSPC, "No space left on device")
        of(file, *what)

    monkeypatch.setattr(LedgerFile, "_write", write)
    it.cut(ARCHIVE)
    it.cut(ARCHIVE, of=GATEWAYS)


@pytest.mark.parametrize("earlier_mutes", [0, 60], ids=["at once", "when the reserve has no room for all"])
@pytest.mark.parametrize(("stop", "state"), [("mute", "muted"), ("close", "closed")])
@scripted
async def test_a_stop_on_a_full_disk_outlasts_a_power_cut(it, monkeypatch, stop, state, earlier_mutes):
    desk = Desk(it)
    id, said = await desk.open(A), await it.say()
    await it.wait(3)
    with monkeypatch.context() as patches:
        fill_every_disk(it, patches)
        for _ in range(earlier_mutes):
            await desk.ask(A, "POST", id, "mute")
            with suppress(UnconfirmedError):
                await desk.ask(A, "POST", id, "unmute")
        await it.wait(3)
        assert (await desk.ask(A, "POST", id, stop))["state"] == state
        it.venue.room.nodes.lose_the_stops()  # so that only the proxy can know
        await it.cut_the_power(5, wipes=True)
    await desk.heal()
    shown = await desk.ask(A, "GET", id)
    assert (shown["state"], shown["doubt"]) == (state, None) and not it.listens and await it.is_served(said)


@pytest.mark.parametrize("talks_for_s", [4 + quarters / 4 for quarters in range(8)])
@scripted
async def test_a_close_just_after_a_boot_puts_no_earlier_sound_in_doubt(it, talks_for_s):
    desk = Desk(it)
    id = await desk.open(A)
    await it.wait(3)
    it.venue.room.talk(60, [lambda plan: None])
    await asyncio.sleep(talks_for_s)
    await it.faults.cut_the_power(5)
    it.venue.room.talk(0, [])
    await desk.ask(A, "POST", id, "close")
    await desk.heal()
    assert (await desk.ask(A, "GET", id))["doubt"] is None and await it.is_served(it.judge.saved)


_NS2 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="NS2: sound and orders have one limit")


@pytest.mark.parametrize("backlog_s", [0, pytest.param(20, marks=_NS2)])
@scripted
async def test_a_short_meeting_is_deleted_while_the_disks_stay_full(script, backlog_s):
    """A server takes a write that begins within its limit, so a later meeting's backlog can carry it far past that."""
    old, said = await (desk := Desk(script)).hold(A)
    await desk.open(A, title="Next")
    async with script.without(ARCHIVE, of=GATEWAYS):
        await script.say("Bob", "Cy", seconds=backlog_s)
        for server in script.venue.servers:
            server.fill(True)
            server.raise_the_limit(1 if backlog_s else 0)
    await script.wait(5)
    for _ in range(12):
        status, answer = await desk.network.send("DELETE", MEETINGS / old, {}, AS_THE_OWNER | {IDEMPOTENCY_KEY: "one"})
        if status < 300:
            break
        await script.wait(5)
    assert status < 300, answer
    assert script.is_gone(said)
