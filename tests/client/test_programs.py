"""The programs that are built on the live API: the recorder, plain PCM into ffmpeg, and the documents' examples."""

import asyncio
import json
import shutil
import sys
from asyncio.subprocess import PIPE
from collections.abc import AsyncGenerator
from contextlib import nullcontext
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import pytest
import soundfile
import uvloop

from micmesh.client.failover import DEFAULT_URL
from micmesh.commands.listen import _frames
from micmesh.common import InputError
from micmesh.events import Event, Frame, Gap, Saved, from_message, labels, to_message
from micmesh.lab.runs.recorder import record
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Heartbeat
from micmesh.protocol.plan import Group, Plan
from tests.documents import python_examples
from tests.gateway.scripted_room import ScriptedRoom, tone, until_connected, venue


def whole(stream: str, frames: int) -> bytes:
    return b"".join(tone(stream, seq) or bytes(2048) for seq in range(frames))


def talking_room() -> ScriptedRoom:
    room = ScriptedRoom()
    room.begin("1")
    room.begin("2")
    room.advance()
    room.monitor.receive(Heard(0, Heartbeat(Plan(2, 0, 0, (Group(1, 0, (1,), 1), Group(2, 0, (2,), 2))), 2), room.now))
    return room


async def finish(room: ScriptedRoom) -> None:
    await until_connected(room)
    room.advance(69)
    room.close()


def test_a_frame_survives_the_wire_and_a_changed_one_is_noticed() -> None:
    frame = next(event for event in talking_room().history if isinstance(event, Frame))
    message = to_message(frame)
    assert isinstance(message, bytes) and from_message(message) == frame and frame.is_intact()
    for changed in (message[:-1] + b"\x55", message.replace(b'"degraded":false', b'"degraded":true')):
        assert isinstance(other := from_message(changed), Frame) and not other.is_intact()
    with pytest.raises(ValueError, match="1024 samples"):
        from_message(message[:-2])


def test_the_recorder_leaves_every_event_and_each_stream_end_to_end(tmp_path: Path) -> None:
    async def story() -> None:
        async with venue(room, "sesame") as access:
            recording = record(access.url, ["aspen"], tmp_path, token="sesame", deadline_at=2, unix_s=lambda: 1.5)
            await asyncio.gather(recording, finish(room))

    room = talking_room()
    uvloop.run(story())
    lines = [json.loads(line) for line in (tmp_path / "events.jsonl").read_text().splitlines()]
    sent = [json.loads(labels(event)) | {"received_at": 1.5} for _, event in room.recent.since(0)]
    lines = [line | {"late": False} if line["type"] == "frame" else line for line in lines]
    assert lines == sent and "audio" not in lines[-1]
    assert bytes(soundfile.read(tmp_path / "streams/aspen/2.flac", dtype="int16")[0]) == whole("2", 70)


def test_one_stream_comes_as_plain_pcm_over_a_websocket() -> None:
    async def story() -> None:
        room = talking_room()
        async with venue(room) as access, aiohttp.ClientSession(access.url) as session:
            for stream in ("9", "537395207-hk2x0a1bc2-1"):
                refusal = await session.get(f"/v1/rooms/aspen/streams/{stream}/pcm")
                assert "the live ones are 1, 2" in await refusal.text()
            socket = await session.ws_connect("/v1/rooms/aspen/streams/2/pcm")
            await finish(room)
            assert b"".join([message.data async for message in socket]) == whole("2", 70)[2048:]
            assert socket.close_code == 1000

    uvloop.run(story())


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
def test_listen_pipes_into_ffmpeg(tmp_path: Path) -> None:
    async def story() -> None:
        room = talking_room()
        async with venue(room) as access:
            listen = f"{sys.executable} -m micmesh listen --url {access.url} aspen"
            refused = await asyncio.create_subprocess_shell(f"{listen} 9", stderr=PIPE)
            assert b"the live ones are 1, 2" in (await refused.communicate())[1]
            ffmpeg = f"ffmpeg -loglevel error -f s16le -ar 16000 -i - {tmp_path}/talker.wav"
            pipeline = await asyncio.create_subprocess_shell(f"{listen} 2 | {ffmpeg}")
            await finish(room)
            assert await pipeline.wait() == 0

    asyncio.run(story())
    assert bytes(soundfile.read(tmp_path / "talker.wav", dtype="int16")[0]) == whole("2", 70)


@pytest.mark.slow
def test_listen_gives_the_frames_that_its_gate_still_holds_when_the_stream_ends() -> None:
    async def story() -> bytes:
        room = talking_room()
        async with venue(room) as access:
            words = ["-m", "micmesh", "listen", "--url", access.url, "aspen", "2"]
            listener = await asyncio.create_subprocess_exec(sys.executable, *words, stdout=PIPE)
            (heard, _), _ = await asyncio.gather(listener.communicate(), finish(room))
            return heard

    assert asyncio.run(story()) == whole("2", 70)


@pytest.mark.slow
@pytest.mark.parametrize("is_cut_short", [False, True])
def test_listen_stops_and_says_so_if_the_last_sound_after_a_takeover_is_older_than_its_token_allows(
    is_cut_short: bool,
) -> None:
    """The next meeting has opened during the outage. Sound from before a young token's issue is no fault."""
    room = ScriptedRoom()
    room.begin("1")
    room.advance(20)
    room.restart(repeated=0)
    room.advance(20)
    room.end("1")
    withheld = "1-2" if is_cut_short else "1"

    async def events(*_: object, **__: object) -> AsyncGenerator[Event, None]:
        for event in room.history:
            if not (isinstance(event, Frame | Saved) and event.stream == withheld):
                yield event
            elif isinstance(event, Frame):
                yield Gap("aspen", withheld, event.seq, event.seq, "expired", withheld=True)
        await asyncio.Event().wait()

    async def story() -> None:
        async for frame in _frames(Mock(events=events), "aspen", "1", gated=False, clear=False):
            heard.append(frame)

    heard = list[Frame]()
    with pytest.raises(InputError, match="left out") if is_cut_short else nullcontext():
        asyncio.run(asyncio.wait_for(story(), 60))
    assert len(heard) == 20


@pytest.mark.slow
@pytest.mark.parametrize("code", python_examples("venue"), ids=count())
def test_the_documents_examples_run(code: str) -> None:
    async def story() -> None:
        room = talking_room()
        async with venue(room) as access:
            here = code.replace(DEFAULT_URL.removeprefix("http://"), access.url.removeprefix("http://"))
            example = await asyncio.create_subprocess_exec(sys.executable, "-c", here, stdout=PIPE)
            finishing = asyncio.create_task(finish(room))
            printed, _ = await example.communicate()
            finishing.cancel()
        assert example.returncode == 0
        assert len(printed.splitlines()) == 2 * 70

    asyncio.run(story())
