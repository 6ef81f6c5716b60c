"""A mover's way into the NATS server beside it, whose files it can see. It changes them only through the server."""

import asyncio
import os
import ssl
import struct
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from nats.aio.msg import Msg
from nats.js import JetStreamContext
from nats.js.api import Header
from nats.js.errors import NotFoundError

from micmesh import durable
from micmesh.archive.accounts import streams_folder
from micmesh.archive.nats_connection import TIMEOUT_S
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.replica import TEXT, Handle
from micmesh.archive.segment import Label
from micmesh.archive.servers import WARDEN
from micmesh.archive.tiers.mover import File
from micmesh.common import MALFORMED
from micmesh.orders.facts import is_text
from micmesh.orders.ledger import Document

_FILE_BYTES = 8 << 20  # NATS begins a new file for a message that would take the last one beyond this
_COMPACTED_FROM_BYTES = (2 << 20) + 1  # a smaller file is compacted only every two minutes
_RECORD = struct.Struct("<IQ")  # each begins with its length and its sequence
_HAS_HEADERS, _OVERWRITTEN, _TOMBSTONE = 1 << 31, 1 << 63, 1 << 62


class NatsFiles(NatsReplica):
    def __init__(self, url: str, room: str, token: str | None, folder: Path, tls: ssl.SSLContext | None = None) -> None:
        """`folder` is the server's."""
        super().__init__(url, room, token, tls=tls)
        stream = self._stream("segments")
        self._messages = streams_folder(folder, room, token) / stream / "msgs"
        self._begun = folder / f"{stream}.emptying"  # has the numbers of the files that may be partly emptied
        self._orders = streams_folder(folder, room, token) / self._stream("orders")
        self._shed = folder / f"{self._orders.name}.shed"  # it is there once `shed_old_orders` has nothing to do
        self._had_orders = self._orders.exists()
        self._firsts: dict[tuple[str, int], int] = {}  # by a file's name and the time of its last write
        self._growing_since_s: dict[int, float] = {}  # by the last file's number
        self._subscribed: object = None  # the connection

    async def listen(self, answer: Callable[[Msg], Awaitable[None]]) -> None:
        """For requests to the mover, if it has connected since it last did so."""

        async def listen(_: JetStreamContext) -> None:
            if (client := self._client) and client is not self._subscribed:
                for subject in self._mover_subject, f"{self._room}.{WARDEN}":
                    await client.subscribe(subject, cb=answer)
                self._subscribed = client

        await self._call(listen)

    def is_trusted(self, message: Msg) -> bool:
        """Returns whether that request comes from the room's own account, and not from a gateway's."""
        return message.subject == self._mover_subject

    async def make_streams(self) -> None:
        await self._call(self._configure)

    async def overwrite_replaced_text(self, sequence: int) -> None:
        await self.list_orders(self.boot, max(sequence - 1, 0))

    async def files(self) -> list[File]:
        return await asyncio.to_thread(self._read_files)

    async def close_file(self) -> bool | None:
        """With a message that does not fit into it, and is removed at once. A small one is first padded likewise."""
        size_bytes, boot = sum(it.size_bytes for it in (await self.files())[-1:]), self.boot
        padding = max(_COMPACTED_FROM_BYTES - size_bytes, 0)
        for filler in filter(None, (padding, max(_FILE_BYTES - size_bytes - padding, 1))):
            if not (sequence := await self._publish(f"{self._room}.segments.filler", bytes(filler), None, boot)):
                return False
            if not (is_dropped := await self._call(partial(self._drop, sequence), boot)):
                return is_dropped
        return True

    async def labels_in(self, file: File) -> dict[Handle, Label | None] | None:
        async def labels_in(jetstream: JetStreamContext) -> dict[Handle, Label | None]:
            return self._labelled(self.boot, await self._messages_in(jetstream, file.first, file.stop))

        return await self._call(labels_in)

    async def empty(self, file: File, last: Handle) -> bool | None:
        """NATS keeps an emptied file for minutes if that has other files' tombstones. So the last two messages are
        overwritten, the later first, since a removal out of order has it compact the file.
        """

        async def empty(jetstream: JetStreamContext) -> bool:
            stream, pages = self._stream("segments"), defaultdict[str, list[int]](list)
            held = sorted((await self._messages_in(jetstream, file.first, last.sequence + 1)).items())
            for at, message in held[:-2]:
                pages[message.subject].append(at)
            for subject, sequences in pages.items():
                with suppress(NotFoundError):
                    oldest = await jetstream.get_msg(stream, 1, subject, direct=True, next=True)
                    if oldest.seq == sequences[0] and not {"*", ">"} & {*subject.split(".")}:
                        await jetstream.purge_stream(stream, sequences[-1] + 1, subject)
                    else:  # a purge would reach into another file
                        for sequence in sequences:
                            await self._drop(sequence, jetstream)
            for at, _ in reversed(held[-2:]):
                await jetstream.delete_msg(stream, at)
            return True

        begun = [file.number, *(it.number for it in await self.files() if it.is_begun)]
        await asyncio.to_thread(durable.replace_file, self._begun, " ".join(map(str, begun)).encode())
        return await self._call(empty, last.boot)

    async def shed_old_orders(self) -> None:
        """Format 3 overwrote no document, so its files still have erased names. This writes the rest into new ones.

        It waits until each document's text has been parted from it. Raises OSError.
        """

        async def shed(jetstream: JetStreamContext) -> bool:
            listed = await self._list_orders(jetstream, with_bodies=True)
            if any(map(_has_text, {it.subject: it for it in listed.values()}.values())):
                return False
            boot, filler = self.boot, bytes(_FILE_BYTES)
            if not (last := await self._publish(f"{self._room}.orders.no.document", filler, None, boot)):
                return False
            for is_written in False, True:
                listed = await self._list_orders(jetstream, with_bodies=True)
                if not (old := [at for at in {it.subject: at for at, it in listed.items()}.values() if at < last]):
                    return await jetstream.purge_stream(self._orders.name, last + 1)
                for at in () if is_written else old:
                    headers = (listed[at].headers or {}) | {Header.EXPECTED_LAST_SUBJECT_SEQUENCE.value: str(at)}
                    await self._publish(listed[at].subject, listed[at].data, headers, boot)
            return False

        if not self._shed.exists() and (not self._had_orders or await self._call(shed)):
            self._shed.touch()

    async def _messages_in(self, jetstream: JetStreamContext, first: int, stop: int | None) -> dict[int, Msg]:
        most = None if stop is None else max(stop - first, 1)
        listed = await self._list(jetstream, "segments", f"{self._room}.segments.>", first - 1, most)
        return {at: it for at, it in listed.items() if stop is None or at < stop}

    async def _drop(self, sequence: int, _: JetStreamContext) -> bool:
        """nats-py can only overwrite."""
        if client := self._client:
            request = msgspec.json.encode({"seq": sequence, "no_erase": True})
            await client.request(f"$JS.API.STREAM.MSG.DELETE.{self._stream('segments')}", request, TIMEOUT_S)
        return client is not None

    def _read_files(self) -> list[File]:
        begun = self._begun.read_bytes().split() if self._begun.exists() else []
        paths = sorted(self._messages.glob("[0-9]*.blk"), key=lambda it: int(it.stem), reverse=True)
        found, known, firsts = list[File](), self._firsts, dict[tuple[str, int], int]()
        for path in paths:
            with suppress(FileNotFoundError):
                key = path.name, (status := path.stat()).st_mtime_ns
                first = firsts[key] = known.get(key) or next(_sequences_in(path), 0)
                if first:
                    stop = (
                        found[-1].first if found else None if path == paths[0] else max(first, *_sequences_in(path)) + 1
                    )
                    age_s = abs(time.time() - status.st_mtime)  # a wrong date only makes sound move sooner or later
                    found.append(File(int(path.stem), first, stop, status.st_size, age_s, path.stem.encode() in begun))
        self._firsts = firsts
        if found and found[0].stop is None:
            self._growing_since_s = {found[0].number: self._growing_since_s.get(found[0].number, time.monotonic())}
            found[0] = found[0]._replace(growing_s=time.monotonic() - self._growing_since_s[found[0].number])
        return found[::-1]


def _has_text(message: Msg) -> bool:
    """Outside the part that is for it."""
    with suppress(*MALFORMED):
        facts = msgspec.msgpack.decode(message.data, type=Document).facts
        return not message.subject.endswith(TEXT) and any(map(is_text, facts))
    return False


def _sequences_in(path: Path) -> Iterator[int]:
    with path.open("rb") as file:
        while len(head := file.read(_RECORD.size)) == _RECORD.size:
            length, sequence = _RECORD.unpack(head)
            if sequence and not sequence & (_TOMBSTONE | _OVERWRITTEN):
                yield sequence
            file.seek(max((length & ~_HAS_HEADERS) - _RECORD.size, 0), os.SEEK_CUR)
