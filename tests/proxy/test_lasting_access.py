"""Revocations, new codes and the access log outlast a full disk and a restored folder."""

import asyncio
import json
import shutil
import time
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from random import Random

import pytest

from micmesh.archive.stores import Servers as Archivist
from micmesh.client import Client, UnconfirmedError
from micmesh.lab.emulation.memory_archive import MemoryArchive
from micmesh.orders.facts import TOKENS, Note
from micmesh.proxy.access.token_book import REVOKED
from micmesh.proxy.access.tokens import id_in
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.web.access import Access
from tests.archive.servers import TOKEN, Servers
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, until_written, venue
from tests.proxy.knowledge import with_an_archive
from tests.proxy.test_access import MAY, SECRET, status, token
from tests.proxy.test_meetings import until

_MEETINGS = "rooms", "fir", "meetings"
_TIME_TO_WRITE_S = 3


def door(room: ScriptedRoom, state: Path, servers: Servers) -> AbstractAsyncContextManager[Access]:
    return venue(room, SECRET, state=state, archive_urls=servers.urls, archive_token=TOKEN, lab_opens_at=None)


async def back_up(state: Path, backup: Path) -> None:
    await until_written()
    shutil.copytree(state, backup, ignore=shutil.ignore_patterns("*.draft", "*-journal"))


def wipe(room: ScriptedRoom) -> None:
    """Its gateway loses what it held for the proxy, and does not get that back from the archive."""
    room.archive = MemoryArchive(Random(0), lambda: room.now)
    room.archive_is_up = False
    room.restart(forgets=True)


def forged_revocation(id: str) -> Note:
    return Seals(key_from("the room's own secret")).note(TOKENS + id[0], REVOKED + id, 0, "")


async def issue(url: str, role: str = "staff") -> dict[str, str]:
    return await Client(url, SECRET).request("POST", "tokens", body={"who": "Ada", "role": role})


async def withdraw_with_no_archive(url: str, link: dict[str, str]) -> None:
    """That token and the meeting's code. Each is in force at once, but not confirmed, since a restore could lose it."""
    for request in (("POST", *_MEETINGS, "current", "invitation"), ("DELETE", "tokens", link["id"])):
        with pytest.raises(UnconfirmedError, match="the order stands"):
            await Client(url, SECRET).request(*request)
    assert await status(url, "GET meetings", link["token"]) == 401


async def seated(url: str, code: str) -> int:
    """The status that an attendee gets."""
    site = (await Client(url, SECRET).request("GET", *_MEETINGS, "current", "invitation"))["site"]
    return await status(site, "GET room", code)


@pytest.mark.slow
@pytest.mark.parametrize("change", ["a chmod", "a restore of what has changed"])
def test_a_code_is_held_back_after_a_restore_and_outlasts_what_only_looks_like_one(
    change: str, servers: Servers, tmp_path: Path
) -> None:
    async def story() -> None:
        async with door(room := ScriptedRoom("fir"), state := tmp_path / "state", servers) as access:
            owner = Client(access.url, SECRET)
            await owner.request("POST", *_MEETINGS, body={"title": "Board", "retention_days": 30})
            code = (await owner.request("GET", *_MEETINGS, "current", "invitation"))["code"]
            await back_up(state, backup := tmp_path / "backup")
            if change != "a chmod":
                await owner.request("POST", *_MEETINGS, "current", "invitation")
            await asyncio.sleep(_TIME_TO_WRITE_S)
        wipe(room)
        for old in backup.rglob("*.sqlite"):
            if change == "a chmod":
                (state / old.relative_to(backup)).chmod(0o600)
            elif (path := state / old.relative_to(backup)).read_bytes() != old.read_bytes():
                shutil.copy(old, path)
        for index in range(3 * (change != "a chmod")):
            servers.kill(index)
        async with door(room, state, servers) as access, asyncio.timeout(60):
            while (answer := await seated(access.url, code)) == 503 and change == "a chmod":
                await asyncio.sleep(0.2)
            assert answer == (200 if change == "a chmod" else 503)

    asyncio.run(story())


