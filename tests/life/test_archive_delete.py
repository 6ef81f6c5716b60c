"""`micmesh archive delete` takes what has been said, and nothing that is said after it."""

from micmesh.archive.stores import Servers
from tests.archive.servers import TOKEN
from tests.life.ledger import Order
from tests.life.machines import HOUR_S, ROOM
from tests.life.script import Script, scripted, scripted_with_two_proxies


@scripted_with_two_proxies
async def test_it_spares_the_future_of_the_side_of_a_split_whose_clock_is_behind(it: Script) -> None:
    await it.faults.split()
    it.faults.misdate("gateway-2", HOUR_S)
    await it.cut_the_power()
    await it.open()
    await it.wait(2)
    before = await it.say()
    it.venue.ledger.delete_streams("archive delete --all", None)
    await it.venue.command("delete", "--all", "--yes")
    await it.wait(2)
    assert await it.is_served(await it.say()) and it.is_gone(before)


@scripted
async def test_a_meeting_lists_only_its_own_part_of_a_deletion_as_erased(it):
    first, _ = await it.hold()
    await it.wait(30)
    await it.hold()
    it.venue.ledger.note(Order("archive delete", 0, lambda _: True))
    await Servers(it.venue.room.site.urls, TOKEN).delete(ROOM, 0, it.venue.machines.true_date)
    await it.wait(15)
    _, shown = await it.venue.proxy.ask("GET", f"/v1/rooms/{ROOM}/meetings/{first}")
    ((_, stop),) = shown["erased"]
    assert stop < shown["closed_at"] + 2
