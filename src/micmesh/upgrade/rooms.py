"""Upgrades one room at a time. Each step can be done again, so it may be stopped at any point.

The new ledger is written in one transaction, and has a note that it is whole. Then the servers get it, then they are
marked as format 3, which 0.3.1 refuses. The old files go last.
"""

import asyncio
import math
import shutil
import time
from collections.abc import Callable, Sequence
from contextlib import aclosing
from pathlib import Path

import msgspec
from msgspec.structs import replace

from micmesh import durable
from micmesh.archive.expiry import sound_before
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.replica import FORMAT, WITH_TOMBSTONES, Replica, State, View
from micmesh.archive.segment import LAST_PAGE, PAGE_S, page_of
from micmesh.archive.stores import Servers, heard_in
from micmesh.archive.summary import FRAME_S
from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.common import MALFORMED, InputError
from micmesh.orders.facts import ROOM, TOKENS, Extent, Horizon, Mark, Note, Retention
from micmesh.orders.spans import Moment
from micmesh.orders.takes import UNLABELLED
from micmesh.proxy.access.token_book import REVOKED
from micmesh.proxy.meetings.notes import ISSUED, Seals, key_from
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.rooms import key_file_of, path_of
from micmesh.upgrade import format_2
from micmesh.upgrade.conversion import write_late_meetings, write_meetings, write_tombstones
from micmesh.upgrade.history import parts_of, with_the_register

_WHOLE = "upgraded"  # the key of that note
_OLD_FILES = "uptime.json", "revisions.json", "tokens-seal", "tokens.json"
_MARK_EVERY_S = 3600.0
_CONNECTED_WITHIN_S = 3.0
_PAUSES_S = 0.2, 1.0, 2.0  # between the tries at one room


