"""`micmesh archive delete` takes what has been said, and nothing that is said after it."""

from tests.life.machines import HOUR_S
from tests.life.script import Script, scripted_with_two_proxies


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
