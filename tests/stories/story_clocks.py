"""Mutes, erasures and meetings hold while the machines' clocks disagree. The room's first gateway has the true time."""

from asyncio import sleep
from pathlib import Path

import pytest

from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, tell
from tests.stories.hall import Hall
from tests.stories.orders import erase_a_talker

pytestmark = needs_machines

_HOUR_S, _YEAR_S = 3600, 365 * 86_400


async def begin_with_wrong_clocks(hall: Hall, proxy_s: float, standby_s: float) -> list[str]:
    for number, node in enumerate(hall.nodes):
        hall.set_clock(node, (number - 4) * _YEAR_S)
    leader, standby = await hall.begin()
    hall.set_clock("door", proxy_s)
    hall.set_clock(standby, standby_s)
    hall.restart("door", standby)
    hall.set_clock(leader, -standby_s)
    await sleep(6)
    hall.expect("clocks_disagree" in await hall.alarms(), "clocks that disagree raise an alarm")
    return [leader, standby]


@pytest.mark.parametrize(("proxy_s", "standby_s"), [(-_HOUR_S, 40), (40, -_YEAR_S)])
def test_mutes_hold_across_a_takeover_and_restarts_of_the_proxy(
    proxy_s: float, standby_s: float, tmp_path: Path
) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await begin_with_wrong_clocks(hall, proxy_s, standby_s)
        hall.restart(leader)
        await sleep(8)
        await hall.order("mute")
        hall.restart("door")
        await sleep(8)
        await hall.order("unmute")
        await sleep(8)
        hall.cut(hall.gateways, ["door", *ARCHIVE], "tcp")
        hall.restart("door")
        await sleep(5)
        await hall.order("mute")  # by a proxy that has not been told the room's time
        await sleep(6)
        hall.heal()
        await sleep(6)
        await hall.order("unmute")
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)))


@pytest.mark.parametrize(("proxy_s", "standby_s"), [(-40, _HOUR_S), (_HOUR_S, -40)])
def test_an_erasure_takes_its_talker_and_no_more_across_a_restart_of_the_proxy(
    proxy_s: float, standby_s: float, tmp_path: Path
) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await begin_with_wrong_clocks(hall, proxy_s, standby_s)
        hall.restart(leader)
        await sleep(10)
        hall.kill(*ARCHIVE)
        erasure = await erase_a_talker(hall)
        hall.restart("door")
        await sleep(5)
        hall.start(*ARCHIVE)
        await hall.finish(30)
        await erasure.check(hall)

    assert not broken(tell(story, Hall(tmp_path)), "promise", "crash", "failed", "two contents", "not live again")
