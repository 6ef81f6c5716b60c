"""A copy of a room's history in a file, which is how a run's archive outlives its servers."""

import struct
import zlib
from collections.abc import AsyncIterable, Iterable, Iterator
from pathlib import Path

import msgspec

from micmesh.archive.history import Page
from micmesh.archive.replica import QUORUM_LOG, OtherFormatError
from micmesh.archive.room_track import as_frames
from micmesh.common import MALFORMED
from micmesh.events import Event, Frame
from micmesh.orders.ledger import Document, Ledger

SUFFIX = ".pages"
_ORDERS_SUFFIX = ".orders"
OLD_SUFFIX = ".batches"
_LENGTH = struct.Struct(">I")


def write_copy(folder: Path, room: str, pages: Iterable[Page]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / f"{room}{SUFFIX}").open("wb") as file:
        file.writelines(map(_framed, pages))


async def download_copy(folder: Path, room: str, pages: AsyncIterable[Page]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / f"{room}{SUFFIX}").open("wb") as file:
        async for page in pages:
            file.write(_framed(page))


def write_orders(folder: Path, room: str, ledger: Ledger) -> None:
    """Copies the room's facts, which say when it listened. Their ages would differ between two runs of one seed."""
    documents = [Document(id, tuple(ledger.meeting(id).facts)) for id in ledger.changed]
    (folder / f"{room}{_ORDERS_SUFFIX}").write_bytes(zlib.compress(msgspec.msgpack.encode(documents), 1))


def read_orders(folder: Path, room: str) -> Ledger:
    """Returns the copy's facts. An older copy has none. Raises ValueError if they are damaged."""
    ledger, path = Ledger(lambda: 0.0), folder / f"{room}{_ORDERS_SUFFIX}"
    if path.exists():
        try:
            for document in msgspec.msgpack.decode(zlib.decompress(path.read_bytes()), type=list[Document]):
                ledger.merge(document)
        except (zlib.error, *MALFORMED) as error:
            raise ValueError(f"damaged orders: {error}") from error
    return ledger


def read_copy(folder: Path, room: str) -> Iterator[Event]:
    """Every stored event in order; none if there is no copy. Raises ValueError at a damaged page."""
    return (event for page in read_pages(folder, room) for event in page.events)


def read_copied_track(folder: Path, room: str) -> Iterator[Frame]:
    """Returns the room track's frames in order. Raises ValueError at a damaged page."""
    return as_frames(frame for page in read_pages(folder, room) for frame in page.track)


def read_pages(folder: Path, room: str) -> Iterator[Page]:
    if (old := folder / f"{room}{OLD_SUFFIX}").exists():
        raise OtherFormatError.of(str(old), QUORUM_LOG)
    if not (path := folder / f"{room}{SUFFIX}").exists():
        return
    with path.open("rb") as file:
        while len(header := file.read(_LENGTH.size)) == _LENGTH.size:
            try:
                yield msgspec.msgpack.decode(zlib.decompress(file.read(_LENGTH.unpack(header)[0])), type=Page)
            except (zlib.error, *MALFORMED) as error:
                raise ValueError(f"a damaged page: {error}") from error


def _framed(page: Page) -> bytes:
    """Compressed mostly for the sake of zlib's checksum."""
    packed = zlib.compress(msgspec.msgpack.encode(page), 1)
    return _LENGTH.pack(len(packed)) + packed
