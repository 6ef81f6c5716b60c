"""A holder's ledger on its disk, in SQLite. It may be lost, or be any old copy: the holder is then only behind."""

import asyncio
import gc
import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from micmesh.common import MALFORMED, InputError
from micmesh.orders.facts import Fact
from micmesh.orders.ledger import Document, Ledger

T = TypeVar("T")

COUNT_EVERY_S = 20.0
_WRITTEN_WITHIN_S = 120.0  # the holder before may still be syncing its last write to a busy disk
_UPTIME = "SELECT coalesce(max(seconds), 0) FROM uptime"
_SCHEMA = """
    PRAGMA secure_delete = ON;
    PRAGMA synchronous = EXTRA;
    CREATE TABLE IF NOT EXISTS documents (meeting TEXT PRIMARY KEY, uptime_s REAL, packed BLOB);
    CREATE TABLE IF NOT EXISTS uptime (only INTEGER PRIMARY KEY, seconds REAL);
"""


class LockedError(InputError):
    """Another process is writing the file."""


class LedgerFile:
    """Each row has its document's ages as of an uptime, which is all the time that this file has seen pass."""

    def __init__(self, path: Path, ledger: Ledger) -> None:
        """Merges what the file has. Raises InputError if it cannot be read."""
        self._path, self._ledger = path, ledger
        self.counts_every_s = COUNT_EVERY_S  # so much of each age is lost in a crash, unless another holder counts it
        self._writing = asyncio.Lock()
        unsaved = set(ledger.unsaved)
        is_collecting = gc.isenabled()
        try:
            gc.disable()  # it would walk a year of facts again and again, and none is garbage
            uptime_s = self._load() if path.exists() else 0.0
        except (sqlite3.Error, *MALFORMED) as error:
            raise _refusal(path, error) from None
        finally:
            if is_collecting:
                gc.enable()
        ledger.unsaved = unsaved
        self._counted_at_s = ledger.steady_s()
        self._started_at_s, self._written_s = self._counted_at_s - uptime_s, uptime_s
        self._is_whole = True  # the file has had every document

    async def save(self) -> None:
        """Returns when the disk has all that the ledger had at the call. Raises OSError."""
        await asyncio.shield(self._save())

    def save_now(self) -> None:
        """As `save`, for a caller with no event loop."""
        self._write(*self._changes())

    async def _save(self) -> None:
        async with self._writing:
            is_due = self._ledger.unsaved or self._ledger.steady_s() > self._counted_at_s + self.counts_every_s
            while is_due or not self._is_whole:
                is_due = False
                uptime_s, documents = self._changes()
                try:
                    await in_a_thread(partial(self._write, uptime_s, documents))
                except OSError:
                    self._ledger.unsaved.update(it.meeting for it in documents)
                    raise

    def _changes(self) -> tuple[float, list[Document]]:
        ledger = self._ledger
        ids = ledger.unsaved if self._is_whole else ledger.changed
        ledger.unsaved, self._counted_at_s, self._is_whole = set(), ledger.steady_s(), True
        return self._counted_at_s - self._started_at_s, [ledger.export(it) for it in ledger.changed if it in ids]

    def _load(self) -> float:
        with closing(sqlite3.connect(self._path, _WRITTEN_WITHIN_S)) as database:
            database.executescript(_SCHEMA)
            uptime_s: float = database.execute(_UPTIME).fetchone()[0]
            for then_s, packed in database.execute("SELECT uptime_s, packed FROM documents ORDER BY uptime_s"):
                stored = msgspec.msgpack.decode(packed, type=Document)
                ages = {id: age_s + max(uptime_s - then_s, 0) for id, age_s in stored.ages.items()}
                self._ledger.merge(Document(stored.meeting, stored.facts, ages))
        return uptime_s

    def _stored_facts(self, ids: list[str]) -> set[Fact]:
        """Returns those that the file has of these documents, as far as it can be read."""
        facts, read_only = set[Fact](), f"{self._path.resolve().as_uri()}?mode=ro"
        with suppress(sqlite3.Error, *MALFORMED), closing(sqlite3.connect(read_only, 0, uri=True)) as database:
            for id in ids:
                for (packed,) in database.execute("SELECT packed FROM documents WHERE meeting = ?", (id,)):
                    facts.update(msgspec.msgpack.decode(packed, type=Document).facts)
        return facts

    def _write(self, uptime_s: float, documents: list[Document]) -> None:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._path.touch(mode=0o600)
        rows = [(it.meeting, uptime_s, msgspec.msgpack.encode(it)) for it in documents]
        try:
            with closing(sqlite3.connect(self._path)) as database, database:
                database.executescript(_SCHEMA)
                if database.execute(_UPTIME).fetchone()[0] != self._written_s:  # another's ages go by another uptime
                    database.execute("DELETE FROM documents")
                    self._is_whole = False
                database.executemany("REPLACE INTO documents VALUES (?, ?, ?)", rows)
                database.execute("REPLACE INTO uptime VALUES (0, ?)", (uptime_s,))
        except sqlite3.Error as error:
            raise OSError(f"{self._path}: {error}") from None
        self._written_s = uptime_s


def _refusal(path: Path, error: Exception) -> InputError:
    """The file may have orders that nobody else has. So only one that is surely damaged is given up."""
    code, problem = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF, f"cannot read {path} ({error})"
    if code in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED):
        return LockedError(f"{problem}; keep the file, stop the other program that is using it, and start again")
    if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR):
        return InputError(f"{problem}; it is damaged, so move it away, and the other holders fill it again")
    return InputError(f"{problem}; keep the file, and check its permissions, its folder's, and its disk")


async def in_a_thread(work: Callable[[], T]) -> T:
    return await asyncio.to_thread(work)
