"""The archivist's whole path on a real server: find a meeting, export it, erase a talker, export it again."""

import asyncio
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from io import BytesIO
from pathlib import Path
from typing import Any
from zipfile import ZipFile

import aiohttp
import msgspec
import pytest

from micmesh.archive.segment import PAGE_S
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.spans import Span, Verdict, verify
from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.proxy.access import tokens
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from micmesh.proxy.meetings.exporting import Exporter, _pack
from micmesh.upgrade.format_2 import Listening
from tests.archive.test_archivist import store
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, venue
from tests.proxy.earlier import Meeting, Talker, kept_on_disk
from tests.proxy.test_access import SECRET, token
from tests.proxy.test_meetings import until


def two_meetings(state: Path) -> ScriptedRoom:
    """In the first, Ada speaks for 3 s and then, under a new stream id, after Bob."""
    room = ScriptedRoom(now=time.time() - 60)
    talkers = {1: Talker(["701", "703"], "Ada <Byron>"), 2: Talker(["702"], "Bob")}
    board = Meeting("b0a2d", "aspen", "Board", room.now - 1, 30, talkers=talkers)
    for stream in ("701", "702", "703", "704"):
        board.closed_at, room.now = room.now, room.now + 1
        room.begin(stream)
        room.advance(48)
        room.end(stream)
    room.close()
    kept_on_disk(state, board, Meeting("1a7e5", "aspen", "Later", board.closed_at, 30, closed_at=room.now))
    return room


@pytest.mark.slow
def test_a_meeting_is_exported_under_its_talkers_names_and_an_erased_one_is_gone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser
    room, address = two_meetings(tmp_path / "state"), ServerAddress("127.0.0.1", free_access().port)

    async def story() -> list[int]:
        recogniser = "tests.proxy.recognisers:Stopwatch"
        settings = {"state": tmp_path / "state", "archive_urls": [address.url], "recogniser": recogniser}
        async with venue(ScriptedRoom(), None, lab_opens_at=None, **settings) as access:
            return [
                await asyncio.to_thread(main, ["meeting", *words.split(), "--id", "b0a2d", "--url", access.url])
                for words in (
                    f"export aspen --out {tmp_path}/before.zip --loudness 23",
                    f"export aspen --out {tmp_path}/before.zip --loudness -23",
                    f"export aspen --out {tmp_path}/before.zip",
                    "erase aspen 1 --yes",
                    f"export aspen --out {tmp_path}/after.zip --ungated",
                )
            ]

    with subprocess.Popen(server_command(address, tmp_path / "nats"), stderr=subprocess.DEVNULL) as server:
        try:
            store(address.url, "aspen", room.requests)
            assert asyncio.run(story()) == [2, 0, 2, 0, 0]
        finally:
            server.kill()
    with ZipFile(tmp_path / "before.zip") as before, ZipFile(tmp_path / "after.zip") as after:
        assert before.read("meeting-b0a2d/transcript.txt").decode().split("\n\n") == [
            "[00:00:00] Ada <Byron>: 3 seconds <of> sound",
            "[00:00:04] Bob: 3 seconds <of> sound",
            "[00:00:08] Ada <Byron>: 3 seconds <of> sound\n",
        ]
        assert "meeting-b0a2d/talker-Ada_Byron_.flac" in before.namelist()
        assert b"\n<v Ada &lt;Byron&gt;>3 seconds &lt;of&gt; sound\n" in before.read("meeting-b0a2d/transcript.vtt")
        assert [Path(name).stem for name in after.namelist() if name.endswith(".flac")] == [
            "702",
            "mixdown",
            "talker-Bob",
        ]
        assert [b'"gated": true' in each.read("meeting-b0a2d/export.json") for each in (before, after)] == [True, False]
        assert {"Ada _Byron_.wav", "Bob.wav", "Mix.wav", "Subtitles.srt", "Subtitles.vtt", "Transcript.docx"} == {
            it.removeprefix("meeting-b0a2d/Board/") for it in before.namelist() if "/Board/" in it
        }
        assert b'"mix_lufs": -23.0' in before.read("meeting-b0a2d/export.json")
        assert before.testzip() is None and not any("Ada" in name for name in after.namelist())
        assert not any(b"Ada" in after.read(name) for name in after.namelist())
    assert not (tmp_path / "state/exports").exists()
    logged = (tmp_path / "state/access.jsonl").read_text()
    assert (logged.count('"did": "export"'), logged.count('"did": "export", "status": 200')) == (3, 2)


