"""Whole machines freeze or lose power, and come back in the worst order."""

from asyncio import sleep
from pathlib import Path

import pytest

from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import tell
from tests.stories.hall import Hall, broken_after_a_power_cut

pytestmark = needs_machines


def test_the_leaders_a_servers_and_the_proxys_machine_each_lose_power_and_freeze(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin()
        for machine in (leader, "a0", "door"):
            hall.power_off(machine)
            await sleep(8)
            hall.start(machine)
            await sleep(8)
        for machine in ((await hall.roles())[0], "a1", "door"):
            hall.freeze(machine)
            await sleep(12)
            hall.thaw(machine)
            await sleep(6)
        await hall.finish(10)

    assert not broken_after_a_power_cut(tell(story, Hall(tmp_path)))


def test_a_lone_gateways_machine_loses_power(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.power_off("g0")
        await sleep(5)
        hall.start("g0")
        await hall.finish(90)

    assert not broken(tell(story, Hall(tmp_path, gateways=1)))


def test_all_comes_back_with_no_network_and_then_the_proxy_joins_first_and_the_archive_last(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.black_out()
        for machine in hall.machines:
            hall.plug_in(machine)
        hall.unplug(*hall.machines)
        hall.start(*hall.machines)
        await sleep(10)
        for machines in (["door"], hall.gateways, hall.nodes[:2], hall.nodes[2:], ["a0"], ["a1", "a2"]):
            hall.plug_back(*machines)
            await sleep(6)
        await hall.finish(25)

    hall = Hall(tmp_path)
    assert not broken_after_a_power_cut(tell(story, hall), hall.blackout_at)


@pytest.mark.parametrize(("order", "also_off"), [("mute", []), ("close", ["door"])], ids=["mute", "close"])
def test_a_standby_that_missed_a_confirmed_stop_is_left_with_nodes_that_have_rebooted(
    order: str, also_off: list[str], tmp_path: Path
) -> None:
    async def story(hall: Hall) -> None:
        leader, standby = await hall.begin()
        hall.cut([standby], [leader, *hall.nodes], "udp")
        await sleep(2)
        await hall.order(order)
        await sleep(5)
        hall.power_off(leader, *also_off, *hall.nodes)
        hall.heal()
        await sleep(1)
        hall.start(*hall.nodes)
        await sleep(30)
        hall.expect(not hall.listening_nodes(), "a node that boots does not listen")
        hall.start(leader, *also_off)
        await hall.finish(15 if also_off else 5)

    assert not broken(tell(story, Hall(tmp_path)))
