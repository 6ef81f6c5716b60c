"""Gives the folder of `micmesh host` a past: many meetings that are only listed, and a few with sound and words."""

import asyncio
import json
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import aclosing
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.aged_venue import _put
from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.segment import Segment, cut
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.summary import FRAME_S, Record, Summary
from micmesh.archive.tiers.texts import Source, Text
from micmesh.client.lines import Word
from micmesh.devices.keys import read_identity
from micmesh.events import End, Frame, Saved, digest, plan_id_of
from micmesh.orders.facts import Ceiling, Extent, Floor, Placement, Voice
from micmesh.orders.takes import label_of
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.rooms import path_of
from micmesh.proxy.meetings.view import TEXT
from micmesh.proxy.transcripts.library import _COMPLETED
from micmesh.proxy.transcripts.lines import Line
from tests.archive.servers import write_all
from tests.ports import reserved_port

ROOM, SAID = "main", "zebra"  # every meeting has that word
_LINE_FRAMES, _LINE_WORDS = 80, 14
_APART_S = 8 * 3600


class Meeting(NamedTuple):
    id: str
    take: str
    start: float
    stop: float


class History:
    def __init__(self, disk: Path, recorded: list[Segment]) -> None:
        (path := path_of(disk / "proxy", ROOM)).parent.mkdir(parents=True)
        venue = read_identity(disk / "venue.key")
        self.archive_token, self.texts = venue.derive(b"archive").hex(), list[Text]()
        self._disk, self._room = disk, Room(ROOM, path, Seals(key_from(venue.derive(b"proxy").hex())))
        self._recorded = [it.contents() for it in recorded if it.label.frames and not it.label.is_of_the_room_track]
        frames = [it for contents in self._recorded for _, it in contents.records if isinstance(it, Frame)]
        self._plans = sorted({plan_id_of(it.stream) for it in frames})
        # A lap is the time in which every stream runs, so that laps join with no gap.
        places = [[it.captured_at for it in frames if plan_id_of(it.stream) == plan] for plan in self._plans]
        self._lap = max(map(min, places)) - FRAME_S / 2, min(map(max, places)) + FRAME_S / 2
        self._segments = list[Segment]()

    def make(self, listed: int, whole: int, seconds: float) -> list[Meeting]:
        """The whole ones are of the last hours, so their sound is in NATS. Their `texts` need the running servers."""
        starts = [time.time() // 1 - (whole - it) * (seconds + 300) for it in range(whole)]
        for number in range(listed, 0, -1):
            self._hold(f"Committee {number}", starts[0] - number * _APART_S, 3600)
        meetings = [self._hold("Board", start, seconds) for start in starts]
        for meeting in meetings:
            self._record(meeting)
        self._room.file.save_now()
        address, first = ServerAddress("127.0.0.1", reserved_port()), self._disk / "archive-0"
        settings = Path((command := server_command(address, first, self.archive_token, rooms=[ROOM]))[-1])
        (unsynced := json.loads(settings.read_text()))["jetstream"].pop("sync_interval")
        settings.write_text(json.dumps(unsynced))
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
            try:
                asyncio.run(self._fill(address.url))
            finally:
                server.terminate()
        for other in "archive-1", "archive-2":
            shutil.copytree(first, self._disk / other)
        return meetings

    def _hold(self, title: str, start: float, seconds: float) -> Meeting:
        ledger, label, stop = self._room.ledger, f"m{int(start)}", start + seconds
        id, take = self._room.open(title, None, None, label, start).id, f"1-{label}"
        close = self._room.giver.stop(ledger.meeting(id), closes=True, date=stop)
        for order, at in (ledger.meeting(id).listens[0], start - 1), (close, stop):
            ledger.add(Floor(id, order.id, 1, at), Ceiling(id, order.id, 1, at))
        ledger.add(Placement(id, take, label, start - 1, stop, stop))
        return Meeting(id, take, start, stop)

    def _record(self, meeting: Meeting) -> None:
        streams, summary = defaultdict[str, list[tuple[float, bool]]](list), Summary()
        lap_s = self._lap[1] - self._lap[0]
        for lap in range(int((meeting.stop - meeting.start) / lap_s) + 1):
            by_s, played = meeting.start + lap * lap_s - self._lap[0], set[tuple[str, int]]()
            for contents in self._recorded:
                records, moved = list[Record](), {}
                for at, it in contents.records:
                    last = min(self._lap[1], meeting.stop - 1 - by_s)
                    if isinstance(it, Frame) and self._lap[0] < it.captured_at < last:
                        if (it.stream, it.seq) in played:  # the archive may hold a frame twice
                            continue
                        played.add((it.stream, it.seq))
                        seq = len(streams[stream := f"{plan_id_of(it.stream)}-{meeting.take}"])
                        names = moved[it.stream, it.seq] = {"stream": stream, "seq": seq}
                        signed = digest(stream, seq, it.epoch, it.nodes, it.reference, it.degraded, it.pcm)
                        new = replace(
                            it, **names, digest=signed, captured_at=it.captured_at + by_s, emitted_at=at + by_s
                        )
                        records += (at + by_s, new), (at + by_s, Saved(ROOM, stream, seq, signed, (1, 2)))
                        streams[stream].append((new.captured_at, bool(it.audio)))
                coded = [it._replace(**moved[key]) for it in contents.coded if (key := (it.stream, it.seq)) in moved]
                if records:
                    self._segments += cut(records, contents.summary and summary, records[-1][0], coded=coded)
                    summary = summary.after(it for _, it in records)
        ends = [(meeting.stop, End(ROOM, stream, len(frames) - 1)) for stream, frames in streams.items()]
        self._segments += cut(ends, summary, meeting.stop)
        self._room.ledger.add(Extent(meeting.id, meeting.take, meeting.start, meeting.stop))
        for number, (stream, frames) in enumerate(sorted(streams.items()), 1):
            self._room.ledger.add(Voice(meeting.id, stream, frames[0][0], number))
            self.texts += (it.packed() for it in _lines(stream, [*frames, (meeting.stop - FRAME_S / 4, False)]))
        self._room.notes.keep(meeting.id, _COMPLETED + label_of(meeting.take))
        self._room.notes.write(meeting.id, TEXT, "drawn")

    async def _fill(self, url: str) -> None:
        async with aclosing(RoomArchive([url], ROOM, self.archive_token, orders=self._room.ledger)) as archive:
            await write_all(archive, [Request(1)])
            await archive.union.share()
            while self._segments:
                await asyncio.gather(*(_put(archive.replicas[0], it) for it in self._segments[:100]))
                del self._segments[:100]


def _lines(stream: str, frames: list[tuple[float, bool]]) -> Iterator[Line]:
    """Drawn words where the stream mostly has sound, and silences elsewhere, so that no recogniser is needed."""
    random = Random(stream)
    for first in range(0, len(frames), _LINE_FRAMES):
        places, audible = zip(*frames[first : first + _LINE_FRAMES], strict=True)
        start, stop = places[0], places[-1]
        names = {"id": f"1-{int(1000 * start)}{plan_id_of(stream)}", "sources": (Source(stream, start, stop),)}
        if sum(audible) < 0.7 * _LINE_FRAMES:
            yield Line(start, stop, "", "", True, "", **names)
            continue
        drawn = [f"w{int(random.paretovariate(0.3)) % 20_000:x}" for _ in range(_LINE_WORDS)]
        drawn[0] = SAID if first < 20 * _LINE_FRAMES or random.random() < 0.05 else drawn[0]
        words = tuple(Word(start + at / 3, start + (at + 1) / 3, f" {it}") for at, it in enumerate(drawn))
        yield Line(start, stop, stream, " ".join(drawn), True, stream, words=words, **names)
