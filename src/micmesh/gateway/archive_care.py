"""Scrubs a room's archive in the background, and raises the alarms that concern its servers."""

import asyncio
import logging
import math
from collections.abc import Iterator
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path

from micmesh import durable, vital
from micmesh.archive.expiry import Expiry
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.scrub import REST_S, Scrubber, of_forgotten_stores
from micmesh.archive.summary import Record
from micmesh.archive.tiers import notes
from micmesh.archive.tiers.mending import Tally, scrub_day
from micmesh.archive.tiers.requests import Status
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.web.alarms import Alarm, Alarms

_BEHIND_SEGMENTS = 64
_ROT_SHOWN_S, _LOSS_SHOWN_S = 600.0, 4 * 86400.0  # a loss is found only once, and maybe on a holiday
_EXPIRE_EVERY_S = 15.0
_KEEP_EVERY_S = 0.5
_ASK_MOVERS_EVERY_S = 5.0
_MEND_AGAIN_AFTER_S = 60.0  # a day that could not be put right

_log = logging.getLogger(__name__)


def caring(archive: RoomArchive, alarms: Alarms, notices: Path | None = None) -> AbstractAsyncContextManager[None]:
    """The writer's `notices` are kept in that file."""
    days = set[int]()  # in which the stores should be compared
    cares = _care(archive, alarms, days), _watch_the_retention(archive, alarms), _mend_stores(archive, alarms, days)
    return vital.alongside(*cares, *([_keep_notices(archive, notices)] if notices else []))


async def _keep_notices(archive: RoomArchive, path: Path) -> None:
    writer, kept = archive.writer, list[Record]()
    with suppress(OSError):
        writer.remember(notes.unpacked(path.read_bytes(), list[Record]) or ())
    while True:
        if writer.notices != kept:
            with suppress(OSError):  # the ledger's file raises the alarm
                await asyncio.to_thread(durable.replace_file, path, notes.packed(kept := writer.notices))
        await asyncio.sleep(_KEEP_EVERY_S)


async def _care(archive: RoomArchive, alarms: Alarms, days: set[int]) -> None:
    scrubber = Scrubber(archive.union, archive.writer)
    while True:
        try:
            rest_s = await scrubber.step()
        except Exception:  # live audio must not depend on the scrub
            _log.exception("the scrub failed")
            scrubber, rest_s = Scrubber(archive.union, archive.writer), 10 * REST_S
        days |= scrubber.uneven_days
        scrubber.uneven_days.clear()
        for alarm, text in _troubles(archive, scrubber):
            alarms.report(alarm, text, archive.union.unix_s())
        await asyncio.sleep(rest_s)


async def _watch_the_retention(archive: RoomArchive, alarms: Alarms) -> None:
    """Only a proxy destroys what has expired."""
    expiry = Expiry(archive.union)
    while True:
        await asyncio.sleep(_EXPIRE_EVERY_S)
        if math.isinf(archive.union.verdicts.retention_s):
            continue
        with suppress(ArchiveUnreachableError):
            await expiry.check_the_clock()
            if await expiry.is_held_up():
                text = "expired sound is still kept; start a proxy, or check the dates and run `archive retain`"
                alarms.report(Alarm.ERASURE_HELD, text, archive.union.unix_s(), 2 * _EXPIRE_EVERY_S)


async def _mend_stores(archive: RoomArchive, alarms: Alarms, days: set[int]) -> None:
    union, mended_at_s = archive.union, dict[int, float]()
    async with vital.alongside(_watch_movers(archive, alarms, days)):
        while True:
            await asyncio.sleep(1)
            for day in sorted(days, reverse=True):
                if union.steady_s() > mended_at_s.get(day, -math.inf) + _MEND_AGAIN_AFTER_S:
                    if not await _put_right(archive, day):
                        mended_at_s[day] = union.steady_s()
                    days.discard(day)


async def _put_right(archive: RoomArchive, day: int) -> bool:
    """Whether that day's stores lacked only what they have now been given."""
    try:
        with suppress(ArchiveUnreachableError):
            await scrub_day(archive.union, archive.union.views, day, found := Tally(), deep=False, repair=True)
            return not (found.lost or found.flaws)
    except Exception:
        _log.exception("the scrub of the stores failed")
    return False


async def _watch_movers(archive: RoomArchive, alarms: Alarms, days: set[int]) -> None:
    union, troubled = archive.union, set[int]()
    while True:
        await asyncio.sleep(_ASK_MOVERS_EVERY_S)
        replies = await union.movers.ask(servers := union.with_movers(union.views), Status())
        before, troubled = troubled, union.movers.problems.keys() & servers
        if lasting := before & troubled:  # a mover that is starting does not answer yet
            alarms.report(Alarm.STORE_DOWN, union.movers.explain(lasting), union.unix_s(), 3 * _ASK_MOVERS_EVERY_S)
        for server, reply in replies.items():
            days.update(reply.flawed_days)
            if reply.flawed_days:
                text = f"the store of {archive.replicas[server].name} has a lost or bad object; run `archive verify`"
                alarms.report(Alarm.ARCHIVE_DAMAGED, text, union.unix_s(), _ROT_SHOWN_S)


def _troubles(archive: RoomArchive, scrubber: Scrubber) -> Iterator[tuple[Alarm, str]]:
    union = archive.union
    absent = [
        replica for server, replica in enumerate(archive.replicas) if server not in {*union.views, *union.too_few}
    ]
    silence = "; ".join(
        it.problem if it.has_other_format or it.lacks_tls or it.is_shut_out else f"{it.name} does not answer"
        for it in absent
    )
    if len(union.views) < union.majority or archive.writer.refusal:
        yield Alarm.ARCHIVE_DOWN, f"the archive takes no audio: {silence or archive.writer.refusal}"
    elif absent:
        yield Alarm.ARCHIVE_SERVER_DOWN, f"archive server {silence}"
        if archive.writer.is_surveyed and not union.is_sure:
            yield Alarm.ARCHIVE_STALE, f"older history waits: an archive server has restarted, and {silence}"
    if forgotten := of_forgotten_stores(union):
        yield Alarm.STORE_DOWN, forgotten
    for server, lacked in scrubber.behind.items():
        if lacked > _BEHIND_SEGMENTS:
            yield Alarm.ARCHIVE_SERVER_BEHIND, f"archive server {archive.replicas[server].name} is being refilled"
    if union.unix_s() - scrubber.rot_found_at < _ROT_SHOWN_S:
        yield Alarm.ARCHIVE_DAMAGED, "damaged copies were found on an archive server, and repaired; check its disk"
    if lost := scrubber.lost_since(union.unix_s() - _LOSS_SHOWN_S):
        yield Alarm.ARCHIVE_DAMAGED, f"{lost} segments were damaged on every archive server"
