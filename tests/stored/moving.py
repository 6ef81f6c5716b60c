"""A stored venue is so small that all of it is among the newest pages, which a server's own mover leaves in NATS."""

import asyncio
import signal

from micmesh.archive.tiers.mover import Mover
from micmesh.archive.tiers.nats_files import NatsFiles
from micmesh.archive.tiers.opening import open_keys, open_store
from micmesh.archive.tiers.room_store import RoomStore
from tests.stored.venue import ARCHIVE_SECRET, ASPEN, SERVERS


def move_everything(venue):
    async def move(url, folder):
        await (nats := NatsFiles(url, ASPEN, ARCHIVE_SECRET, folder)).dial()
        store, keys = open_store(folder, None, ARCHIVE_SECRET), open_keys(folder, ARCHIVE_SECRET)
        await Mover(nats, nats, RoomStore(store, ASPEN, keys, asyncio.to_thread), kept_pages=0).move(0, 0)
        assert not await nats.files()
        assert (await nats.look()).state.format == 5
        await nats.close()

    venue.kill(*venue.processes.keys() - SERVERS)
    for url, name in zip(venue.archive.split(","), SERVERS, strict=True):
        venue.processes[name].send_signal(signal.SIGSTOP)  # its own mover, and not NATS: a server has only one
        asyncio.run(move(url, venue.folder / name))
    venue.kill(*SERVERS)
    venue.start_the_archive()
