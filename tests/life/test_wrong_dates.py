"""No date destroys sound, and none lets withheld sound out. The oracle judges each story too."""

import asyncio

import pytest

from micmesh.terms import term_of
from tests.life.disks import Key
from tests.life.machines import DAY_S, EVERY, HOUR_S, ROOM, YEAR_S
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted
from tests.life.staff import IN_DOUBT
from tests.proxy.knowledge import blindly

_MINUTE_DAYS = 60 / DAY_S


async def _step_the_rooms_clock(it: Script, by_s: float) -> None:
    """On, since a gateway takes a date that is ahead, and never one that is behind while the room listens."""
    it.faults.misdate("gateway", by_s)
    await it.replace_the_gateway()


@pytest.mark.parametrize("order", ["erase", "delete", "a missed close"])
@scripted
async def test_new_sound_that_is_dated_under_an_old_erasure_is_kept(it: Script, order: str) -> None:
    """Every disk in reach has forgotten the room's time, which therefore goes back."""
    await it.open()
    began_s, sounds = it.venue.machines.true_s, it.venue.ledger.sounds
    for _ in range(4):
        await it.say()
    async with it.without(*[GATEWAYS] * (order == "a missed close")), it.without(ARCHIVE, of=GATEWAYS):
        await it.order("close")
        await it.say()
    await it.wait(3)
    await it.order("delete" if order == "a missed close" else order)
    it.faults.misdate(EVERY, began_s - it.venue.machines.true_s - 20 - 6)
    async with it.archive_away():
        await it.cut_the_power(20, LOST, wipes=True)
        await it.open()
        new = set[Key]().union(*[await it.say() for _ in range(4)])
    await it.wait(10)
    first, *_, last = sorted(one.frame.captured_at for key, one in sounds.items() if key not in new)
    assert any(first < sounds[key].frame.captured_at < last for key in new), "the story has not set the clock back"
    assert new <= await it.venue.read_archive() and it.is_whole(new)


@scripted
async def test_an_erasures_margin_takes_nothing_from_after_a_power_cut_that_a_wrong_date_hides(it: Script) -> None:
    """By the room's clock, Ben begins within half a second of Ada's last word."""
    meeting, adas = await it.open(), await it.say("Ada")
    sounds = it.venue.ledger.sounds
    async with it.archive_away():
        it.faults.misdate(EVERY, max(sounds[key].at_s for key in adas) - it.venue.machines.true_s - 3600 - 34.3)
        await it.cut_the_power(3600, wipes=True)
        await asyncio.sleep(max(sounds[key].frame.captured_at for key in adas) - it.venue.room.leaders[0].now() - 0.5)
        bens = await it.say("Ben")
    await it.wait(5)
    gap_s = min(sounds[key].frame.captured_at for key in bens) - max(sounds[key].frame.captured_at for key in adas)
    assert 0 < gap_s < 0.4, "the story has not hidden the power cut"
    listed = it.operator.listed[meeting]
    await it.operator.erase(listed, "1")
    await it.wait(5)
    assert it.is_gone(adas) and it.is_whole(bens)


@pytest.mark.parametrize("after_s", [0, 4, 8, 12])
@scripted
async def test_no_moment_is_listed_as_erased_that_a_take_of_another_clock_has_kept(it: Script, after_s: int) -> None:
    """A take is searched from the start of its first page, which may have the last one's sound."""
    await it.wait(after_s)
    meeting, adas = await it.open(), await it.say("Ada", seconds=6)
    await it.cut_the_power(2)
    bens = await it.say("Ben")
    await it.operator.erase(it.operator.listed[meeting], "2")
    await it.wait(10)
    assert it.is_gone(bens) and it.is_whole(adas)
    _, shown = await it.venue.proxy.ask("GET", f"/v1/rooms/{ROOM}/meetings/{meeting}")
    dates = [it.venue.ledger.sounds[key].frame.captured_at for key in adas]
    assert not [at for at in dates for start, stop in shown["erased"] if start < at < stop - 0.1]


@pytest.mark.parametrize("who", ["gateway", EVERY])
@scripted
async def test_hours_do_not_end_early_because_a_clock_was_set_on(it: Script, who: str) -> None:
    await it.open(hours=0.02)
    it.faults.misdate(who, 60)
    await it.replace_the_gateway()
    await it.restart()
    async with it.without(GATEWAYS):
        await it.wait(15)
        said = await it.say()
    await it.wait(5)
    assert await it.is_served(said) and it.listens and not it.troubles


