"""No command passes over sound that is missing, or exits with 0 when its job is not done. The servers are real."""

import asyncio
import json
import math
import time
from argparse import Namespace
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, patch
from zipfile import ZipFile

import msgspec
import pytest
from msgspec.structs import replace

from micmesh.archive import spans
from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.meeting_file import MeetingFile
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.pace import patiently
from micmesh.archive.segment import Segment
from micmesh.archive.stores import Servers as Archivist
from micmesh.client import Client
from micmesh.commands import host
from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.orders.facts import ROOM, Erase
from micmesh.proxy.meetings.custodian import Custodian
from tests.archive.fir import (
    MEETINGS,
    archive_command,
    catch_up,
    dated,
    door,
    fill_with,
    store,
    stored,
    true_clock,
)
from tests.archive.servers import TOKEN, Servers, connected, write_all
from tests.gateway.scripted_room import ScriptedRoom, meeting, venue
from tests.proxy.earlier import Meeting, Talker, kept_on_disk

Printed = pytest.CaptureFixture[str]


def lose_everywhere(servers: Servers, segments: list[Segment]) -> None:
    @patiently
    async def remove() -> None:
        async with connected(servers.urls) as it:
            await it.union.look()
            for segment in segments:
                for server, labels in (await it.union.listing(segment.label.page)).items():
                    for handle in (handle for handle, label in labels.items() if label == segment.label):
                        assert await it.replicas[server].remove(handle)

    asyncio.run(remove())


def meeting_command(servers: Servers, state: Path, words: str) -> int:
    """The exit status of `micmesh meeting`, on the meeting b0a2d."""

    async def act() -> int:
        archive: dict[str, Any] = {"archive_urls": servers.urls, "archive_token": TOKEN}
        recogniser = "tests.proxy.recognisers:Stopwatch"
        async with venue(ScriptedRoom("fir"), state=state, lab_opens_at=None, recogniser=recogniser, **archive) as it:
            return await asyncio.to_thread(main, ["meeting", *words.split(), "--id", "b0a2d", "--url", it.url])

    return asyncio.run(act())


def open_meeting(folder: Path, began: float) -> Path:
    """The file that a proxy gives its export. The scripted rooms' bare streams are in the room's own document."""
    (path := folder / "open.json").write_bytes(
        msgspec.json.encode(MeetingFile("fir", ROOM, began, None, {}, {}, False))
    )
    return path


def board(state: Path, began: float) -> list[Request]:
    """Keeps the meeting b0a2d there, and gives what its gateway stores."""
    room, talkers = meeting("fir", began), {1: Talker(["1"], "Bob"), 2: Talker(["2"], "Ada")}
    kept_on_disk(state, Meeting("b0a2d", "fir", "Board", began - 1, 30, closed_at=room.now, talkers=talkers))
    return room.requests


@pytest.mark.slow
@pytest.mark.parametrize("lost", [slice(0, 10), slice(10, 30), slice(-5, None)], ids=["first", "middle", "last"])
def test_verifying_and_exporting_say_that_saved_frames_are_missing(
    servers: Servers, tmp_path: Path, capsys: Printed, lost: slice
) -> None:
    lose_everywhere(servers, asyncio.run(fill_with(servers, meeting("fir").requests))[lost])
    assert archive_command("verify", servers) == 1
    capsys.readouterr()
    assert archive_command("export", servers, "--out", tmp_path / "out") == 1
    assert "DAMAGED" in capsys.readouterr().out and "DAMAGED" in (tmp_path / "out/MISSING.txt").read_text()
    damaged = json.loads((tmp_path / "out/export.json").read_text())["damaged"]
    written = (tmp_path / "out/provenance.jsonl").read_text().count("\n")
    assert written + sum(it["last"] + 1 - it["first"] for it in damaged) == 300


