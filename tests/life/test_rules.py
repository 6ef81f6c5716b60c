"""The shortest story for each rule of the orders that the stories of folders, dates and proxies leave out."""

import asyncio

import pytest

from tests.life.disks import Key
from tests.life.machines import DAY_S, EVERY, YEAR_S
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted


async def _miss_a_close_and_an_opening(it: Script, *, gateway_dies: bool) -> tuple[str, set[Key], set[Key], set[Key]]:
    """Returns the first meeting, and what was said in it, between the two, and in the second."""
    first, own = await it.open(), await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("close")
        between = await it.say()
        await it.open()
        later = await it.say()
        await (it.replace_the_gateway() if gateway_dies else asyncio.sleep(0))
    await it.wait(5)
    return first, own, between, later


@scripted
async def test_a_gateway_that_missed_a_close_and_an_opening_gives_each_meeting_its_own_sound(it: Script) -> None:
    first, own, between, later = await _miss_a_close_and_an_opening(it, gateway_dies=False)
    assert it.is_gone(between) and await it.venue.proxy.read_export(it.meeting) == later and not it.troubles
    assert await it.order("delete", first) == 200 and it.is_gone(own) and await it.is_served(later)
    await it.order("close")
    assert await it.order("delete") == 200 and it.is_gone(later)


@pytest.mark.parametrize("is_settled_first", [False, True])
@scripted
async def test_if_that_gateway_dies_a_deletion_only_withholds_what_followed_the_close(
    it: Script, is_settled_first: bool
) -> None:
    first, own, _, later = await _miss_a_close_and_an_opening(it, gateway_dies=True)
    await (it.order("settle", first) if is_settled_first else asyncio.sleep(0))
    assert await it.order("delete", first) == 409 and it.is_gone(own) and await it.is_withheld(later)


@scripted
async def test_a_talker_who_speaks_after_their_erasure_is_kept_though_no_gateway_placed_the_order(it: Script) -> None:
    await it.open()
    before = await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        assert await it.order("erase") == 503
        await it.wait(3)
        after = await it.say()
        await it.cut_the_power(wipes=True)
    await it.wait(10)
    assert it.is_gone(before) and it.is_whole(after)


@scripted
async def test_a_stream_that_only_the_mesh_took_for_an_erased_talkers_is_withheld_and_kept(it: Script) -> None:
    meeting, adas = await it.open(), await it.say("Ada")
    bens = await it.say("Ben", taken_for=min(adas)[0])
    assert len(it.operator.listed[meeting]["talkers"]) == 1
    assert await it.order("erase") == 409 and it.is_gone(adas) and await it.is_withheld(bens)


@scripted
async def test_a_gateway_that_has_just_lost_an_erasure_is_told_before_it_serves_a_client(it: Script) -> None:
    _, said = await it.hold()
    async with it.without(ARCHIVE):
        assert await it.order("erase") == 503
        await it.replace_the_gateway()
        assert said.isdisjoint(await it.venue.proxy.read_live())


@scripted
async def test_the_archive_gives_nobody_what_is_withheld(it: Script) -> None:
    _, _, between, _ = await _miss_a_close_and_an_opening(it, gateway_dies=True)
    assert await it.is_withheld(between)


@pytest.mark.parametrize("server", range(3))
@scripted
async def test_a_saved_frame_outlasts_any_one_disk(it: Script, server: int) -> None:
    await it.open()
    said = await it.say()
    it.venue.servers[server].switch_off(wipes=True)
    it.venue.servers[server].switch_on()
    assert it.is_whole(said)


@scripted
async def test_a_rooms_retention_destroys_nothing_when_every_clock_leaps(it: Script) -> None:
    await it.operator.retain([DAY_S])
    _, said = await it.hold()
    it.faults.misdate(EVERY, YEAR_S)
    await it.cut_the_power()
    await it.wait(60)
    assert await it.is_withheld(said)