class Interrupted(ScriptedRoom):
    """Stream 701's talker speaks only from 2.56 s to 3.84 s, over 702's."""

    def _next_frame(self, stream: str, degraded: bool) -> Frame:
        frame = super()._next_frame(stream, degraded)
        return msgspec.structs.replace(frame, active=0.0) if stream == "701" and not 40 <= frame.seq < 60 else frame


@contextmanager
def archived_meeting(
    folder: Path, change=lambda _: None, secret: str | None = None, *, at=None
) -> Iterator[dict[str, Any]]:
    """Settings for a venue with the closed meeting b0a2d, in which Ada interrupts Bob, who comes back as talker 3."""
    room, address = Interrupted(now=at or time.time() - 60), ServerAddress("127.0.0.1", free_access().port)
    talkers = {1: Talker(["701"], "Ada"), 2: Talker(["702"], "Bob"), 3: Talker(["703"])}
    board = Meeting("b0a2d", "aspen", "Board", room.now - 1, 30, talkers=talkers)
    room.begin("701")
    room.begin("702")
    room.advance(128)
    room.end("702")
    room.begin("703")
    room.advance(48)
    room.close()
    board.closed_at = room.now
    change(board)
    kept_on_disk(folder / "state", board, secret=secret)
    with subprocess.Popen(server_command(address, folder / "nats"), stderr=subprocess.DEVNULL) as server:
        try:
            store(address.url, "aspen", room.requests)
            recogniser = "tests.proxy.recognisers:Stopwatch"
            yield {
                "state": folder / "state",
                "archive_urls": [address.url],
                "recogniser": recogniser,
                "lab_opens_at": None,
            }
        finally:
            server.kill()


@pytest.mark.slow
def test_erasing_a_talker_takes_their_moments_from_every_stream_and_says_so_first(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    async def story(settings: dict[str, Any]) -> Verdict:
        async with venue(ScriptedRoom(), None, **settings) as access:
            words = ["meeting", "erase", "aspen", "1", "--id", "b0a2d", "--url", access.url]
            assert await asyncio.to_thread(main, words) == 2
            assert re.search("1 s of speech .* and with it [23] s of other people's", capsys.readouterr().err)
            assert await asyncio.to_thread(main, [*words, "--yes"]) == 0
        return await verify(Servers(settings["archive_urls"], None), "aspen", Span(0, time.time()))

    with archived_meeting(tmp_path) as settings:
        verdict = asyncio.run(story(settings))
    gaps = {gap.stream: (gap.first, gap.last, gap.why) for gap in verdict.gaps}
    assert gaps["701"] == (0, 175, "deleted") and not verdict.damaged
    assert 28 <= gaps["702"][0] < 40 and 60 <= gaps["702"][1] < 72


@pytest.mark.slow
@pytest.mark.parametrize("into_a_page_s", [0.4, 8])  # at first the meeting opens in the page before its sound
def test_erasing_a_talker_again_leaves_the_others_what_the_first_erasure_did(tmp_path: Path, into_a_page_s) -> None:
    async def erase_again() -> Any:
        async with venue(ScriptedRoom(), None, **settings) as access:
            client, ada = Client(access.url), ("rooms", "aspen", "meetings", "b0a2d", "talkers", "1")
            cost = await client.request("GET", *ada, "erasure")
            await client.request("DELETE", *ada)
        return cost["others_s"], (await verify(Servers(settings["archive_urls"], None), "aspen", Span(0, 4e9))).gaps

    with archived_meeting(tmp_path, at=(time.time() - 60) // PAGE_S * PAGE_S + into_a_page_s) as settings:
        (_, before), (others_s, after) = (asyncio.run(erase_again()) for _ in range(2))
    lost = [sum(it.last + 1 - it.first for it in gaps if it.stream == "702") for gaps in (before, after)]
    assert others_s <= 0.2 and lost[1] - lost[0] <= 2  # the frames at the first order's own moment
    assert [(it.first, it.last > 160) for it in after if it.stream == "701"] == [(0, True)]


@pytest.mark.slow
@pytest.mark.parametrize(("order", "refusal"), [("revoke", "revoked"), ("erase", "erased"), ("delete", "erased")])
@pytest.mark.parametrize("wanted", ["export", "talkers/1/audio"])
def test_an_export_is_withheld_if_its_token_or_its_sound_goes_while_it_is_made(
    wanted: str, order: str, refusal: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archivist, meeting = token("archive"), ("rooms", "aspen", "meetings", "b0a2d")
    target = {"revoke": ("tokens", str(tokens.id_in(archivist))), "erase": (*meeting, "talkers", "1")}

    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), SECRET, **settings) as access:

            async def make(*_: object) -> Path:
                (packed := tmp_path / "made.zip").write_bytes(b"what Ada said")
                await Client(access.url, SECRET).request("DELETE", *target.get(order, meeting))
                return packed

            monkeypatch.setattr(Exporter, "_make", make)
            monkeypatch.setattr(ArchiveReader, "clip", make)
            start = (await Client(access.url, SECRET).request("GET", *meeting))["opened_at"]
            span = {"start": str(start), "stop": str(start + 5)}
            with pytest.raises(InputError, match=refusal):
                await Client(access.url, archivist).download(BytesIO(), *meeting, *wanted.split("/"), **span)

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


@pytest.mark.parametrize("wanted", ["export", "talkers/1/audio"])
def test_an_export_is_withheld_if_its_sound_is_deleted_from_the_archive_while_it_is_made(
    wanted: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), **settings) as access:

            async def make(*_: object) -> object:
                (packed := tmp_path / "made.zip").write_bytes(b"off the record")
                await Servers(settings["archive_urls"], None).delete("aspen", start + 2, start + 3)
                return packed if wanted == "export" else packed.read_bytes()

            monkeypatch.setattr(Exporter, "_make", make)
            monkeypatch.setattr(ArchiveReader, "clip", make)
            client, meeting = Client(access.url), ("rooms", "aspen", "meetings", "b0a2d")
            start = (await client.request("GET", *meeting))["opened_at"]
            asked = partial(client.download, BytesIO(), *meeting, *wanted.split("/"))
            with pytest.raises(InputError, match="erased"):
                await asked(start=str(start), stop=str(start + 5))
            await asked(start=str(start), stop=str(start + 5))  # that deletion is no news now

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