@pytest.mark.slow
def test_an_export_through_the_proxy_has_what_is_left_and_says_what_is_not(
    servers: Servers, tmp_path: Path, capsys: Printed
) -> None:
    lose_everywhere(servers, asyncio.run(fill_with(servers, board(tmp_path, time.time() - 80)))[:10])
    assert meeting_command(servers, tmp_path, f"export fir --out {tmp_path}/board.zip") == 1
    assert "DAMAGED, and silent in the export: 1:0-" in capsys.readouterr().err
    with ZipFile(tmp_path / "board.zip") as packed:
        assert {"meeting-b0a2d/MISSING.txt", "meeting-b0a2d/mixdown.flac"} <= set(packed.namelist())


@pytest.mark.slow
@pytest.mark.parametrize("lost", [0, 10])
def test_a_transcript_is_not_called_whole_if_saved_sound_is_damaged(
    servers: Servers, tmp_path: Path, lost: int
) -> None:
    async def transcript() -> dict[str, Any]:
        settings: dict[str, Any] = {"archive_urls": servers.urls, "archive_token": TOKEN, "lab_opens_at": None}
        recogniser, path = "tests.proxy.recognisers:Stopwatch", ("rooms", "fir", "meetings", "b0a2d", "transcript")
        async with (
            asyncio.timeout(120),
            venue(ScriptedRoom("fir"), state=tmp_path, recogniser=recogniser, **settings) as it,
        ):
            while not ((answer := await Client(it.url).request("GET", *path))["whole"] or answer.get("lacking")):
                await asyncio.sleep(0.2)
        return answer

    lose_everywhere(servers, asyncio.run(fill_with(servers, board(tmp_path, time.time() - 80)))[:lost])
    answer = asyncio.run(transcript())
    assert answer["lines"] and answer["whole"] == (not lost)


def test_an_export_of_a_meeting_that_is_still_open_is_not_called_whole(
    servers: Servers, tmp_path: Path, capsys: Printed
) -> None:
    """Its gateway may be away, or may be catching up."""
    asyncio.run(store(servers, meeting("fir", began := time.time() - 80).requests))
    assert (
        archive_command("export", servers, "--meeting", open_meeting(tmp_path, began - 1), "--out", tmp_path / "out")
        == 1
    )
    assert (
        "STILL OPEN" in capsys.readouterr().out and not json.loads((tmp_path / "out/export.json").read_text())["whole"]
    )


def test_an_export_of_an_open_meeting_has_nothing_of_the_next_one(servers: Servers, tmp_path: Path) -> None:
    """The meeting closes, and the next one is saved, after the export has read the meeting's file."""
    room, talkers_of = meeting("fir", began := time.time() - 80), spans.talkers_of
    asyncio.run(store(servers, room.requests))

    async def after_the_next(*arguments: Any) -> object:
        room.requests, room.now = [], room.now + 5
        room.begin("9")
        room.advance(16)
        room.close()
        await store(servers, room.requests)
        return await talkers_of(*arguments)

    with patch.object(spans, "talkers_of", after_the_next):
        archive_command("export", servers, "--meeting", open_meeting(tmp_path, began - 1), "--out", tmp_path / "out")
    frames = map(json.loads, (tmp_path / "out/provenance.jsonl").read_text().splitlines())
    assert {it["stream"] for it in frames} == {"1", "2"}


@pytest.mark.slow
def test_an_export_mentions_what_was_deleted(servers: Servers, tmp_path: Path, capsys: Printed) -> None:
    asyncio.run(store(servers, meeting("fir").requests))
    assert archive_command("delete", servers, "--stream", "2", "--yes") == 0
    assert archive_command("export", servers, "--out", tmp_path / "out") == 0
    assert "as deleted: 100 frames" in capsys.readouterr().out