class Upgrade:
    def __init__(self, state: Path, urls: Sequence[str], token: str | None, secret: str | None) -> None:
        self._state, self._urls, self._token, self._secret = state, urls, token, secret

    async def run(self, rooms: Sequence[str], say: Callable[[str], None]) -> Sequence[str]:
        """Those rooms, or with none all that the folder or the archive has. Raises InputError and OSError."""
        meetings = format_2.read_meetings(self._state)
        every = {*await Servers(self._urls, self._token).rooms(), *(it.room for it in meetings.values())}
        if unknown := sorted({*rooms} - every):
            raise InputError(f"there is no room {unknown[0]!r}; the rooms are {', '.join(sorted(every)) or 'none'}")
        self._note_the_key()
        done = self._state / "upgraded"  # a file for each room, by whichever run, until all have one
        for name in rooms or sorted(every):
            its = {path: it for path, it in meetings.items() if it.room == name}
            try:
                await self._upgrade_patiently(name, list(its.values()), say)
            except ArchiveUnreachableError as error:
                remedy = "start it, or an empty one at its address, and run this again"
                raise InputError(f"{name} is not upgraded: {error}; {remedy}") from None
            except MALFORMED as error:
                raise InputError(f"{name} is not upgraded: the archive holds something malformed ({error})") from None
            for path in its:
                path.unlink()
            done.mkdir(exist_ok=True)
            (done / path_of(self._state, name).name).touch()
        if all((done / path_of(self._state, name).name).exists() for name in every):
            for name in _OLD_FILES:
                (self._state / name).unlink(missing_ok=True)
            for folder in self._state / "meetings", done:
                shutil.rmtree(folder, ignore_errors=True)
            durable.sync(self._state)
        return rooms or sorted(every)

    def _note_the_key(self) -> None:
        """So that the proxy can read the titles and names, even if this was given another secret than it has."""
        (file := key_file_of(self._state)).parent.mkdir(mode=0o700, exist_ok=True)
        if file.exists() and file.read_bytes() != key_from(self._secret):
            raise InputError(f"{self._state} has been used with another secret; check MICMESH_TOKEN")
        durable.replace_file(file, key_from(self._secret))

    async def _upgrade_patiently(self, name: str, meetings: list[format_2.Meeting], say: Callable[[str], None]) -> None:
        """It needs every server, and one missed answer may mean only that a disk was slow. So it begins again."""
        for pause_s in _PAUSES_S:
            try:
                return await self._upgrade(name, meetings, say)
            except ArchiveUnreachableError as error:
                say(f"{name}: {error}; trying again ...")
            await asyncio.sleep(pause_s)
        return await self._upgrade(name, meetings, say)

    async def _upgrade(self, name: str, meetings: list[format_2.Meeting], say: Callable[[str], None]) -> None:
        room = Room(name, path_of(self._state, name), Seals(key_from(self._secret)))
        async with aclosing(RoomArchive(self._urls, name, self._token, orders=room.ledger)) as archive:
            await asyncio.wait(
                [it for replica in archive.replicas if (it := replica.dial())], timeout=_CONNECTED_WITHIN_S
            )
            states = [await format_2.read_state(it) for it in archive.replicas]
            views = [View(it.boot, State(), 0, orders_at=1) for it in archive.replicas]
            for replica, view in zip(archive.replicas, views, strict=True):
                await archive.union.orders.read(replica, view)
            is_old = any(it.format == WITH_TOMBSTONES for it in states)
            if not any(it.key == _WHOLE for it in room.ledger.meeting(ROOM).all(Note)) and (is_old or meetings):
                say(f"{name}: reading {len(meetings)} meetings, and the archive ...")
                await self._convert(room, archive, meetings)
            write_late_meetings(room, meetings)
            self._copy_the_tokens(room, states)
            room.file.save_now()
            for replica, view in zip(archive.replicas, views, strict=True):
                await archive.union.orders.write(replica, view)
                if not archive.union.orders.has(replica, view, room.ledger.changed):
                    raise ArchiveUnreachableError(f"{replica.name} does not take the orders ({replica.problem})")
            for replica, state in zip(archive.replicas, states, strict=True):
                if state.format == WITH_TOMBSTONES and not await replica.put_note("state", await _renewed(replica)):
                    raise ArchiveUnreachableError(f"{replica.name} does not take the change ({replica.problem})")
        say(f"{name}: format {FORMAT}, with {sum(1 for it in room if not it.facts.is_deleted)} meetings")

    async def _convert(self, room: Room, archive: RoomArchive, held: list[format_2.Meeting]) -> None:
        union, old = archive.union, await format_2.read_archive(archive.replicas)

        async def heard(start: float, stop: float) -> dict[str, Moment]:
            return await heard_in(union, union.pages(page_of(start - FRAME_S), page_of(stop)), start, stop)

        first, last = await anext(union.pages(0, LAST_PAGE), None), await anext(union.last_pages(1), None)
        until = max(time.time(), 0.0 if last is None else (last + 1) * PAGE_S)
        parts = await parts_of(room.name, with_the_register(room.name, held, old.entries), heard, until)
        write_meetings(room, parts)
        write_tombstones(room, old.tombstones, parts)
        if first is not None and last is not None:
            room.ledger.add(Extent(ROOM, UNLABELLED, first * PAGE_S, (last + 1) * PAGE_S))
        await _convert_the_retention(room, union, old.rules)
        room.notes.keep(ROOM, _WHOLE)

    def _copy_the_tokens(self, room: Room, states: list[format_2.State]) -> None:
        tokens = format_2.read_tokens(self._state)
        for grant in tokens.issued:
            room.notes.keep(TOKENS + grant.id[0], ISSUED + grant.id, msgspec.json.encode(grant).decode())
        marks = (mark for it in states for mark in it.rules.revoked)
        for id in sorted(tokens.revoked | format_2.revoked_by(marks, self._secret)):
            room.notes.keep(TOKENS + id[0], REVOKED + id)


async def _renewed(replica: Replica) -> bytes:
    """Its state, less the old rules. It says for which pages that disk can answer."""
    state = msgspec.msgpack.decode(await format_2.note(replica, "state"), type=State)
    return msgspec.msgpack.encode(replace(state, format=FORMAT))


async def _convert_the_retention(room: Room, union: Union, rules: list[format_2.Rules]) -> None:
    """Each segment has the count at which it was stored, so the time that gateways have counted is not lost."""
    set_at, seconds, expired_before = max(it.retention for it in rules)
    if set_at:
        room.ledger.add(Retention(ROOM, round(1000 * set_at), seconds if math.isfinite(seconds) else None))
    if expired_until := max(expired_before, *(it.expired_until for it in rules)):
        kept = await anext(sound_before(union, expired_until), None)
        room.ledger.add(Horizon(ROOM, UNLABELLED, min(expired_until, kept.earliest if kept else math.inf)))
    count_s, stored_s, marked_at, page = max(it.count_s for it in rules), 0.0, -math.inf, 0
    async for label in sound_before(union, LAST_PAGE * PAGE_S * math.isfinite(seconds)):
        if page and label.page > page and label.earliest > marked_at + _MARK_EVERY_S:
            room.ledger.add(Mark(ROOM, UNLABELLED, marked_at := (page + 1) * PAGE_S), age_s=max(count_s - stored_s, 0))
        page, stored_s = label.page, max(stored_s, label.count_s)
    if page:
        room.ledger.add(Mark(ROOM, UNLABELLED, (page + 1) * PAGE_S), age_s=max(count_s - stored_s, 0))
