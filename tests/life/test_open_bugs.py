"""Open bugs of seals and of erasures that wait, as stories. Each has a page in journal/bugs."""

import asyncio

import pytest

from tests.life import proxy
from tests.life.script import Script, scripted
from tests.life.test_told import A, Desk
from tests.open_bugs import BugError, demand


@pytest.mark.xfail(strict=True, raises=BugError, reason="WD4: it waits for the dead server with no bound")
@scripted
async def test_an_erasure_releases_the_others_speech_though_a_server_stays_dead(script: Script) -> None:
    await script.open()
    await script.say()
    await script.wait(3)
    kept = await script.say("Bo")
    await script.order("close")
    dead, restarted, _ = script.venue.servers
    dead.switch_off()
    restarted.switch_off()
    restarted.switch_on()
    await script.wait(20)
    await script.operator.erase(script.operator.listed[script.meeting], "1")
    await asyncio.sleep(120)
    assert script.is_whole(kept)
    demand(await script.is_served(kept))


_UNSEALED = pytest.mark.xfail(strict=True, raises=BugError, reason="OT2, OT3: a missed seal is never made up")


@pytest.mark.parametrize("token", [pytest.param(None, marks=_UNSEALED), "a-token-with-a-typo"])
@scripted
async def test_a_meeting_expires_though_its_proxy_once_lacked_the_archives_token(
    script: Script, token: str | None
) -> None:
    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(proxy, "TOKEN", token)
        await script.restart()
        _, said = await Desk(script).hold(A, kept_s=30)
    await script.restart()
    assert script.is_whole(said)
    await asyncio.sleep(120)
    await script.wait(0)
    demand(script.is_gone(said), script.troubles)