@pytest.mark.slow
@pytest.mark.parametrize(
    "words", ["verify", "verify --start +1", "scrub", "retain --days 36500", "delete --stream 2 --yes"]
)
def test_no_command_passes_a_server_that_it_could_not_reach(servers: Servers, capsys: Printed, words: str) -> None:
    asyncio.run(fill_with(servers, meeting("fir").requests))
    servers.kill(2)
    action, *options = words.split()
    assert archive_command(action, servers, *options) != 0
    assert f"{servers.urls[2]} does not answer" in capsys.readouterr().err


@pytest.mark.slow
def test_verifying_a_span_compares_the_servers_copies_of_it(servers: Servers, capsys: Printed) -> None:
    asyncio.run(fill_with(servers, meeting("fir").requests))
    assert archive_command("verify", servers, "--start", "+1", "--stop", "+3") == 0
    servers.kill(2, wipe=True)
    asyncio.run(servers.restart(2))
    assert archive_command("verify", servers, "--start", "+1", "--stop", "+3") == 1
    assert f"{servers.urls[2]} has no good copy" in capsys.readouterr().out


@pytest.mark.slow
def test_scrubbing_two_servers_does_not_make_them_vouch_for_the_third(servers: Servers, tmp_path: Path) -> None:
    """One of the two has lagged, and the other has a new disk."""
    requests = meeting("fir").requests
    asyncio.run(fill_with(servers, requests[:20]))
    servers.kill(0)
    asyncio.run(store(servers, requests[20:]))
    servers.kill(1, wipe=True)
    servers.kill(2)
    asyncio.run(servers.restart(0, 1))
    with patch.dict("os.environ", MICMESH_ARCHIVE_TOKEN=TOKEN):
        main(["archive", "scrub", ",".join(servers.urls[:2]), "fir"])
    assert archive_command("export", servers, "--out", tmp_path / "out") != 0


@pytest.mark.slow
def test_a_list_names_a_silent_server_and_one_empty_server_is_not_taken_for_an_empty_archive(
    servers: Servers, monkeypatch: pytest.MonkeyPatch, capsys: Printed
) -> None:
    monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", TOKEN)
    asyncio.run(fill_with(servers, meeting("fir").requests))
    servers.kill(2)
    assert main(["archive", "list", ",".join(servers.urls)]) == 0
    assert f"{servers.urls[2]} does not answer" in capsys.readouterr().err
    servers.kill(1)
    servers.kill(0, wipe=True)
    asyncio.run(servers.restart(0))
    assert main(["archive", "list", ",".join(servers.urls)]) == 2


@pytest.mark.slow
def test_scrub_does_not_pass_a_server_that_it_has_failed_to_repair(servers: Servers) -> None:
    """One bit of one record's sequence number is wrong. The server then lists no later copy, old or new."""
    servers.renumber(0, asyncio.run(fill_with(servers, meeting("fir").requests))[20].body, 1 << 20)
    asyncio.run(servers.restart(0))
    assert archive_command("scrub", servers) != 0 or archive_command("verify", servers) == 0


@pytest.mark.slow
@pytest.mark.parametrize("action", ["verify", "scrub"])
def test_a_segment_with_no_frames_that_is_damaged_on_every_server_is_not_passed(servers: Servers, action: str) -> None:
    async def spoil_one() -> None:
        label = replace((await fill_with(servers, meeting("fir").requests))[0].label, name=b"a link")
        async with connected(servers.urls) as it:
            await it.union.look()
            assert all([await replica.put(Segment(label, b"rot")) for replica in it.replicas])

    asyncio.run(spoil_one())
    assert archive_command(action, servers) == 1


@pytest.mark.slow
def test_a_server_that_scrub_has_passed_can_be_read_alone(servers: Servers) -> None:
    """Its note of the day is lost, as when the file of its notes is damaged."""

    async def lose_the_note() -> None:
        async with await servers.connect(servers.urls[0], "fir") as client:
            await client.jetstream(timeout=30).purge_stream("micmesh-fir-notes", subject="micmesh-fir.notes.days.*")

    asyncio.run(fill_with(servers, meeting("fir").requests))
    asyncio.run(lose_the_note())
    assert archive_command("scrub", servers) == archive_command("verify", servers) == 0
    assert sum(isinstance(it, Frame) for it in asyncio.run(stored(servers.urls[:1]))) == 300