@pytest.mark.slow
def test_a_revocation_on_a_full_disk_is_written_once_there_is_room(tmp_path: Path) -> None:
    async def story() -> int:
        async with venue(room := ScriptedRoom(), SECRET, state=tmp_path) as access:
            link = await issue(access.url)
            await until_written()
            (in_the_way := tmp_path / "orders/aspen.sqlite-journal").mkdir()
            if await status(access.url, f"DELETE tokens/{link['id']}", SECRET) != 503:
                pytest.fail("the write was meant to fail")
            in_the_way.rmdir()
            await asyncio.sleep(_TIME_TO_WRITE_S)
        wipe(room)
        async with venue(room, SECRET, state=tmp_path) as access:
            return await status(access.url, "GET rooms", link["token"])

    assert asyncio.run(story()) == 401


async def revoked_and_restored(servers: Servers, folder: Path, servers_away: int) -> int:
    """The status that a token gets from a proxy whose folder is from before its revocation."""
    async with door(room := ScriptedRoom("fir"), folder / "state", servers) as access:
        link = await issue(access.url)
        await back_up(folder / "state", folder / "backup")
        await Client(access.url, SECRET).request("DELETE", "tokens", link["id"])
        await asyncio.sleep(_TIME_TO_WRITE_S)
    wipe(room)
    for index in range(servers_away):
        servers.kill(index)
    async with door(room, folder / "backup", servers) as access:
        await asyncio.sleep(_TIME_TO_WRITE_S)
        return await status(access.url, "GET meetings", link["token"])


@pytest.mark.slow
def test_a_revoked_token_stays_revoked_when_the_proxys_folder_is_restored(servers: Servers, tmp_path: Path) -> None:
    assert asyncio.run(revoked_and_restored(servers, tmp_path, servers_away=0)) == 401


@pytest.mark.slow
def test_a_revoked_token_stays_revoked_after_a_restore_while_the_archive_is_away(
    servers: Servers, tmp_path: Path
) -> None:
    assert asyncio.run(revoked_and_restored(servers, tmp_path, servers_away=3)) == 503


@pytest.mark.slow
@pytest.mark.parametrize("folder", ["restored", "lost", "rolled back"])
def test_while_the_archive_is_away_an_old_folder_serves_only_new_tokens_and_mutes(
    folder: str, servers: Servers, tmp_path: Path
) -> None:
    """But a proxy that has only restarted serves every token, on the word of a gateway that has read the archive."""

    async def story() -> None:
        async with door(room := ScriptedRoom("fir", time.time()), state := tmp_path / "state", servers) as access:
            owner, link = Client(access.url, SECRET), await issue(access.url)
            await owner.request("POST", *_MEETINGS, body={"title": "Board", "retention_days": 30})
            code = (await owner.request("GET", *_MEETINGS, "current", "invitation"))["code"]
            room.now = time.time()
            room.begin(room.id_for(1))
            room.advance(8)
            while not (await owner.request("GET", *_MEETINGS, "current"))["talkers"]:
                await asyncio.sleep(0.1)
            await owner.request("PATCH", *_MEETINGS, "current", "talkers", "1", body={"name": "Byron"})
            await back_up(state, tmp_path / "restored")
        state.rename(tmp_path / "snapshot")  # so it keeps its inodes
        async with door(room, state, servers) as access:
            await Client(access.url, SECRET).request("DELETE", "tokens", link["id"])
            await asyncio.sleep(_TIME_TO_WRITE_S)
        for index in range(3):
            servers.kill(index)
        other = token("operate", "fir")
        async with door(room, state, servers) as access:
            if await status(access.url, "GET meetings", other) != 200:
                pytest.fail("a proxy that had only restarted refused a token")
        shutil.rmtree(state)
        (tmp_path / "snapshot").rename(state)
        wipe(room)
        for _ in range(2):
            async with door(room, state if folder == "rolled back" else tmp_path / folder, servers) as access:
                assert await status(access.url, "GET meetings", link["token"]) == 503
                assert await status(access.url, "GET meetings", (await issue(access.url))["token"]) == 200
                if folder != "lost":
                    rooms, owners = [
                        await Client(access.url, it).request("GET", "rooms") for it in (link["token"], SECRET)
                    ]
                    assert (shown := rooms["meetings"]["fir"])["state"] != "closed" and not shown["title"]
                    assert all(it in str(owners) and it not in str(rooms) for it in ("Board", "Byron"))
                    for request in {*MAY, "GET rooms/aspen/meetings/current"} - {"GET rooms/aspen/mute"}:
                        assert await status(access.url, request.replace("aspen", "fir"), link["token"]) == 503, request
                    assert await seated(access.url, code) == (
                        401 if folder == "restored" else 503
                    )  # a copy replaces it
                    assert await status(access.url, "POST rooms/fir/meetings/current/mute", link["token"]) == 200

    asyncio.run(story())


