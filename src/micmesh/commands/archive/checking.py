"""`micmesh archive verify` and `scrub`."""

import argparse
import asyncio
import math
from collections import Counter

from micmesh.archive import lacks, spans
from micmesh.archive.lacks import Lack
from micmesh.archive.scrub import EVERY_PAGE, Findings
from micmesh.archive.segment import page_of
from micmesh.archive.spans import Span, Store
from micmesh.archive.stores import Servers
from micmesh.archive.texts import loss_of
from micmesh.archive.union import REPLICAS
from micmesh.commands.archive.source import as_servers, warn
from micmesh.commands.archive.times import (
    LAST_DATE,
    asked_span,
    held_span,
)
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.orders.shortfall import unheard_in
from micmesh.orders.spans import Moments

_ON_ITS_WAY_S = 3.0


async def verify(store: Store, arguments: argparse.Namespace) -> int:
    """compute every frame's digest again, and compare the servers' copies; exit 1 if anything is damaged or missing"""
    if arguments.start or arguments.stop or not isinstance(store, Servers):
        await held_span(store, arguments)  # refuses one that is outside the archive
    verdict, lacking = await _read(store, arguments.room, asked := await asked_span(store, arguments))
    _tell_of_the_lacking(lacking)
    for gap in verdict.gaps:
        print(f"{'DAMAGED' if gap.why == 'damaged' else gap.why}: {gap.stream}:{gap.first}-{gap.last}")
    for frame in verdict.damaged:
        print(f"DAMAGED: {frame}")
    damaged = verdict.damaged_frames
    print(f"{verdict.frames} frames checked, {damaged} damaged, {len(verdict.gaps)} holes")
    if verdict.doubted:
        print(spans.DOUBT)
    is_flawed = False
    if isinstance(store, Servers):
        first = page_of(asked.start - SLOT_S) if asked.start > SLOT_S else EVERY_PAGE[0]
        last = page_of(asked.stop) if asked.stop < LAST_DATE else EVERY_PAGE[1]
        remedy = "`micmesh archive scrub` repairs them"
        is_flawed = await _has_lasting_flaws(store, arguments.room, remedy, (first, last))
        for room in await _unfilled(store, {*await store.rooms()} - {arguments.room}):
            print(f"DAMAGED: a server lacks part of room {room}; `micmesh archive scrub` of that room repairs it")
            is_flawed = True
    return int(bool(damaged or lacking or verdict.doubted or is_flawed))


async def _read(store: Store, room: str, asked: Span) -> tuple[spans.Verdict, list[Lack]]:
    """Returns the verdict on the frames of that span, and the listening of which the archive has no room track.

    It prints the gaps that a gateway has noted. The archive never had that sound, so those are no fault of its.
    """
    if not isinstance(store, Servers):
        return await spans.verify(store, room, asked), []
    verdicts = await store.orders(room)
    meetings = [meeting for meeting in map(verdicts.ledger.meeting, verdicts.ledger.changed) if not meeting.is_deleted]
    for gap in Moments(unheard_in(meetings)) & [(asked.start, asked.stop)]:
        print(f"gap: no sound could be had of {Span(*gap)}")
    due = lacks.due_of(verdicts, meetings, asked, await store.date(room))
    verdict = await spans.verify(store, room, asked)
    return verdict, await lacks.lacks_of(store, room, due, verdict.tracked)


def _tell_of_the_lacking(lacking: list[Lack]) -> None:
    for meeting, span, is_lost in lacking:
        what = f"the room track of meeting {meeting} from {Span(*span)}"
        print(f"DAMAGED: no server has {what}, which was saved" if is_lost else f"NOT YET SAVED: {what}")
    if any(lack.is_lost for lack in lacking):
        print("Restore that from a backup, delete the meeting, or run `micmesh archive scrub --give-up-sound`.")