@pytest.mark.slow
def test_an_erasure_that_has_not_left_the_disks_is_not_called_done(servers: Servers, tmp_path: Path) -> None:
    asyncio.run(fill_with(servers, board(tmp_path, time.time() - 80)))
    with (
        patch.object(NatsReplica, "remove", AsyncMock(return_value=False)),
        patch.object(Custodian, "await_sweep", AsyncMock()),
        patch("micmesh.proxy.meetings.custodian._PATIENCE_S", 0),
    ):
        assert meeting_command(servers, tmp_path, "delete fir --yes") == 1


@pytest.mark.slow
def test_a_deleted_meeting_that_a_silent_server_still_has_is_not_called_gone(
    servers: Servers, tmp_path: Path, capsys: Printed
) -> None:
    asyncio.run(fill_with(servers, board(tmp_path, time.time() - 80)))
    servers.kill(2)
    with patch("micmesh.proxy.meetings.custodian._SWEPT_WITHIN_S", 120):
        assert meeting_command(servers, tmp_path, "delete fir --yes") == 1
    assert "1 of the archive's servers does not answer" in capsys.readouterr().err


@pytest.mark.slow
def test_the_erasure_of_a_stream_reaches_no_further_than_that_stream(servers: Servers) -> None:
    """Nodes erase its whole span, though they may have the only copy of what others have said since."""
    asyncio.run(store(servers, (room := meeting("fir")).requests))
    times = [it.captured_at for it in room.history if isinstance(it, Frame) and it.stream == "2"]
    assert archive_command("delete", servers, "--stream", "2", "--yes") == 0
    (erase,) = asyncio.run(Archivist(servers.urls, TOKEN).orders("fir")).ledger.meeting(ROOM).all(Erase)
    ((start, stop),) = erase.spans
    assert times[0] - 0.1 < start <= times[0] and times[-1] < stop < times[-1] + 0.1
    assert {it.stream for it in asyncio.run(stored(servers.urls)) if isinstance(it, Frame)} == {"1"}


def test_the_deletion_of_a_stream_whose_end_is_not_saved_is_not_called_done(servers: Servers, capsys: Printed) -> None:
    (room := ScriptedRoom("fir")).begin("1")
    room.advance(50)
    del room._next_seq["1"]  # the gateway is still fetching the rest
    room.begin("2")
    room.advance(150)
    asyncio.run(store(servers, room.requests))
    assert archive_command("delete", servers, "--stream", "1", "--yes") == 1
    assert "lacks the end of 1" in capsys.readouterr().err


@pytest.mark.parametrize(("stop_s", "status"), [(2, 0), (8, 1)])
def test_the_deletion_of_a_span_of_a_stream_that_lags_is_called_done_only_as_far_as_that_is_saved(
    servers: Servers, stop_s: float, status: int
) -> None:
    (room := ScriptedRoom("fir")).begin("1")
    room.advance(50)
    del room._next_seq["1"]  # the gateway is still fetching the rest
    room.begin("2")
    room.advance(150)
    asyncio.run(store(servers, room.requests))
    assert archive_command("delete", servers, "--stream", "1", *dated(servers.urls, 0, stop_s), "--yes") == status


@pytest.mark.slow
def test_a_deletion_that_was_cut_short_is_finished_by_giving_it_again(servers: Servers) -> None:
    asyncio.run(fill_with(servers, meeting("fir").requests))
    asyncio.run(Archivist(servers.urls, TOKEN).delete("fir", 0, time.time(), "2"))
    archive_command("delete", servers, "--stream", "2", "--yes")
    assert not asyncio.run(Archivist(servers.urls, TOKEN).heard("fir", 0, time.time())).keys() - {"1"}


