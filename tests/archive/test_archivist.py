"""The `micmesh archive` command, on a run's copy and on a real server."""

import asyncio
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import aclosing
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import nats
import numpy as np
import pytest
import soundfile
from meeteval.io import RTTM
from msgspec.structs import replace

from audit.system import export_archive
from micmesh.archive.copy import write_copy
from micmesh.archive.exchange import Request
from micmesh.archive.history import Page
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.meeting_file import MeetingFile
from micmesh.archive.scrub import Findings
from micmesh.archive.stores import Servers
from micmesh.commands.cli import main
from micmesh.events import Event, Frame
from tests.archive.servers import write_all
from tests.gateway.scripted_room import free_access, meeting, tone
from tests.proxy.earlier import Talker


def archive(*words: object) -> int:
    return main(["archive", *map(str, words)])


def meeting_file(folder: Path, talkers: dict[int, Talker]) -> Path:
    names = {stream: it.name for it in talkers.values() for stream in it.streams}
    numbers = {stream: str(number) for number, it in talkers.items() for stream in it.streams}
    closed = MeetingFile("aspen", "m", 0, time.time(), names, numbers, is_saving=False)
    (path := folder / "meeting.json").write_bytes(msgspec.json.encode(closed))
    return path


@pytest.fixture
def run(tmp_path: Path) -> Path:
    write_copy(tmp_path / "archive", "aspen", meeting().pages)
    return tmp_path


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    port, program = free_access().port, Path(sys.executable).with_name("nats-server")
    command = [program, "-js", "-a", "127.0.0.1", "-p", str(port), "-sd", tmp_path_factory.mktemp("nats")]
    with subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL) as process:
        yield f"nats://127.0.0.1:{port}"
        process.kill()


def store(url: str, room: str, requests: list[Request]) -> None:
    async def write() -> None:
        async with aclosing(RoomArchive([url], room)) as archive:
            await write_all(archive, requests)

    asyncio.run(write())


def changed(change: Callable[[Event], Event]) -> list[Page]:
    return [replace(page, records=tuple((at, change(it)) for at, it in page.records)) for page in meeting().pages]


def test_rooms_and_streams_are_listed(run: Path, capsys: pytest.CaptureFixture[str]) -> None:
    assert archive("list", run) == archive("list", run, "aspen") == 0
    room, first, second = (line.split("\t") for line in capsys.readouterr().out.splitlines())
    assert room[0] == "aspen" and room[1].startswith("2023-11-14T22:13:19")
    assert (first[0], first[2:], second[0], second[2]) == ("1", ["12.8 s", "ended"], "2", "6.4 s")


def test_an_export_has_the_backfill_of_a_second_stream_from_before_the_first(tmp_path: Path) -> None:
    def earlier(event: Event) -> Event:
        is_second = isinstance(event, Frame) and event.stream == "2"
        return replace(event, captured_at=event.captured_at - 4) if isinstance(event, Frame) and is_second else event

    write_copy(tmp_path / "archive", "aspen", changed(earlier))
    assert archive("export", tmp_path, "aspen", "--out", tmp_path / "out") == 0
    assert len((tmp_path / "out" / "provenance.jsonl").read_text().splitlines()) == 200 + 100


def test_an_export_is_aligned_and_says_where_each_frame_came_from(run: Path) -> None:
    names = meeting_file(run, {1: Talker(["1"], "1"), 2: Talker(["2"], "Ada Byron")})
    out = run / "out"
    assert archive("export", run, "aspen", "--start", "+1", "--stop", "+9", "--out", out, "--meeting", names) == 0
    one, two, mixdown = (soundfile.read(out / f"{name}.flac", dtype="int16")[0] for name in ("1", "2", "mixdown"))
    assert len(one) == len(two) == 8 * 16_000
    assert np.array_equal(mixdown, one + two)
    provenance = [json.loads(line) for line in (out / "provenance.jsonl").read_text().splitlines()]
    assert {tuple(frame["saved_on"]) for frame in provenance} == {(1, 2)}
    for stream, seq, audio, due_s in [("1", 20, one, 0.28), ("2", 0, two, 2.2)]:
        at = next(frame["first_sample"] for frame in provenance if (frame["stream"], frame["seq"]) == (stream, seq))
        assert at / 16_000 == pytest.approx(due_s, abs=0.02)
        assert audio[at : at + 1024].tobytes() == tone(stream, seq)
    turns = [
        (float(t.begin_time), float(t.duration)) for t in RTTM.load(out / "turns.rttm") if t.speaker_id == "Ada_Byron"
    ]
    assert turns == [pytest.approx((2.2, 3.07), abs=0.06), pytest.approx((6.3, 1.7), abs=0.06)]


