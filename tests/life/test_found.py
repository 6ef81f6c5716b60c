"""What drawn stories have found in the orders, each in its shortest form. journal/life.md lists them."""

import asyncio

import pytest

from micmesh.events import plan_id_of
from tests.life.machines import DAY_S, EVERY, HOUR_S, ROOM, YEAR_S
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted, scripted_with_two_proxies
from tests.proxy.knowledge import blindly


@pytest.mark.parametrize("deleted", ["the blind meeting", "the earlier one", "the earlier one, once settled"])
@blindly
@scripted
async def test_a_meeting_that_is_held_blindly_does_not_become_the_one_that_the_room_listened_for(
    it: Script, deleted: str
) -> None:
    await it.hold()  # so the earlier one has the higher rank
    earlier, own = await it.open(), await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.restart(LOST)
        await it.open()
        blind = await it.say()
        await it.order("close")
        await (it.order("delete") if "blind" in deleted else asyncio.sleep(0))
    await it.wait(10)
    assert await it.is_served(own)
    if "earlier" in deleted:
        await (it.order("settle", earlier) if "settled" in deleted else asyncio.sleep(0))
        await it.order("close", earlier)
        await it.order("delete", earlier)
        assert it.is_whole(blind) and it.is_gone(own)


@blindly
@scripted
async def test_a_close_from_an_old_folder_still_counts_after_the_next_opening(it: Script) -> None:
    first, backup = await it.open(), await it.back_up()
    await it.order("close")
    await it.open()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.restart(backup)
        await it.order("close", first)
        between = await it.say()
        await it.open()
    await it.wait(10)
    assert it.is_gone(between) or await it.is_withheld(between)


@scripted
async def test_sound_that_a_person_has_kept_does_not_go_with_the_next_meeting(it: Script) -> None:
    """The old folder's floors on the dead gateway's clock are too early, and lie within that sound."""
    first, backup = await it.open(), await it.back_up()
    async with it.archive_away():
        said = await it.say(seconds=14)
        await it.cut_the_power(DAY_S, backup, wipes=True)
        await it.open()
    await it.wait(5)
    await it.order("settle", first)
    await it.order("close")
    await it.wait(3)
    await it.order("settle")
    await it.order("delete")
    assert it.is_whole(said)


@scripted
async def test_a_meeting_that_was_kept_despite_a_wrong_date_is_withheld_when_it_has_truly_expired(it: Script) -> None:
    meeting, said = await it.hold(days=1)
    it.faults.misdate(EVERY, 2 * DAY_S)
    await it.cut_the_power()
    assert await it.order("settle") == 200
    await it.faults.heal_all()
    await it.cut_the_power(YEAR_S)
    assert await it.is_withheld(said) and meeting in it.troubles


@scripted
async def test_a_brief_meeting_whose_close_was_dated_early_is_in_doubt_while_it_is_withheld(it: Script) -> None:
    it.faults.misdate("proxy", -HOUR_S)
    meeting, said = await it.hold(days=200 / DAY_S)
    await it.faults.heal_all()
    await it.wait(5)
    assert await it.is_served(said) or meeting in it.troubles


@pytest.mark.parametrize("clocks_agree", [True, False])
@scripted_with_two_proxies
async def test_a_verdict_on_a_voice_takes_its_moments_from_both_sides_of_a_split(
    it: Script, clocks_agree: bool
) -> None:
    meeting, adas = await it.open(), await it.say("Ada")
    await it.faults.split()
    if not clocks_agree:
        it.faults.misdate("gateway", HOUR_S)
        await it.cut_the_power()
    await it.wait(2)
    both = await it.say("Ben", taken_for=min(adas)[0])
    await it.faults.heal_all()
    await it.order("close")
    await it.operator.erase(it.operator.listed[meeting], "1")
    await it.operator.look()
    doubt = next(id for id, why in it.operator.listed[meeting]["doubts"].items() if min(both)[0] in why)
    await it.venue.proxy.ask("POST", f"/v1/rooms/{ROOM}/meetings/{meeting}/settle", {"erase": True, "doubts": [doubt]})
    it.venue.ledger.erase("the verdict", meeting, {plan_id_of(min(both)[0])}).is_entombed = True
    await it.wait(5)
    if not clocks_agree:
        (kept,) = (id for id, why in it.operator.listed[meeting]["doubts"].items() if why.startswith("stream"))
        path = f"/v1/rooms/{ROOM}/meetings/{meeting}/settle"
        await it.venue.proxy.ask("POST", path, {"erase": False, "doubts": [kept]})
    assert it.is_gone(both) == clocks_agree and both.isdisjoint(await it.venue.read_archive())