@pytest.mark.slow
def test_a_deletion_of_a_span_whose_end_is_yet_to_be_saved_is_not_called_done(servers: Servers) -> None:
    async def save(requests: list[Request], after_s: float) -> None:
        """All in one page, with its summaries."""
        async with aclosing(RoomArchive(servers.urls, "fir", TOKEN, lambda: began + after_s)) as archive:
            await write_all(archive, requests)

    requests = meeting("fir", began := 1_699_999_996.0).requests
    asyncio.run(save(requests[:20], 5))
    assert archive_command("delete", servers, *(span := dated(servers.urls, 1, 20)), "--yes") == 1
    asyncio.run(save(requests[20:], 13))
    assert archive_command("delete", servers, *span, "--yes") == 0
    assert max(it.captured_at for it in asyncio.run(stored(servers.urls)) if isinstance(it, Frame)) < began + 1


@pytest.mark.slow
@pytest.mark.parametrize("behind_s", [0, 86_400], ids=["right clocks", "a gateway boots a day behind"])
@pytest.mark.parametrize("first_disk", ["kept", "new"])
def test_a_meeting_that_only_a_silent_server_has_is_not_taken_for_silence(
    servers: Servers, tmp_path: Path, first_disk: str, behind_s: float
) -> None:
    """Server 0 was off during the meeting, and server 1 has had a new disk since. While 2 is off, Ada is erased."""

    async def lose_two_copies() -> None:
        await catch_up(servers)
        servers.kill(0, wipe=first_disk == "new")
        await store(servers, past.requests)
        servers.kill(2)
        servers.kill(1, wipe=True)
        await servers.restart(0, 1)
        async with aclosing(RoomArchive(servers.urls, "fir", TOKEN, true_clock(-behind_s))) as booted:
            await write_all(booted, [Request(0)] if behind_s else [])
        await store(servers, [Request(1)])  # its gateway sees them come back, and a minute later the room is used
        async with aclosing(RoomArchive(servers.urls, "fir", TOKEN, true_clock(60))) as later:
            await write_all(later, meeting("fir", time.time() + 45).requests)

    async def erase_ada() -> None:
        async with door(ScriptedRoom("fir"), servers, tmp_path) as access:
            with suppress(InputError):
                await Client(access.url).request("DELETE", *MEETINGS, "b0a2d", "talkers", "2")
        await servers.restart(2)
        (reader := Archivist(servers.urls, TOKEN, patience_s=30)).sight = "all"
        kept = [it async for page in reader.pages("fir") for it in page.events]
        bobs = [it for it in kept if isinstance(it, Frame) and it.captured_at < past.now]
        assert len(bobs) > 60, "Bob spoke alone for half of the meeting"

    past = ScriptedRoom("fir", began := time.time() - 3600)
    past.begin("701")
    past.advance(100)
    past.begin("702")
    past.advance(100)
    past.close()
    talkers = {1: Talker(["701"], "Bob"), 2: Talker(["702"], "Ada")}
    kept_on_disk(tmp_path, Meeting("b0a2d", "fir", "Board", began - 1, 30, closed_at=past.now, talkers=talkers))
    asyncio.run(lose_two_copies())
    assert archive_command("export", servers, "--out", tmp_path / "out") != 0
    asyncio.run(erase_ada())


@pytest.mark.slow
def test_a_room_that_began_with_a_server_dead_can_be_read(servers: Servers, tmp_path: Path, capsys: Printed) -> None:
    """Two servers have all of it, and have never been away. The gateway started a minute before the meeting."""

    async def story() -> int:
        servers.kill(2)
        async with aclosing(RoomArchive(servers.urls, "fir", TOKEN, lambda: began - 60)) as archive:
            await write_all(archive, board(tmp_path, began))
        pages = Archivist(servers.urls, TOKEN, patience_s=30).pages("fir", -math.inf)
        return sum([isinstance(it, Frame) async for page in pages for it in page.events])

    began = time.time() - 80
    assert asyncio.run(story()) == 300
    assert meeting_command(servers, tmp_path, f"export fir --out {tmp_path}/board.zip") == 0
    assert archive_command("export", servers, "--out", tmp_path / "all") == 1  # the third may have older meetings
    assert "IN DOUBT" in capsys.readouterr().out and (tmp_path / "all/mixdown.flac").exists()


