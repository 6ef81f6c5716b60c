"""`micmesh archive retain` and `delete`."""

import argparse
import math
import time
from contextlib import aclosing
from functools import reduce

from micmesh.archive import spans
from micmesh.archive.segment import TrackFrame
from micmesh.archive.spans import Span, Store, stamp
from micmesh.archive.stores import Servers
from micmesh.archive.summary import FRAME_S, Extent, Summary
from micmesh.commands.archive.source import DAY_S, as_servers, warn
from micmesh.commands.archive.times import (
    CLOCKS_AGREE_S,
    KEEPS_UP_S,
    LAST_DATE,
    asked_span,
    held_of,
    held_span,
    may_yet_be_saved,
)
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.orders.erasing import deletion_of
from micmesh.orders.spans import Moment, Moments

_ENDED_WITHIN_S = 60.0  # after a stream's last frame


async def retain(store: Store, arguments: argparse.Namespace) -> int:
    """set for how long the servers keep a room"""
    servers, room, seconds = as_servers(store), arguments.room, arguments.days * DAY_S
    if not (1 <= seconds <= 36_500 * DAY_S or seconds == math.inf):
        raise InputError("--days must be from a second's worth to 36500, or inf")
    before = time.time() - seconds
    if not arguments.yes and await servers.would_expire(room, seconds):
        raise InputError(
            f"this would delete all of {room} that is older, which by this machine's date is all before "
            f"{stamp(before)}; check that date, and add --yes to do so"
        )
    await servers.retain(room, seconds, at_once=arguments.yes)
    print(f"{room} is kept for {arguments.days:g} days")
    if is_left := await servers.has_sound_before(room, before - CLOCKS_AGREE_S):
        warn(
            f"Sound from before {stamp(before)} is kept: by the servers' clocks it was stored since then, so a date "
            "may be wrong. If it is really that old, use `micmesh archive delete`."
        )
    return await _tell_of_the_silent(servers, room, "still keeps the room as it did") or int(is_left)


async def delete(store: Store, arguments: argparse.Namespace) -> int:
    """erase a span, some streams or the whole room, from the servers, the gateway and the nodes"""
    servers, room = as_servers(store), arguments.room
    ordered_at = await servers.latest_date(room)
    if not (arguments.all or arguments.stream or (arguments.start and arguments.stop)):
        raise InputError("say what to delete: --start and --stop, or --stream, or --all")
    await _refuse_relative_times(store, arguments, asked := await asked_span(store, arguments))
    servers.sight = "all"  # only now, since +SECONDS counts from the oldest frame that `list` shows
    try:
        (span, frames, last), failure = await _counted(servers, room, asked, arguments.stream), None
    except InputError as error:  # sound that cannot be read now may come back, with its store or from a backup
        if not arguments.yes or asked.start >= asked.stop:
            raise
        span, frames, last, failure = asked, 0, {}, error
    unfinished, doomed = list[str](), {"": Moments([(asked.start, asked.stop)])}
    if arguments.stream:
        extents = {it: await _extent_of(servers, room, it, last.get(it)) for it in arguments.stream}
        unfinished = [it for it, extent in extents.items() if not (extent and _is_known_until(extent, span.stop))]
        named = {stream: _cut_to(extent, asked, span.stop) for stream, extent in extents.items() if extent}
        doomed = deletion_of(await servers.orders(room), named)
    track = "" if failure else await _track_in_words(servers, room, span, doomed)
    if not arguments.yes:
        print(f"with --yes this deletes {frames} frames of {room}, {span}{track}")
        return 0
    is_short = may_yet_be_saved((await servers.orders(room)).ledger, asked, span.stop, ordered_at)
    is_new = any(
        [await servers.delete(room, *moment, stream or None) for stream, places in doomed.items() for moment in places]
    )
    if failure and is_new:
        warn(f"The deletion is ordered, and its sound is hidden. It could not be counted: {failure}")
    await servers.sweep(room)  # also if the order is not new, since it may have been cut short
    if failure and not is_new:
        raise failure
    if failure:
        return 1
    if not arguments.stream and (left := await _frames_left(servers, room, span)):
        warn(f"{left} frames of {span} are still there. Run `micmesh archive scrub`, and then delete them again.")
        return 1
    print(f"deleted {frames} frames of {room}, {span}{track}")
    streams = (await servers.summary(room)).streams.values()
    if is_short := is_short or (span.stop < asked.stop < math.inf and not all(it.ended for it in streams)):
        warn("The rest of that span is not deleted, and may yet be saved. Delete it again once saving has caught up.")
    if unfinished:
        warn(f"The archive lacks the end of {', '.join(unfinished)}, so more may be saved. Delete it again then.")
    is_short |= bool(unfinished)
    return await _tell_of_the_silent(servers, room, "still has the sound, unreadable") or int(is_short)


