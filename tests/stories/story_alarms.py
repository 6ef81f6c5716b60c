"""Status, `/health` and `/metrics` tell of each fault while it lasts, and of none once it is over."""

from asyncio import sleep
from pathlib import Path

from micmesh.events import Frame
from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, tell
from tests.stories.hall import Hall

pytestmark = needs_machines

_RAISED_S, _CLEARED_S = 20, 60  # the documents give no figures
_OF_A_BUSY_HOST = {"processors_short", "woken_late", "frames_late", "frames_degraded"}


async def all_say(hall: Hall, alarms: set[str]) -> bool:
    health, metrics = (await hall.call("GET", "/health")).body, (await hall.call("GET", "/metrics")).body.decode()
    raised = [line for line in metrics.splitlines() if line.startswith("micmesh_alarm") and float(line.split()[-1])]
    return alarms <= await hall.alarms() and all(health["alarms"].get(it) and it in str(raised) for it in alarms)


async def is_well(hall: Hall) -> bool:
    return await hall.alarms() <= _OF_A_BUSY_HOST


async def expect_alarms(hall: Hall, *alarms: str) -> None:
    await hall.expect_soon(lambda: all_say(hall, {*alarms}), _RAISED_S, f"the room has {' and '.join(alarms)}")


async def expect_none(hall: Hall, after: str) -> None:
    await hall.expect_soon(lambda: is_well(hall), _CLEARED_S, f"no alarm outlasts {after}")


def test_each_fault_of_the_archive_and_the_gateways_has_its_alarm_and_no_alarm_outlasts_it(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, standby = await hall.begin()
        for frozen, *alarms in (
            (["a0"], "archive_server_down"),
            (["a1", "a2"], "archive_down", "saving_behind"),
            ([standby], "standby_down"),
            (hall.nodes[-2:], "nodes_missing"),
            (hall.gateways, "gateway_down"),
        ):
            hall.freeze(*frozen)
            await expect_alarms(hall, *map(str, alarms))
            hall.expect(((await hall.call("GET", "/health")).status == 503) == (leader in frozen), "/health's status")
            hall.thaw(*frozen)
            await expect_none(hall, f"a freeze of {frozen}")
        await hall.finish(5)

    assert not broken(tell(story, Hall(tmp_path)))


def test_a_new_gateway_of_a_closed_room_says_that_the_archive_is_away(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.kill(*ARCHIVE)
        await sleep(15)
        await hall.order("close")
        hall.restart(*hall.gateways)
        await sleep(8)
        await expect_alarms(hall, "archive_down")  # it cannot know which of the keepers' frames were saved
        hall.start(*ARCHIVE)
        await expect_none(hall, "an outage of the archive")
        await hall.order("open")
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)))


def test_a_deaf_gateway_and_lost_frames_have_their_alarms(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.cut(hall.gateways, hall.nodes, "udp")
        await expect_alarms(hall, "mesh_silent")
        hall.heal()
        await expect_none(hall, "a cut of the radio")
        hall.freeze(*hall.nodes)
        await sleep(6)  # longer than their pipes hold
        hall.thaw(*hall.nodes)
        for _ in range(80):
            await sleep(0.25)
            if any(frame.lost for frame in hall.record.of("events", Frame)):
                await expect_alarms(hall, "frames_lost")
                break
        await hall.finish()

    assert not broken(tell(story, Hall(tmp_path)), "promise", "crash", "saved", "not live again")
