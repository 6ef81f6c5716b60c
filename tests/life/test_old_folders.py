"""A proxy that starts with an old or an empty folder is only behind. The oracle judges each story too."""

import asyncio

import pytest

from tests.life.machines import DAY_S, end
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted
from tests.life.staff import IN_DOUBT
from tests.proxy.knowledge import blindly

pytestmark = pytest.mark.virtual

_MINUTE_DAYS = 60 / DAY_S


@scripted
async def test_a_restored_meeting_is_deleted_whole_though_an_earlier_one_had_later_orders(it: Script) -> None:
    first, during_the_first = await it.open(), await it.back_up()
    await it.order("close")
    second, during_the_second, said = await it.open(), await it.back_up(), await it.say()
    await it.order("close")
    await it.restart(during_the_first)
    assert await it.order("delete", first) == 200 and await it.is_served(said)
    await it.restart(during_the_second)
    assert await it.order("delete", second) == 200 and it.is_gone(said)


@scripted
async def test_a_close_that_only_the_nodes_disks_have_holds_against_a_backup(it: Script) -> None:
    id = await it.open()
    while_open = await it.back_up()
    await it.order("close")
    async with it.archive_away():
        await it.cut_the_power(folder=while_open, wipes=True)
        await it.wait(40)
        assert not it.listens and it.operator.listed[id]["state"] == "closed"


@pytest.mark.parametrize("then", ["it restarts", "it is restored again", "the folder from after the close is back"])
@scripted
async def test_a_closed_meeting_that_went_on_from_a_backup_is_deleted_with_that_sound(it: Script, then: str) -> None:
    """Only the archive knew of the close, and that was away."""
    await it.open()
    await it.order("mute")
    while_muted = await it.back_up()
    await it.order("close")
    once_closed = await it.back_up()
    async with it.archive_away():
        it.venue.room.nodes.lose_the_stops()
        await it.cut_the_power(folder=while_muted, wipes=True)
        assert await it.order("unmute") == 200
        said = await it.say()
    await it.wait(5)
    await it.restart({"it restarts": None, "it is restored again": while_muted}.get(then, once_closed))
    assert not it.listens
    status = await it.order("delete")
    assert (status == 200 and it.is_gone(said)) or (status == IN_DOUBT and await it.is_withheld(said))
    await it.order("settle")
    assert it.is_gone(said)


@pytest.mark.parametrize("knows", ["the gateway", "the gateway's disk", "the archive", "the archive, later"])
@pytest.mark.parametrize("order", ["open", "unmute"])
@blindly
@scripted
async def test_a_backup_of_an_order_that_no_gateway_had_answered_does_not_undo_the_close(
    it: Script, order: str, knows: str
) -> None:
    if order == "unmute":
        await it.open()
        await it.order("mute")
    async with it.without(GATEWAYS, ARCHIVE):
        await it.restart()
        await (it.open() if order == "open" else it.order("unmute"))
        backup = await it.back_up()
    await it.wait(2)
    said = await it.say()
    await it.order("close")
    await it.wait(2)
    if is_away := knows != "the archive":
        it.cut(ARCHIVE)
        it.cut(ARCHIVE, of=GATEWAYS)
    it.venue.room.nodes.lose_the_stops()  # or their disks would know too
    await (it.restart(backup) if knows == "the gateway" else it.cut_the_power(10, backup, wipes="archive" in knows))
    assert not it.listens and not await it.say()
    await (it.faults.heal_all() if is_away else asyncio.sleep(0))
    await it.wait(40)
    assert not it.listens and await it.is_served(said)


@pytest.mark.parametrize("backed_up", ["open", "mute", "close"])
@scripted
async def test_a_meeting_that_the_folder_lacks_goes_on_and_outlasts_the_last_ones_deletion(
    it: Script, backed_up: str
) -> None:
    first, own = await it.open(), await it.say()
    await (asyncio.sleep(0) if backed_up == "open" else it.order(backed_up))
    backup = await it.back_up()
    await it.order("close")
    async with it.archive_away():
        await it.open()
        before = await it.say()
        async with it.without(GATEWAYS):
            await it.restart(backup)
            meanwhile = await it.say()
        await it.wait(3)
    await it.wait(15)
    assert [len(one["talkers"]) for one in it.operator.listed.values()] == [2, 1]
    assert await it.venue.proxy.read_export(first) == own
    assert await it.order("delete", first) == 200 and it.is_gone(own)
    assert await it.is_served(before, meanwhile) and it.listens and not it.troubles


