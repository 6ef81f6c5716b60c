"""Writes the folders of a venue that has been in use for some days. See `archive_year.py`."""

import asyncio
import json
import math
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import aclosing
from pathlib import Path

from msgspec.structs import replace

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.segment import PAGE_S, Segment, cut
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.summary import Record, Summary
from micmesh.archive.tiers.objects import Name, pack
from micmesh.archive.tiers.opening import open_keys
from micmesh.archive.tiers.slots import Erasures, Slot
from micmesh.events import End, Frame, Saved, digest
from micmesh.orders.facts import Ceiling, Extent, Floor, Placement
from micmesh.orders.ledger import Ledger
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.rooms import path_of
from tests.archive.servers import TOKEN, write_all
from tests.archive.tiered import TieredServers
from tests.ports import reserved_port

ROOMS, SECRET = [f"room{it}" for it in range(30)], "only-for-benchmarks-7Qm2vX9kLp4Rz8Tn"
_HOUR_S, _DAY_S, _OLD_MEETING_S = 3600, 86_400, 12_000


class Venue:
    rooms = ROOMS

    def __init__(self, folder: Path, recorded: list[Segment]) -> None:
        recorded = [segment for segment in recorded if not segment.label.is_of_the_room_track]
        self.folder, self._recorded = folder, [it.contents() for it in recorded if it.label.frames]
        self._began_at = min(it.label.earliest for it in recorded if it.label.frames)
        self._lap_s = math.ceil(max(it.label.latest for it in recorded) - self._began_at)
        self.bytes_a_second = sum(len(it.body) for it in recorded) / self._lap_s
        self.cold, self.hot = list[tuple[str, float]](), list[tuple[str, float]]()  # the first room's real meetings
        self.ledgers: dict[str, Ledger] = {}  # as each room's gateway has it on its disk
        self.middle_at = 0.0

    @staticmethod
    def token(at: float, take: str = "1-x") -> tuple[Record, ...]:
        stream = f"{int(at)}-{take}"
        frame = Frame(ROOMS[0], stream, 0, 1, (1,), (), 1, False, False, 1024, "", at, at, b"")
        return (at, frame), (at, Saved(ROOMS[0], stream, 0, "", (1, 2)))

    def make(self, servers: TieredServers, days: int, store_gb: float, hot_gb: float) -> str:
        yesterday = (time.time() // _DAY_S - 1) * _DAY_S
        old = [yesterday - day * _DAY_S + it * 4 * _HOUR_S for day in range(days + 1, 1, -1) for it in range(3)]
        hours = math.ceil(store_gb * 1e9 / len(self.rooms) / self.bytes_a_second / _HOUR_S)
        cold, self.middle_at = (
            [yesterday - _DAY_S + 2 * it * _HOUR_S for it in range(hours)],
            [*old, 0.0][len(old) // 2],
        )
        (disk := servers.disk(0)).mkdir(parents=True, exist_ok=True)
        self._keys, stored_bytes = open_keys(disk, TOKEN), 0
        for start in old:
            pages = (self.token(start + it + 1, _take(start)) for it in range(0, _OLD_MEETING_S, PAGE_S))
            self._store(ROOMS[0], (cut(it, None, 0)[0] for it in pages))
        for start in cold:
            segments = self._hour(start)
            for room in self.rooms:
                stored_bytes += self._store(room, segments) if stored_bytes < store_gb * 1e9 or room == ROOMS[0] else 0
        for room in self.rooms:
            ids = self._hold_meetings(
                room, [*((it, _OLD_MEETING_S) for it in old), *((it, _HOUR_S) for it in (*cold, yesterday))]
            )
            self.cold = self.cold or [(ids[it], it) for it in cold]
            self.hot = self.hot or [(ids[yesterday], yesterday)]
        command = server_command(address := ServerAddress("127.0.0.1", reserved_port()), disk, TOKEN, rooms=self.rooms)
        settings = json.loads(Path(command[-1]).read_text())
        del settings["jetstream"]["sync_interval"]
        Path(command[-1]).write_text(json.dumps(settings))
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
            try:
                asyncio.run(self._fill(address.url, self._hour(yesterday), hot_gb * 1e9 / len(self.rooms)))
            finally:
                server.terminate()
        for index in 1, 2:
            shutil.copytree(disk, servers.disk(index))
        hot_bytes = sum(it.stat().st_size for it in disk.rglob("*.blk"))
        return f"({stored_bytes / 1e9:.1f} GB of real sound in the store, {hot_bytes / 1e9:.1f} GB in each NATS)"

    def _hour(self, start: float) -> list[Segment]:
        """The recording again and again, with new streams on each lap."""
        segments, summary = list[Segment](), Summary()
        for lap in range(_HOUR_S // self._lap_s):
            by_s = start + lap * self._lap_s - self._began_at

            def renamed(stream: str, lap: int = lap) -> str:
                return f"{stream.partition('-')[0]}-{_take(start)}-{lap}"

            for contents in self._recorded:
                records = list[Record]()
                for at, it in contents.records:
                    if isinstance(it, End):
                        records.append((at + by_s, replace(it, stream=renamed(it.stream))))
                    elif isinstance(it, Frame):
                        stream, times = (
                            renamed(it.stream),
                            {"captured_at": it.captured_at + by_s, "emitted_at": at + by_s},
                        )
                        signed = digest(stream, it.seq, it.epoch, it.nodes, it.reference, it.degraded, it.pcm)
                        records.append((at + by_s, replace(it, stream=stream, digest=signed, **times)))
                        records.append((at + by_s, Saved(it.room, stream, it.seq, signed, (1, 2))))
                coded = [it._replace(stream=renamed(it.stream)) for it in contents.coded]
                segments += cut(records, contents.summary and summary, records[-1][0], coded=coded)
                summary = summary.after(it for _, it in records)
        return segments

    def _store(self, room: str, segments: Iterable[Segment]) -> int:
        slots, written_bytes = defaultdict[Slot, list[Segment]](list), 0
        for segment in segments:
            slots[Slot.of(segment.label)].append(segment)
        for slot, its in slots.items():
            name = Name.draw(slot, 0, [it.label for it in its], Erasures().digest, self._keys.current)
            (file := self.folder / "store" / (path := f"{room}/{slot.day}/{name}")).parent.mkdir(
                parents=True, exist_ok=True
            )
            written_bytes += file.write_bytes(pack(self._keys, path, its))
        return written_bytes

    def _hold_meetings(self, name: str, meetings: list[tuple[float, int]]) -> dict[float, str]:
        (path := path_of(self.folder / "proxy", name)).parent.mkdir(parents=True, exist_ok=True)
        room, ids = Room(name, path, Seals(key_from(SECRET))), dict[float, str]()
        for number, (start, seconds) in enumerate(meetings):
            take, stop = _take(start), start + seconds
            id = ids[start] = room.open(f"Meeting number {number}", None, None, take[2:], start).id
            close = room.giver.stop(room.ledger.meeting(id), closes=True, date=stop)
            for order, at in (room.ledger.meeting(id).listens[0], start - 1), (close, stop):
                room.ledger.add(Floor(id, order.id, 1, at), Ceiling(id, order.id, 1, at))
            room.ledger.add(Placement(id, take, take[2:], start - 1, stop, stop), Extent(id, take, start, stop))
        room.file.save_now()
        self.ledgers[name] = room.ledger
        return ids

    async def _fill(self, url: str, hour: list[Segment], room_bytes: float) -> None:
        share = room_bytes / sum(len(it.body) for it in hour)
        for room in self.rooms:
            segments = hour if room == ROOMS[0] else hour[: round(share * len(hour))]
            async with aclosing(RoomArchive([url], room, TOKEN, orders=self.ledgers[room])) as archive:
                await write_all(archive, [Request(1)])
                await archive.union.share()
                for first in range(0, len(segments), 100):
                    await asyncio.gather(*(_put(archive.replicas[0], it) for it in segments[first : first + 100]))


async def _put(replica: NatsReplica, segment: Segment) -> None:
    while not await replica.put(segment):
        await (replica.dial() or asyncio.sleep(0.1))


def _take(start: float) -> str:
    return f"1-m{int(start)}"