def test_an_export_mutes_a_resting_stream_unless_it_is_ungated(run: Path) -> None:
    def resting(event: Event) -> Event:
        return replace(event, active=0.1) if isinstance(event, Frame) and event.stream == "2" else event

    write_copy(run / "archive", "aspen", changed(resting))
    assert archive("export", run, "aspen", "--out", run / "gated") == 0
    assert archive("export", run, "aspen", "--out", run / "exact", "--ungated") == 0
    assert [soundfile.read(run / out / "2.flac")[0].any() for out in ("gated", "exact")] == [False, True]
    assert np.array_equal(*(soundfile.read(run / out / "1.flac")[0] for out in ("gated", "exact")))


def test_an_export_joins_the_streams_of_one_talker_under_one_name(run: Path) -> None:
    (room := meeting()).link("2", "1")
    room.store()
    write_copy(run / "archive", "aspen", room.pages)
    names = meeting_file(run, {1: Talker(["1"], "Ada")})
    assert archive("export", run, "aspen", "--out", run / "out", "--meeting", names) == 0
    assert json.loads((run / "out/export.json").read_text())["speakers"] == {"1": "Ada", "2": "Ada"}
    assert np.array_equal(*(soundfile.read(run / f"out/{name}.flac")[0] for name in ("talker-Ada", "mixdown")))


@pytest.mark.parametrize("are_merged", [False, True])
def test_an_export_has_a_track_for_each_talker_whatever_they_are_called(run: Path, are_merged: bool) -> None:
    two = {1: Talker(["1"], "Audience"), 2: Talker(["2"], "Audience")}
    names = meeting_file(run, {1: Talker(["1", "2"], "Audience")} if are_merged else two)
    assert archive("export", run, "aspen", "--out", run / "out", "--meeting", names) == 0
    expected = {"Audience": "mixdown"} if are_merged else {"Audience": "1", "Audience+2": "2"}
    assert {it.stem for it in run.glob("out/talker-*")} == {f"talker-{name}" for name in expected}
    assert {turn.speaker_id for turn in RTTM.load(run / "out/turns.rttm")} == expected.keys()
    for name, same in expected.items():
        assert np.array_equal(*(soundfile.read(run / f"out/{it}.flac")[0] for it in (f"talker-{name}", same)))


def test_an_export_says_exactly_what_it_cut_to_follow_drift(run: Path) -> None:
    def hurried(event: Event) -> Event:
        return replace(event, captured_at=event.captured_at - 3e-4 * event.seq) if isinstance(event, Frame) else event

    write_copy(run / "archive", "aspen", changed(hurried))
    assert archive("export", run, "aspen", "--out", run / "out") == 0
    audio = soundfile.read(run / "out/1.flac", dtype="int16")[0]
    lines = [json.loads(line) for line in (run / "out/provenance.jsonl").read_text().splitlines()]
    frames = [frame for frame in lines if frame["stream"] == "1"]
    assert any(frame["trimmed"] for frame in frames[1:])
    for frame in frames:
        at, cut = frame["first_sample"], frame["trimmed"]
        assert audio[at + cut : at + 1024].tobytes() == (tone("1", frame["seq"]) or bytes(2048))[2 * cut :]


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
def test_ffmpeg_opens_an_export(run: Path) -> None:
    assert archive("export", run, "aspen", "--stop", "+2", "--out", run / "out") == 0
    command = ["ffmpeg", "-i", str(run / "out/mixdown.flac"), "-f", "s16le", "-"]
    decoded = subprocess.run(command, capture_output=True, check=True).stdout
    assert decoded == b"".join(tone("1", seq) for seq in range(32))[: 2 * 32_000]


def test_a_changed_frame_fails_verification_and_is_not_exported(run: Path, capsys: pytest.CaptureFixture[str]) -> None:
    assert archive("verify", run, "aspen") == 0
    frame = [event for event in meeting().history if isinstance(event, Frame)][12]
    write_copy(
        run / "archive", "aspen", changed(lambda it: replace(frame, audio=frame.audio[::-1]) if it == frame else it)
    )
    assert archive("verify", run, "aspen") == 1
    assert f"DAMAGED: 1:{frame.seq}" in capsys.readouterr().out
    assert archive("export", run, "aspen", "--out", run / "out", "--ungated") == 1
    assert f"DAMAGED, and silent in the export: 1:{frame.seq}-{frame.seq}" in capsys.readouterr().out
    audio = soundfile.read(run / "out/1.flac", dtype="int16")[0]
    assert frame.audio and not audio[1024 * frame.seq + 20 : 1024 * (frame.seq + 1) - 20].any()
    assert len((run / "out/provenance.jsonl").read_text().splitlines()) == 300 - 1


