"""A run's events again, with their audio, as a client of the live API received them."""

from collections import Counter
from collections.abc import Iterator

import msgspec

from micmesh.events import Event, Frame, from_message
from micmesh.lab.check.clear import CLEAR_LOG, clear_stream
from micmesh.lab.check.history import History, Stream
from micmesh.lab.check.run import Run

_READ_BYTES = 1 << 18


def replay(run: Run, room: str, history: History, *, clear: bool = False) -> Iterator[Event]:
    """Skips a line that is no event; reading the history has reported it."""
    streams = {stream.id: clear_stream(run, room, stream) if clear else stream for stream in history.streams}
    unread, read = {name: bytearray() for name in streams}, Counter[str]()
    for line in run.lines(CLEAR_LOG if clear else "events.jsonl", f'"{room}"'):
        try:
            event = from_message(line.decode())
        except ValueError:
            continue
        if event.room != room:
            continue
        if isinstance(event, Frame) and event.stream in streams:
            if len(pending := unread[event.stream]) < 2 * event.samples:
                pending += _next_bytes(streams[event.stream], read)
            audio, pending[: 2 * event.samples] = bytes(pending[: 2 * event.samples]), b""
            event = msgspec.structs.replace(event, audio=audio if audio.strip(b"\0") else b"")
        yield event


def _next_bytes(stream: Stream, read: Counter[str]) -> bytes:
    start = read[stream.id]
    read[stream.id] += _READ_BYTES // 2
    return stream.pcm(start, read[stream.id]).astype("<i2").tobytes()
