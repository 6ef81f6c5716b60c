"""Cuts clips of a meeting, in a child of the proxy that waits for the next one.

A new child spends a second on its imports and on the room's orders, and whoever checks a transcript asks for line after
line. For each clip it asks the archive again what orders there are, and it keeps no sound.
"""

import asyncio
import os
import select
import sys
import wave
from asyncio.subprocess import PIPE, Process
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from io import BytesIO

import msgspec
import numpy as np
from msgspec import Struct

from micmesh.archive import spans
from micmesh.archive.room_track import TrackReader
from micmesh.archive.segment import TrackFrame
from micmesh.archive.stores import Servers
from micmesh.archive.summary import FRAME_S
from micmesh.archive.union import Sight
from micmesh.children import child
from micmesh.common import RATE_HZ, InputError, Samples, to_pcm16
from micmesh.events import Frame, plan_id_of
from micmesh.orphans import PARENT_PID, die_with_parent
from micmesh.proxy import programs

_NICENESS = 5
_WAITS_S = 600.0  # for the next clip
_LENGTH_BYTES = 4  # before each answer
_PEAK, _MOST_GAIN = 0.7, 100


class Clip(Struct):
    room: str
    meeting: str
    span: spans.Span
    streams: Sequence[str]
    sight: Sight = "served"


class _Answer(Struct):
    wav: bytes = b""
    problem: str | None = None


class ClipProcesses:
    """Clips that are asked for at once have a child each. Only one of those is kept."""

    def __init__(self, urls: Sequence[str], secrets: Mapping[str, str]) -> None:
        self._urls, self._secrets = urls, secrets
        self._idle: tuple[Process, AsyncExitStack] | None = None  # with what ends it

    async def ask(self, clip: Clip) -> bytes:
        """A WAV file. Raises InputError. If this is cancelled its child is killed, so no answer goes to another."""
        async with AsyncExitStack() as stack:
            answer = None
            if self._idle:
                (process, ending), self._idle = self._idle, None
                stack.push_async_exit(ending)
                answer = await _answer_of(process, clip)
            if answer is None:  # also if that one has stopped waiting
                await stack.aclose()
                process = await self._start(stack)
                answer = await _answer_of(process, clip)
            if answer is None:
                raise InputError("its process has hung or was killed")
            self._idle = self._idle or (process, stack.pop_all())
        if answer.problem is not None:
            raise InputError(answer.problem)
        return answer.wav

    async def aclose(self) -> None:
        if self._idle:
            (_, ending), self._idle = self._idle, None
            await ending.aclose()

    async def _start(self, stack: AsyncExitStack) -> Process:
        command = [sys.executable, "-m", __name__, *self._urls]
        try:
            return await stack.enter_async_context(child(command, self._secrets, _NICENESS, stdin=PIPE))
        except OSError as error:
            raise InputError(f"cannot start a process ({error})") from None


async def _answer_of(process: Process, clip: Clip) -> _Answer | None:
    """None if the process has ended."""
    assert process.stdin and process.stdout
    if process.returncode is None and not process.stdin.is_closing():
        async with programs.watched(process):
            with suppress(OSError, asyncio.IncompleteReadError):
                process.stdin.write(msgspec.json.encode(clip) + b"\n")
                length = int.from_bytes(await process.stdout.readexactly(_LENGTH_BYTES))
                return msgspec.msgpack.decode(await process.stdout.readexactly(length), type=_Answer)
    return None


async def cut(clip: Clip, frames: AsyncIterator[Frame]) -> bytes:
    silence = np.zeros(round((clip.span.stop - clip.span.start) * RATE_HZ), np.float32)
    sounds = defaultdict[int, Samples](silence.copy)  # by plan id: a successor replaces what it repeats
    origins: dict[str, int] = {}  # where each stream's seq 0 would lie, so that jitter in `captured_at` makes no clicks
    async for frame in frames:
        if frame.stream in clip.streams:
            due = round((frame.captured_at - clip.span.start) * RATE_HZ)
            at = origins.setdefault(frame.stream, due - frame.seq * frame.samples) + frame.seq * frame.samples
            piece = frame.waveform[max(-at, 0) : max(len(silence) - at, 0)]
            sounds[plan_id_of(frame.stream)][max(at, 0) :][: len(piece)] = piece
    sound = sum(sounds.values(), silence)
    with wave.open(file := BytesIO(), "wb") as wav:
        wav.setparams((1, 2, RATE_HZ, 0, "NONE", ""))
        wav.writeframes(to_pcm16(sound * np.float32(_PEAK / np.abs(sound).max(initial=_PEAK / _MOST_GAIN))).tobytes())
    return file.getvalue()


def _main(urls: Sequence[str]) -> None:
    die_with_parent(int(os.environ[PARENT_PID]))
    servers = Servers(urls, os.environ.get("MICMESH_ARCHIVE_TOKEN"))
    with asyncio.Runner() as runner:
        while select.select([sys.stdin], (), (), _WAITS_S)[0] and (line := sys.stdin.buffer.readline()):
            runner.run(_answer(servers, msgspec.json.decode(line, type=Clip)))


async def _as_frames(recorded: AsyncIterator[spans.Kept | TrackFrame]) -> AsyncIterator[Frame]:
    """A doubt may be of the room track too. Its frames are numbered by their time, since it may have holes."""
    reader, first_at = TrackReader(), None
    async for each in recorded:
        if isinstance(each, spans.Kept):
            yield each.frame
        elif frame := reader.read(each):
            first_at = first_at or frame.captured_at
            yield msgspec.structs.replace(frame, seq=round((frame.captured_at - first_at) / FRAME_S))


async def _answer(servers: Servers, clip: Clip) -> None:
    servers.meeting, servers.sight = clip.meeting, clip.sight
    try:
        recorded = spans.recorded_of(servers, clip.room, clip.span, missing := spans.Missing())
        answer = _Answer(await cut(clip, _as_frames(recorded)))
        if missing.is_short or any(it.stream in clip.streams for it in missing.because("damaged")):
            raise InputError("some of that sound is damaged, or on an archive server that did not answer")
    except InputError as error:
        answer = _Answer(problem=str(error))
    packed = msgspec.msgpack.encode(answer)
    sys.stdout.buffer.write(len(packed).to_bytes(_LENGTH_BYTES) + packed)
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):  # which the proxy's terminal sends here too
        _main(sys.argv[1:])
