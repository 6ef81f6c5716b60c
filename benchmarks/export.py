"""Times `verify` and the exports of an hour's meeting, which is in three real servers' NATS.

    python -m benchmarks.export FILE

FILE is from `python -m benchmarks.segments record`. Its streams are played again and again. It needs 3 GB in TMPDIR.
A stand-in recogniser makes the transcript, during the first export through the proxy.
"""

import math
import pickle
import resource
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import psutil
from msgspec.structs import replace

from benchmarks.aged_venue import ROOMS, SECRET, Venue, _take
from benchmarks.archive_year import ENVIRONMENT, MICMESH, timed
from micmesh.archive.segment import Contents, Segment, cut
from micmesh.archive.summary import FRAME_S, Record, Summary
from micmesh.events import Frame, Saved, digest, plan_id_of
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.view import SAVED
from tests.archive.tiered import TieredServers, eventually
from tests.ports import reserved_port

_HOUR_S = 3600


def an_hour(laps: list[Contents], start: float) -> Iterator[Segment]:
    frames = [it for contents in laps for _, it in contents.records if isinstance(it, Frame)]
    began_at, counts = (
        min(it.captured_at for it in frames),
        {it.stream: it.seq + 1 for it in sorted(frames, key=lambda it: it.seq)},
    )
    lap_s, summary = max(it.captured_at for it in frames) + FRAME_S - began_at, Summary()
    ids = {it: f"{plan_id_of(it)}-{_take(start)}" for it in counts}
    for lap, contents in ((lap, it) for lap in range(math.ceil(_HOUR_S / lap_s)) for it in laps):
        records, by_s = list[Record](), start + lap * lap_s - began_at
        for at, it in (record for record in contents.records if isinstance(record[1], Frame)):
            seq = it.seq + lap * counts[it.stream]
            signed = digest(ids[it.stream], seq, it.epoch, it.nodes, it.reference, it.degraded, it.pcm)
            frame = replace(
                it,
                stream=ids[it.stream],
                seq=seq,
                digest=signed,
                captured_at=it.captured_at + by_s,
                emitted_at=at + by_s,
            )
            records += (at + by_s, frame), (at + by_s, Saved(it.room, frame.stream, seq, signed, (1, 2)))
        if frame.captured_at > start + _HOUR_S - 1:
            return
        coded = [it._replace(stream=ids[it.stream], seq=it.seq + lap * counts[it.stream]) for it in contents.coded]
        yield from cut(records, contents.summary and summary, records[-1][0], coded=coded)
        summary = summary.after(it for _, it in records)


class Hall(Venue):
    rooms = ROOMS[:1]

    def _hour(self, start: float) -> list[Segment]:
        return list(an_hour(self._recorded, start))


def note_as_saved(folder: Path) -> None:
    """As a gateway would have it. Otherwise no export keeps the transcript that it has made."""
    for meeting in (room := Rooms(folder / "proxy", [], SECRET)[ROOMS[0]]):
        room.notes.keep(meeting.id, SAVED + meeting.label)
    room.file.save_now()


@contextmanager
def filled(folder: Path, recording: Path) -> Iterator[str]:
    """Gives the servers' URLs."""
    (servers := TieredServers(folder)).options[:] = "--rooms", ROOMS[0], "--store", folder / "store"
    Hall(folder, pickle.loads(recording.read_bytes())[1]).make(servers, 0, 0, 1)
    (folder / "store").mkdir()
    note_as_saved(folder)
    with servers:
        yield ",".join(servers.urls)


def command(action: str, urls: str, *options: str) -> str:
    spent_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    words = *MICMESH, "archive", action, urls, ROOMS[0], *options
    subprocess.run(words, env=ENVIRONMENT, stdout=subprocess.DEVNULL, check=True)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - spent_s
    return f"({cpu_s:.1f} s of CPU: {_HOUR_S / cpu_s:.0f} times real time)"


def through_a_proxy(folder: Path, urls: str, times: int) -> None:
    (meeting,) = Rooms(folder / "proxy", [], SECRET)[ROOMS[0]]

    def download() -> str:
        url, size = f"http://127.0.0.1:{port}/v1/rooms/{ROOMS[0]}/meetings/{meeting.id}/export", 0
        with build_opener(ProxyHandler({})).open(Request(url, headers={"Authorization": f"Bearer {SECRET}"})) as answer:
            buffer = bytearray(2**20)
            while count := answer.readinto(buffer):
                size += count
        return f"({size / 1e9:.2f} GB)"

    words = [f"{ROOMS[0]}=http://127.0.0.1:{reserved_port()}", "--state", f"{folder}/proxy", "--archive", urls]
    words += ["--port", str(port := reserved_port()), "--attendee-port", str(reserved_port())]
    words += ["--recogniser", "tests.proxy.recognisers:Stopwatch"]
    with psutil.Popen([*MICMESH, "door", *words], env=ENVIRONMENT, stderr=subprocess.DEVNULL) as proxy:
        try:
            assert eventually(lambda: any(it.laddr[1:] == (port,) for it in proxy.net_connections()))
            for _ in range(times):
                timed("through a proxy", download)
        finally:
            proxy.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, filled(Path(scratch), Path(sys.argv[1])) as source:
        for _ in range(3):
            timed("verify", partial(command, "verify", source))
            for more in ["--streams-only"], []:
                timed(" ".join(["export", *more]), partial(command, "export", source, "--out", f"{scratch}/out", *more))
                shutil.rmtree(f"{scratch}/out")
        through_a_proxy(Path(scratch), source, 4)