@pytest.mark.slow
def test_a_code_that_was_replaced_does_not_come_back_with_a_restored_folder(servers: Servers, tmp_path: Path) -> None:
    async def story() -> tuple[str, str]:
        async with door(room := ScriptedRoom("fir"), tmp_path / "state", servers) as access:
            owner = Client(access.url, SECRET)
            await owner.request("POST", *_MEETINGS, body={"title": "Board", "retention_days": 30})
            leaked = await owner.request("GET", *_MEETINGS, "current", "invitation")
            await back_up(tmp_path / "state", tmp_path / "backup")
            await owner.request("POST", *_MEETINGS, "current", "invitation")
            await asyncio.sleep(_TIME_TO_WRITE_S)
        wipe(room)
        async with door(room, tmp_path / "backup", servers) as access:
            await asyncio.sleep(_TIME_TO_WRITE_S)
            now = await Client(access.url, SECRET).request("GET", *_MEETINGS, "current", "invitation")
        return leaked["code"], now["code"]

    leaked, now = asyncio.run(story())
    assert now != leaked


_FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N161: no disk that knew of it is left")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("what", "is_wiped"),
    [("code", False), ("code", True), ("token", False), pytest.param("token", True, marks=_FORGOTTEN)],
)
def test_what_was_withdrawn_while_the_archive_was_away_does_not_come_back_with_a_restore(
    what: str, is_wiped: bool, servers: Servers, tmp_path: Path
) -> None:
    async def story() -> int:
        async with door(room := ScriptedRoom("fir"), state := tmp_path / "state", servers) as access:
            owner, link = Client(access.url, SECRET), await issue(access.url)
            await owner.request("POST", *_MEETINGS, body={"title": "Board", "retention_days": 30})
            code = (await owner.request("GET", *_MEETINGS, "current", "invitation"))["code"]
            await back_up(state, tmp_path / "backup")
        async with venue(room, SECRET, state=state, lab_opens_at=None) as access:  # with no archive
            await withdraw_with_no_archive(access.url, link)
        if is_wiped:
            wipe(room)
        async with door(room, tmp_path / "backup", servers) as access, asyncio.timeout(60):
            while True:
                asking = (
                    seated(access.url, code) if what == "code" else status(access.url, "GET meetings", link["token"])
                )
                if (answer := await asking) != 503:
                    return answer
                await asyncio.sleep(0.2)

    assert asyncio.run(story()) == 401


@pytest.mark.slow
@pytest.mark.parametrize("folder", ["lost", "rolled back"])
@pytest.mark.parametrize("has_a_gateway", [True, False])
def test_with_no_archive_a_folder_that_shows_no_restore_brings_back_no_token_and_no_code(
    folder: str, has_a_gateway: bool, tmp_path: Path
) -> None:
    """The gateway restarts too, or stays off. The folder is left alone, as a snapshot would bring it back."""

    async def story() -> None:
        room, state = ScriptedRoom("fir"), tmp_path / "state"
        async with venue(room, SECRET, state=state, lab_opens_at=None) as access:
            owner, link, other = Client(access.url, SECRET), await issue(access.url), await issue(access.url)
            await owner.request("POST", *_MEETINGS, body={"title": "Board", "retention_days": 30})
            code = (await owner.request("GET", *_MEETINGS, "current", "invitation"))["code"]
        await back_up(state, tmp_path / "since")
        async with venue(room, SECRET, state=tmp_path / "since", lab_opens_at=None) as access:
            await withdraw_with_no_archive(access.url, link)
        room.restart()
        inner, outer, site = free_access(SECRET), free_access(SECRET), free_access()
        async with (
            room.serving(inner if has_a_gateway else free_access(SECRET)),
            proxy(
                {"fir": inner.url},
                outer,
                state=state if folder != "lost" else tmp_path / "new",
                lab_opens_at=None,
                attendee_port=site.port,
            ),
        ):
            answers = [await status(outer.url, "GET meetings", it["token"]) for it in (link, other)]
            assert answers == ([401, 200] if has_a_gateway else [503, 503])
            assert folder == "lost" or await status(site.url, "GET room", code) == (401 if has_a_gateway else 503)

    asyncio.run(asyncio.wait_for(story(), 60))