@pytest.mark.slow
def test_the_audit_goes_on_to_judge_an_archive_that_lacks_a_frame(run: Path) -> None:
    frame = [event for event in meeting().history if isinstance(event, Frame)][12]
    write_copy(
        run / "archive", "aspen", changed(lambda it: replace(frame, audio=frame.audio[::-1]) if it == frame else it)
    )
    export_archive(run, "aspen", run / "out")
    assert (run / "out/MISSING.txt").exists()


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        ("list RUN oak", "no room 'oak'; its rooms are aspen"),
        ("list RUN/nowhere", "give a run's folder"),
        ("list nats://127.0.0.1:1", "does not answer"),
        ("verify RUN aspen --start +60", "outside the archive"),
        ("verify RUN aspen --stop 1999-01-01", "outside the archive"),
        ("verify RUN aspen --start +5 --stop +2", "must come after"),
        ("verify RUN aspen --start teatime", "is not a time"),
        ("export RUN aspen --out RUN", "exists already"),
        ("delete RUN aspen --start +1 --stop +2", "only a copy"),
    ],
)
def test_bad_input_gets_one_clear_line(
    words: str, complaint: str, run: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    assert archive(*words.replace("RUN", str(run)).split()) == 2
    error = capsys.readouterr().err
    assert complaint in error and error.count("\n") == 1


@pytest.mark.slow
def test_a_deleted_span_is_gone_and_the_rest_still_reads(
    server: str, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    room = "east-1"
    store(server, room, meeting(room).requests)

    def exported(name: str, *span: str) -> bytes:
        assert archive("export", server, room, "--out", tmp_path / name, *span) == 0
        return bytes(soundfile.read(tmp_path / name / "mixdown.flac", dtype="int16")[0])

    before = exported("before")
    assert archive("delete", server, room, "--start", "+4", "--stop", "+6") == 0
    assert archive("delete", server, room, "--yes") == 2
    assert exported("asked") == before
    assert archive("delete", server, room, "--start", "+4", "--stop", "+6", "--yes") == 2
    assert archive("delete", server, room, *capsys.readouterr().err.split()[-4:], "--yes") == 0
    after, second = exported("after"), 32_000
    assert not any(after[4 * second : 6 * second]) and any(before[4 * second : 6 * second])
    assert after[: 7 * second // 2] == before[: 7 * second // 2]
    assert any(exported("later", "--start", "+5", "--stop", "+7"))
    assert archive("export", server, room, "--start", "+4.5", "--stop", "+5", "--out", tmp_path / "hole") == 2
    assert archive("verify", server, room) == 0
    assert "0 damaged, 2 holes" in capsys.readouterr().out
    assert archive("list", server, room) == 0 and capsys.readouterr().out.startswith("1\t")
    assert archive("delete", server, room, "--all", "--yes") == 0
    capsys.readouterr()
    assert archive("list", server, room) == 0 and not capsys.readouterr().out, "a stream with no sound left is listed"
    assert archive("list", server) == 0 and f"{room}\tno audio" in capsys.readouterr().out


@pytest.mark.parametrize(("later", "status"), [(b"next", 0), (b"newest", 1)])
def test_verifying_tells_a_segment_on_its_way_from_one_that_stays_away(
    later: bytes, status: int, server: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    passes = [Findings(servers=3, segments=9, lacking={("b", name)}) for name in (b"newest", later)]
    monkeypatch.setattr(Servers, "scrub", AsyncMock(side_effect=passes))
    monkeypatch.setattr("micmesh.commands.archive.checking._ON_ITS_WAY_S", 0)
    store(server, room := f"live-{status}", meeting(room).requests)
    assert archive("verify", server, room) == status


@pytest.mark.slow
def test_retention_drops_old_audio_and_a_gateway_can_append_afterwards(server: str) -> None:
    async def held() -> int:
        async with await nats.connect(server) as client:
            return (await client.jetstream(timeout=30).stream_info("micmesh-birch-segments")).state.messages

    store(server, "birch", meeting("birch", time.time() - 80).requests)
    assert archive("retain", server, "birch", "--days", 1.5 / 86_400) == 2
    time.sleep(2)  # its last summary is dated when it was stored
    assert archive("retain", server, "birch", "--days", 1.5 / 86_400, "--yes") == 0
    assert asyncio.run(held()) <= 1, "only the last summary, which is in a page with no sound"
    assert archive("verify", server, "birch") == 0
    assert archive("retain", server, "birch", "--days", "inf") == 0
    store(server, "birch", meeting("birch", time.time()).requests)
    assert archive("verify", server, "birch") == 0


def test_an_archive_of_the_older_format_is_refused_by_name(
    server: str, run: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    async def keep_a_log() -> None:
        async with await nats.connect(server) as client:
            await client.jetstream(timeout=30).add_stream(name="micmesh-oak-log", subjects=["micmesh-oak.log.*"])

    asyncio.run(keep_a_log())
    (run / "archive" / "oak.batches").touch()
    for source in (server, run):
        assert archive("verify", source, "oak") == 2
        assert "format 1 (the quorum log)" in capsys.readouterr().err
