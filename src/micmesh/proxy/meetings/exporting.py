"""Sends a meeting as a ZIP file. `micmesh archive export` makes its contents, in a child process."""

import asyncio
import io
import os
import secrets
import shutil
import threading
from asyncio.subprocess import PIPE
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote
from zipfile import ZipFile, ZipInfo

import msgspec
from aiohttp import web

from micmesh import vital
from micmesh.archive.deliverable.wishes import USUAL_LUFS, file_name, loudness_from
from micmesh.archive.meeting_file import MeetingFile
from micmesh.common import InputError
from micmesh.orders.shortfall import unheard_in
from micmesh.proxy.access import room_track
from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.files import to_its_end
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.meetings.watch import EditionWatch
from micmesh.proxy.programs import MICMESH, job
from micmesh.web.access import RefusalError

_AT_ONCE = 4
_NICENESS = 19
_CHUNK_BYTES = 2**18
_STUCK_S = 30.0
_RECHECK_S = 0.5
_GATES = {"on": (), "off": ("--ungated",)}
_FILES = {"all": (), "streams": ("--streams-only",)}


class Exporter:
    """A few exports at a time: each takes a core, and room on the disk for the whole meeting twice."""

    def __init__(self, scratch: Path, urls: Sequence[str], token: str | None, recogniser: str | None) -> None:
        shutil.rmtree(scratch, ignore_errors=True)  # what a crash left must not outlive its meeting
        self._scratch = scratch
        self._source = ",".join(urls)
        self._secrets = {"MICMESH_ARCHIVE_TOKEN": token} if token else {}
        self._options = ["--transcript", *(["--recogniser", recogniser] if recogniser else [])]
        self._changing_the_scratch = threading.Lock()
        self._turn = asyncio.Semaphore(_AT_ONCE)

    async def send(self, request: web.Request, meeting: MeetingView, watch: EditionWatch) -> web.StreamResponse:
        """Making and sending can take many minutes, so nothing more goes once the watch refuses it."""

        async def require_allowed() -> None:
            await request[ATTEMPT].await_clearance(_STUCK_S)
            watch.require_allowed()

        wishes, title = _wishes(request, meeting), quote(file_name(meeting.title))
        disposition = f"attachment; filename=\"meeting-{meeting.id}.zip\"; filename*=UTF-8''{title}.zip"
        async with self._turn, watch.watching():
            scratch = self._scratch / secrets.token_hex(8)
            try:
                await to_its_end(partial(self._create, scratch))
                # Or an erased voice would stay on this disk.
                async with vital.alongside(_keep_requiring(watch.require_allowed)):
                    packed = await self._make(meeting, wishes, scratch)
                await watch.look()
                await require_allowed()
                response = web.StreamResponse(headers={"Content-Disposition": disposition})
                response.content_type = "application/zip"
                response.content_length = await asyncio.to_thread(os.path.getsize, packed)
                response.force_close()
                with await asyncio.to_thread(io.FileIO, packed) as file:
                    await response.prepare(request)
                    try:
                        while chunk := await asyncio.to_thread(file.read, _CHUNK_BYTES):
                            await require_allowed()
                            await vital.within(response.write(chunk), _STUCK_S)
                    except (TimeoutError, RefusalError):
                        assert request.transport is not None
                        request.transport.abort()
            finally:
                await to_its_end(partial(self._remove, scratch))
        return response

    def _create(self, scratch: Path) -> None:
        with self._changing_the_scratch:
            self._scratch.mkdir(mode=0o700, exist_ok=True)
            scratch.mkdir(mode=0o700)

    def _remove(self, scratch: Path) -> None:
        with self._changing_the_scratch:
            shutil.rmtree(scratch, ignore_errors=True)
            with suppress(OSError):  # another export has its own folder in it
                self._scratch.rmdir()

    async def _make(self, meeting: MeetingView, wishes: Sequence[str], scratch: Path) -> Path:
        folder, meeting_file = scratch / f"meeting-{meeting.id}", scratch / "meeting.json"
        numbers = {stream: str(number) for number, it in meeting.talkers.items() for stream in it.streams}
        start, stop = meeting.span[0], None if meeting.state == "open" else meeting.span[1]
        about = MeetingFile(
            meeting.room,
            meeting.id,
            start,
            stop,
            meeting.names,
            numbers,
            meeting.is_saving,
            meeting.title,
            generation=meeting.generation,
            unheard=tuple(unheard_in([meeting.facts])),
            **vars(meeting.vocabulary),
        )
        try:
            await to_its_end(partial(meeting_file.write_bytes, msgspec.json.encode(about)))
        except OSError as error:
            raise RefusalError(409, f"cannot export {meeting.title!r}: {error}") from None
        words = ["archive", "export", self._source, meeting.room, "--meeting", str(meeting_file), "--out", str(folder)]
        async with job([*MICMESH, *words, *wishes, *self._options], self._secrets, _NICENESS, stderr=PIPE) as process:
            _, complaint = await process.communicate()
        if not await asyncio.to_thread(folder.exists):  # one that lacks saved sound is sent all the same, and says so
            why = complaint.decode(errors="replace").strip().rpartition("\n")[2].removeprefix("micmesh: ")
            raise RefusalError(409, f"cannot export {meeting.title!r}: {why or 'its process has hung or was killed'}")
        try:
            return await asyncio.to_thread(_pack, folder)
        except OSError as error:
            raise RefusalError(409, f"cannot export {meeting.title!r}: {error}") from None


def _wishes(request: web.Request, meeting: MeetingView) -> list[str]:
    """As options of the command."""
    # `gate=off` keeps the 0.14% of a talker's own energy that the gate mutes. It is not the default since word errors
    # are then 27.8%, and not 26.9%. Ask for it to get the exact frames. See journal/gate.md.
    if (gate := _GATES.get(request.query.get("gate", "on"))) is None:
        raise RefusalError(400, "gate must be on or off")
    if (files := _FILES.get(request.query.get("files", "all"))) is None:
        raise RefusalError(400, "files must be all or streams")
    track = "--room-track" if room_track.is_in_the_export(request, meeting) else "--no-room-track"
    try:
        return [*gate, *files, track, f"--loudness={loudness_from(request.query.get('loudness', str(USUAL_LUFS)))}"]
    except InputError as error:
        raise RefusalError(400, str(error)) from None


async def _keep_requiring(require_allowed: Callable[[], None]) -> None:
    while True:
        require_allowed()
        await asyncio.sleep(_RECHECK_S)


class _SparseWriter(io.BufferedWriter):
    """Leaves a hole for each whole chunk of zeros: a person's file is mostly silence."""

    _ZEROS = bytes(_CHUNK_BYTES)

    def write(self, data: Any, /) -> int:
        if data != self._ZEROS:
            return super().write(data)
        self.seek(_CHUNK_BYTES, io.SEEK_CUR)
        return _CHUNK_BYTES


def _pack(folder: Path) -> Path:
    packed = folder.with_suffix(".zip")
    with _SparseWriter(io.FileIO(packed, "x")) as file, ZipFile(file, "w") as archive:
        for path in sorted(it for it in folder.rglob("*") if it.is_file()):
            entry = ZipInfo.from_file(path, path.relative_to(folder.parent))
            with path.open("rb") as source, archive.open(entry, "w") as sink:
                shutil.copyfileobj(source, sink, _CHUNK_BYTES)
            path.unlink()
    return packed