@scripted_with_two_proxies
async def test_a_close_stops_the_room_though_another_meeting_has_just_taken_its_place(it: Script) -> None:
    first = await it.open()
    await it.order("mute")
    async with it.without(GATEWAYS, ARCHIVE):
        it.use(1)
        await it.order("close")
        await it.open()
        it.use(0)
    status, _ = await it.venue.proxy.ask("POST", f"/v1/rooms/{ROOM}/meetings/{first}/close")
    it.venue.ledger.stop("the close")
    await it.wait(3)
    assert status == 200 and not it.listens


@scripted_with_two_proxies
async def test_an_erased_voice_is_not_served_from_the_side_of_a_split_whose_clock_differs(it: Script) -> None:
    it.faults.misdate("gateway", -HOUR_S)
    await it.cut_the_power()
    await it.faults.split()
    await it.open()
    await it.wait(2)
    both = await it.say()
    await it.faults.heal_all()
    await it.order("close")
    await it.order("erase")
    assert len({stream for stream, _ in both}) == 2 and both.isdisjoint(await it.venue.read_archive())


@pytest.mark.parametrize("knows_the_servers_date", [True, False])
@scripted
async def test_a_meeting_that_one_wrong_clock_closed_is_in_doubt_when_it_has_expired_in_an_outage(
    it: Script, knows_the_servers_date: bool
) -> None:
    it.faults.misdate("proxy", YEAR_S)
    if not knows_the_servers_date:
        it.cut(ARCHIVE)
        await it.restart()
    meeting, said = await it.hold(days=1)
    await it.faults.heal_all()
    assert await it.is_served(said)
    await it.cut_the_power(2 * DAY_S)
    assert meeting in it.troubles and await it.is_withheld(said) == knows_the_servers_date


@blindly
@scripted
async def test_kept_sound_of_the_next_meeting_does_not_go_with_the_one_that_a_late_gateway_took_it_for(
    it: Script,
) -> None:
    """The proxy is down meanwhile, so its orders seem younger than they are, and have no floor on the new clock."""
    first = await it.open()
    await it.venue.room.take_a_gateway_away(wipes=True)
    await it.order("close")
    await it.open()
    await it.venue.proxy.stop()
    await it.say()
    await it.venue.room.start_the_gateways()
    await it.wait(4)
    await it.restart()
    await it.order("settle", first)
    await it.order("delete", first)
    assert it.is_whole({*it.venue.ledger.sounds})


@scripted_with_two_proxies
async def test_an_erased_voice_goes_from_the_other_side_of_a_split_though_its_own_stream_is_saved_late(
    it: Script,
) -> None:
    meeting = await it.open()
    await it.faults.split()
    async with it.without(ARCHIVE, of="gateway"):
        await it.wait(3)
        both = await it.say()
        talkers = it.operator.listed[meeting]["talkers"]
        number = next(n for n, one in talkers.items() if (one["streams"][0], 0) not in it.judge.saved)
        await it.operator.erase(it.operator.listed[meeting], number)
        await it.wait(3)
    await it.wait(10)
    assert both.isdisjoint(await it.venue.read_archive())


@blindly
@scripted
async def test_a_gateway_that_missed_a_close_is_told_before_it_serves_a_client_of_the_next_meeting(it: Script) -> None:
    await it.open()
    it.cut(ARCHIVE, of=GATEWAYS)
    async with it.without(GATEWAYS):
        await it.order("close")
        between = await it.say()
        await it.open()
        await it.wait(2)
    assert between and between.isdisjoint(await it.venue.proxy.read_live())


@pytest.mark.parametrize("mute_age_s", [0, 30])
@pytest.mark.parametrize("then", ["it goes on", "the earlier one is deleted", "that is settled and deleted"])
@pytest.mark.parametrize("gateway", ["dead", "cut off"])
@blindly
@scripted
async def test_a_missed_mute_takes_nothing_of_a_meeting_that_was_then_opened_blindly(
    it: Script, gateway: str, then: str, mute_age_s: float
) -> None:
    await it.hold()  # so the earlier one has the higher rank
    earlier, own = await it.open(), await it.say()
    it.cut(GATEWAYS)
    it.cut(ARCHIVE, of=GATEWAYS)
    if gateway == "dead":
        await it.venue.room.take_a_gateway_away(wipes=False)
    await it.order("mute")
    await it.wait(mute_age_s)
    await it.order("name")  # so the archive has that age
    await it.wait(1)
    async with it.without(ARCHIVE):
        await it.restart(LOST)
        await it.open()
        await it.say()
        if then != "it goes on":
            await it.order("close")
    await it.wait(5)
    await it.mend(GATEWAYS)
    await it.venue.room.start_the_gateways()
    await it.wait(5)
    await it.faults.heal_all()
    await it.wait(15)
    if "settled" in then:
        await it.order("settle", earlier)
    if "deleted" in then:
        await it.order("close", earlier)
        await it.order("delete", earlier)
        assert it.is_gone(own)
    assert it.is_whole(it.venue.ledger.sounds.keys() - own)


