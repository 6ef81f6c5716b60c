"""The shortest story for each rule of the orders that the stories of folders, dates and proxies leave out."""

import asyncio

import pytest

from tests.life.disks import Key
from tests.life.machines import DAY_S, EVERY, HOUR_S, YEAR_S
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted
from tests.life.staff import IN_DOUBT
from tests.proxy.knowledge import blindly


async def _miss_a_close_and_an_opening(
    it: Script, *, gateway_dies: bool, proxy_restarts: bool = False
) -> tuple[str, set[Key], set[Key], set[Key]]:
    """Returns the first meeting, and what was said in it, between the two, and in the second."""
    first, own = await it.open(), await it.say()
    await (it.restart() if proxy_restarts else asyncio.sleep(0))
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("close")
        between = await it.say()
        await it.open()
        later = await it.say()
        await (it.replace_the_gateway() if gateway_dies else asyncio.sleep(0))
    await it.wait(5)
    return first, own, between, later


@blindly
@scripted
async def test_a_gateway_that_missed_a_close_and_an_opening_gives_each_meeting_its_own_sound(it: Script) -> None:
    first, own, between, later = await _miss_a_close_and_an_opening(it, gateway_dies=False)
    assert it.is_gone(between) and await it.venue.proxy.read_export(it.meeting) == later and not it.troubles
    assert await it.order("delete", first) == 200 and it.is_gone(own) and await it.is_served(later)
    await it.order("close")
    assert await it.order("delete") == 200 and it.is_gone(later)


@pytest.mark.parametrize("is_settled_first", [False, True])
@blindly
@scripted
async def test_if_that_gateway_dies_a_deletion_only_withholds_what_followed_the_close(
    it: Script, is_settled_first: bool
) -> None:
    first, own, _, later = await _miss_a_close_and_an_opening(it, gateway_dies=True)
    await (it.order("settle", first) if is_settled_first else asyncio.sleep(0))
    assert await it.order("delete", first) == IN_DOUBT and it.is_gone(own) and await it.is_withheld(later)


@blindly
@scripted
async def test_a_talker_who_speaks_after_their_erasure_is_kept_though_no_gateway_placed_the_order(it: Script) -> None:
    await it.open()
    talking = asyncio.create_task(it.say(seconds=10))
    await asyncio.sleep(3)
    async with it.without(GATEWAYS, ARCHIVE):
        erased_s = it.venue.machines.true_s
        assert await it.order("erase") == 503
        said, sounds = await talking, it.venue.ledger.sounds
        await it.cut_the_power(wipes=True)
    await it.wait(10)
    assert it.is_gone({key for key in said if sounds[key].at_s < erased_s})
    assert it.is_whole({key for key in said if sounds[key].at_s > erased_s + 1})


@scripted
async def test_a_stream_that_only_the_mesh_took_for_an_erased_talkers_is_withheld_and_kept(it: Script) -> None:
    meeting, adas = await it.open(), await it.say("Ada")
    bens = await it.say("Ben", taken_for=min(adas)[0])
    assert len(it.operator.listed[meeting]["talkers"]) == 1
    assert await it.order("erase") == IN_DOUBT and it.is_gone(adas) and await it.is_withheld(bens)


@blindly
@scripted
async def test_a_gateway_that_has_missed_an_erasure_is_told_before_it_serves_a_client(it: Script) -> None:
    _, said = await it.hold()
    it.cut(ARCHIVE)
    async with it.without(GATEWAYS):
        assert await it.order("erase") == 503
    assert said.isdisjoint(await it.venue.proxy.read_live())


@pytest.mark.parametrize("proxy_restarts", [False, True])
@pytest.mark.parametrize("ahead_s", [0, DAY_S])
@blindly
@scripted
async def test_nobody_gets_what_a_dead_gateway_recorded_after_a_close(
    it: Script, ahead_s: float, proxy_restarts: bool
) -> None:
    """After a restart, two proxies seem to have shown the meeting, so the successor cannot be sure."""
    it.faults.misdate("proxy", ahead_s)
    _, _, between, later = await _miss_a_close_and_an_opening(it, gateway_dies=True, proxy_restarts=proxy_restarts)
    assert (await it.is_withheld(between) if proxy_restarts else it.is_gone(between)) and it.is_whole(later)


@pytest.mark.parametrize("server", range(3))
@scripted
async def test_a_saved_frame_outlasts_any_one_disk(it: Script, server: int) -> None:
    await it.open()
    said = await it.say()
    it.venue.servers[server].switch_off(wipes=True)
    it.venue.servers[server].switch_on()
    assert it.is_whole(said)


@scripted
async def test_no_retention_destroys_anything_when_every_clock_leaps(it: Script) -> None:
    await it.operator.retain([DAY_S])
    _, said = await it.hold(days=30)
    it.faults.misdate(EVERY, YEAR_S)
    await it.cut_the_power()
    await it.wait(60)
    assert await it.is_withheld(said)


@blindly
@scripted
async def test_a_gateway_that_finds_a_mute_in_the_archive_spares_what_followed_an_unmute(it: Script) -> None:
    """The unmute has reached nobody yet."""
    await it.open()
    async with it.without(GATEWAYS):
        async with it.without(ARCHIVE, of=GATEWAYS):
            await it.order("mute")
            muted = await it.say()
            await it.wait(30)
            it.cut(ARCHIVE)
            await it.order("unmute")
            wanted = await it.say()
        await it.wait(10)
    await it.wait(5)
    assert it.is_gone(muted) and await it.is_served(wanted)


@blindly
@scripted
async def test_a_meeting_does_not_expire_at_a_gateway_that_may_have_missed_the_next_opening(it: Script) -> None:
    await it.open(days=10 / DAY_S, hours=30 / HOUR_S)
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("close")
        await it.open()
        later = await it.say()
        await it.wait(50)
    await it.wait(15)
    assert await it.is_served(later)


@scripted
async def test_nodes_tell_a_new_gateway_by_which_order_they_listen(it: Script) -> None:
    meeting = await it.open()
    async with it.without(GATEWAYS), it.without(ARCHIVE, of=GATEWAYS):
        await it.replace_the_gateway()
        said = await it.say()
    await it.wait(3)
    assert said and await it.venue.proxy.read_export(meeting) == said
