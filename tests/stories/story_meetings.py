"""Meetings that close, expire or are deleted, and folders that are restored from a backup."""

import os
import re
import sys
import time
import zlib
from asyncio import create_subprocess_exec, sleep, to_thread
from asyncio.subprocess import PIPE, STDOUT
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from micmesh.events import Frame, Saved
from tests.field.judge import broken
from tests.field.machines import needs_machines
from tests.field.site import ARCHIVE, ARCHIVE_SECRET, ROOM, SECRET, tell
from tests.stories.hall import IN_ROOM, Hall

pytestmark = needs_machines

_OF_ORDERS = "promise", "mute", "crash", "failed", "two contents", "epoch falls", "not live again"
_EMPTY_BYTES = 8000  # a key, a roster and a few notes; a second of one stream takes about as much


def sounds_of(frames: Iterable[Frame]) -> set[bytes]:
    return {it.audio[1000:1032] for it in frames if len({*it.audio[1000:1032]}) > 12}


def inflated(content: bytes) -> Iterator[bytes]:
    """Each zlib stream that begins anywhere in it, as far as it can be read."""
    for header in re.finditer(rb"\x78[\x01\x5e\x9c\xda]", content):
        stream, pieces = zlib.decompressobj(), list[bytes]()
        with suppress(zlib.error):
            for at in range(header.start(), len(content), 256):
                pieces.append(stream.decompress(content[at : at + 256]))
                if stream.eof:
                    break
        yield b"".join(pieces)


def found_on(hall: Hall, server: str, sounds: set[bytes]) -> set[bytes]:
    """The servers store sound compressed, in files that have much else."""
    contents = [path.read_bytes() for path in hall.files(server) if path.name != "reserve"]
    readable = b"".join(it for content in contents for it in (content, *inflated(content)))
    return {it for it in sounds if it in readable}


async def expect_on_the_servers(hall: Hall, frames: list[Frame]) -> None:
    """A search that does not find the sound now shows nothing by not finding it later."""
    kept = await hall.archived()
    sounds = sounds_of(it for it in frames[::10] if (it.stream, it.seq) in kept)
    found = [await to_thread(found_on, hall, server, sounds) for server in ARCHIVE]
    hall.say(f"of {len(sounds)} frames the servers have", [len(it) for it in found])
    hall.expect(all(found) and set().union(*found) == sounds, "the search finds the sound while it is kept")


async def is_swept(hall: Hall, frames: list[Frame]) -> bool:
    """Other disks than the servers' hold sound coded or encrypted, so they must be as good as empty."""
    sounds = sounds_of(frames[::10])
    try:
        found = sum([len(await to_thread(found_on, hall, server, sounds)) for server in ARCHIVE])
        files = {it: hall.files(it) for it in (*hall.gateways, *hall.nodes)}
        sizes = {it: sum(path.stat().st_size for path in its if path.name != "reserve") for it, its in files.items()}
    except FileNotFoundError:
        return False
    if found or max(sizes.values()) > _EMPTY_BYTES:
        hall.say(f"the servers have {found} copies of {len(sounds)} frames, and the others", sizes)
        await sleep(5)
        return False
    return True