@pytest.mark.slow
def test_an_erased_voice_leaves_the_proxys_disk_though_its_export_is_far_from_made(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    meeting = "rooms", "aspen", "meetings", "b0a2d"

    def is_on_disk() -> bool:
        return any((tmp_path / "state").rglob("talker-Ada.flac"))

    async def make(*arguments: Any) -> None:
        (arguments[-1] / "talker-Ada.flac").write_bytes(b"what Ada said")
        await asyncio.Future()

    async def story(settings: dict[str, Any]) -> None:
        async with venue(ScriptedRoom(), **settings) as access:
            export = asyncio.create_task(Client(access.url).download(BytesIO(), *meeting, "export"))
            await until(is_on_disk)
            await Client(access.url).request("DELETE", *meeting, "talkers", "1")
            with pytest.raises(InputError, match="erased"):
                await asyncio.wait_for(export, 30)
            assert not is_on_disk()

    monkeypatch.setattr(Exporter, "_make", make)
    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


@pytest.mark.slow
def test_what_was_saved_after_a_mute_is_not_exported_or_played_while_no_gateway_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])

    async def story(settings: dict[str, Any], muted_at: float) -> None:
        async with proxy({"aspen": free_access().url}, access := free_access(), **settings):
            client, board = Client(access.url), ("rooms", "aspen", "meetings", "b0a2d")
            with pytest.raises(InputError, match="after a mute"):
                await client.download(packed, *board, "export")
            clip = f"{access.url}/v1/rooms/aspen/meetings/b0a2d/talkers/3/audio?start={muted_at}&stop={muted_at + 2}"
            async with aiohttp.request("GET", clip) as answer:
                assert answer.status == 409
            doubts = list((await client.request("GET", *board))["doubts"])
            await client.request("POST", *board, "settle", body={"erase": True, "doubts": doubts})
            await client.download(packed, *board, "export")

    def mute(board: Meeting) -> None:
        board.listening = Listening(board.opened_at + 8)
        muted.append(board.listening.stop)

    muted, packed = [], BytesIO()
    with archived_meeting(tmp_path, mute) as settings:
        asyncio.run(story(settings, *muted))
    streams = {Path(name).stem for name in ZipFile(packed).namelist()}
    assert "702" in streams and "703" not in streams


def test_long_silences_come_out_of_the_zip_file_whole(tmp_path: Path) -> None:
    (folder := tmp_path / "meeting/取締役会").mkdir(parents=True)
    files = {"a.wav": b"a" + bytes(2**21) + b"b", "b.wav": bytes(2**20)}
    for name, content in files.items():
        (folder / name).write_bytes(content)
    with ZipFile(_pack(folder.parent)) as packed:
        assert {name: packed.read(f"meeting/取締役会/{name}") for name in files} == files
