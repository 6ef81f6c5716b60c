"""Which meetings' transcripts have which words. It is a cache in the proxy's folder, which any proxy makes anew.

A meeting has one row, with a keyed hash of each of its words, in no telling order. The row is overwritten as soon as
the verdict on its meeting changes. A search only learns from it which transcripts to read.
"""

import asyncio
import hashlib
import logging
import re
import sqlite3
import time
import unicodedata
from collections.abc import Iterable, Sequence
from contextlib import closing
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any

from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.orders.facts import Voice
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import MeetingView, folded
from micmesh.proxy.transcripts.library import is_owed, note_whole_at, stamp_of
from micmesh.proxy.transcripts.lines import read_of
from micmesh.proxy.transcripts.whole import stored_script

_SCHEMA = """PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS meetings (room TEXT, id TEXT, stamp TEXT, opened_at REAL, terms BLOB);
CREATE UNIQUE INDEX IF NOT EXISTS by_id ON meetings (room, id, stamp);
CREATE INDEX IF NOT EXISTS by_time ON meetings (opened_at)"""
_UNSPACED = re.compile("([\u0e00-\u109f\u1780-\u17ff\u3040-\u9fff\U00020000-\U0003ffff]+)")  # Thai to Han
_FOLDING = b"2"  # a version of `folded`, since rows that another made have other terms
_HASH_BYTES = 4
_MOST_TERMS = 64  # of a query
_IN_A_TURN = 16  # meetings of a room
_TURN_S, _REST_S, _AGAIN_S = 0.02, 0.5, 5.0
_CATCH_UP_S, _LOOK_S = 2.0, 0.1  # how long a search waits for the index, and how often it looks

_log = logging.getLogger(__name__)


def terms_of(text: str) -> set[str]:
    """Its words, whatever their capitals and accents. In a script with no spaces, its letters and their pairs."""
    terms = set[str]()
    for is_word, letters in groupby(folded(text), lambda it: unicodedata.category(it)[0] in "LMN"):
        for place, part in enumerate(_UNSPACED.split("".join(letters)) if is_word else ()):
            terms.update([*part, *map("".join, pairwise(part))] if place % 2 else [part])
    return terms - {""}


