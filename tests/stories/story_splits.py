"""Networks that split with a gateway on each side, and links that go away or carry only one way."""

from asyncio import sleep
from pathlib import Path

import pytest

from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, tell
from tests.field.test_site_mutes import mute_and_unmute_in_a_split, start_on_the_larger_side
from tests.field.test_site_splits import cut_the_power_of_the_side_that_took_over
from tests.stories.hall import IN_ROOM, Hall

pytestmark = needs_machines


def test_the_proxy_follows_the_standby_of_a_split_room_and_then_loses_it(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        old, new = hall.sides(await hall.begin(), servers=2)
        hall.cut(old, new)
        await sleep(12)
        hall.cut(["door"], new)
        await sleep(20)
        hall.heal()
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)))


def test_the_side_that_took_over_loses_power(tmp_path: Path) -> None:
    assert not broken(tell(cut_the_power_of_the_side_that_took_over, Hall(tmp_path)))


@pytest.mark.parametrize("servers", [1, 2])
def test_the_proxy_is_with_the_old_leader_of_a_split_room(servers: int, tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        old, new = hall.sides(await hall.begin(), servers)
        hall.cut([*old, "door"], new)
        await sleep(25)
        hall.heal()
        await hall.finish(30)

    assert not broken(tell(story, Hall(tmp_path)))


def test_a_split_room_is_muted_and_unmuted_while_the_other_side_saves(tmp_path: Path) -> None:
    assert not broken(tell(mute_and_unmute_in_a_split, Hall(tmp_path)))


def test_a_split_room_with_a_flat_battery_is_muted_while_the_old_leader_saves(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        old, new = hall.sides(await hall.begin(), servers=2)
        hall.power_off(hall.nodes[0])
        hall.cut(old, [*new, "door"])
        await sleep(8)
        await hall.order("mute")
        await sleep(15)
        hall.heal()
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)))


def test_in_a_split_a_node_is_revoked_and_one_meeting_follows_another(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        old, new = hall.sides(await hall.begin(), servers=2)
        hall.cut([*old, "door"], new)
        await sleep(6)
        victim = (await hall.call("GET", f"{IN_ROOM}/fleet")).body["members"][-1]
        await hall.call("DELETE", f"{IN_ROOM}/fleet/{victim['fingerprint']}", {})
        await sleep(6)
        await hall.order("close")
        await sleep(8)
        await start_on_the_larger_side(hall, "open", old, new)
        await sleep(10)
        hall.heal()
        await sleep(25)
        alive = {it["name"] for it in (await hall.call("GET", f"{IN_ROOM}/fleet")).body["members"] if it["alive"]}
        hall.expect(alive == {*hall.nodes} - {victim["name"]}, "a revocation shuts out one node", alive)
        await hall.finish(5)

    assert not broken(tell(story, Hall(tmp_path)))


def test_a_leader_loses_the_wired_network_and_the_room_is_muted(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin()
        hall.cut([leader], ["door", *ARCHIVE], "tcp")
        await sleep(10)
        await hall.order("mute")
        await sleep(10)
        hall.expect(not hall.listening_nodes(), "a mute reaches the nodes through the standby")
        await hall.order("unmute")
        await sleep(5)
        hall.heal()
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)))


def test_a_lone_gateway_misses_a_whole_mute(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.cut(["g0"], ["door", *ARCHIVE], "tcp")
        await hall.order("mute")
        await sleep(8)
        await hall.order("unmute")
        hall.heal()
        await hall.finish(15)
        hall.expect("saving_behind" not in await hall.alarms(), "saving is not behind once all is saved")

    assert not broken(tell(story, Hall(tmp_path, gateways=1)))


def test_the_radio_carries_only_one_way(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        async def cut(speakers: list[str], hearers: list[str], for_s: float) -> None:
            hall.cut(speakers, hearers, "udp", one_way=True)
            await sleep(for_s)
            hall.heal()
            await sleep(8)

        leader, standby = await hall.begin()
        await cut([leader], [standby], 12)
        await cut((await hall.roles())[:1], hall.nodes, 15)
        await cut(hall.nodes, (await hall.roles())[:1], 15)
        await hall.finish(12)

    assert not broken(tell(story, Hall(tmp_path)))


def test_links_go_down_and_addresses_go_away_and_change(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin()
        hall.unplug(leader, *hall.nodes[:3])
        await sleep(10)
        hall.plug_back(leader, *hall.nodes[:3])
        await sleep(12)
        for node in hall.nodes:
            hall.on(node, "address flush dev eth0")
        await sleep(6)
        for number, node in enumerate(hall.nodes, 200):
            hall.on(node, f"address add 192.0.2.{number}/24 dev eth0")
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)))