@scripted
async def test_a_deletion_from_an_older_folder_spares_the_meetings_that_only_the_keepers_knew(it: Script) -> None:
    first, older = await it.open(), await it.back_up()
    async with it.archive_away():
        await it.order("close")
        (_, second), newer, (_, third) = await it.hold(), await it.back_up(), await it.hold()
        await it.cut_the_power(folder=older, wipes=True)
    await it.wait(5)
    await it.order("close", first)
    await it.order("delete", first)
    await it.restart(newer)
    assert it.is_whole(second, third)


@scripted
async def test_what_was_missed_of_a_close_is_erased_though_the_proxy_restarts_in_the_next_meeting(it: Script) -> None:
    await it.open()
    async with it.archive_away():
        async with it.without(GATEWAYS):
            await it.order("close")
            missed = await it.say()
        await it.open()
        await it.restart()
    await it.wait(5)
    assert it.is_gone(missed) and not it.troubles


@pytest.mark.parametrize("folder", ["in use", "kept", "from the mute", "from before", "lost"])
@pytest.mark.parametrize("then", ["nothing", "unmute", "close", "close and open"])
@pytest.mark.parametrize("gateway", ["lives", "dies"])
@blindly
@scripted
async def test_a_missed_mute_is_never_read_whatever_becomes_of_the_folder(
    it: Script, folder: str, then: str, gateway: str
) -> None:
    """The gateway reaches nothing meanwhile, so that sound comes to the archive late."""
    meeting, said, folders = await it.open(), await it.say(), {"kept": None, "lost": LOST}
    folders["from before"] = await it.back_up()
    async with it.without(GATEWAYS), it.without(ARCHIVE, of=GATEWAYS):
        await it.order("mute")
        folders["from the mute"] = await it.back_up()
        missed = await it.say()
        await (asyncio.sleep(0) if then == "nothing" else it.order(then.split()[0]))
        await (it.open() if "open" in then else asyncio.sleep(0))
        await it.wait(4)
        await (it.replace_the_gateway() if gateway == "dies" else asyncio.sleep(0))
        await (asyncio.sleep(0) if folder == "in use" else it.restart(folders[folder]))
    await it.wait(15)
    assert await it.is_served(said)
    if not (gateway == "lives" and folder == "in use") and (left := missed & it.judge.on_disk):
        assert await it.is_withheld(left) and meeting in it.troubles and not await it.venue.proxy.read_export(meeting)
        await it.order("settle", meeting)
    assert it.is_gone(missed) and not it.troubles and await it.is_served(said)


@pytest.mark.parametrize("opens_the_next", [False, True])
@blindly
@scripted
async def test_a_missed_close_is_withheld_though_the_old_folder_took_the_room_for_muted(
    it: Script, opens_the_next: bool
) -> None:
    meeting = await it.open()
    await it.order("mute")
    backup = await it.back_up()
    await it.order("unmute")
    said = await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.restart(backup)
        await it.order("close")
        missed = await it.say()
        await (it.open() if opens_the_next else asyncio.sleep(0))
    await it.wait(15)
    assert await it.is_served(said) and await it.is_withheld(missed) and meeting in it.troubles


@scripted
async def test_a_mute_that_the_folder_lacks_is_not_named_as_a_time_of_listening(it: Script) -> None:
    """Or a gateway would ask the nodes for that time, and publish `lost` frames."""
    await it.open()
    await it.say()
    backup, muted_at = await it.back_up(), it.venue.machines.true_date
    await it.order("mute")
    await it.wait(5)
    async with it.archive_away():
        await it.restart(backup)
        assert await it.order("unmute") == 200
        await it.replace_the_gateway(wipes=False)
        assert it.venue.room.leaders[0].listening.state.earlier[-1][1] < muted_at + 0.1


