"""Each output, into a real client: ffmpeg, Chromium and GStreamer."""

import asyncio
import io
import shutil
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import aiohttp
import numpy as np
import pytest
import soundfile
import soxr

from micmesh.client import Client
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import to_audio
from micmesh.proxy import output_api
from micmesh.proxy.access import tokens
from tests.gateway import scripted_room
from tests.gateway.scripted_room import ScriptedRoom, free_access, venue
from tests.proxy.chromium import (
    browser,
    needs_chromium,
    until,
)

SECRET = "sesame"
PITCHES_HZ = {"701": 440, "702": 1000}

WHEP = """(async () => {
  const peer = new RTCPeerConnection(), headers = { Authorization: "Bearer TOKEN" };
  const { receiver } = peer.addTransceiver("audio", { direction: "recvonly" });
  await peer.setLocalDescription();
  const answer = await fetch("/v1/rooms/aspen/outputs/talker-2/whep", {
    method: "POST", body: peer.localDescription.sdp, headers: { ...headers, "Content-Type": "application/sdp" } });
  await peer.setRemoteDescription({ type: "answer", sdp: await answer.text() });
  const srcObject = new MediaStream([receiver.track]), context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 8192 }), levels = new Float32Array(4096);
  Object.assign(new Audio(), { srcObject, autoplay: true });
  context.createMediaStreamSource(srcObject).connect(analyser);
  window.pitch = () => {
    analyser.getFloatFrequencyData(levels);
    return Math.max(...levels) > -45 && (levels.indexOf(Math.max(...levels)) * context.sampleRate) / 8192;
  };
  window.hangUp = () => fetch(answer.headers.get("Location"), { method: "DELETE", headers }).then((it) => it.status);
  return answer.status;
})()"""


def has_gstreamer() -> bool:
    inspect = shutil.which("gst-inspect-1.0")
    return bool(inspect and subprocess.run([inspect, "--exists", "sdpdemux"]).returncode == 0)


