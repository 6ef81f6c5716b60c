"""Turns the meetings' erasures into tombstones, and expires meetings. It destroys only what it is sure of.

docs/archive.md lists every way in which saved sound can be removed.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from msgspec.structs import replace

from micmesh import vital
from micmesh.archive.moments import AFTER_S, BEFORE_S, Moment, Moments, is_nameless
from micmesh.archive.register import REGISTERED, last_deferred
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.archive.summary import FRAME_S, REMEMBERED
from micmesh.common import InputError
from micmesh.events import plan_id_of
from micmesh.protocol.reached_date import LAST_DATE
from micmesh.proxy.access_log import AccessLog
from micmesh.proxy.archive_reader import ArchiveReader
from micmesh.proxy.erasures import Doubt, Erasure, narrowed
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.meetings import DAY_S, REPLACED_WITHIN_S, Meeting, Meetings
from micmesh.terms import began_at, believed, term_of
from micmesh.tombstones import Tombstone
from micmesh.web.status import ListeningReport

_SWEEP_EVERY_S = 1.0
_SWEPT_WITHIN_S = 5.0  # after that, the answer to an erasure says that it is still under way
_SWEPT_POLL_S = 0.04
_READ_CLOCKS_EVERY_S = 10.0
_WATCH_EVERY_S = 10.0
_WATCHED_FOR_S = 7 * DAY_S  # after a meeting's close
_CLOCKS_AGREE_S = 60.0
_FETCHED_WITHIN_S = 10.0  # a gateway that owes older sound is fetching an outage
_TERM_DATED_WITHIN_S = 1.0
_PATIENCE_S = 300.0  # an erasure or an expiry that is held up for longer raises an alarm
_MOST_WITHHELD = 100  # tombstones in one request
_MOST_SUSPECTED = 1024  # streams of one meeting; a stolen gateway can store any number
_MAY_BE_EARLIER = "may be of an earlier meeting, even a deleted one, or of a pause, since the room's clock has stepped"
_MAY_BE_THEIRS = "may have an erased talker's voice, whose own stream was deleted before it could show when they spoke"

_log = logging.getLogger(__name__)


class Eraser:
    def __init__(
        self, meetings: Meetings, gateways: Gateways, archive: Servers, reader: ArchiveReader, access_log: AccessLog
    ) -> None:
        self.tried_to_check: set[str] = set()  # rooms whose archive has been asked whether the folder is old
        self._meetings = meetings
        self._gateways = gateways
        self._archive = archive
        self._reader = reader
        self._access_log = access_log
        self._checked: set[str] = set()  # and has answered
        self._entombing = defaultdict[str, asyncio.Lock](asyncio.Lock)  # by meeting
        self._entombed = defaultdict[str, set[Erasure]](set)  # by meeting: those that only await a sweep
        self._signs: dict[str, float] = {}  # by meeting: the gateway's last sign of life, when it was last vetted
        self._waiting: dict[str, tuple[float, str]] = {}  # by meeting: since when its erasures have waited, and why
        self._withheld = defaultdict[str, set[Tombstone]](set)  # by room: given to gateways, and not entombed
        self._searched = defaultdict[str, set[Tombstone]](set)  # by room: likewise, the spans that clients wait for
        self._swept_everywhere: set[str] = set()  # rooms all of whose servers had every tombstone at the last sweep
        self._servers_offset_s: dict[str, float | None] = {}  # by room: their time less the monotonic clock's
        for meeting in meetings.all():  # an earlier start may have told them, and not yet have released the spared
            self._withheld[meeting.room].update(_tombstones(meeting, [*meeting.withheld, *meeting.spared]))

    async def run(self, room: str) -> None:
        async with vital.alongside(self._keep_noting(room), self._keep_expiring(room), self._keep_watching(room)):
            await self._keep_sweeping(room)

    async def withhold(self, room: str, at: int | None = None) -> bool:
        """Tells a gateway what to keep from its clients, until it is destroyed or released. False if it is silent.

        Of what has been entombed it is told only the last, since the archive tells it the rest. A standby is told
        only that: nothing would release the others there, and it learns them when it is followed.
        """
        done = [one for it in self._meetings.unsettled(room) for one in _tombstones(it, it.untold)]
        pending = list[Tombstone]()
        for meeting in self._meetings.unsettled(room):
            entombed = self._entombed[meeting.id]
            done += _tombstones(meeting, [it for it in meeting.withheld if it in entombed])
            pending += _tombstones(meeting, [it for it in meeting.withheld if it not in entombed])
        pending *= at not in self._gateways.standbys(room)
        self._withheld[room].update(pending)
        tombstones = [*pending, *done[-_MOST_WITHHELD:]]
        for first in range(0, len(tombstones), _MOST_WITHHELD):
            some = tombstones[first : first + _MOST_WITHHELD]
            if not await self._gateways.ask("PUT", room, "withheld", ListeningReport, some, at):
                return False
        if searched := self._being_searched(room) if at not in self._gateways.standbys(room) else None:
            self._searched[room] |= searched
            return bool(await self._gateways.ask("PUT", room, "searched", ListeningReport, [*searched], at))
        return True

    def note_stale_searches(self, room: str, spans: Iterable[Tombstone]) -> None:
        """An earlier start told the gateway of those. Any that this one does not have is ended."""
        self._searched[room].update(spans)

    def _being_searched(self, room: str) -> set[Tombstone]:
        return {Tombstone(one.start, one.stop) for it in self._meetings.unsettled(room) for one in it.searched}

    def agreed_date(self, room: str) -> float | None:
        """If the archive's servers and this machine have clocks of their own, and agree."""
        by_servers = self._by_servers(room)
        return by_servers if by_servers and abs(by_servers - time.time()) < _CLOCKS_AGREE_S else None

    def troubles(self, room: str) -> Iterator[str]:
        """What is neither erased nor let be, so that a person must look at it."""
        for meeting in self._meetings.unsettled(room):
            since_s, why = self._waiting.get(meeting.id, (time.monotonic(), ""))
            if doubt := self.doubt(meeting):
                yield f"meeting {meeting.id} awaits `micmesh meeting settle`: {doubt}"
            elif time.monotonic() > since_s + _PATIENCE_S:
                yield f"an erasure of meeting {meeting.id} is held up: {why}"

    def doubt(self, meeting: Meeting) -> str | None:
        if meeting.doubts:
            return f"{meeting.doubts[0]}" + f", and {len(meeting.doubts) - 1} more such" * (len(meeting.doubts) > 1)
        age = self._meetings.age(meeting, self._by_servers(meeting.room))
        is_due = age and meeting.is_listed and age.most_s > meeting.retention_s
        if age and is_due and age.sure_s < meeting.retention_s - _PATIENCE_S:
            return "by the date it has expired, but the proxy has not seen so much time pass"
        return None

    async def entomb(self, meeting: Meeting) -> None:
        """Puts what its erasures cover out of every reader's reach. The disks are swept later. Raises InputError."""
        async with self._entombing[meeting.id]:
            if not meeting.erasures:
                return
            await self._check_the_folder(meeting.room)
            try:
                await self._find_moments(meeting)
            except InputError:  # the others need not wait for a voice that cannot be looked for
                await self._entomb_the_vetted(meeting)
                raise
            await self._entomb_the_vetted(meeting)

    async def _entomb_the_vetted(self, meeting: Meeting) -> None:
        if due := await self._vetted(meeting):
            await self._archive.entomb(meeting.room, tombstones := _tombstones(meeting, due))
            self._entombed[meeting.id].update(due)
            self._withheld[meeting.room].difference_update(tombstones)

    def deferred(self, meeting: Meeting) -> list[Erasure]:
        """Those that wait for a sign of the gateway. The archive had none of their sound when it was last asked."""
        since = self._signs.get(meeting.id, math.inf) + REPLACED_WITHIN_S
        return [it for it in meeting.erasures if it.needs_a_sign and it.stop > since]

    async def require_seen(self, meeting: Meeting) -> None:
        """Raises InputError if the gateway may have sound that no tombstone names, or a restore could forget that."""
        if any(not it.is_missed for it in self.deferred(meeting)):
            raise InputError("the gateway does not answer or hears no node, and may have sound that the archive lacks")
        if meeting.deleted and meeting.closed_at:
            await self._require_a_known_clock(meeting, meeting.closed_at, math.inf)
            if not self._meetings.is_noted_as_deleted(meeting):
                raise InputError("the archive's register lacks the deletion, so a restore would list the meeting again")
        if meeting.watched and meeting.room in self._gateways:
            await self._note(meeting.room)
            report = await self._report(meeting.room)
            until = max((it.stop for it in meeting.watched), default=0.0)
            archived_until = (await self._archive.summary(meeting.room)).heard_until(report.now)
            if _is_behind(report, meeting, until) or archived_until < min(report.heard_until, until) - FRAME_S:
                raise InputError("saving has yet to catch up")
            if not meeting.erasures and await self.take_up_the_watched(meeting):
                raise InputError("more of its sound has just been saved")

    async def try_to_note(self, room: str) -> None:
        """Tells the register of the orders so far. If that fails, it is tried again every second."""
        with suppress(InputError):
            await self._note(room)

    async def await_sweep(self, meeting: Meeting) -> None:
        """Gives the sweep of a short meeting the time to finish."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_SWEPT_WITHIN_S):
                while meeting.erasures != self.deferred(meeting) or self._entombing[meeting.id].locked():
                    await asyncio.sleep(_SWEPT_POLL_S)

    def unswept_servers(self, room: str) -> int:
        """Those that were silent. The room's gateway sweeps them when they are back."""
        return self._archive.unswept_servers[room]

    def has_reached_every_server(self, room: str) -> bool:
        """Until then, a server that missed an erasure and a wiped one could be the two that a gateway reads."""
        return room in self._swept_everywhere

    async def save(self, meeting: Meeting) -> bool:
        try:
            await self._meetings.save(meeting)
        except OSError as error:
            _log.error("cannot save a meeting", extra={"meeting": meeting.id, "problem": str(error)})
            return False
        return True

    async def _vetted(self, meeting: Meeting) -> list[Erasure]:
        """Those that may become tombstones now. Wherever another meeting's sound may be, they name their streams."""

        def due() -> list[Erasure]:
            done = self._entombed[meeting.id].union(self.deferred(meeting))
            return [it for it in meeting.dated_erasures if not it.is_voice and it not in done]

        await self._defer(meeting)  # first, since a gateway notes its revision before it stores any sound
        if any(it.stream is None for it in due()):  # another proxy may have replaced this one, and held meetings since
            self._meetings.registered(meeting.room, await self._archive.register(meeting.room))
            self._meetings.note_obeyed(meeting.room, *self._archive.obeyed[meeting.room])
        pauses = [(it.start, it.stop) for it in due() if it.is_missed]
        try:
            for start, stop in pauses:
                await self._require_a_known_clock(meeting, start, stop)
        except InputError:
            meeting.deferred = last_deferred([*meeting.deferred, *pauses])
            raise
        for guess in [it for it in due() if it.is_guess and it.start < it.stop]:
            why = "is from after a mute that the proxy only presumed, or another ended"
            await self._doubt(meeting, guess, _MAY_BE_EARLIER if guess.reckoned_from else why)
        while met := next(((it, near) for it in self._meetings.unsure(meeting) if (near := it.met(due()))), None):
            unsure, near = met
            start, stop = min(it.start for it in near), max(it.stop for it in near)
            if (unsure.streams or unsure.own_from) and not any(it.is_missed for it in near):
                await self._await_the_fetch(meeting, min(stop, unsure.stop))
            heard = await self._archive.heard(meeting.room, max(start, unsure.start), min(stop, unsure.stop))
            kept, doubts = narrowed([it for it in near if it in meeting.erasures], unsure, heard)
            meeting.erasures = [*dict.fromkeys([*kept, *(it for it in meeting.erasures if it not in near)])]
            meeting.hold_back(doubts)
            if unsure.streams is not None:
                doubted = Moments((it.erasure.start, it.erasure.stop) for it in doubts)
                parts = (unsure.part_of(it) for it in near)
                self._meetings.watch(meeting, [it for it in parts if not doubted.overlap(it.start, it.stop)])
        empty = {it for it in due() if it.start >= it.stop}  # a tombstone of one moment would still take a frame
        meeting.erasures = [it for it in meeting.erasures if it not in empty]
        return [it for it in due() if not it.is_guess]

    async def _await_the_fetch(self, meeting: Meeting, until: float) -> None:
        """Nodes erase their sound for a tombstone of any stream, and in a blind span it may be another meeting's."""
        room = meeting.room
        report = await self._gateways.ask("GET", room, "listening", ListeningReport) if room in self._gateways else None
        if report and report.owed_from and report.owed_from < min(until, report.now - _FETCHED_WITHIN_S):
            raise InputError("saving has yet to catch up")

    async def _defer(self, meeting: Meeting) -> None:
        """Soon after a gateway's last answer or saved sound, the room may have begun to listen for another proxy."""
        room, answered_at = meeting.room, self._meetings.answered_at.get(meeting.room) or meeting.answered_at
        if not (answered_at and room in self._gateways):
            return
        sign_at = max(answered_at, self._signs.get(meeting.id, 0.0))
        if any(it.needs_a_sign and it.stop > sign_at + REPLACED_WITHIN_S for it in meeting.dated_erasures):
            heard = await self._archive.heard(room, sign_at, self._meetings.clocks[room].now())
            if heard and not await self._has_a_new_term(room, answered_at + REPLACED_WITHIN_S):
                sign_at = max([sign_at, *(last for _, last in heard.values())])
        self._signs[meeting.id] = sign_at
        meeting.defer_from(sign_at + REPLACED_WITHIN_S)

    async def _has_a_new_term(self, room: str, since: float) -> bool:
        """If so, the sound may have come from keepers, with no trace of the order by which it was heard."""
        await self._archive.register(room)
        return began_at(believed(self._archive.terms[room])) > since

    async def _require_a_known_clock(self, meeting: Meeting, start: float, stop: float) -> None:
        """Of the sound in a span whose start is only reckoned. Only a new term can have another clock."""
        if start > (followed_at := self._meetings.clocks[meeting.room].followed_at or meeting.answered_at or math.inf):
            heard = await self._archive.heard(meeting.room, start, stop, is_final=True)
            if any(began_at(term_of(it)) > followed_at - _TERM_DATED_WITHIN_S for it in heard):
                raise InputError("a new gateway has saved sound by a clock that the proxy has yet to read")

    async def _doubt(self, meeting: Meeting, guess: Erasure, why: str) -> None:
        """A guess becomes a doubt if there is sound that it would take."""
        if await self._has_sound(meeting.room, guess) and guess in meeting.erasures:
            meeting.hold_back([Doubt(guess, why)])
        elif guess in meeting.erasures and guess.is_missed:
            self._meetings.watch(meeting, [guess])
        meeting.erasures = [it for it in meeting.erasures if it != guess]

    async def _has_sound(self, room: str, erasure: Erasure) -> bool:
        heard = await self._archive.heard(room, erasure.start, erasure.stop, is_final=erasure.is_voice)
        return erasure.stream in heard if erasure.stream else bool(heard)

    async def _find_moments(self, meeting: Meeting) -> None:
        """They are noted on disk before a voice's own streams go, since only those streams can show them."""
        while first := next((it for it in meeting.dated_erasures if it.is_voice), None):
            await self._require_saved(meeting, first.stop)
            if first.is_guess:
                why = "since it is from a jam" if is_nameless(str(first.stream)) else "by its voice"
                await self._doubt(meeting, first, f"may be an erased talker's, {why}")
                continue
            voice = [it for it in meeting.erasures if replace(it, stream=first.stream) == first]
            streams = [str(it.stream) for it in voice]
            speech = await self._reader.speech(meeting.room, Span(first.start, first.stop), streams)
            unsearched = await self._unsearched(meeting, first, streams)
            meeting.hold_back(Doubt(it, _MAY_BE_THEIRS) for it in unsearched if not meeting.deleted)
            meeting.erased = Moments([*meeting.erased, *speech.moments]).spans
            meeting.erasures = [
                *(Erasure(*moment) for moment in speech.moments),
                *(Erasure(first.start, first.stop, stream) for stream in speech.streams if stream not in streams),
                *(replace(it, is_voice=False) if it in voice else it for it in meeting.erasures),
            ]
            for stream in speech.linked if not meeting.deleted else ():
                meeting.suspect_unless_named(stream, first.stop)
            await self.save(meeting)
            if len(meeting.withheld) > _MOST_WITHHELD and meeting.room in self._gateways:
                await self.withhold(meeting.room)  # once they are entombed it is told only the last

    async def _unsearched(self, meeting: Meeting, voice: Erasure, streams: Iterable[str]) -> list[Erasure]:
        """Where others have sound, and an archivist has deleted the talker's own frames.

        A search's own tombstones begin at the opening, or where the last ended, and come with the talker's moments.
        """
        room, plan_ids, spans = meeting.room, set(map(plan_id_of, streams)), list[Moment]()
        theirs = [it for it in await self._archive.tombstones(room) if it.stream and plan_id_of(it.stream) in plan_ids]
        searched_until = {meeting.opened_at}
        for tombstone in sorted(theirs, key=lambda it: it.start):
            searched_until |= {tombstone.stop} if tombstone.start in searched_until else set()
        for deleted in (it for it in theirs if it.start not in searched_until and it.overlaps(voice.start, voice.stop)):
            start, stop = max(deleted.start, voice.start), min(deleted.stop, voice.stop)
            if extent := (await self._archive.summary(room, stop)).streams.get(str(deleted.stream)):
                start = max(start, extent.began_at)
                stop = min(stop, extent.whole.reached_at + FRAME_S) if extent.ended else stop
            spans += [(max(start - BEFORE_S, voice.start), min(stop + AFTER_S, voice.stop))] * (start < stop)
        heard = {span: await self._archive.heard(room, *span) for span in Moments(spans).spans}
        return [Erasure(*span) for span, its in heard.items() if not plan_ids.issuperset(map(plan_id_of, its))]

    async def _require_saved(self, meeting: Meeting, until: float) -> None:
        """A search takes whatever the archive lacks for the talker's speech, so it waits for what is on its way."""
        if meeting.room not in self._gateways:
            if meeting.state == "open" or meeting.is_saving:
                raise InputError("the room is not on the proxy's command line, and its gateway may have unsaved sound")
        elif _is_behind(await self._report(meeting.room), meeting, until):
            raise InputError("saving has yet to catch up")

    async def _report(self, room: str) -> ListeningReport:
        if (report := await self._gateways.ask("GET", room, "listening", ListeningReport)) is None:
            raise InputError("the gateway does not answer, and may have sound that the archive lacks")
        return report

    async def _check_the_folder(self, room: str) -> None:
        if room not in self._checked:
            register = await self._archive.register(room)
            await self._read_the_tombstones(room)  # first, since the check lets an open meeting go on
            self._meetings.check(room, register)
            self._checked.add(room)

    async def _read_the_tombstones(self, room: str) -> None:
        """For a gateway with an old date that reaches no archive. The room's own retention takes no new sound."""
        with suppress(InputError):
            ordered = (it for it in await self._archive.tombstones(room) if it.start or it.why != "expired")
            stops = (it.stop for it in ordered if it.stream is None and it.stop < LAST_DATE)
            self._meetings.entombed_until[room] = max(stops, default=0.0)

    async def _note(self, room: str) -> None:
        """An order is on the disk before the archive hears of it, or a restart would take the folder for old."""
        await self._check_the_folder(room)
        stop = self._meetings.dated_stop(room)
        if (news := self._meetings.unregistered(room)) or self._meetings.lacks_the_annals(room):
            entries = self._meetings.entries(room)
            if not all([await self.save(it) for it in self._meetings.of(room)]):
                raise InputError("the proxy cannot write to its folder")
            register = await self._archive.register(room, news, stop)  # first, since a gateway may await the stop
            self._meetings.registered(room, register)
            self._meetings.note_obeyed(room, *self._archive.obeyed[room])
            if len(register) >= REGISTERED:  # or it has every meeting
                self._meetings.read_the_annals(room, await self._archive.annals(room, [*entries, *news]))
            self._meetings.noted(news)

    async def _keep_noting(self, room: str) -> None:
        while True:
            await self.try_to_note(room)
            for meeting in self._meetings.follow_the_register(room):
                await self.save(meeting)
            self.tried_to_check.add(room)
            await self._release(room)
            await asyncio.sleep(_SWEEP_EVERY_S)

    async def _release(self, room: str) -> None:
        """Gateways serve again what was withheld and has turned out not to be for erasing."""
        wanted = {one for it in self._meetings.unsettled(room) for one in _tombstones(it, it.withheld)}
        spared = list(self._withheld[room] - wanted)[:_MOST_WITHHELD]
        found = self._searched[room] - self._being_searched(room)
        if not ((spared or found) and room in self._gateways and await self.withhold(room)):
            return
        for resource, told, spans in ("withheld", self._withheld, spared), ("searched", self._searched, [*found]):
            if spans and (await self._gateways.ask("DELETE", room, resource, ListeningReport, spans)) is not None:
                told[room].difference_update(spans)

    async def _keep_expiring(self, room: str) -> None:
        read_at_s = -_READ_CLOCKS_EVERY_S
        while True:
            if time.monotonic() > read_at_s + _READ_CLOCKS_EVERY_S:
                read_at_s = time.monotonic()
                with suppress(InputError):
                    told = await self._archive.agreed_unix_s(room)
                    self._servers_offset_s[room] = told and told - time.monotonic()
                    await self._read_the_tombstones(room)
            for meeting in self._meetings.in_turn(room):
                before = meeting.closing, meeting.is_overdue
                if self._meetings.expire_if_sure(meeting, self._by_servers(room)):
                    self._access_log.write("proxy", "expire", room=room, meeting=meeting.id)
                if (meeting.closing, meeting.is_overdue) != before:
                    await self.save(meeting)
                (self._meetings.attend_to if self.doubt(meeting) else self._meetings.set_aside_if_settled)(meeting)
            with suppress(OSError):  # it then counts too little
                await self._meetings.save_uptime_if_due()
            await asyncio.sleep(_SWEEP_EVERY_S)

    async def _keep_watching(self, room: str) -> None:
        """A keeper that was off may hand over more of what was erased, on streams that no tombstone names."""
        while True:
            await asyncio.sleep(_WATCH_EVERY_S)
            with suppress(InputError):
                await self._suspect_late_streams(room)
            for meeting in [it for it in self._meetings.unsettled(room) if it.watched and not it.erasures]:
                with suppress(InputError):
                    await self.take_up_the_watched(meeting)
                    if self._meetings.uptime.seen_s(meeting.id) > _WATCHED_FOR_S:
                        meeting.watched = []

    async def take_up_the_watched(self, meeting: Meeting) -> bool:
        """Those that have sound are vetted again. Returns whether there are any."""
        found = [it for it in meeting.watched if await self._has_sound(meeting.room, it)]
        meeting.erasures += found
        meeting.watched = [it for it in meeting.watched if it not in found]
        return bool(found)

    async def _suspect_late_streams(self, room: str) -> None:
        """A nameless stream may reach the archive only after the search for an erased talker."""
        erased = (it for it in self._meetings.of(room)[-REGISTERED:] if it.last_erased_at and not it.deleted)
        if watched := [it for it in erased if not it.closing or self._meetings.uptime.seen_s(it.id) < _WATCHED_FOR_S]:
            streams = (await self._archive.summary(room)).streams
            for meeting in (it for it in watched if not (it.searched or it.deleted)):
                until = meeting.last_erased_at
                for stream in filter(is_nameless, list(streams)[-REMEMBERED:]):
                    is_in_span = streams[stream].began_at < until and streams[stream].reached_at > meeting.opened_at
                    if is_in_span and len(meeting.suspected) < _MOST_SUSPECTED:
                        meeting.suspect_unless_named(stream, until)
                if meeting.erasures:
                    self._meetings.attend_to(meeting)

    def _by_servers(self, room: str) -> float | None:
        return None if (offset_s := self._servers_offset_s.get(room)) is None else time.monotonic() + offset_s

    async def _keep_sweeping(self, room: str) -> None:
        again_at_s = -math.inf  # for a server that the last sweep did not reach
        while True:
            for meeting in [it for it in self._meetings.unsettled(room) if it.erasures or it.deleted]:
                why = "it waits for the gateway, by whose clock the sound is dated"
                for step in (self.entomb, self._sweep):
                    try:
                        await step(meeting)
                    except InputError as error:
                        _log.warning("an erasure must wait", extra={"meeting": meeting.id, "problem": str(error)})
                        why = str(error)
                since_s, _ = self._waiting.pop(meeting.id, (time.monotonic(), ""))
                self._waiting |= {meeting.id: (since_s, why)} if meeting.erasures else {}
                await self.save(meeting)
            is_owed = room not in self._swept_everywhere and any(it.untold for it in self._meetings.unsettled(room))
            if is_owed and time.monotonic() > again_at_s:
                with suppress(InputError):
                    await self._sweep_the_room(room)
                again_at_s = time.monotonic() + _WATCH_EVERY_S
            await asyncio.sleep(_SWEEP_EVERY_S)

    async def _entomb_again(self, room: str) -> None:
        """The only servers that had those tombstones may have lost their disks. They have been vetted."""
        held = {replace(it, why="deleted") for it in await self._archive.tombstones(room)}
        made = (one for it in self._meetings.unsettled(room) for one in _tombstones(it, it.untold))
        if lost := [it for it in made if replace(it, why="deleted") not in held]:
            await self._archive.entomb(room, lost)

    async def _sweep_the_room(self, room: str) -> None:
        if room not in self._swept_everywhere:
            await self._entomb_again(room)
        self._swept_everywhere.discard(room)
        await self._archive.sweep(room)
        if not self.unswept_servers(room):
            self._swept_everywhere.add(room)

    async def _sweep(self, meeting: Meeting) -> None:
        if entombed := set(self._entombed[meeting.id]):
            await self._sweep_the_room(meeting.room)
            meeting.erasures = [it for it in meeting.erasures if it not in entombed]
            done = sorted([*meeting.untold, *entombed] * (meeting.room in self._gateways), key=lambda it: it.stop)
            untold = [*{(it.start, it.stream): it for it in done}.values()]
            meeting.untold = untold[-_MOST_WITHHELD:] if meeting.room in self._swept_everywhere else untold
            self._entombed[meeting.id] -= entombed
            if meeting.deleted:
                async with self._entombing[meeting.id]:
                    with suppress(InputError):  # its file stays until then
                        await self._note(meeting.room)


def _is_behind(report: ListeningReport, meeting: Meeting, until: float) -> bool:
    """A meeting that has once been saved is owed nothing, though a gateway whose nodes are off no longer knows that."""
    is_saved = meeting.state != "open" and not meeting.is_saving
    return (replace(report, owed_from=None) if is_saved else report).is_behind(until)


def _tombstones(meeting: Meeting, erasures: Iterable[Erasure]) -> list[Tombstone]:
    return [Tombstone(it.start, it.stop, it.stream, "expired" if meeting.expired else "deleted") for it in erasures]
