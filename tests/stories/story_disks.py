"""Disks that are full, torn and rotten cost only time, and `saved` is true whenever the power fails."""

import json
import time
from asyncio import sleep
from collections import Counter
from pathlib import Path
from random import Random

from micmesh.events import Frame, Saved
from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, tell
from tests.stories.hall import IN_ROOM, LATEST, Hall, broken_after_a_power_cut

pytestmark = needs_machines

_NODES = [f"n{n}" for n in range(8)]


def saved_since(hall: Hall, at: float) -> list[Saved]:
    """The `saved` of the frames that were captured from then on."""
    later = {(it.stream, it.seq) for it in hall.record.of("events", Frame) if it.captured_at > at}
    return [it for it in hall.record.of("events", Saved) if (it.stream, it.seq) in later]


def test_nothing_is_called_saved_while_every_nodes_disk_is_full_and_all_is_afterwards(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.fill(*hall.nodes, *hall.gateways)
        await sleep(12)  # each file's last page still has room
        full_at = time.time()
        await sleep(10)
        hall.expect({"keeper_disk", "gateway_disk", "saving_behind"} <= (now := await hall.alarms()), "alarms", now)
        hall.restart(*hall.nodes[:2])
        await sleep(10)
        hall.expect(not saved_since(hall, full_at), "a failed write is never acknowledged")
        hall.free(*hall.nodes, *hall.gateways)
        await hall.finish(40)

    assert not broken(tell(story, Hall(tmp_path, small_disks=[*_NODES, "g0", "g1"])))


def test_gateways_restart_and_a_node_is_revoked_while_the_gateways_disks_are_full(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, standby = await hall.begin()
        hall.fill(*hall.gateways)
        await sleep(3)
        victim = (await hall.call("GET", f"{IN_ROOM}/fleet")).body["members"][-1]
        answer = await hall.call("DELETE", f"{IN_ROOM}/fleet/{victim['fingerprint']}", {})
        hall.say("revoked", victim["name"], answer.status)
        await sleep(8)
        hall.restart(leader, standby)
        await sleep(15)
        members = [it["name"] for it in (await hall.call("GET", f"{IN_ROOM}/fleet")).body["members"]]
        hall.expect(victim["name"] not in members, "a revocation outlasts a restart of the gateways")
        hall.free(*hall.gateways)
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path, small_disks=["g0", "g1"])))


def test_nothing_is_called_saved_while_two_servers_disks_are_full_and_all_is_afterwards(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin()
        hall.fill("a0", "a1")
        await sleep(8)
        full_at = time.time()
        await sleep(12)
        hall.expect({"archive_down", "saving_behind"} <= (now := await hall.alarms()), "alarms", now)
        hall.restart(leader)
        await sleep(10)
        hall.expect(not saved_since(hall, full_at), "a failed write is never acknowledged")
        hall.free("a0", "a1")
        await hall.finish(45)

    assert not broken(tell(story, Hall(tmp_path, small_disks=["a0", "a1"])))


def test_a_mute_and_a_close_hold_and_are_logged_though_the_proxys_disk_is_full(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.fill("door")
        for _ in range(20):  # until the access log's last page is full too
            await hall.call("PATCH", f"{LATEST}/talkers/1", {"name": "Ada"})
        await hall.order("mute")
        await sleep(3)
        hall.expect(not hall.listening_nodes(), "a mute needs no disk")
        hall.free("door")
        await sleep(3)
        await hall.order("unmute")
        await sleep(8)
        lines = (hall.disk("door") / "access.jsonl").read_text().splitlines()
        logged = [json.loads(line).get("path") for line in lines if line.count('{"at"') == line.count("}") == 1]
        hall.expect(f"{LATEST}/mute" in logged, "every change has its line in the access log")
        hall.expect(f"{LATEST}/unmute" in logged, "the access log is whole again once there is room")
        hall.fill("door")
        await hall.order("close")
        await sleep(3)
        hall.restart("door")
        await sleep(15)
        hall.expect(not hall.listening_nodes(), "no restart of the proxy switches a closed room on")
        hall.free("door")
        await sleep(3)
        await hall.order("close")  # it was told that a restart would undo the first
        await hall.order("open")
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path, small_disks=["door"])))


def test_a_mute_outlasts_a_restart_of_a_proxy_whose_disk_is_full_while_the_archive_is_away(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.fill("door")
        hall.kill(*ARCHIVE)
        await hall.order("mute")
        await sleep(3)
        hall.restart("door")
        await sleep(40)
        hall.expect(not hall.listening_nodes(), "a mute outlasts a restart of the proxy")
        hall.free("door")
        hall.start(*ARCHIVE)
        await sleep(5)
        await hall.order("unmute")
        await hall.finish(25)

    assert not broken(tell(story, Hall(tmp_path, small_disks=["door"])))


def test_a_power_cut_that_spoils_every_nodes_and_gateways_files_and_one_servers_costs_only_time(tmp_path: Path) -> None:
    """The only copy of a frame of the last second may be at a file's torn end."""

    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.kill("a1", "a2")  # so that frames wait on the keepers
        await sleep(6)
        hall.black_out()
        for machine in (*hall.nodes, *hall.gateways, "a1"):
            hall.spoil(machine, Random(machine))
        hall.start(*hall.machines)
        await hall.finish(60)

    hall = Hall(tmp_path)
    record = tell(story, hall)
    assert all(it.startswith("live frame not archived") for it in broken_after_a_power_cut(record, hall.blackout_at))
    kept = {(it.stream, it.seq) for it in record.of("archive", Frame)}
    gone = [it for it in record.of("events", Frame) if (it.stream, it.seq) not in kept]
    assert all(abs(it.emitted_at - hall.blackout_at) < 1 or record.is_near_a_pause(it.captured_at) for it in gone)


def test_each_frame_that_was_called_saved_is_on_two_servers_whenever_the_power_fails(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        for stalled in (["a0"], ["a1", "a2"]):
            hall.cut(hall.gateways, stalled, "tcp")
            await sleep(4)
            hall.power_off(*ARCHIVE, *hall.gateways)
            hall.heal()
            hall.start(*ARCHIVE)
            await sleep(4)
            copies = Counter([key for server in ARCHIVE for key in await hall.archived([server])])
            short = [it for it in hall.record.of("events", Saved) if copies[it.stream, it.seq] < 2]
            hall.expect(not short, "a saved frame is on two servers", len(short), short[:1])
            hall.start(*hall.gateways)
            await sleep(15)
        await hall.finish(10)

    assert not broken(tell(story, Hall(tmp_path)))
