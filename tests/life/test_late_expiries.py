"""Sound does not outlast its retention though its gateway has gone, it was stored late, or the clocks were set."""

from tests.life.machines import DAY_S, EVERY, YEAR_S
from tests.life.script import scripted


@scripted
async def test_a_room_with_no_gateway_keeps_its_retention(it):
    await it.operator.retain([90])
    _, said = await it.hold()
    await it.venue.room.switch_off_the_gateways()
    await it.wait(70)
    assert it.is_whole(said)
    await it.wait(60)
    assert it.is_gone(said)
    await it.venue.room.start_the_gateways()


@scripted
async def test_sound_that_is_stored_late_counts_from_its_own_date_if_its_clock_has_been_checked(it):
    await it.operator.retain([DAY_S])
    await it.open()
    await it.wait(20)
    async with it.archive_away():
        said = await it.say()
        await it.cut_the_power(YEAR_S)
    await it.wait(20)
    assert said <= it.judge.on_disk and said.isdisjoint(await it.venue.read_archive())
    await it.venue.command("retain", "--days", "1", "--yes")
    assert it.is_gone(said)


@scripted
async def test_a_meeting_that_is_closed_as_the_clocks_are_put_back_expires_in_time(it):
    it.faults.misdate(EVERY, YEAR_S)
    await it.cut_the_power()
    await it.open(days=1)
    await it.wait(3)
    said = await it.say()
    await it.faults.heal_one()
    await it.order("close")
    await it.wait(3)
    await it.cut_the_power(2 * DAY_S)
    assert await it.is_withheld(said)