@scripted
async def test_no_deletion_is_called_done_while_a_silent_gateway_has_more_sound(it: Script) -> None:
    _, said = await it.open(), await it.say()
    async with it.without(GATEWAYS), it.without(ARCHIVE, of=GATEWAYS):
        await it.wait(20)
        unsaved = await it.say()
        await it.order("close")
        assert await it.order("delete") == 503 and it.is_gone(said)
    await it.wait(5)
    assert it.is_gone(unsaved) and not it.troubles


@blindly
@scripted
async def test_a_new_gateway_serves_no_deleted_sound_that_the_archive_has_yet_to_get(it: Script) -> None:
    await it.open()
    async with it.archive_away():
        await it.venue.proxy.stop()
        await it.replace_the_gateway()
        unsaved = await it.say()
        await it.restart()
        await it.order("close")
        assert await it.order("delete") == 503
        await it.replace_the_gateway()
        assert unsaved.isdisjoint(await it.venue.proxy.read_live())
    await it.wait(5)
    assert it.is_gone(unsaved)


@pytest.mark.parametrize("order", ["delete", "erase"])
@blindly
@scripted
async def test_a_gateway_has_been_told_of_an_erasure_by_the_time_that_it_is_answered(it: Script, order: str) -> None:
    """Even of one that must wait for the archive."""
    meeting, said = await it.hold()
    async with it.archive_away():
        await it.operator.look()
        await getattr(it.operator, order)(it.operator.listed[meeting])
        await it.venue.proxy.stop()
        verdicts, sounds = it.venue.room.leaders[0].orders.verdicts, it.venue.ledger.sounds
        assert it.operator.status == 503 and all(verdicts.of(key[0], sounds[key].frame.captured_at) for key in said)
        await it.restart()


@pytest.mark.parametrize("after_s", [0.001, 0.01, 0.05, 0.1])
@scripted
async def test_a_proxy_that_stops_in_the_middle_of_an_erasure_finishes_it_later(it: Script, after_s: float) -> None:
    meeting, said = await it.hold()
    erasing = asyncio.create_task(it.operator.erase(it.operator.listed[meeting]))
    await asyncio.sleep(0.005 + after_s)
    await end(erasing)
    await it.restart()
    assert it.is_gone(said)


@pytest.mark.parametrize("then", ["the archive is back", "the folder is lost"])
@blindly
@scripted
async def test_while_an_erasure_waits_no_client_hears_the_talker_in_anothers_stream(it: Script, then: str) -> None:
    await it.open()
    both = await it.say("Ada", "Ben")
    async with it.archive_away():
        assert await it.order("erase") == 503
        await it.wait(60)
        await (it.restart(LOST) if then == "the folder is lost" else asyncio.sleep(0))
        assert both.isdisjoint(await it.venue.proxy.read_live())
    await it.wait(10)
    assert it.is_gone(both)


@scripted
async def test_no_client_hears_a_talker_who_was_erased_in_an_outage_as_the_gateway_catches_up(it: Script) -> None:
    """Those frames are published for the first time, and are of the past all the same."""
    await it.open()
    await it.say()
    await it.venue.room.take_a_gateway_away(wipes=True)
    await it.say()
    assert await it.order("erase") == 503
    async with it.archive_away():
        before = {*it.venue.ledger.sounds}
        await it.venue.room.start_the_gateways()
        await it.wait(4)
        fetched, gateway = it.venue.ledger.sounds.keys() - before, it.venue.room.leaders[0]
        listening = asyncio.create_task(gateway.read_the_present(4))
        assert fetched and fetched.isdisjoint(await it.venue.proxy.read_live())
        assert await it.say() & await listening, "the present does not wait for the archive"


@scripted
async def test_a_restore_just_after_a_talkers_erasure_does_not_bring_their_name_back(it: Script) -> None:
    meeting, _ = await it.hold()
    await it.order("name")
    backup = await it.back_up()
    assert it.operator.listed[meeting]["talkers"]["1"]["name"] == "Ada"
    await it.operator.erase(it.operator.listed[meeting])
    await it.restart(backup)
    assert "Ada" not in str(it.operator.listed)