async def _frames_left(servers: Servers, room: str, span: Span) -> int:
    """Returns how many frames of that span can still be read, as those of a restored take that no order names."""
    count = 0
    async for recorded in spans.recorded_of(servers, room, span):
        if isinstance(recorded, spans.Kept) and span.start <= recorded.frame.captured_at < span.stop - FRAME_S:
            count += 1
    return count


async def _track_in_words(store: Store, room: str, held: Span, doomed: dict[str, Moments]) -> str:
    """Returns a clause that says how much of the room track goes, or nothing if none does.

    `doomed` has the spans of each stream, and under an empty id those of all.
    """
    starts = list[float]()
    for first, last in Moments(span for places in doomed.values() for span in places) & [(held.start, held.stop)]:
        async for recorded in spans.recorded_of(store, room, Span(first, last)):
            if isinstance(recorded, TrackFrame):
                places = doomed.get("") or doomed.get(recorded.stream, Moments())
                if places.overlap(recorded.captured_at, recorded.captured_at + FRAME_S):
                    starts.append(recorded.captured_at)
    seconds = sum(stop - start for start, stop in Moments((at, at + FRAME_S) for at in starts))
    return f", and {seconds:.1f} s of the room track, with all that anybody said in it" if starts else ""


async def _refuse_relative_times(store: Store, arguments: argparse.Namespace, asked: Span) -> None:
    if arguments.yes and any(text and text.startswith("+") for text in (arguments.start, arguments.stop)):
        await held_span(store, arguments)  # refuses one that is outside the archive
        edges = {"--start": asked.start, "--stop": asked.stop}
        dates = " ".join(f"{option} {stamp(at)}" for option, at in edges.items() if 0 < at < LAST_DATE)
        raise InputError(f"+SECONDS names other sound after each deletion, so --yes needs dates; they are now {dates}")


async def _counted(
    store: Store, room: str, asked: Span, streams: list[str] | None
) -> tuple[Span, int, dict[str, Frame]]:
    """The part of that span which is held, how many frames those streams have in it, and each stream's last."""
    span, frames, last = await held_of(store, room, asked), 0, dict[str, Frame]()
    has_a_track = False
    async for recorded in spans.recorded_of(store, room, span):
        if isinstance(recorded, spans.Kept):
            frames += not streams or recorded.frame.stream in streams
            last[recorded.frame.stream] = recorded.frame
        else:
            has_a_track = True
    if not frames and (streams or not has_a_track):
        raise InputError(f"the archive has no such audio of {room} from {span}")
    return span, frames, last


async def _extent_of(servers: Servers, room: str, stream: str, last: Frame | None) -> Extent | None:
    """With the frames that were published, and are not saved. `last` is the latest that has been read."""
    summaries = [await servers.summary(room)]
    if last:  # a summary has only the latest streams
        summaries.append(Summary().after([last]))
        async with aclosing(servers.pages(room, last.captured_at - FRAME_S)) as pages:
            async for page in pages:
                summaries.append(page.summary)
                if page.start > last.captured_at + _ENDED_WITHIN_S:
                    break
    extents = [it.streams[stream] for it in summaries if stream in it.streams]
    return reduce(Extent.merged, extents).whole if extents else None


def _is_known_until(extent: Extent, at: float) -> bool:
    """One that keeps up with the room is deleted as far as the room is saved, as a span is."""
    return extent.ended or extent.published > 0 or at <= extent.reached_at + KEEPS_UP_S


def _cut_to(extent: Extent, asked: Span, saved_until: float) -> Moment:
    """Nodes erase their microphones' sound for all of its span, and may have the only copy of others' speech."""
    start, stop = min(extent.began_at, extent.time_of(0)) - extent.doubt_s(0), extent.reached_at + FRAME_S
    if not (extent.ended or extent.published) and _is_known_until(extent, saved_until):
        stop = max(stop, saved_until)
    return max(asked.start, start), min(asked.stop, stop)


async def _tell_of_the_silent(servers: Servers, room: str, what_is_left: str) -> int:
    """The exit status of an order that the others have carried out."""
    silent = await servers.silent(room)
    if not silent and servers.unswept_servers[room]:  # one has come back since
        await servers.sweep(room)
        if servers.unswept_servers[room]:
            silent = ["One of the servers"]
    if silent:
        warn(f"{', '.join(silent)} does not answer, and {what_is_left}, until a gateway or `scrub` reaches it.")
    return int(bool(silent))