class Index:
    def __init__(self, file: Path, key: bytes, meetings: Meetings, archive: Servers) -> None:
        self._file, self._key, self._meetings, self._archive = file, key, meetings, archive
        self._noticed_at: dict[str, int] = {}  # by room, a version of its ledger
        self._unchecked: dict[str, dict[str, None]] = {}  # by room: meetings, with the latest to change at the end
        self._due: dict[tuple[str, str], None] = {}  # likewise, with their rooms: those that lack their row
        self.owed: set[tuple[str, str]] = set()  # the rooms and ids of closed ones whose stored lines are not all

    @property
    def is_whole(self) -> bool:
        return not (self._due or any(self._is_behind(it.room) for it in self._meetings))

    async def run(self) -> None:
        while True:
            try:
                for room, *_ in self._meetings:
                    await self._drop_the_stale(room)
                for name, id in [*self._due][: -_IN_A_TURN - 1 : -1]:
                    self._due = {(name, id): None} | self._due  # so that one that fails holds up no other
                    await self._enter(self._meetings.of(name).room, id)
                    del self._due[name, id]
            except InputError as error:
                _log.warning("the search of transcripts is behind", extra={"problem": str(error)})
                await asyncio.sleep(_AGAIN_S)
            await asyncio.sleep(_TURN_S if self._due or any(self._unchecked.values()) else _REST_S)

    async def having(
        self, terms: set[str], rooms: Sequence[str], before: float, most: int
    ) -> tuple[list[tuple[str, str]], bool]:
        """The rooms and ids of the latest meetings that may have all the terms, and whether the index was whole.

        It waits a little for an index that is behind, as it is for a turn after any change. Raises InputError.
        """
        hashes = self._hashes(terms)[:_MOST_TERMS]
        tests = f"room IN ({','.join('?' * len(rooms))})" + " AND instr(terms, ?)" * len(hashes)
        query = f"SELECT room, id FROM meetings INDEXED BY by_time WHERE opened_at < ? AND {tests}"
        give_up_s = time.monotonic() + _CATCH_UP_S
        while True:
            is_last, was_whole = time.monotonic() >= give_up_s, self.is_whole
            if was_whole or is_last:
                rows = await self._execute(f"{query} ORDER BY opened_at DESC LIMIT ?", before, *rooms, *hashes, most)
                if (is_whole := was_whole and self.is_whole) or is_last:
                    return rows, is_whole
            await asyncio.sleep(_LOOK_S)

    def _is_behind(self, room: Room) -> bool:
        """Whether a closed meeting has changed since its row was checked."""
        if room.name not in self._noticed_at:
            return True
        changed = *self._unchecked[room.name], *room.ledger.changed_since(self._noticed_at[room.name])
        return any(it and it.state == "closed" for it in map(room.view, changed))

    async def _drop_the_stale(self, room: Room) -> None:
        unchecked = self._unchecked.setdefault(room.name, {})
        for id in reversed(room.ledger.changed_since(self._noticed_at.get(room.name, 0))):
            unchecked.pop(id, None)
            unchecked[id] = None
        self._noticed_at[room.name] = room.ledger.version
        if not (ids := [*unchecked][-_IN_A_TURN:]):
            return
        query = f"SELECT id, stamp FROM meetings WHERE room = ? AND id IN ({','.join('?' * len(ids))})"
        closed = [it for it in map(room.view, ids) if it and it.state == "closed"]
        held = dict(await self._execute(query, room.name, *ids)) if closed else {}
        for id, stamp in [(it.id, self._stamp(room, room.fresh(it))) for it in closed]:
            if held.get(id, stamp) != stamp:
                await self._execute("DELETE FROM meetings WHERE room = ? AND id = ?", room.name, id)
            if stamp and held.get(id) != stamp:
                self._due[room.name, id] = None
        self.owed -= {(room.name, id) for id in ids}
        for meeting in map(room.fresh, closed):
            if meeting.is_saving or is_owed(room, meeting):  # while it is saving, it may have talkers that nobody knows
                self.owed.add((room.name, meeting.id))
        for id in ids:
            del unchecked[id]
        await asyncio.sleep(_TURN_S * bool(unchecked))

    async def _enter(self, room: Room, id: str) -> None:
        if (meeting := room.view(id)) and (stamp := self._stamp(room, meeting)):
            script = await stored_script(self._archive, room.name, Span(*meeting.span), room.verdicts, id)
            unread = (voice for voice in meeting.facts.all(Voice) if not read_of(voice.stream, script.read))
            if any(room.verdicts.of(voice.stream, voice.began_at) is None for voice in unread):
                note_whole_at(room, meeting, "")  # some lines are lost, whatever the ledger says of them
            hashes = await asyncio.to_thread(lambda: self._hashes(terms_of(" ".join(it.text for it in script.lines))))
            if stamp == self._stamp(room, room.fresh(meeting)):
                row = room.name, id, stamp, meeting.opened_at, b"".join(hashes)
                await self._execute("INSERT OR REPLACE INTO meetings VALUES (?, ?, ?, ?, ?)", *row)

    def _stamp(self, room: Room, meeting: MeetingView) -> str:
        """With another secret, every row is made anew."""
        return (stamp := stamp_of(room, meeting)) and hashlib.blake2b(
            _FOLDING + stamp.encode(), key=self._key
        ).hexdigest()[:16]

    def _hashes(self, terms: Iterable[str]) -> list[bytes]:
        return sorted(hashlib.blake2b(it.encode(), key=self._key, digest_size=_HASH_BYTES).digest() for it in terms)

    async def _execute(self, statement: str, *values: object) -> list[Any]:
        def execute() -> list[Any]:
            self._file.touch(0o600)
            with closing(sqlite3.connect(self._file)) as database, database:
                return database.executescript(_SCHEMA).execute(statement, values).fetchall()

        try:
            return await asyncio.to_thread(execute)
        except (sqlite3.Error, OSError) as error:
            if getattr(error, "sqlite_errorname", "") in ("SQLITE_CORRUPT", "SQLITE_NOTADB"):
                await asyncio.to_thread(self._file.unlink, missing_ok=True)
                self._noticed_at.clear()
            raise InputError(f"cannot use {self._file} ({error})") from None
