"""What a room takes in the archive, by each way to store its sound, and how fast it is exported and verified.

    python -m benchmarks.segments record FILE scenarios/lively.toml --speech DIR
    python -m benchmarks.segments measure FILE

The segments are read from memory, so the speeds are those of one core with no server.
"""

import argparse
import asyncio
import io
import pickle
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from random import Random
from unittest.mock import patch

import msgspec
import numpy as np
import soundfile
from msgspec.structs import replace

from micmesh.archive import spans
from micmesh.archive.export import export
from micmesh.archive.segment import Contents, Segment
from micmesh.commands import cli
from micmesh.events import RATE_HZ, Frame, Talkers
from micmesh.lab.emulation.memory_archive import MemoryArchive, MemoryServers


def record(file: Path, words: list[str]) -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        patch.object(MemoryArchive, "read_back", autospec=True, side_effect=MemoryArchive.read_back) as read_back,
    ):
        cli.main(["run", *words, "--virtual", "--clear", "--out", f"{folder}/run"])
    archive, room = read_back.call_args.args
    file.write_bytes(pickle.dumps((room, archive.servers[0].segments(room))))


def stored_bytes(contents: Contents) -> int:
    segment = Segment.of(contents, [0.0])
    return len(segment.body) + len(msgspec.msgpack.encode(segment.label))


def flac_bytes(contents: Contents) -> int:
    """One FLAC file for each stream's audible frames."""
    streams, total = defaultdict[str, bytes](bytes), 0
    for frame in (it for _, it in contents.records if isinstance(it, Frame) and it.audio):
        streams[frame.stream] += frame.audio
    for audio in streams.values():
        soundfile.write(file := io.BytesIO(), np.frombuffer(audio, "<i2"), RATE_HZ, format="FLAC")
        total += len(file.getvalue())
    return total + stored_bytes(replace(contents.with_audio(lambda _: b""), coded=()))


def print_sizes(segments: list[Segment], seconds: float) -> None:
    sizes = defaultdict[str, int](int)
    for contents in (it.contents() for it in segments):
        plain = tuple(it._replace(clear=None) for it in contents.coded if it.audio)
        sizes["deflated PCM"] += stored_bytes(replace(contents, coded=()))
        sizes["FLAC"] += flac_bytes(contents)
        sizes["as coded"] += stored_bytes(replace(contents, coded=plain))
        sizes["as coded, with the clear signal"] += stored_bytes(contents)
        sizes["no sound"] += stored_bytes(replace(contents.with_audio(lambda _: b""), coded=()))
    for name, size in sizes.items():
        print(f"{name}: {size / seconds / 1000:.1f} kB/s")


async def print_speeds(room: str, segments: list[Segment], span: spans.Span) -> None:
    archive = MemoryArchive(Random(0), lambda: span.stop)
    for server in archive.servers:
        for segment in segments:
            server.rooms[room].add(segment)
    store = MemoryServers(archive)
    with tempfile.TemporaryDirectory() as folder:
        frames = spans.kept_of(store, room, span, spans.Missing())
        exporting = export(room, span, frames, Path(folder, "out"), {}, Talkers())
        for name, work in {"verify": spans.verify(store, room, span), "export": exporting}.items():
            began_s = time.process_time()
            await work
            print(f"{name}: {(span.stop - span.start) / (time.process_time() - began_s):.0f} times real time")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["record", "measure"])
    parser.add_argument("file", type=Path)
    arguments, rest = parser.parse_known_args()
    if arguments.action == "record":
        record(arguments.file, rest)
    else:
        name, recorded = pickle.loads(arguments.file.read_bytes())
        whole = spans.Span(min(it.label.earliest for it in recorded), max(it.label.latest for it in recorded))
        print_sizes(recorded, whole.stop - whole.start)
        asyncio.run(print_speeds(name, recorded, whole))
