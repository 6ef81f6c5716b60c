"""One open meeting's captions at one proxy: it runs the recogniser, or follows the proxy that does."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from typing import Any

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from micmesh import vital
from micmesh.archive.bus import Bus
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.archive.texts import may_be_stored
from micmesh.archive.tiers.texts import HOUR_S, LONGEST_S, Text
from micmesh.common import MALFORMED, InputError, printable
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.captions.captioners import Captioner, Captioners
from micmesh.proxy.captions.jobs import TROUBLE, Job
from micmesh.proxy.captions.marks import CaptionMarks
from micmesh.proxy.captions.peers import Notice, Peers, Rank
from micmesh.proxy.meetings.venue import Parts
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.transcripts.library import has_unconfirmed_corrections, note_whole_at, stamp_of
from micmesh.proxy.transcripts.lines import Line, read_by
from micmesh.proxy.transcripts.script import Script
from micmesh.proxy.transcripts.whole import stored_script

_BEAT_S = 0.5
_POLL_S = 0.1
_LISTENS_FIRST_S = 0.3  # for a proxy that leads already
_RESTART_AFTER_S = 5.0  # a recogniser that keeps failing must not keep a core busy
_HEALTHY_BEATS = 5  # after so many a recogniser has taken over from one that failed, even if nobody speaks
_FORGIVEN_AFTER_S = 30.0  # a failure, at a proxy that another has relieved
_CUT_OFF_AFTER_S = 10.0  # a busy gateway misses requests, and each change of leader loads a model anew
_GOES_BACK_WITHIN_S = 30.0  # later, a new recogniser could no longer reach what the first has skipped
_STORE_EVERY_S = 1.0
_FOLLOWER_STORES_EVERY_S = 30.0  # in case the leader cannot
_UNCONFIRMED_EVERY_S = 5.0  # it looks for a correction that may be stored with no note, as when its proxy died
_MOST_UNSTORED = 10_000  # any more are made again from the archive
_LINES_FOR_A_NEWCOMER = 100

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Means:
    """What all of a proxy's rooms share."""

    archive: Servers
    bus: Callable[[str, Callable[[bytes], None]], Bus]
    captioners: Captioners
    token: Callable[[str, Grant | None], str]  # for a room's sound, and lapsing with a captioner's own
    recognise: Callable[[Job, Callable[[bytes], None]], Awaitable[str]]  # on this machine
    marks: CaptionMarks