@pytest.mark.parametrize("has_a_later_meeting", [False, True])
@scripted
async def test_a_deletion_after_a_restore_outlasts_the_next_though_the_gateway_was_out_of_reach(
    it: Script, has_a_later_meeting: bool
) -> None:
    meeting, said, backup = await it.open(), await it.say(), await it.back_up()
    await it.order("close")
    later = [(await it.hold())[1]] if has_a_later_meeting else await it.wait(5) or []
    async with it.without(GATEWAYS):
        await it.restart(backup)
        assert await it.order("delete", meeting) == 200
    await it.restart(backup)
    assert meeting not in it.operator.listed and it.is_gone(said) and await it.is_served(*later)


@pytest.mark.parametrize("backed_up", ["open", "muted"])
@scripted
async def test_a_restored_meeting_is_not_called_saved_before_a_gateway_says_so(it: Script, backed_up: str) -> None:
    meeting = await it.open()
    await (it.order("mute") if backed_up == "muted" else asyncio.sleep(0))
    await it.wait(3)
    backup = await it.back_up()
    await it.order("unmute")
    await it.say()
    async with it.without(GATEWAYS):
        await it.order("close")
        await it.wait(3)
        await it.restart(backup)
        assert it.operator.listed[meeting]["closed_at"] and it.venue.proxy.is_saving(meeting)
    await it.wait(3)
    assert not it.venue.proxy.is_saving(meeting)


@pytest.mark.parametrize("later", [0, pytest.param(300, marks=pytest.mark.slow)])
@scripted
async def test_a_meeting_that_the_folder_lacks_expires_however_many_followed(it: Script, later: int) -> None:
    (_, brief), (_, kept) = await it.hold(days=(1 + later // 100) * _MINUTE_DAYS), await it.hold(days=1)
    for _ in range(later):
        await it.operator.close({"id": await it.open(), "state": "open"})
    assert it.is_whole(brief)
    await it.restart(LOST)
    await it.wait(60 + later)
    assert it.is_gone(brief) and await it.is_served(kept) and not it.troubles
    await it.restart(LOST)
    assert await it.is_served(kept) and not it.troubles


@scripted
async def test_a_muted_meeting_does_not_expire_because_a_folder_lacked_it(it: Script) -> None:
    _, said = await it.open(days=_MINUTE_DAYS), await it.say()
    await it.order("mute")
    backup = await it.back_up()
    await it.restart(LOST)
    await it.wait(70)
    async with it.archive_away():
        await it.restart(backup)
        await it.order("unmute")
    await it.wait(70)
    assert await it.is_served(said) and not it.troubles
    await it.order("close")
    await it.wait(70)
    assert it.is_gone(said)


@pytest.mark.parametrize("is_late", ["the gateway", "the gateway, with no disk", "the gateway, after a deletion"])
@blindly
@scripted
async def test_a_meeting_that_is_opened_before_the_room_is_on_is_deleted_with_no_doubt(
    it: Script, is_late: str
) -> None:
    await it.hold()
    await (it.order("delete") if "deletion" in is_late else asyncio.sleep(0))
    await it.cut_the_power(3600)
    await it.venue.room.take_a_gateway_away(wipes="no disk" in is_late)
    await it.restart(LOST)
    await it.open()
    await it.venue.room.start_the_gateways()
    await it.wait(2)
    said = await it.say()
    await it.order("close")
    assert await it.order("delete") == 200 and it.is_gone(said) and not it.troubles


@pytest.mark.parametrize("has_its_disk", [False, True])
@scripted
async def test_a_meeting_in_which_the_gateway_was_off_is_deleted_with_no_doubt(it: Script, has_its_disk: bool) -> None:
    """The next gateway fetches the outage from the nodes."""
    await it.open()
    said = await it.say()
    await it.venue.room.take_a_gateway_away(wipes=not has_its_disk)
    await it.wait(15)
    await it.say()
    await it.wait(15)
    await it.venue.room.start_the_gateways()
    await it.wait(7)
    assert await it.is_served(fetched := it.venue.ledger.sounds.keys() - said)
    await it.order("close")
    assert await it.order("delete") == 200 and it.is_gone(said, fetched) and not it.troubles
