"""Times the export of an hour's meeting from a real server, and the packing that the proxy adds.

    python -m benchmarks.export FILE

FILE is from `python -m benchmarks.segments record`. Its streams are played again and again. It needs 5 GB in TMPDIR.
"""

import asyncio
import pickle
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import aclosing
from pathlib import Path

from msgspec.structs import replace

from benchmarks.aged_venue import _put
from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.segment import Segment, cut
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.summary import FRAME_S, Record, Summary
from micmesh.events import Frame, Saved, digest
from micmesh.proxy.meetings.exporting import _pack
from micmesh.proxy.programs import MICMESH
from tests.archive.servers import write_all
from tests.ports import reserved_port

_HOUR_S = 3600


def an_hour(recorded: list[Segment], start: float) -> Iterator[Segment]:
    laps = [it.contents() for it in recorded if it.label.frames]
    frames = [it for contents in laps for _, it in contents.records if isinstance(it, Frame)]
    began_at, counts = (
        min(it.captured_at for it in frames),
        {it.stream: it.seq + 1 for it in sorted(frames, key=lambda it: it.seq)},
    )
    lap_s, summary = max(it.captured_at for it in frames) + FRAME_S - began_at, Summary()
    for lap, contents in ((lap, it) for lap in range(round(_HOUR_S / lap_s)) for it in laps):
        records, by_s = list[Record](), start + lap * lap_s - began_at
        for at, it in (record for record in contents.records if isinstance(record[1], Frame)):
            seq = it.seq + lap * counts[it.stream]
            signed = digest(it.stream, seq, it.epoch, it.nodes, it.reference, it.degraded, it.pcm)
            frame = replace(it, seq=seq, digest=signed, captured_at=it.captured_at + by_s, emitted_at=at + by_s)
            records += (at + by_s, frame), (at + by_s, Saved(it.room, it.stream, seq, signed, (1, 2)))
        coded = [it._replace(seq=it.seq + lap * counts[it.stream]) for it in contents.coded]
        yield from cut(records, contents.summary and summary, records[-1][0], coded=coded)
        summary = summary.after(it for _, it in records)


async def fill(url: str, room: str, segments: list[Segment]) -> None:
    async with aclosing(RoomArchive([url], room, None)) as archive:
        await write_all(archive, [Request(1)])
        for first in range(0, len(segments), 100):
            await asyncio.gather(*(_put(archive.replicas[0], it) for it in segments[first : first + 100]))


def time_exports(url: str, room: str, out: Path) -> None:
    for options in 3 * [["--streams-only"], []]:
        began_s, spent_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        subprocess.run([*MICMESH, "archive", "export", url, room, "--out", out, *options], check=True)
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - spent_s
        print(
            *options, f"{time.monotonic() - began_s:.1f} s; {cpu_s:.1f} s of CPU: {_HOUR_S / cpu_s:.0f} times real time"
        )
        began_s, packed = time.monotonic(), _pack(out)
        size = f"{packed.stat().st_size / 1e9:.1f} GB, of which {packed.stat().st_blocks * 512e-9:.1f} on the disk"
        print(f"  as the proxy's ZIP file: {time.monotonic() - began_s:.1f} s more; {size}", flush=True)
        packed.unlink()
        shutil.rmtree(out)


if __name__ == "__main__":
    name, recording = pickle.loads(Path(sys.argv[1]).read_bytes())
    address = ServerAddress("127.0.0.1", reserved_port())
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen(server_command(address, Path(folder, "nats")), stderr=subprocess.DEVNULL) as server,
    ):
        try:
            asyncio.run(fill(address.url, name, list(an_hour(recording, time.time() - 2 * _HOUR_S))))
            time_exports(address.url, name, Path(folder, "out"))
        finally:
            server.terminate()