@asynccontextmanager
async def talking(monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[tuple[ScriptedRoom, str, str]]:
    """Two talkers who each hold a note, the second 20 dB quieter. Gives the room, its address and an audio token."""

    def tone(stream: str, seq: int) -> bytes:
        at_s = np.arange(1024 * seq, 1024 * (seq + 1)) / 16_000
        return to_audio((0.05 if stream == "701" else 0.005) * np.sin(2 * np.pi * PITCHES_HZ[stream] * at_s))

    async def talk() -> None:
        for stream in PITCHES_HZ:
            room.begin(stream)
        while True:
            await asyncio.sleep(room.now + SLOT_S - time.time())
            due = room.now + SLOT_S
            room.advance()
            room.now = due

    monkeypatch.setattr(scripted_room, "tone", tone)
    async with venue(room := ScriptedRoom(now=time.time()), SECRET) as access:
        task = asyncio.create_task(talk())
        try:
            yield room, access.url, tokens.issue(SECRET, "the desk", "audio", "aspen", 600)
        finally:
            task.cancel()


def levels_db(samples: np.ndarray) -> list[float]:
    """Of each talker's note, in the loudest tenth of a second, so that a busy machine's dropouts do not count."""
    spectra = np.abs(np.fft.rfft(samples[: len(samples) // 4800 * 4800].reshape(-1, 4800) * np.hanning(4800)))
    return [20 * np.log10(spectra[:, pitch_hz // 10].max() * 2**0.5 / 2400 + 1e-9) for pitch_hz in PITCHES_HZ.values()]


def carries(samples: np.ndarray) -> list[bool]:
    assert all(abs(level_db + 23) < 2 or level_db < -45 for level_db in levels_db(samples)), levels_db(samples)
    return [level_db > -45 for level_db in levels_db(samples)]


async def until_nobody_listens(room: ScriptedRoom) -> None:
    while room.monitor.clients:
        await asyncio.sleep(0.02)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
def test_ffmpeg_opens_the_mix_a_talker_and_a_channel_as_ogg_opus(monkeypatch: pytest.MonkeyPatch) -> None:
    async def record(url: str) -> np.ndarray:
        words = ["-loglevel", "error", "-i", url, "-t", "1.5", "-f", "f32le", "-"]
        ffmpeg = await asyncio.create_subprocess_exec("ffmpeg", *words, stdout=subprocess.PIPE)
        return np.frombuffer((await ffmpeg.communicate())[0], np.float32)

    async def story() -> None:
        async with talking(monkeypatch) as (room, url, token):
            owner, path = Client(url, SECRET), ("rooms", "aspen", "meetings", "current", "talkers", "2")
            while len((await owner.request("GET", "rooms", "aspen", "outputs"))["streams"]) < 2:
                await asyncio.sleep(0.02)
            await owner.request("PATCH", *path, body={"channel": 5})
            sources = "mix", "talker-1", "channel-5", "channel-2", "talker-1-clear"
            heard = await asyncio.gather(
                *(record(f"{url}/v1/rooms/aspen/outputs/{it}.ogg?token={token}") for it in sources)
            )
            assert list(map(carries, heard)) == [
                [True, True],
                [True, False],
                [False, True],
                [False, False],
                [True, False],
            ]
            await until_nobody_listens(room)

    asyncio.run(story())


@pytest.mark.slow
def test_a_clear_source_asks_for_the_clear_signal_only_while_it_is_heard(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with talking(monkeypatch) as (room, url, token):
            outputs = f"{url}/v1/rooms/aspen/outputs"
            async with aiohttp.request("GET", f"{outputs}/mix.ogg?token={token}") as plain:
                await plain.content.readany()
                assert not room.clear.watchers
                for _ in range(2):
                    async with aiohttp.request("GET", f"{outputs}/mix-clear.ogg?token={token}") as clear:
                        ogg = await clear.content.readexactly(12_000)
                        assert len(room.clear.watchers) == 1
                    samples, rate_hz = soundfile.read(io.BytesIO(ogg[: ogg.rindex(b"OggS")]))
                    assert carries(soxr.resample(samples, rate_hz, 48_000)) == [True, True]
                    while room.clear.watchers:
                        await asyncio.sleep(0.02)

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
def test_chromium_plays_a_talker_over_whep(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with talking(monkeypatch) as (room, url, token), browser() as page:
            await page.goto(f"{url}/captions")
            await until(page, "location.pathname === '/captions'")
            assert await page.evaluate(WHEP.replace("TOKEN", token)) == 201
            await until(page, "Math.abs(pitch() - 1000) < 10")
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/sdp"}
            async with aiohttp.request(
                "POST", f"{url}/v1/rooms/aspen/outputs/mix/whep", data="v=", headers=headers
            ) as it:
                assert it.status == 400 and "cannot answer" in await it.text()
            assert await page.evaluate("hangUp()") == 200
            await until_nobody_listens(room)

    asyncio.run(story())


@pytest.mark.skipif(not has_gstreamer(), reason="GStreamer, with its good and bad plugins, is not installed")
def test_gstreamer_opens_the_sdp_file_of_eight_channels(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    async def story() -> bytes:
        async with talking(monkeypatch) as (_, url, token):
            words = ["rtp", "aspen", "--to", f"127.0.0.1:{free_access().port & ~1}", "--sdp", str(sdp), "--url", url]
            sender = await asyncio.create_subprocess_exec(sys.executable, "-m", "micmesh", *words, "--token", token)
            while not (sdp.exists() and sdp.read_text()):
                assert sender.returncode is None
                await asyncio.sleep(0.02)
            pipeline = f"filesrc location={sdp} ! sdpdemux timeout=0 ! rtpL24depay ! fdsink sync=false"
            receiver = await asyncio.create_subprocess_exec(
                "gst-launch-1.0", "-q", *pipeline.split(), stdout=subprocess.PIPE
            )
            try:
                assert receiver.stdout
                return await receiver.stdout.readexactly(72_000 * 8 * 3)
            finally:
                for process in (sender, receiver):
                    process.kill()
                    await process.communicate()

    sdp = tmp_path / "aspen.sdp"
    words = np.pad(np.frombuffer(asyncio.run(story()), np.uint8).reshape(-1, 3), ((0, 0), (0, 1))).view(">i4")
    channels = words.reshape(-1, 8).T / 2**31
    assert list(map(carries, channels)) == [[True, False], [False, True], *[[False, False]] * 6]
    assert "L24/48000/8" in sdp.read_text()


def test_one_token_cannot_take_all_of_a_rooms_outputs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(output_api, "_MOST_A_TOKEN", 2)

    async def story() -> list[int]:
        async with talking(monkeypatch) as (_, url, token), aiohttp.ClientSession(url) as players:
            offered = token, token, token, tokens.issue(SECRET, "another", "audio", "aspen", 600)
            held = [await players.get("/v1/rooms/aspen/outputs/mix.ogg", params={"token": it}) for it in offered]
            return [it.status for it in held]

    assert asyncio.run(story()) == [200, 200, 429, 200]