@pytest.mark.parametrize("step_s", [0, 4, 30, DAY_S])
@pytest.mark.parametrize("then", ["at once", "much later", "unmuted much later", "the proxy restarts"])
@scripted
async def test_a_stop_parts_the_sound_rightly_though_the_rooms_clock_had_stepped_unseen(
    it: Script, step_s: float, then: str
) -> None:
    await it.open()
    async with it.without(GATEWAYS, ARCHIVE):
        await _step_the_rooms_clock(it, step_s)
        before = await it.say()
        await it.order("mute")
        after = await it.say()
        await it.wait(0 if then == "at once" else 60)
        await (it.order("unmute") if "unmuted" in then else it.restart() if "restarts" in then else asyncio.sleep(0))
    await it.wait(15)
    if "restarts" in then:
        assert it.is_whole(before) and it.is_gone(after)
        await it.order("settle")
    else:
        assert it.is_gone(after) and await it.is_served(before)


@scripted
async def test_all_of_a_missed_mute_is_in_doubt_if_the_gateway_dies_and_the_clock_then_steps(it: Script) -> None:
    await it.open()
    before = await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("mute")
        after = await it.say()
        await _step_the_rooms_clock(it, 4)
    await it.wait(10)
    await it.order("unmute")
    assert await it.is_withheld(after)
    await it.order("settle")
    assert it.is_gone(after) and await it.is_served(before)


@pytest.mark.parametrize("step_s", [0, 8, DAY_S])
@pytest.mark.parametrize("then", ["it expires", "the proxy restarts", "it is deleted before the gateway answers"])
@blindly
@scripted
async def test_a_meeting_takes_none_of_the_last_ones_sound_that_an_unseen_step_has_dated_into_it(
    it: Script, step_s: float, then: str
) -> None:
    first = await it.open()
    async with it.without(GATEWAYS), it.without(ARCHIVE, of=GATEWAYS):
        await _step_the_rooms_clock(it, step_s)
        said = await it.say()
        await it.order("close")
        await it.open(days=_MINUTE_DAYS / 6)
        await it.wait(10)
        if then == "the proxy restarts":
            await it.order("mute")
            await it.restart()
        elif then != "it expires":
            await it.order("close")
            await it.order("delete")
    await it.wait(3)
    await it.order("close")
    await it.wait(20)
    assert it.is_whole(said) and it.meeting not in it.operator.listed
    assert (await it.order("delete", first), it.is_gone(said)) in [(200, True), (IN_DOUBT, False)]


@pytest.mark.parametrize("step_s", [0, DAY_S])
@pytest.mark.parametrize("proxy_restarts", [False, True])
@scripted
async def test_a_deletion_is_not_called_done_while_the_gateway_whose_clock_has_stepped_is_silent(
    it: Script, step_s: float, proxy_restarts: bool
) -> None:
    await it.open()
    async with it.without(GATEWAYS):
        await _step_the_rooms_clock(it, step_s)
        said = await it.say()
        await it.order("close")
        await (it.restart() if proxy_restarts else asyncio.sleep(0))
        status = await it.order("delete")
        assert status in (IN_DOUBT, 503) or (status == 200 and it.is_gone(said))


@blindly
@scripted
async def test_a_meeting_that_was_opened_under_a_wrong_date_with_no_gateway_is_exported_whole(it: Script) -> None:
    it.faults.misdate("proxy", -DAY_S)
    async with it.without(GATEWAYS):
        await it.restart()
        meeting = await it.open()
    await it.wait(2)
    said = await it.say()
    await it.order("close")
    assert said and await it.venue.proxy.read_export(meeting) == said


@pytest.mark.parametrize("folder", ["lacks it", "has it open", "has it closed"])
@pytest.mark.parametrize("ahead_s", [0, 30 * DAY_S, YEAR_S])
@scripted
async def test_a_meeting_that_expired_in_an_outage_is_withheld_and_takes_no_other_with_it(
    it: Script, folder: str, ahead_s: float
) -> None:
    """Even if the room's clock was ahead at its close."""
    await _step_the_rooms_clock(it, ahead_s)
    meeting, backup, said = await it.open(days=1), await it.back_up(), await it.say()
    await it.order("close")
    _, other = await it.hold()
    await it.cut_the_power(2 * DAY_S, {"lacks it": LOST, "has it open": backup}.get(folder))
    assert await it.is_withheld(said) and await it.is_served(other) and meeting in it.troubles
    assert await it.order("settle", meeting) == 200 and it.is_gone(said)
    await it.restart(LOST)
    assert await it.is_served(other) and not it.troubles