def test_a_deleted_meeting_leaves_every_disk_even_those_that_were_off(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        leader, _ = await hall.begin(saved=400)
        hall.power_off(*(away := [leader, "a2", *hall.nodes[:4]]))
        await sleep(8)
        meeting, frames = await hall.order("close"), hall.record.of("events", Frame)
        await sleep(3)
        await expect_on_the_servers(hall, frames)
        assert not await is_swept(hall, frames)
        hall.say("delete", (await hall.call("DELETE", f"{IN_ROOM}/meetings/{meeting['id']}")).status)
        hall.restart("door", *hall.nodes[4:6])
        await sleep(5)
        hall.start(*away)
        await hall.expect_soon(lambda: is_swept(hall, frames), 90, "a deleted meeting leaves every disk")
        hall.expect(not await hall.archived(), "a deleted meeting cannot be read")
        hall.expect(not hall.listening_nodes(), "a node that boots into a closed room does not listen")

    assert not broken(tell(story, Hall(tmp_path)), *_OF_ORDERS)


def test_a_meeting_expires_from_every_disk_across_restarts_and_not_before_its_time(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        first = await hall.order("close")
        await sleep(3)
        await hall.call("DELETE", f"{IN_ROOM}/meetings/{first['id']}")
        await hall.ask("POST", "rooms", "aspen", "meetings", body={"title": "Brief", "retention_days": 30 / 86_400})
        opened_at = time.time()
        await sleep(15)
        await hall.call("POST", f"{IN_ROOM}/meetings/latest/close")
        hall.restart("door", *hall.gateways)
        await sleep(20)
        frames = [it for it in hall.record.of("events", Frame) if it.captured_at > opened_at]
        kept = await hall.archived()
        hall.expect(frames and all((it.stream, it.seq) in kept for it in frames), "a meeting is kept until it expires")
        await expect_on_the_servers(hall, frames)
        await hall.expect_soon(lambda: is_swept(hall, frames), 120, "an expired meeting leaves every disk")

    assert not broken(tell(story, Hall(tmp_path)), "promise", "crash")


def test_deleting_the_open_meeting_of_a_restored_proxy_spares_the_meeting_that_followed_it(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.back_up("door")
        await sleep(5)
        first = await hall.order("close")
        await sleep(3)
        opened_at = time.time()
        await hall.order("open")
        await sleep(15)
        await hall.order("close")
        await sleep(3)
        hall.kill("door")
        hall.restore("door")
        hall.restart("door", *hall.gateways)
        await sleep(15)
        hall.expect(not hall.listening_nodes(), "a restored folder switches no microphone on")
        hall.say("delete", (await hall.call("DELETE", f"{IN_ROOM}/meetings/{first['id']}")).status)
        await sleep(15)
        kept, saved = await hall.archived(), {(it.stream, it.seq) for it in hall.record.of("events", Saved)}
        later = {(it.stream, it.seq) for it in hall.record.of("events", Frame) if it.captured_at > opened_at}
        hall.expect(later & saved and later & saved <= kept.keys(), "a deletion spares every other meeting")
        hall.expect(all(it.captured_at > opened_at - 0.1 for it in kept.values()), "a deleted meeting is gone")

    assert not broken(tell(story, Hall(tmp_path)), *_OF_ORDERS)


def test_restoring_the_gateways_the_nodes_and_two_servers_in_a_meeting_loses_no_saved_frame(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        await hall.begin()
        hall.back_up(*(restored := [*hall.gateways, *hall.nodes, "a0", "a1"]))
        await sleep(12)
        await hall.order("mute")
        await sleep(5)
        hall.kill(*restored)
        hall.restore(*restored)
        hall.start(*restored)
        await sleep(15)
        await hall.order("unmute")
        await hall.finish(30)

    assert not broken(tell(story, Hall(tmp_path)), *_OF_ORDERS, "saved frame lost", "history")


def test_without_yes_no_command_destroys_anything(tmp_path: Path) -> None:
    async def story(hall: Hall) -> None:
        meeting = "--id", "latest", "--url", hall.door
        await hall.begin()
        await hall.order("close")
        await sleep(5)
        before = await hall.archived()
        for words in (
            ("archive", "retain", ",".join(hall.urls), ROOM, "--days", "0.00005"),
            ("archive", "delete", ",".join(hall.urls), ROOM, "--all"),
            ("meeting", "erase", ROOM, "1", *meeting),
            ("meeting", "delete", ROOM, *meeting),
        ):
            secrets = os.environ | {"MICMESH_TOKEN": SECRET, "MICMESH_ARCHIVE_TOKEN": ARCHIVE_SECRET}
            command = await create_subprocess_exec(
                *(sys.executable, "-m", "micmesh", *words), env=secrets, stdout=PIPE, stderr=STDOUT
            )
            said, _ = await command.communicate()
            hall.expect(b"--yes" in said, "a command asks for --yes", words[:2], said)
        await sleep(20)
        hall.expect(before and before.keys() == (await hall.archived()).keys(), "without --yes nothing is destroyed")

    assert not broken(tell(story, Hall(tmp_path)), *_OF_ORDERS)