class LiveCaptions:
    def __init__(
        self, means: Means, parts: Parts, meeting: MeetingView, board: CaptionBoard, is_read: Callable[[], bool]
    ) -> None:
        """Without a captioner, it runs a recogniser only while the room `is_read` here."""
        self.meeting = meeting
        self.has_stored = False
        self.trouble = ""  # why captions are worse than they could be
        self._means, self._room, self._liaison = means, parts.room, parts.liaison
        self._board, self._is_read = board, is_read
        self._id, self._numbers = secrets.token_hex(8), count()
        self._peers = Peers(self._id)
        self._bus = means.bus(meeting.room, self._receive)
        self._cipher = AESSIV(parts.room.seals.derived("captions", meeting.room))  # a gateway can use the bus too
        self.leads = False
        self._failed_at_s = -math.inf
        self._reached_at_s = time.monotonic()  # the gateway
        self._beats = 0  # of the present recogniser
        self._revisions: dict[str, int] = {}  # of the final lines that it has had, by id
        self._is_from_the_present = False  # that one was told of no earlier run
        self._must_go_back = False  # that one began before the store had said what is captioned, and skips some
        self._latest: list[Line] = []
        self._unstored: dict[str, Text] = {}

    @property
    def has_failed(self) -> bool:
        """Whether readers are to be told that captions have stopped."""
        ranks = (self._rank, *self._peers.present(time.monotonic()).values())
        return any(it.leads and it.has_failed for it in ranks)

    async def run(self) -> None:
        """Until it is cancelled. Then call `store`."""
        async with vital.alongside(self._bus.run(), self._recall(), self._keep_storing(), self._keep_beating()):
            await asyncio.sleep(_LISTENS_FIRST_S)
            while True:
                self.leads = self._should_lead()
                if self.leads:
                    await self._lead()
                elif time.monotonic() > self._failed_at_s + _FORGIVEN_AFTER_S:
                    self._failed_at_s = -math.inf
                await asyncio.sleep(_POLL_S)

    async def store(self) -> None:
        """A line waits until the archive has its sound, and is dropped if that is gone."""
        verdicts = self._room.verdicts
        kept = [it for it in self._unstored.values() if not it.is_gone(verdicts)][-_MOST_UNSTORED:]
        self._unstored = {it.key: it for it in kept}
        if due := [it for it in kept if may_be_stored(it, verdicts)]:
            with suppress(InputError):  # the room has an alarm for that
                self.has_stored |= await self._means.archive.add_texts(self.meeting.room, due)
                if self.has_stored and self._room.fresh(self.meeting).state != "closed":
                    note_whole_at(self._room, self.meeting, "")
                for text in (it for it in due if self._unstored.get(it.key) is it):
                    del self._unstored[text.key]

    @property
    def _rank(self) -> Rank:
        has_failed, captioner = self._failed_at_s > -math.inf, self._means.captioners.best_for(self.meeting.room)
        if not self._liaison.is_cut_off:
            self._reached_at_s = time.monotonic()
        is_cut_off = time.monotonic() > self._reached_at_s + _CUT_OFF_AFTER_S
        return Rank(not (has_failed or is_cut_off), captioner is not None, self.leads, has_failed)

    def _should_lead(self) -> bool:
        rank = self._rank
        return (rank.has_a_captioner or self._is_read()) and self._peers.is_highest(rank, time.monotonic())

    async def _lead(self) -> None:
        """One run of a recogniser, until it fails, or would be better done elsewhere or with other settings."""
        means, name = self._means, self.meeting.room
        captioner, vocabulary = means.captioners.best_for(name), self._room.fresh(self.meeting).vocabulary
        read = means.marks.of(name, self.meeting.id)
        read = {} if read is None and captioner else read  # it has the meeting from its opening
        means.marks.note(name, self.meeting.id, {})
        self._is_from_the_present = read is None
        self._board.goes_on |= read is not None
        self._beats, self.trouble, self._must_go_back = 0, "", False
        job = Job(name, means.token(name, captioner.grant if captioner else None), vocabulary, read)
        run = asyncio.ensure_future((captioner or means).recognise(job, self._take))
        (rooms := captioner.rooms if captioner else set()).add(name)
        try:
            while not run.done() and self._should_lead() and means.captioners.best_for(name) is captioner:
                await asyncio.wait([run], timeout=_POLL_S)
                if self._must_go_back or vocabulary != self._room.fresh(self.meeting).vocabulary:
                    break
        finally:
            rooms.remove(name)
            run.cancel()
            await asyncio.wait([run])
        if not run.cancelled():
            await self._rest(run.result(), captioner)

    async def _rest(self, problem: str, captioner: Captioner | None) -> None:
        if problem:
            self._failed_at_s = time.monotonic()
            _log.error("the recogniser failed", extra={"room": self.meeting.room, "problem": problem})
        if not (problem and captioner):  # one that fails is shunned, so the next run is elsewhere
            await asyncio.sleep(_RESTART_AFTER_S)

    def _take(self, output: bytes) -> None:
        self._beats += not output
        if output.startswith(TROUBLE):
            self.trouble = printable(output.removeprefix(TROUBLE)[:500].decode(errors="replace"))
        if self._beats >= _HEALTHY_BEATS:
            self._failed_at_s = -math.inf
        with suppress(*MALFORMED):  # a recogniser's library may print, too
            self._show([line := msgspec.json.decode(output, type=Line)])
            self._failed_at_s = -math.inf
            if self._peers.present(time.monotonic()):
                self._send(lines=[line])

    def _show(self, lines: Iterable[Line]) -> None:
        for line in lines:
            if not line.sources:
                self._board.add(line)
            elif line.revision > self._revisions.get(line.id, -1):
                if line.stream:
                    (self._board.revise if line.id in self._revisions else self._board.add)(line)
                self._revisions[line.id] = line.revision
                self._latest = [*self._latest, line][-_LINES_FOR_A_NEWCOMER:]
                self._means.marks.note(self.meeting.room, self.meeting.id, read_by([line]))
                if max(it.last for it in line.sources) < min(it.first for it in line.sources) + LONGEST_S:
                    self._unstored[line.id] = line.packed()

    def _send(self, **news: Any) -> None:
        notice = Notice(self._id, next(self._numbers), self.meeting.id, self._rank, self.trouble, **news)
        self._bus.send(self._cipher.encrypt(msgspec.msgpack.encode(notice), None))

    def _receive(self, sealed: bytes) -> None:
        try:
            notice = msgspec.msgpack.decode(self._cipher.decrypt(sealed, None), type=Notice)
        except (InvalidTag, *MALFORMED):
            return
        marks, (name, id) = self._means.marks, (self.meeting.room, self.meeting.id)
        if notice.sender == self._id or notice.meeting != id:
            return
        is_news = self._peers.is_news(notice)
        if is_news and self._peers.hear(notice, time.monotonic()):
            self._send(lines=self._latest, read=marks.of(name, id))
        if notice.read or notice.rank.leads:
            marks.note(name, id, notice.read or {})
        if notice.rank.leads and not self.leads:
            self.trouble = notice.trouble
        self._show(it for it in notice.lines if is_news or it.sources)

    async def _keep_beating(self) -> None:
        for beat in count():
            self._send()
            await asyncio.sleep(_BEAT_S if beat > _HEALTHY_BEATS else _POLL_S / 2)  # the bus has yet to connect

    async def _keep_storing(self) -> None:
        stored_at_s = time.monotonic()
        while True:
            await asyncio.sleep(_STORE_EVERY_S)
            if self.leads or time.monotonic() > stored_at_s + _FOLLOWER_STORES_EVERY_S:
                await self.store()
                stored_at_s = time.monotonic()

    async def _recall(self) -> None:
        """Gives readers the lines from before this proxy joined in, and then whatever is corrected at any proxy."""
        began_at_s = time.monotonic()
        stamp, script = await self._stored()
        has_lost = self._means.marks.settle(self._room.name, self.meeting.id, shown := script.shown)
        has_missed = has_lost or (self._is_from_the_present and any(shown.values()))
        self._must_go_back = has_missed and time.monotonic() < began_at_s + _GOES_BACK_WITHIN_S
        if script.heard:
            self._board.recall(script.lines)
            self._revisions = {id: it.revision for id, it in script.heard.items()} | self._revisions
        while True:
            self._board.follow(script.edited, self._room.fresh(self.meeting))
            again_at_s = time.monotonic() + _UNCONFIRMED_EVERY_S
            while stamp == self._stamp:
                if time.monotonic() > again_at_s and has_unconfirmed_corrections(self._room.fresh(self.meeting)):
                    break
                await asyncio.sleep(_BEAT_S)
            stamp, script = await self._stored()

    @property
    def _stamp(self) -> str:
        return stamp_of(self._room, self._room.fresh(self.meeting))

    async def _stored(self) -> tuple[str, Script]:
        """The last hour, and as far back as readers have lines. It is current at the return, and has that stamp."""
        room, archive = self._room, self._means.archive
        while True:
            since = min(time.time() + (self._liaison.ahead_s or 0.0) - HOUR_S, self._board.oldest_at)
            if self._liaison.has_read_the_archive:
                with suppress(InputError):
                    stamp, span = self._stamp, Span(since, math.inf)
                    script = await stored_script(archive, room.name, span, room.verdicts, self.meeting.id)
                    if stamp == self._stamp:
                        return stamp, script
            await asyncio.sleep(_STORE_EVERY_S)
