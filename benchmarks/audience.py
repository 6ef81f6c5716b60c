"""Whether an audience changes a room's figures: real runs of `lively`, alternately attended and bare.

    python -m benchmarks.audience --speech SPEECH --out audience [--pairs 2] [--readers 500]

Attached are the technician's page (its three connections), the readers of captions, three Ogg/Opus listeners, one
WebRTC listener and eight channels of RTP. Each run prints one line of JSON.
"""

import argparse
import asyncio
import contextlib
import json
import socket
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import aioice.ice
import numpy as np
import psutil
from aiortc import RTCConfiguration, RTCPeerConnection, RTCSessionDescription

_PORT, _RTP_PORT = 8790, 5004
_URL, _ROOM = f"http://127.0.0.1:{_PORT}", "/v1/rooms/birch"
_SCENARIO = "scenarios/lively.toml"
_MICMESH = [sys.executable, "-m", "micmesh"]
_FIGURES = ("gain_db", "delay_p50_ms", "delay_p99_ms", "late_share", "degraded_share", "saved_share", "broken")
_OVERHEAD_BYTES = 4 + 22 + 2 * 66  # of a message: WebSocket, TLS, and its TCP segment and acknowledgement on Ethernet


class _Audience:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self.counts = Counter[str]()
        self.reader_bytes, self.reader_lines = Counter[int](), Counter[int]()
        self.cores: dict[str, float] = {}
        self._session = session

    async def read_captions(self, reader: int) -> None:
        await asyncio.sleep(reader / 100)
        async for message in await self._session.ws_connect(f"{_ROOM}/captions"):
            self.reader_bytes[reader] += len(message.data.encode()) + _OVERHEAD_BYTES
            self.reader_lines[reader] += sum(bool(line[2]) for line in json.loads(message.data).get("lines", ()))

    async def follow_live(self) -> None:
        async for _ in await self._session.ws_connect(f"{_ROOM}/live"):
            self.counts["page_events"] += 1

    async def poll(self) -> None:
        while True:
            await (await self._session.get("/v1/rooms")).read()
            await asyncio.sleep(1)

    async def listen_to_ogg(self, source: str) -> None:
        async for pages in (await self._session.get(f"{_ROOM}/outputs/{source}.ogg")).content.iter_any():
            self.counts["ogg_bytes"] += len(pages)

    async def listen_to_webrtc(self) -> None:
        aioice.ice.get_host_addresses = lambda use_ipv4, use_ipv6: ["127.0.0.1"]
        peer = RTCPeerConnection(RTCConfiguration(iceServers=[]))
        transceiver = peer.addTransceiver("audio", "recvonly")
        await peer.setLocalDescription()
        sdp = {"Content-Type": "application/sdp"}
        answer = await self._session.post(f"{_ROOM}/outputs/mix/whep", data=peer.localDescription.sdp, headers=sdp)
        await peer.setRemoteDescription(RTCSessionDescription(await answer.text(), "answer"))
        try:
            while await transceiver.receiver.track.recv():
                self.counts["webrtc_frames"] += 1
        finally:
            await peer.close()

    async def listen_to_rtp(self, folder: Path) -> None:
        words = ["rtp", "birch", "--url", _URL, "--to", f"127.0.0.1:{_RTP_PORT}", "--sdp", str(folder / "birch.sdp")]
        with socket.socket(type=socket.SOCK_DGRAM) as desk, subprocess.Popen([*_MICMESH, *words]) as sender:
            desk.bind(("127.0.0.1", _RTP_PORT))
            desk.setblocking(False)
            try:
                while await asyncio.get_running_loop().sock_recv(desk, 2000):
                    self.counts["rtp_packets"] += 1
            finally:
                sender.kill()

    async def measure_cores(self) -> None:
        """Of the proxy and of each kind of child, over 30 s."""
        await asyncio.sleep(20)
        found = {name: it for it in psutil.Process().children(recursive=True) if (name := _part_of(it))}
        found["proxy"] = found["captions"].parent() or found["captions"]
        for process in found.values():
            process.cpu_percent()
        await asyncio.sleep(30)
        self.cores = {name: round(process.cpu_percent() / 100, 3) for name, process in found.items()}


def _part_of(process: psutil.Process) -> str | None:
    with contextlib.suppress(psutil.Error):
        return next((word for word in process.cmdline()[3:4] if word in ("captions", "outputs", "rtp")), None)
    return None


async def _attend(readers: int, folder: Path) -> dict[str, object]:
    connector, endless = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(_URL, connector=connector, timeout=endless) as session:
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                if (await session.get("/health")).ok:
                    break
            await asyncio.sleep(0.2)
        audience, began_s = _Audience(session), time.monotonic()
        await asyncio.sleep(3)  # so that the crowd arrives while people speak
        work = [audience.follow_live(), audience.poll(), audience.listen_to_webrtc(), audience.listen_to_rtp(folder)]
        work += [*map(audience.listen_to_ogg, ("mix", "talker-1", "channel-2")), audience.measure_cores()]
        tasks = [asyncio.create_task(each) for each in (*work, *map(audience.read_captions, range(readers)))]
        await tasks[0]
        seconds = time.monotonic() - began_s - 3
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    lines = [audience.reader_lines[reader] for reader in range(readers)]
    return {
        "seconds": round(seconds),
        "reader_kbps": round(8e-3 * max(audience.reader_bytes.values()) / seconds, 2),
        "lines_least_most": [min(lines), max(lines)],
        "cores": audience.cores,
        **audience.counts,
    }


def _judge(folder: Path) -> dict[str, object]:
    subprocess.run([*_MICMESH, "check", folder], stdout=subprocess.DEVNULL)
    report = json.loads((folder / "report.json").read_text())
    events = map(json.loads, (folder / "events.jsonl").read_text().splitlines())
    transit_ms = [1000 * (it["received_at"] - it["emitted_at"]) for it in events if it["type"] == "frame"]
    return {key: report[key] for key in _FIGURES} | {
        "transit_ms": np.percentile(transit_ms, [50, 99]).round(1).tolist()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speech", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--pairs", type=int, default=2)
    parser.add_argument("--readers", type=int, default=500)
    arguments = parser.parse_args()
    for number in range(2 * arguments.pairs):
        folder, is_attached = arguments.out / str(number), number % 2 == 0
        words = ["run", _SCENARIO, "--speech", arguments.speech, "--out", str(folder), "--port", str(_PORT)]
        with subprocess.Popen([*_MICMESH, *words], stdout=subprocess.DEVNULL):
            seen = asyncio.run(_attend(arguments.readers, folder)) if is_attached else {}
        print(json.dumps({"attached": is_attached, **_judge(folder), **seen}), flush=True)


if __name__ == "__main__":
    main()
