"""Translates a client's query into a `Position`, and chooses its `Pace`. Nothing else asks what a query left out.

Memory is enough for a client that has kept up with this gateway. For any other the archive is asked, once, before the
client is sent anything. Only while the archive is away does a client go by a position that is not final.
"""

import math
from collections.abc import Mapping
from contextlib import aclosing
from dataclasses import replace

from aiohttp import WSCloseCode

from micmesh.archive.segment import PAGE_S
from micmesh.archive.summary import FRAME_S, REMEMBERED, Summary
from micmesh.archive.writer import SUMMARISE_EVERY_S
from micmesh.events import Event, Groups, Joined
from micmesh.gateway.api.evidence import RECOVERY_S, TOGETHER_S, UNSEEN_S, YOUNG_S, Evidence
from micmesh.gateway.api.known_streams import KnownStreams
from micmesh.gateway.api.pace import Pace
from micmesh.gateway.api.past import SLACK_S, Past
from micmesh.gateway.api.position import Position, Start
from micmesh.gateway.api.query import Query
from micmesh.gateway.replication.archive_writer import TOLD_WITHIN_S
from micmesh.terms import began_at, term_of
from micmesh.web.access import DropError

_TERM_AHEAD_S = 60.0  # a term that is dated later still is of another calendar


class Translator:
    """Call `from_memory` first, which also sets `pace` and `greeting`."""

    pace: Pace

    def __init__(self, query: Query, known: KnownStreams, past: Past) -> None:
        self.greeting: list[Event] = []  # what the client is sent first
        self._saves: dict[str, int] = {}  # by named stream, the next `saved` that the client is owed
        self._query, self._known, self._recent, self._past = query, known, known.recent, past

    async def from_memory(self, now: float) -> Position:
        """Raises DropError if the client belongs to a later gateway."""
        self._refuse_a_later_gateways_client(now)
        if (self._query.since or 0) > now + FRAME_S and not self._later_terms():
            await self._mend_the_date(now)
        query, recent = self._query, self._recent
        self._known.meet_links(recent.links)
        self.pace = Pace(query, self._known)
        if query.is_fresh:
            return self._join(now)
        evidence = self._evidence(now)
        own = [stream for stream in evidence.had_at if stream in recent.own_streams]
        is_known = recent.knows_the_past or (len(own) == len(query.frames) and not self._may_lack_earlier_plans(own))
        read_from = self._plans_in_memory_from(evidence, own, is_known)
        self._saves = {stream: (query.saves or {}).get(stream, seq) for stream, seq in query.frames.items()}
        if query.saves is None and evidence.left_at - SLACK_S >= recent.trimmed_until:
            times = {stream: evidence.saves_had_at(stream) - SLACK_S for stream in query.frames}
            self._lower_saves(recent.saved_by(times))
        knows_the_saves = query.saves is not None or not evidence.unsettled
        return self._position(evidence, read_from, is_known and knows_the_saves and read_from >= recent.begins_at)

    async def from_archive(self, now: float, shown_until: float) -> Position:
        """Returns the final position of a client that has been shown every plan up to then.

        Raises ArchiveUnreachableError.
        """
        query, recent = self._query, self._recent
        self._known.meet_links(recent.links)
        evidence = self._evidence(now)
        if evidence.is_lost:
            await self._look_for_its_streams()
            # If there are none, they are unsaved, and may yet be rescued.
            left_at = max(recent.predecessors_reach, began_at(min(map(term_of, query.frames))))
            evidence = Evidence(query, self._known, now, left_at)
        if query.saves is None:
            self._lower_saves(await self._saves_by_the_archive(evidence))
        if shown_until >= recent.begins_at:
            return self._position(evidence, shown_until, is_final=True)
        if query.epoch is None:
            read_from = await self._before_its_last_frame(evidence)
        else:
            read_from = await self._before_plan(evidence, query.epoch)
        # It may have gone on live from there, and missed whole streams.
        missed_from = math.inf if query.since is None else max(query.since, read_from)
        return self._position(evidence, min(read_from, self._later_terms_began_at()), True, missed_from)

    def _join(self, now: float) -> Position:
        recent = self._recent
        old_streams = [stream for stream in recent.live if recent.extents[stream].began_at < now - YOUNG_S]
        frames = {stream: recent.extents[stream].frames for stream in old_streams}
        first_times = (recent.extents[stream].time_of(frames.get(stream, 0)) for stream in recent.live)
        first_at = min(first_times, default=math.inf)
        # Its first frames must show which plans it has had, unless it will say when it came. The later plans follow.
        plans_from = max(first_at, now - YOUNG_S) - TOLD_WITHIN_S
        if self._query.asks_when:
            plans_from = math.inf
        if self._query.asks_when or self._query.proxy_asks_when:
            self.greeting = [Joined(recent.room, now, recent.term)]
        self.pace.plans.resume(-math.inf, math.inf)
        if plan := next((event for _, event in recent.since(plans_from) if isinstance(event, Groups)), recent.groups):
            self.greeting += self.pace.plans.add(plan, recent.planned_at(plan.epoch - 1))
        self.greeting += recent.links
        start = Start(at=now, ended_at=now, whole_from=now - UNSEEN_S)
        read_from = max(now - YOUNG_S - SLACK_S, recent.begins_at)
        return Position(frames=frames, saves=frames, start=start, left_at=now, read_from=read_from)

    def _position(
        self, evidence: Evidence, read_from: float, is_final: bool, missed_from: float = math.inf
    ) -> Position:
        query, recent = self._query, self._recent
        if query.since is not None and query.names_all:
            whole_from = query.since - YOUNG_S - TOGETHER_S
            start = Start(later_terms=self._later_terms(), at=query.since, ended_at=query.since, whole_from=whole_from)
        else:
            start = evidence.start(missed_from)
        missed = {stream: 0 for stream in evidence.missed_streams() if is_final or stream in recent.own_streams}
        position = Position(
            frames={**query.frames, **missed},
            saves=self._saves | missed,
            epoch=-1 if query.epoch is None else query.epoch,
            start=start,
            unsaved_from=query.unsaved_from,
            left_at=evidence.left_at,
            read_from=read_from,
            is_final=is_final,
        )
        if query.since is not None:  # it is sent the links and ends as they stand
            return position
        told = evidence.told()
        if evidence.was_told_older_links:
            told.update(link for link in recent.links if not self._is_owed(link.stream, position))
        return replace(position, told=told)

    def _is_owed(self, stream: str, position: Position) -> bool:
        if stream in position.frames:
            return True
        extent = self._known.extent_of(stream)
        return extent is not None and position.start.first_owed(stream, extent, self._recent) is not None

    def _evidence(self, now: float) -> Evidence:
        query = self._query
        return Evidence(query, self._known, now, -math.inf if query.frames or query.since is None else query.since)

    def _lower_saves(self, counts: Mapping[str, int]) -> None:
        """Takes how many `saved` of those streams the client must have had."""
        self._saves |= {stream: min(count, self._query.frames[stream]) for stream, count in counts.items()}

    def _later_terms(self) -> range:
        """Returns the terms of the gateways that came after the client had joined, as far as its query shows."""
        query = self._query
        if query.term is not None:
            return range(query.term + 1, self._recent.term + 1)
        met = [*map(term_of, query.frames), query.epoch]  # a gateway's epochs count on from its term
        return range(min(filter(None, met), default=self._recent.term) + 1, self._recent.term + 1)

    def _later_terms_began_at(self) -> float:
        """Returns when the first gateway that the client has never met began, by its own clock.

        That is after the client left, unless a clock has been set back since.
        """
        query, recent = self._query, self._recent
        met_term = max([*map(term_of, query.frames), query.epoch or 0, query.term or 0])
        terms = range(met_term + 1, recent.term + 1)
        if not (met_term and terms):
            return math.inf
        extents = (extent for stream, extent in recent.extents.items() if term_of(stream) in terms)
        first_at = min((extent.emitted_from or extent.began_at for extent in extents), default=math.inf)
        return min(first_at, recent.led_at or math.inf) - SLACK_S

    def _refuse_a_later_gateways_client(self, now: float) -> None:
        terms = (term for term in map(term_of, self._query.frames) if began_at(term) < now + _TERM_AHEAD_S)
        if self._recent.saving and max(terms, default=0) > self._recent.saving.term:
            raise DropError(WSCloseCode.TRY_AGAIN_LATER, "you have had a later gateway's frames; resume with from=")

    async def _mend_the_date(self, now: float) -> None:
        """For a client that joined under a clock that was ahead, and whose query does not show at which gateway.

        It is told a true date, before all that it may lack.
        """
        query, recent = self._query, self._recent
        while not (recent.knows_the_past or recent.closed):
            await recent.changed()
        later = (extent.began_at for stream, extent in recent.extents.items() if term_of(stream) > (query.epoch or 0))
        since = min([recent.opened_at or now, *later])
        self._query = replace(query, since=since)
        self.greeting = [Joined(recent.room, since, query.term or 0)]

    def _may_lack_earlier_plans(self, own: list[str]) -> bool:
        query, recent = self._query, self._recent
        if query.since is None:
            return False
        came_earlier = query.since < (recent.opened_at or math.inf) or bool(self._later_terms())
        return came_earlier and (query.epoch or 0) < min(map(term_of, own), default=math.inf)

    def _plans_in_memory_from(self, evidence: Evidence, own: list[str], is_known: bool) -> float:
        """Returns a time before every plan that the client lacks, or minus infinity if only the archive can tell."""
        query, recent, left_at = self._query, self._recent, evidence.left_at
        if query.epoch is not None:
            if not is_known:
                return -math.inf
            return min(left_at - SLACK_S, recent.planned_at(query.epoch), self._later_terms_began_at())
        may_lack_older_plans = left_at - TOLD_WITHIN_S < recent.begins_at
        if may_lack_older_plans and any(map(recent.is_mirrored, own)):  # those streams are older than memory
            return -math.inf
        if own and (recent.planned_at(-1, own=True) < left_at or len(own) == len(query.frames)):
            self.pace.plans.resume(left_at, math.inf)
            return max(left_at - SLACK_S, recent.opened_at or -math.inf)
        return -math.inf

    async def _look_for_its_streams(self) -> None:
        """Reads on until a summary has one of the client's streams, if the gateway may have forgotten them all."""
        recent, named = self._recent, self._query.frames
        newest = max([*recent.extents, *named], key=term_of)
        if len(recent.extents) < REMEMBERED or newest not in recent.extents:
            return
        async with aclosing(self._past.pages_since(-math.inf)) as pages:
            async for page in pages:
                self._known.meet(page.summary)
                if any(map(self._known.extent_of, named)):
                    return

    async def _saves_by_the_archive(self, evidence: Evidence) -> dict[str, int]:
        """Returns how many `saved` the client must have had, of those streams that memory cannot tell of.

        The archive files a frame by when it was published, however much later its `saved` was said.
        """
        recent = self._recent
        if evidence.left_at == -math.inf:
            return {}
        remembered = recent.own_streams if evidence.left_at - SLACK_S >= recent.trimmed_until else {}
        streams = (stream for stream in self._query.frames if stream not in remembered)
        times = {stream: round(evidence.saves_had_at(stream)) - RECOVERY_S for stream in streams}
        summaries = {at: (await self._past.summary_at(at)).streams for at in set(times.values())}
        counts: dict[str, int] = {}
        for stream, at in times.items():
            extents = summaries[at]
            is_full = len(extents) >= REMEMBERED
            dropped_until = min(extent.reached_at for extent in extents.values()) if is_full else -math.inf
            if stream in extents:
                counts[stream] = extents[stream].frames
            elif evidence.had_at.get(stream, at) > dropped_until:
                counts[stream] = 0
        return counts

    async def _before_its_last_frame(self, evidence: Evidence) -> float:
        """Returns a time before the client's last frame from a gateway that had published a plan by then (`pacing`).

        While one of its last streams is unknown, it is sent only the last plan before this gateway's. It may come back
        with the same query after that stream's rescue, and must then be sent no earlier one.
        """
        recent, plans = self._recent, self.pace.plans
        terms, position = sorted({*map(term_of, evidence.had_at)}), evidence.left_at
        while len(terms) > 1 and not await self._had_planned(terms[-1], position):
            terms.pop()
            position = evidence.left_term_at(terms[-1])
        last_streams = (stream for stream in self._query.frames if term_of(stream) >= max(terms, default=0))
        extents = map(self._known.extent_of, last_streams)
        unknown_until = max((extent.rescued_at if extent else math.inf for extent in extents), default=-math.inf)
        since = position
        counted = [stream for stream in evidence.had_at if term_of(stream) in terms]
        if counted and recent.own_streams.keys().isdisjoint(counted):
            summary = await self._past.summary_at(position)
            plans.told_epoch, since = summary.epoch, min(position, _summarised_until(summary))
        plans.resume(position, max(terms, default=-math.inf), min(unknown_until, recent.opened_at or math.inf))
        return since - SLACK_S

    async def _had_planned(self, term: int, by: float) -> bool:
        if (await self._past.summary_at(by)).epoch >= term:
            return True
        async with aclosing(self._past.pages_since(began_at(term) - SLACK_S)) as pages:
            async for page in pages:
                plans = [at for at, event in page.records if isinstance(event, Groups) and event.epoch >= term]
                if plans or page.start + PAGE_S > by:
                    return bool(plans) and plans[0] < by
        return False

    async def _before_plan(self, evidence: Evidence, epoch: int) -> float:
        """Returns a time before the client left, and before every later plan, since some may have been withheld."""
        query, left_at, back_s = self._query, evidence.left_term_at(epoch), 0.0
        joined_at = query.since
        if joined_at is None:
            named = filter(None, map(self._known.extent_of, query.frames))
            joined_at = min((extent.began_at for extent in named), default=-math.inf)
        joined_at = min(joined_at, self._later_terms_began_at())
        while (summary := await self._past.summary_at(left_at + SUMMARISE_EVERY_S - back_s)).epoch > epoch:
            if epoch == 0 and left_at - back_s < joined_at - PAGE_S:  # it is owed no plan from before it came
                break
            back_s = 2 * back_s + SUMMARISE_EVERY_S
        archived_from = left_at - SLACK_S - (back_s + SUMMARISE_EVERY_S if back_s else 0)
        if evidence.had_at and summary.epoch <= epoch:  # a plan may have been stored since that summary, and never told
            archived_from = min(archived_from, _summarised_until(summary) - SLACK_S)
        return min(archived_from, self._recent.planned_at(epoch, own=True))


def _summarised_until(summary: Summary) -> float:
    return max((extent.reached_at for extent in summary.streams.values()), default=math.inf)
