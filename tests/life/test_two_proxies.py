"""Two proxies that cannot hear each other give orders to one room. The oracle judges each story too."""

import asyncio

import pytest

from tests.life.disks import Key
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted_with_two_proxies
from tests.proxy.knowledge import blindly


async def _replace_in_a_meeting(it: Script, hours: float = 12) -> tuple[str, set[Key], set[Key]]:
    """The first proxy is cut off in a meeting. The second closes that, opens the next, and stops.

    Returns the first meeting, and what was said in each. The operator is back at the first proxy.
    """
    first, own = await it.open(hours=hours), await it.say()
    it.cut(GATEWAYS, ARCHIVE)
    it.use(1)
    it.cut(ARCHIVE)
    await it.order("close")
    await it.open()
    await it.wait(10)
    other = await it.say()
    it.cut(GATEWAYS)
    it.use(0)
    return first, own, other


@pytest.mark.parametrize("reaches", [(ARCHIVE,), (GATEWAYS,), (ARCHIVE, GATEWAYS)], ids=" and ".join)
@pytest.mark.parametrize("stop", ["mute", "close", "its hours"])
@pytest.mark.parametrize("restarts", [False, True])
@scripted_with_two_proxies
async def test_a_stop_at_a_replaced_proxy_destroys_no_later_meeting(
    it: Script, stop: str, reaches: tuple[str, ...], restarts: bool
) -> None:
    first, own, other = await _replace_in_a_meeting(it, hours=0.01 if stop == "its hours" else 12)
    await (it.wait(30) if stop == "its hours" else it.order(stop, first))
    later = await it.say()
    await (it.restart() if restarts else asyncio.sleep(0))
    await it.mend(*reaches)
    await it.wait(40)
    assert it.is_whole(own, other, later) and it.listens == (stop == "its hours")


@pytest.mark.parametrize("reaches_the_gateway", ["never", "before the close", "after the close"])
@pytest.mark.parametrize("gateway", ["lives", "has restarted", "has forgotten all", "has, and a keeper is off"])
@scripted_with_two_proxies
async def test_a_deletion_at_a_replaced_proxy_takes_only_its_own_meeting(
    it: Script, reaches_the_gateway: str, gateway: str
) -> None:
    """The later meeting has yet to reach the archive."""
    await it.wait(0)
    async with it.without(ARCHIVE, of=GATEWAYS):
        first, own, other = await _replace_in_a_meeting(it)
        await (it.faults.switch_a_node_off() if "keeper" in gateway else asyncio.sleep(0))
        if gateway != "lives":
            await (it.replace_the_gateway() if "restarted" in gateway else it.cut_the_power(wipes=True))
    await it.mend(ARCHIVE, *[GATEWAYS] * (reaches_the_gateway == "before the close"))
    await it.wait(3)
    await it.order("close", first)
    await it.mend(*[GATEWAYS] * (reaches_the_gateway == "after the close"))
    await it.wait(3)
    assert await it.order("delete", first)
    await it.faults.heal_all()
    await it.wait(15)
    assert it.is_gone(own) and await it.is_served(other)


@blindly
@scripted_with_two_proxies
async def test_any_number_of_mutes_at_a_replaced_proxy_leaves_the_later_meeting_whole(it: Script) -> None:
    first, own, other = await _replace_in_a_meeting(it)
    for order in ["mute", "unmute"] * 20:
        await it.operator.look()
        await getattr(it.operator, order)(it.operator.listed[first])
    await it.mend(GATEWAYS, ARCHIVE)
    await it.wait(3)
    await it.order("close", first)
    await it.order("delete", first)
    assert it.is_gone(own) and await it.is_served(other)


@scripted_with_two_proxies
async def test_a_missed_mute_is_erased_again_once_the_room_obeys_only_this_proxy(it: Script) -> None:
    first, own, other = await _replace_in_a_meeting(it)
    await it.order("close", first)
    await it.mend(GATEWAYS, ARCHIVE)
    await it.wait(3)
    await it.order("close")
    await it.open()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("mute")
        missed = await it.say()
    await it.wait(15)
    assert it.is_gone(missed) and await it.is_served(own, other) and not it.troubles