@pytest.mark.parametrize("room", ["another", "the same, spread once before"])
def test_spreading_the_archive_removes_no_copy_that_it_has_not_copied(tmp_path: Path, room: str) -> None:
    """The machine has hosted `hall`. The guide's command for three machines names no room, so it means `main`."""
    for index in range(3):
        (tmp_path / f"archive-{index}/jetstream/room-hall/streams/micmesh-hall-segments").mkdir(parents=True)
    if room != "another":
        (tmp_path / "hosts").write_text("alder,birch,cedar")
    name = "main" if room == "another" else "hall"
    arguments = Namespace(room=name, disk=tmp_path, interface="lo", heads="auto", hosts="alder,birch,cedar")
    copy = AsyncMock(side_effect=None if room == "another" else InterruptedError)
    with (
        patch.multiple(host._Host, _archive_server=lambda *_: asyncio.sleep(9), _copy_among=copy),
        suppress(InputError, InterruptedError),
    ):
        asyncio.run(host._Host(arguments)._spread_the_archive(""))
    assert len(list(tmp_path.rglob("micmesh-hall-segments"))) == 3


@pytest.mark.parametrize("cut_in", ["rename", "rmtree"])
def test_a_spreading_that_is_cut_short_as_it_removes_its_spares_does_not_copy_again(
    tmp_path: Path, cut_in: str
) -> None:
    """QO8: a server cannot run on half of its folder."""

    def remove_half(folder: Path) -> None:
        (folder / "store").rmdir()
        raise InterruptedError

    def rename_one(folder: Path, name: Path) -> None:
        folder.replace(name)
        raise InterruptedError

    for index in range(3):
        (tmp_path / f"archive-{index}/store").mkdir(parents=True)
    arguments = Namespace(room="main", disk=tmp_path, interface="lo", heads="auto", hosts="alder,birch,cedar")
    cut = patch("shutil.rmtree", remove_half) if cut_in == "rmtree" else patch.object(Path, "rename", rename_one)
    copy, idle = AsyncMock(), lambda *_: asyncio.sleep(9)
    with patch.multiple(host._Host, _archive_server=idle, _copy_among=copy, _require_all=AsyncMock()):
        with cut, pytest.raises(InterruptedError):
            asyncio.run(host._Host(arguments)._spread_the_archive(""))
        copy.reset_mock()
        asyncio.run(host._Host(arguments)._spread_the_archive(""))
    assert not copy.called and [folder.name for folder in tmp_path.glob("archive-?*/")] == ["archive-0"]


@pytest.mark.slow
def test_a_deletion_that_is_given_again_destroys_nothing_more(servers: Servers, capsys: Printed) -> None:
    """The first moves the oldest frame, from which +SECONDS counts."""

    def frames() -> set[Frame]:
        return {it for it in asyncio.run(stored(servers.urls)) if isinstance(it, Frame)}

    asyncio.run(fill_with(servers, meeting("fir").requests))
    before = frames()
    assert archive_command("delete", servers, "--start", "+0", "--stop", "+3", "--yes") == 2 and frames() == before
    dates = capsys.readouterr().err.split()[-4:]
    assert archive_command("delete", servers, *dates, "--yes") == 0
    oldest = min(it.captured_at for it in before)
    assert {it for it in before if it.captured_at > oldest + 3.1} <= (after := frames()) < before
    archive_command("delete", servers, *dates, "--yes")
    assert frames() == after