@pytest.mark.parametrize("opens", [True, False])
@pytest.mark.parametrize("gateway", ["dead", "wiped", "cut off"])
@blindly
@scripted
async def test_a_missed_mute_that_is_learnt_from_the_archive_erases_only_once_a_proxy_has_spoken(
    it: Script, gateway: str, opens: bool
) -> None:
    await it.hold()
    await it.open()
    await it.say()
    it.cut(GATEWAYS)
    async with it.without(ARCHIVE, of=GATEWAYS):
        if gateway != "cut off":
            await it.venue.room.take_a_gateway_away(wipes=gateway == "wiped")
        await it.order("mute")
        await it.wait(30)
        await it.order("name")  # so the archive has that age
        await it.wait(1)
        it.cut(ARCHIVE)
        if opens:
            await it.restart(LOST)
            await it.open()
        earlier = {*it.venue.ledger.sounds}
        await it.say()
    await it.venue.room.start_the_gateways()
    await it.wait(15)
    assert not it.listens
    await it.faults.heal_all()
    await it.wait(15)
    said = it.venue.ledger.sounds.keys() - earlier
    assert it.is_whole(said) if opens else said.isdisjoint(it.judge.on_disk)


@scripted
async def test_a_holder_that_missed_the_close_does_not_put_off_the_expiry(it: Script) -> None:
    meeting, said = await it.open(days=HOUR_S / DAY_S, hours=2), await it.say()
    backup = await it.back_up()
    await it.order("close")
    await it.wait(2)
    async with it.archive_away():
        await it.cut_the_power(2.5 * HOUR_S, backup, wipes=True)
        await it.wait(5)
    await it.wait(15)
    assert await it.is_withheld(said) and meeting in it.troubles


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O350: every date says that the sound is older")
@scripted
async def test_sound_that_every_clock_dated_too_early_is_served_for_the_rooms_whole_retention(it: Script) -> None:
    await it.operator.retain([600])
    it.faults.misdate(EVERY, -400)
    await it.cut_the_power(HOUR_S)
    _, said = await it.hold()
    await it.faults.heal_all()
    await it.wait(300)
    assert said <= await it.venue.read_archive()


@blindly
@scripted
async def test_a_talkers_erasure_spares_what_they_said_in_the_next_meeting_though_a_person_kept_that(
    it: Script,
) -> None:
    first = await it.open()
    await it.say("Ada")
    it.cut(ARCHIVE, of=GATEWAYS)
    async with it.without(GATEWAYS):
        it.venue.room.talk(12, [lambda plan: it.operator.voice("Ada", plan, may_be_linked=False)])
        await it.wait(3)
        await it.order("close")
        await it.open()
        await it.wait(10)
        await it.cut_the_power()
    await it.faults.heal_all()
    await it.wait(10)
    await it.order("settle", first)
    await it.operator.erase(it.operator.listed[first], "2")
    await it.wait(5)


@pytest.mark.parametrize(
    ("more_mutes", "more_meetings", "restarts"),
    [(3, 0, False), (4, 0, False), (12, 0, False), (0, 0, True), (12, 0, True), (0, 9, False), (12, 9, False)],
)
@scripted_with_two_proxies
async def test_a_cut_off_proxys_first_mute_reaches_a_meeting_that_it_had_missed(
    it: Script, more_mutes: int, more_meetings: int, restarts: bool
) -> None:
    stale = await it.open()
    await it.wait(3)
    async with it.without(GATEWAYS, ARCHIVE, of="proxy-2"):
        await it.order("close")
        await it.open()
        await it.wait(3)
        it.use(1)
        await it.order("mute", stale)
        said = await it.say()
        for order in ["unmute", *["mute", "unmute"] * more_mutes]:
            await it.order(order, stale)
        if restarts:
            await it.wait(2)
            await it.restart()
        it.use(0)
        for _ in range(more_meetings):
            await it.order("close")
            await it.open()
    await asyncio.sleep(15)
    assert await it.is_withheld(said)


@scripted
async def test_a_meeting_that_is_closed_just_after_the_clocks_were_put_back_expires_in_time(it: Script) -> None:
    it.faults.misdate(EVERY, YEAR_S)
    await it.cut_the_power()
    await it.open(days=1)
    await it.wait(3)
    said = await it.say()
    await it.faults.heal_one()
    await it.wait(1)
    await it.order("close")
    await it.wait(3)
    await it.cut_the_power(2 * DAY_S)
    assert await it.is_withheld(said)