@pytest.mark.parametrize("is_noted", [True, False])
@scripted_with_two_proxies
async def test_a_proxy_that_was_cut_off_takes_no_unmute_for_a_missed_mute(it: Script, is_noted: bool) -> None:
    """If the other proxy cannot reach the archive, only the gateway tells that of the order."""
    await it.open()
    await it.order("mute")
    it.cut(GATEWAYS, ARCHIVE)
    it.use(1)
    it.cut(*[ARCHIVE] * (not is_noted))
    assert await it.order("unmute") == 200
    said = await it.say()
    await it.mend(ARCHIVE, of="proxy")
    await it.wait(40)
    assert await it.is_served(said) and it.listens


@scripted_with_two_proxies
async def test_a_mute_that_is_cut_off_withholds_what_the_other_proxy_showed_as_listening(it: Script) -> None:
    meeting = await it.open()
    before = await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        assert await it.order("mute") == 503
        attended = await it.say()
    await it.wait(15)
    assert await it.is_served(before) and await it.is_withheld(attended) and meeting in it.troubles and not it.listens


@scripted_with_two_proxies
async def test_no_deletion_reaches_the_nodes_while_only_they_have_a_later_meetings_sound(it: Script) -> None:
    first, own, other = await _replace_in_a_meeting(it)
    await it.venue.room.switch_off_the_gateways()
    await it.say()
    await it.order("close", first)
    await it.mend(ARCHIVE)
    await it.order("delete", first)
    await it.venue.room.start_the_gateways()
    await it.wait(10)
    assert it.is_gone(own) and it.is_whole(other, it.venue.ledger.sounds.keys() - own - other)


async def _split_with_a_proxy_on_each_side(it: Script) -> None:
    await it.faults.split()
    it.cut("gateway-2", of="proxy")
    it.cut("gateway", ARCHIVE, of="proxy-2")
    it.cut(ARCHIVE, of="gateway-2")
    await it.wait(20)


@scripted_with_two_proxies
async def test_a_deletion_in_a_split_room_spares_a_meeting_that_another_proxy_held_beyond_it(it: Script) -> None:
    first, own = await it.open(), await it.say()
    await _split_with_a_proxy_on_each_side(it)
    it.use(1)
    await it.order("close")
    await it.open()
    far = {key for key in await it.say() if it.venue.ledger.sounds[key].heard_for == it.meeting}
    await it.order("close")
    it.use(0)
    await it.order("close", first)
    await it.order("delete", first)
    await it.faults.heal_all()
    await it.wait(15)
    assert it.is_gone(own) and await it.is_served(far)


@scripted_with_two_proxies
async def test_what_a_deleted_meeting_recorded_beyond_a_split_is_never_served(it: Script) -> None:
    await it.open()
    await _split_with_a_proxy_on_each_side(it)
    both = await it.say()
    await it.order("close")
    await it.order("delete")
    await it.faults.heal_all()
    await it.wait(15)
    assert it.is_gone(both)


@scripted_with_two_proxies
async def test_the_gateways_disks_alone_keep_the_orders_through_a_power_cut(it: Script) -> None:
    async with it.archive_away(), it.without(ARCHIVE, of="proxy-2"):
        meeting, _ = await it.hold()
        await it.venue.restore(it.venue.proxies[1], LOST)
        await it.cut_the_power(folder=LOST)
        assert it.operator.listed[meeting]["state"] == "closed" and it.operator.listed[meeting]["title"] == "Meeting 0"


@scripted_with_two_proxies
async def test_a_talkers_erasure_spares_what_the_other_side_of_a_split_heard_after_their_stream(it: Script) -> None:
    meeting = await it.open()
    await it.faults.split()
    talking = asyncio.create_task(it.say(seconds=5))
    await asyncio.sleep(2.5)
    await it.faults.heal_all()
    said, sounds = await talking, it.venue.ledger.sounds
    ends_s = {stream: max(sounds[key].at_s for key in said if key[0] == stream) for stream, _ in said}
    ended = min(ends_s, key=ends_s.get)
    number = next(n for n, one in it.operator.listed[meeting]["talkers"].items() if ended in one["streams"])
    await it.operator.erase(it.operator.listed[meeting], number)
    assert it.is_whole({key for key in said if sounds[key].at_s > ends_s[ended] + 0.7})