@scripted
async def test_a_meeting_that_a_proxy_learns_of_while_its_date_is_behind_keeps_its_age(it: Script) -> None:
    meeting, said = await it.hold(days=0.5 / 24)
    it.faults.misdate("proxy", -DAY_S)
    await it.cut_the_power(HOUR_S, LOST)
    await it.faults.heal_all()
    await it.wait(3)
    assert await it.is_withheld(said) and meeting in it.troubles


@pytest.mark.parametrize("folder", ["kept", "lost"])
@scripted
async def test_a_meeting_that_nobody_closed_is_withheld_once_its_hours_and_retention_are_long_over(
    it: Script, folder: str
) -> None:
    meeting, said = await it.open(days=1), await it.say()
    await it.cut_the_power(30 * DAY_S, LOST if folder == "lost" else None)
    await it.wait(30)
    assert await it.is_withheld(said) and meeting in it.troubles and not it.listens


@blindly
@scripted
async def test_a_forgotten_meeting_expires_though_the_next_was_opened_blindly_and_the_date_then_leapt(
    it: Script,
) -> None:
    _, kept = await it.hold()
    backup, _, said = await it.back_up(), await it.open(days=_MINUTE_DAYS, hours=0.01), await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.restart(backup)
        await it.open()
        it.faults.misdate("proxy", YEAR_S)
        await it.restart()
        await it.order("close")
    await it.wait(120)
    assert (it.is_gone(said) or (await it.is_withheld(said) and it.troubles)) and it.is_whole(kept)


@scripted
async def test_a_forgotten_meeting_expires_with_the_sound_that_an_unseen_step_has_dated_after_its_close(
    it: Script,
) -> None:
    await it.open(days=_MINUTE_DAYS)
    async with it.without(GATEWAYS):
        await _step_the_rooms_clock(it, DAY_S)
        said = await it.say()
        await it.order("close")
        await it.wait(4)
    await it.restart(LOST)
    await it.wait(120)
    assert it.is_gone(said) or (await it.is_withheld(said) and it.troubles)


@scripted
async def test_a_deletion_spares_a_meeting_that_is_dated_in_the_time_that_the_clock_had_skipped(it: Script) -> None:
    it.faults.misdate(EVERY, -YEAR_S)
    await it.cut_the_power()
    first, own = await it.open(), await it.say()
    await it.faults.heal_all()
    await it.replace_the_gateway()
    own |= await it.say()
    await it.order("close")
    backup = await it.back_up()
    it.faults.misdate(EVERY, HOUR_S - YEAR_S)
    async with it.archive_away():
        await it.cut_the_power(20, LOST, wipes=True)
        _, other = await it.hold()
    await it.faults.heal_all()
    await it.cut_the_power(20, backup)
    assert await it.order("delete", first) == 200 and it.is_gone(own) and await it.is_served(other)


@pytest.mark.parametrize("deleted", ["the first", "the next"])
@blindly
@scripted
async def test_a_gateway_that_starts_with_an_earlier_date_does_not_reorder_two_meetings(
    it: Script, deleted: str
) -> None:
    first, own = await it.open(), await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("close")
        following, said = await it.open(), await it.say()
        await it.replace_the_gateway()
    await it.wait(15)
    assert await it.order("settle", first) == 200 and await it.is_served(said)
    it.faults.misdate(EVERY, -DAY_S)
    async with it.archive_away(), it.without(GATEWAYS):
        await it.cut_the_power(wipes=True)
    await it.faults.heal_all()
    await it.wait(10)
    assert it.venue.room.leaders[0].term < term_of(min(said)[0])
    await it.order("close")
    await it.wait(3)
    await it.order("delete", first if deleted == "the first" else following)
    await it.wait(5)
    assert await it.is_withheld(said)
    assert it.is_gone(own) if deleted == "the first" else it.is_whole(own)
