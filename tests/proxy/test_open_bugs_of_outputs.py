"""Open bugs of what a proxy gives out: exports, captions and RTP. Each has a page in journal/bugs."""

import asyncio
import json
import socket
from pathlib import Path
from subprocess import PIPE
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request

from micmesh import vital
from micmesh.outputs.rtp import Packetiser, describe
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.meetings import exporting
from micmesh.proxy.transcripts.lines import Line
from tests.open_bugs import BugError, demand
from tests.outputs.test_real_clients import has_gstreamer
from tests.ports import reserved_port
from tests.proxy.test_erasing_remarks import BOB, REMARK, Hall


@pytest.mark.xfail(strict=True, raises=BugError, reason="LT2: an export keeps its place while it is sent")
def test_four_slow_downloads_leave_a_fifth_export_an_answer(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def download(is_answered: asyncio.Event) -> None:
        async def stall(*_: object) -> None:
            is_answered.set()
            await asyncio.Future()

        request = make_mocked_request("GET", "/export", writer=Mock(write=stall, write_headers=AsyncMock()))
        request[exporting.ATTEMPT] = AsyncMock()
        try:
            await exporter.send(request, Mock(title="Board", id="1"), MagicMock(look=AsyncMock()))
        finally:
            is_answered.set()

    async def story() -> None:
        downloads = list[asyncio.Task[None]]()
        for _ in range(4):
            downloads.append(asyncio.create_task(download(is_answered := asyncio.Event())))
            await is_answered.wait()
        downloads.append(asyncio.create_task(download(is_answered := asyncio.Event())))
        answered, _ = await asyncio.wait([asyncio.create_task(is_answered.wait())], timeout=1)
        assert not any(task.done() for task in downloads[:4])
        demand(answered)

    (packed := tmp_path / "export.zip").write_bytes(b"sound")
    monkeypatch.setattr(exporting, "_STUCK_S", 3600)
    monkeypatch.setattr(exporting, "_wishes", Mock())
    monkeypatch.setattr(exporting.Exporter, "_make", AsyncMock(return_value=packed))
    exporter = exporting.Exporter(tmp_path / "scratch", [], None, None)
    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="CN7: each start draws a new SSRC")
def test_a_restarted_rtp_sender_is_the_same_source() -> None:
    """GStreamer's `sdpdemux` exits when a second source appears."""
    sources = {Packetiser(1).packets(np.zeros((1, 16)))[0][8:12] for _ in range(4)}
    demand(len(sources) == 1)


_REORDERED = pytest.mark.xfail(strict=True, raises=BugError, reason="CN6: it takes them for a surround layout")


@pytest.mark.skipif(not has_gstreamer(), reason="GStreamer, with its good and bad plugins, is not installed")
@pytest.mark.parametrize("channels", [4, pytest.param(8, marks=_REORDERED)])
def test_the_manuals_gstreamer_receiver_keeps_the_order_of_the_channels(tmp_path: Path, channels: int) -> None:
    numbers, port = [*range(1, channels + 1)], reserved_port() & ~1
    (sdp := tmp_path / "aspen.sdp").write_text(describe("aspen", [*map(str, numbers)], "127.0.0.1", "127.0.0.1", port))

    async def send() -> None:
        packetiser, block = Packetiser(channels), np.tile(np.array(numbers)[:, None] / 10, 160)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while True:
                for packet in packetiser.packets(block):
                    sender.sendto(packet, ("127.0.0.1", port))
                await asyncio.sleep(0.01)

    async def story() -> bytes:
        pipeline = f"filesrc location={sdp} ! sdpdemux timeout=0 ! rtpL24depay ! fdsink sync=false"
        receiver = await asyncio.create_subprocess_exec("gst-launch-1.0", "-q", *pipeline.split(), stdout=PIPE)
        try:
            async with vital.alongside(send()):
                return await receiver.stdout.readexactly(4800 * 3 * channels)
        finally:
            receiver.kill()
            await receiver.communicate()

    last = asyncio.run(story())[-3 * channels :]
    order = [round(10 * int.from_bytes(last[at : at + 3]) / 2**23) for at in range(0, len(last), 3)]
    assert sorted(order) == numbers
    demand(order == numbers, order)


@pytest.mark.xfail(strict=True, raises=BugError, reason="PA2: only transcripts give a remark its talker")
def test_a_screen_shows_the_name_that_a_remark_was_given(tmp_path: Path) -> None:
    hall, board = Hall(tmp_path), CaptionBoard()

    async def story() -> None:
        meeting = await hall.begin()
        await hall.speak(hall.remark(BOB, 9))
        ended_at, remark = hall.room.now, hall.id_of(REMARK)
        board.add(Line(ended_at - 1, ended_at, remark, "Aye", final=True, talker=remark, sure=False, id="a-1"))
        board.tick(hall.view(meeting))
        assert await hall.change(meeting, REMARK, name="Bob") == 200
        board.tick(hall.view(meeting))

    hall.play(story)
    screen = json.loads(board.snapshot())
    ((speaker, _, _, *is_anybodys),) = screen["lines"]
    assert screen["names"][speaker] == "Bob"
    demand(not is_anybodys)  # a page calls such a line Someone's