async def _unfilled(servers: Servers, rooms: set[str]) -> list[str]:
    """They may have no gateway to refill a server before the next is wiped."""
    if lacked := {room: its for room in sorted(rooms) if (its := await servers.lacks(room))}:
        await asyncio.sleep(_ON_ITS_WAY_S)
    return [room for room, its in lacked.items() if its & await servers.lacks(room)]


async def _has_lasting_flaws(servers: Servers, room: str, remedy: str, pages: tuple[int, int] = EVERY_PAGE) -> bool:
    """In a live room a segment reaches one server before the others, so only what is still lacking later counts."""
    if _is_partial(findings := await servers.scrub(room, repair=False, pages=pages)):
        return True
    if findings.is_uneven or findings.flaws:
        await asyncio.sleep(_ON_ITS_WAY_S)
        if _is_partial(later := await servers.scrub(room, repair=False, pages=pages)):
            return True
        findings.lacking &= later.lacking
        findings.flaws &= later.flaws
        findings.lacked_texts &= later.lacked_texts
        findings.lost, findings.lost_hours = later.lost, later.lost_hours
    for server, flaw in sorted(findings.flaws):
        print(f"DAMAGED: in the store of {server}, {flaw}")
    for server, segments in findings.flawed.items():
        print(f"DAMAGED: {server} has no good copy of {segments} segments; {remedy}")
    for server, count in Counter(server for server, _ in findings.lacked_texts).items():
        print(f"DAMAGED: {server} has no good copy of {count} lines or corrections of transcripts; {remedy}")
    _tell_of_the_lost(findings)
    return bool(findings.is_uneven or findings.lost or findings.lost_hours or findings.flaws or findings.forgotten)


def _tell_of_the_lost(findings: Findings) -> None:
    if findings.lost:
        print(f"DAMAGED: no server has a good copy of {findings.lost} segments")
    for hour in sorted(findings.lost_hours):
        print(f"DAMAGED: {loss_of(hour)}")
    if findings.forgotten:
        print(f"FORGOTTEN: {findings.forgotten}")


def _is_partial(findings: Findings) -> bool:
    """Returns whether a server was silent, and says so."""
    if findings.silent:
        warn(f"{', '.join(findings.silent)} does not answer, so its copies were not checked")
    return bool(findings.silent)


async def scrub(store: Store, arguments: argparse.Namespace) -> int:
    """read every server's copy of everything, and repair it from a good one; exit 1 if there is none"""
    if arguments.give_up_stores:
        await as_servers(store).give_up_stores(arguments.room)
    findings = await as_servers(store).scrub(arguments.room, repair=True, gives_up=arguments.give_up_corrections)
    if arguments.give_up_corrections and findings.servers >= REPLICAS:
        print(f"gave up the lost corrections of {len(findings.lost_hours)} hours; words that they took out are back")
        findings.lost_hours.clear()
    for server, count in Counter(server for server, _ in findings.lacked_texts).items():
        print(f"wrote {count} lines or corrections of transcripts again on {server}")
    for server, segments in findings.flawed.items():
        print(f"wrote {segments} segments again on {server}")
    _tell_of_the_lost(findings)
    verdict, lacking = await _read(store, arguments.room, Span(-math.inf, math.inf))
    if arguments.give_up_sound and findings.servers >= REPLICAS and not (findings.silent or findings.flaws):
        await lacks.give_up(as_servers(store), arguments.room, given_up := [lack for lack in lacking if lack.is_lost])
        print(f"gave up {len(given_up)} spans of lost sound; exports name them as gaps")
        lacking = [lack for lack in lacking if not lack.is_lost]
    _tell_of_the_lacking(lacking)
    lost = verdict.damaged_frames
    print(f"{findings.segments} segments checked, {lost} frames lost")
    if _is_partial(findings):
        return 1
    remedy = "scrub again. If that does not help either, and the other two are sound, empty its folder"
    is_flawed = (findings.is_uneven or findings.flaws) and await _has_lasting_flaws(
        as_servers(store), arguments.room, remedy
    )
    return int(bool(lost or lacking or findings.lost or findings.lost_hours or findings.forgotten or is_flawed))
