"""Mutes and closes in a venue whose machines are cut off from each other, or lose power."""

from asyncio import sleep
from pathlib import Path

import pytest

from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, Site, play

pytestmark = [pytest.mark.slow, pytest.mark.whole_room, needs_machines]


def listening_nodes(site: Site) -> list[str]:
    return [node for node in site.nodes if site.notes(node, "listening")[-1]["is_on"]]


def test_what_the_other_gateway_saved_of_a_mute_is_erased_though_a_node_is_off(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        old, new = site.sides(await site.begin(), servers=2)
        site.power_off(site.nodes[0])
        site.cut(old, [*new, "door"])
        await sleep(8)
        await site.order("mute")
        await sleep(15)
        site.heal()
        await site.finish(20)

    assert not broken(play(story, tmp_path), "mute", "crash")


def test_what_the_other_gateway_saves_of_a_mute_is_erased_though_it_never_answers_again(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        old, new = site.sides(await site.begin(), servers=0)
        site.cut([old[0]], [new[0], "door"])
        site.cut(old, new, "udp")
        site.cut([new[0]], ARCHIVE)  # or the old leader would learn there that it has been replaced
        await sleep(8)
        await site.order("mute")
        await sleep(10)
        site.power_off(*old)
        site.heal()
        await site.finish(20)

    assert not broken(play(story, tmp_path), "mute", "crash")


async def start_on_the_larger_side(site: Site, action: str, old: list[str], new: list[str]) -> None:
    """The old leader hears too few nodes to take a start. So the proxy reaches the other, while the split stays."""
    site.heal_all_but(old, new)
    assert "error" not in await site.order(action, insists=True)


async def mute_and_unmute_in_a_split(site: Site) -> None:
    old, new = site.sides(await site.begin(), servers=1)
    site.cut([*old, "door"], new)
    await sleep(8)
    await site.order("mute")
    await sleep(10)
    await start_on_the_larger_side(site, "unmute", old, new)
    await sleep(8)
    site.heal()
    await site.finish(25)


def test_a_mute_that_half_of_a_split_room_missed_is_not_replayed_after_the_unmute(tmp_path: Path) -> None:
    assert not broken(play(mute_and_unmute_in_a_split, tmp_path), "mute", "crash")


def test_the_time_between_two_meetings_that_half_of_a_split_room_missed_is_not_replayed(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        old, new = site.sides(await site.begin(), servers=2)
        site.cut([*old, "door"], new)
        await sleep(12)
        await site.order("close")
        await sleep(8)
        await start_on_the_larger_side(site, "open", old, new)
        await sleep(10)
        site.heal()
        await site.finish(25)

    assert not broken(play(story, tmp_path), "mute", "crash")


def test_a_standby_that_missed_a_confirmed_close_switches_no_microphone_on(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        leader, standby = await site.begin()
        site.cut([standby], [leader, "door", *site.nodes])
        await sleep(2)
        await site.order("close")
        await sleep(5)
        site.power_off(leader, "door", *site.nodes)
        site.heal()
        await sleep(1)
        site.start(*site.nodes)
        await sleep(30)
        assert not listening_nodes(site)
        site.start(leader, "door")
        await site.finish(15)

    assert not broken(play(story, tmp_path), "mute", "crash")


def test_a_room_whose_leader_has_lost_the_wired_network_is_muted_through_its_standby(tmp_path: Path) -> None:
    async def story(site: Site) -> None:
        leader, _ = await site.begin()
        site.cut([leader], ["door", *ARCHIVE], "tcp")
        await sleep(1)
        assert "error" not in await site.order("mute", insists=True)
        await sleep(10)
        assert not listening_nodes(site)
        await site.order("unmute", insists=True)
        await sleep(5)
        site.heal()
        await site.finish()

    assert not broken(play(story, tmp_path), "mute", "crash", "not live again")