@with_an_archive
def test_a_gateway_is_given_thousands_of_revocations_and_can_add_none(tmp_path: Path) -> None:
    async def story() -> None:
        room, spared, held = ScriptedRoom(), token("audio"), Rooms(tmp_path, ["aspen"], SECRET)["aspen"]
        room.learn(forged_revocation(id_in(spared)))
        for id in (f"{it:012x}"[::-1] for it in range(1200)):
            held.notes.keep(TOKENS + id[0], REVOKED + id)
        held.file.save_now()
        async with venue(room, SECRET, state=tmp_path, lab_opens_at=None) as access:
            await until(lambda: sum(len(room.ledger.meeting(it).all(Note)) for it in room.ledger.changed) == 1201)
            await Client(access.url, SECRET).request("DELETE", "tokens", "f" * 12)
            assert await status(access.url, "GET rooms", spared) == 200

    asyncio.run(asyncio.wait_for(story(), 60))


@pytest.mark.slow
def test_replacing_a_code_again_and_again_fills_no_archive(servers: Servers, tmp_path: Path) -> None:
    """All that a server knows of a room must fit into one message, or nothing more can be erased there."""

    async def story() -> None:
        async with door(ScriptedRoom("fir"), tmp_path, servers) as access:
            operator, archivist = Client(access.url, token("operate", "fir")), Archivist(servers.urls, TOKEN, 30)
            await operator.request("POST", *_MEETINGS, body={"title": "Board", "retention_days": 30})
            for _ in range(20):
                await operator.request("POST", *_MEETINGS, "current", "invitation")
            await asyncio.sleep(_TIME_TO_WRITE_S)
            ledger = (await archivist.orders("fir")).ledger
            assert [it.key for it in ledger.meeting(ledger.live.meeting).all(Note)].count("code") == 1

    asyncio.run(story())


@pytest.mark.slow
def test_a_change_that_was_made_while_the_disk_was_full_gets_its_line_in_the_access_log(tmp_path: Path) -> None:
    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET, state=tmp_path) as access:
            log.mkdir()  # so that nothing can be written there
            await status(access.url, "DELETE tokens/000000000001", SECRET)
            log.rmdir()
            log.write_text('{"at": "2027-01-')  # as much of a line as the disk took
            await status(access.url, "DELETE tokens/000000000002", SECRET)
            await asyncio.sleep(_TIME_TO_WRITE_S)

    log = tmp_path / "access.jsonl"
    asyncio.run(story())
    whole = [json.loads(line) for line in log.read_text().splitlines() if line.count('{"at"') == line.count("}") == 1]
    assert [line["path"][-1] for line in whole] == ["1", "2"]


@pytest.mark.slow
def test_a_stolen_gateway_can_revoke_no_token_through_its_rooms_archive(servers: Servers, tmp_path: Path) -> None:
    async def story() -> int:
        async with door(room := ScriptedRoom("fir"), tmp_path, servers) as access:
            link = await issue(access.url)
        (thief := Archivist(servers.urls, TOKEN, 30)).hold("fir", room.ledger)
        room.learn(forged_revocation(link["id"]))
        await thief.share("fir")
        async with door(room, tmp_path, servers) as access:
            await asyncio.sleep(_TIME_TO_WRITE_S)
            return await status(access.url, "GET rooms", link["token"])

    assert asyncio.run(story()) == 200
