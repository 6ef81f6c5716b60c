"""Three real servers are killed, frozen, rolled back and wiped while gateways write, scrub, read and delete.

    python -m tests.archive.storm FOLDER SEED SECONDS

Only one server ever loses writes, so nothing that was confirmed may be lost, and no frame may be called damaged.
"""

import asyncio
import shutil
import signal
import sys
import time
from contextlib import aclosing, suppress
from pathlib import Path
from random import Random

from micmesh.archive import scrub
from micmesh.archive.exchange import Record, Request
from micmesh.archive.history import History
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.events import Frame, Gap, Saved
from tests.archive.erasures import covers, delete, erasure
from tests.archive.servers import TOKEN, Servers


class Storm:
    def __init__(self, folder: Path, seed: int) -> None:
        self.servers, self.random, self.began_at = Servers(folder), Random(seed), time.time()
        self.confirmed = self.faults = self.readings = 0
        self.deleted = []

    def open(self) -> aclosing[RoomArchive]:
        return aclosing(RoomArchive(self.servers.urls, "fir", TOKEN))

    def frame(self, seq: int) -> Frame:
        """Its audio is noise, which compression leaves as it is, so that it can be looked for on the disks."""
        at = self.began_at + 0.064 * seq
        return Frame("fir", "1", seq, 1, (1,), (), 1, False, False, 1024, "", at, at, Random(seq).randbytes(2048))

    def records(self, seq: int) -> tuple[Record, Record]:
        return (at := self.began_at + 0.064 * seq, self.frame(seq)), (at, Saved("fir", "1", seq, "", (1, 2)))

    async def write(self) -> None:
        """Each gateway lives for a few seconds."""
        while True:
            async with self.open() as archive:
                scrubbing, dies_at = asyncio.create_task(_scrub(archive)), time.time() + self.random.uniform(1, 20)
                try:
                    while time.time() < dies_at:
                        seqs = range(
                            self.confirmed, min(int((time.time() - self.began_at) / 0.064), self.confirmed + 256)
                        )
                        request = Request(1, tuple(record for seq in seqs for record in self.records(seq)))
                        self.confirmed += len(seqs) * (await archive.writer.exchange(request)).stored
                        await asyncio.sleep(0.1)
                finally:
                    scrubbing.cancel()

    async def read(self) -> int:
        """Returns how many frames it came through."""
        deleted, next_seq = list(self.deleted), 0
        async with self.open() as archive:
            async for page in History(archive.union, "fir", mends=True).pages():
                for event in page.events:
                    if isinstance(event, Frame):
                        assert event == self.frame(next_seq) and not any(it.covers(event) for it in deleted), next_seq
                        next_seq += 1
                    elif isinstance(event, Gap):
                        assert (event.first, event.why) == (next_seq, "deleted"), event
                        next_seq = event.last + 1
        self.readings += 1
        return next_seq

    async def read_and_delete(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            with suppress(ArchiveUnreachableError):
                await self.read()
                if self.random.random() < 0.2:
                    start = self.random.uniform(self.began_at, time.time())
                    async with self.open() as archive:
                        await delete(archive.union, erase := erasure(start, start + 0.3))
                    self.deleted.append(erase)

    async def strike(self, index: int, is_unsound: bool) -> None:
        servers, random = self.servers, self.random
        disk, old = servers.folder / str(index), servers.folder.with_suffix(".old")
        while True:
            servers.start(index)
            await asyncio.sleep(random.uniform(0.3, 12))
            if random.random() < 0.4:
                servers.processes[index].send_signal(signal.SIGSTOP)
                await asyncio.sleep(random.uniform(0.1, 3))
                servers.processes[index].send_signal(signal.SIGCONT)
                await asyncio.sleep(random.uniform(0, 2))
            servers.kill(index)
            self.faults += 1
            if is_unsound and random.random() < 0.7:
                shutil.rmtree(disk)
                if old.exists() and random.random() < 0.6:
                    shutil.copytree(old, disk)
            elif is_unsound:
                shutil.rmtree(old, ignore_errors=True)
                shutil.copytree(disk, old)
            await asyncio.sleep(random.uniform(0, 3))

    async def play(self, seconds: float) -> None:
        unsound = self.random.randrange(3)
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds), asyncio.TaskGroup() as tasks:
                for work in (
                    self.write(),
                    self.read_and_delete(),
                    *(self.strike(it, it == unsound) for it in range(3)),
                ):
                    tasks.create_task(work)
        self.stop()
        await self.servers.restart(0, 1, 2)
        async with self.open() as archive:
            with suppress(TimeoutError):
                await asyncio.wait_for(_scrub(archive), 5)
            assert not (await scrub.scrub(archive.union, repair=False)).flawed, "the servers did not become alike"
        assert await self.read() >= self.confirmed
        disks = [path.read_bytes() for path in self.servers.folder.rglob("*.blk")]
        for frame in map(self.frame, range(self.confirmed)):
            if any(covers(it, frame) for it in self.deleted):
                assert not any(frame.audio[900:932] in disk for disk in disks), f"frame {frame.seq} is still on a disk"

    def stop(self) -> None:
        for index in list(self.servers.processes):
            self.servers.kill(index)


async def _scrub(archive: RoomArchive) -> None:
    scrubber = scrub.Scrubber(archive.union, archive.writer)
    while True:
        await asyncio.sleep(await scrubber.step())


if __name__ == "__main__":
    storm = Storm(Path(sys.argv[1]), int(sys.argv[2]))
    try:
        asyncio.run(storm.play(float(sys.argv[3])))
    finally:
        storm.stop()
    print(f"{storm.confirmed} frames, {storm.faults} kills, {storm.readings} readings, {len(storm.deleted)} deletions")
