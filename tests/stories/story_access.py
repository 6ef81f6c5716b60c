"""A revoked token or code ends within a second and stays ended, whatever else has failed."""

import time
from asyncio import sleep
from pathlib import Path

from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, SECRET, tell
from tests.stories.hall import IN_ROOM, LATEST, Hall

pytestmark = needs_machines


async def issue(hall: Hall, role: str, by: str = SECRET) -> dict[str, str]:
    wish = {"who": "Ada", "role": role}
    return dict((await hall.call("POST", "/v1/tokens", wish, by)).body)


async def is_let_in(hall: Hall, token: str) -> bool:
    await hall.status()
    return (await hall.call("GET", f"{IN_ROOM}/status", token=token)).status != 401


def test_a_revocation_ends_a_links_connections_within_a_second_whatever_has_failed(tmp_path: Path) -> None:
    async def revoke(hall: Hall, failed: str, frozen: list[str]) -> None:
        maker = await issue(hall, "owner")
        link = await issue(hall, "operate", by=maker["token"])
        stream = (await hall.status())["streams"][0]
        paths = "live", "captions", f"streams/{stream['stream']}/pcm", f"nodes/{stream['nodes'][0]}/pcm"
        connections = {it: hall.connect(f"{hall.door}{IN_ROOM}/{it}", link["token"]) for it in paths}
        await sleep(3)
        hall.expect(all(it.got for it in connections.values()), "a link lets its holder in")
        hall.freeze(*frozen)
        if "disk" in failed:
            hall.fill("door")
        revoked_at = time.time()
        await hall.call("DELETE", f"/v1/tokens/{maker['id']}")
        await sleep(1.5)
        left = [path for path, it in connections.items() if it.closed_at > revoked_at + 1]
        hall.expect(not left, f"a revocation ends connections within a second, with {failed}", *left)
        hall.thaw(*frozen)
        if "disk" in failed:
            hall.free("door")
        await sleep(5)
        hall.restart("door")
        hall.expect(not await is_let_in(hall, link["token"]), f"a revocation outlasts a restart, with {failed}")
        await sleep(3)

    async def story(hall: Hall) -> None:
        await hall.begin()
        await revoke(hall, "nothing wrong", [])
        await revoke(hall, "all else frozen", [*ARCHIVE, *hall.gateways])
        await revoke(hall, "a full disk", [])

    assert not broken(tell(story, Hall(tmp_path, small_disks=["door"])), "promise", "crash")


def test_a_revoked_token_and_a_replaced_code_stay_ended_when_the_proxys_folder_is_restored(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        link, code = await issue(hall, "staff"), (await hall.call("GET", f"{LATEST}/invitation")).body["code"]
        hall.back_up("door")
        await hall.call("DELETE", f"/v1/tokens/{link['id']}")
        await hall.call("POST", f"{LATEST}/invitation", {})
        await sleep(5)
        hall.kill("door")
        hall.restore("door")
        hall.start("door")
        await sleep(10)
        hall.expect(not await is_let_in(hall, link["token"]), "a revocation outlasts a restore")
        attendee = hall.connect(f"{hall.door.replace(':8700', ':8710')}{IN_ROOM}/captions?token={code}", code)
        await sleep(3)
        hall.expect(not attendee.got, "a new code outlasts a restore")

    assert not broken(tell(story, Hall(tmp_path)), "promise", "crash")
