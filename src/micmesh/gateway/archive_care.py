"""Scrubs a room's log in the background, and raises the alarms that concern the archive's servers."""

import asyncio
import logging
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager

from micmesh.archive.entry import PAGE, position_of
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.quorum import ArchiveUnreachableError, QuorumLog, StaleLogError
from micmesh.archive.scrub import REST_S, Scrubber
from micmesh.web.alarms import Alarm, Alarms

_BEHIND_BATCHES = 4 * PAGE
_ROT_SHOWN_S = 600.0
_ALARM_LASTS_S = 2 * REST_S

_log = logging.getLogger(__name__)


@asynccontextmanager
async def scrubbing(archive: RoomArchive, writer: QuorumLog, alarms: Alarms) -> AsyncIterator[None]:
    task = asyncio.create_task(_scrub(archive, Scrubber(archive.log, writer.spares), alarms))
    try:
        yield
    finally:
        task.cancel()


async def _scrub(archive: RoomArchive, scrubber: Scrubber, alarms: Alarms) -> None:
    log = archive.log
    rest_s = REST_S  # a gateway that has just started has more urgent work
    while True:
        await asyncio.sleep(rest_s)
        try:
            await archive.connect()
            rest_s = await scrubber.step()
        except ArchiveUnreachableError:
            rest_s = REST_S  # the writer says so
        except Exception:  # live audio must not depend on the scrub
            _log.exception("the scrub failed")
            rest_s = REST_S
        for alarm, text in _scrub_troubles(log, scrubber):
            alarms.report(alarm, text, log.unix_s(), _ALARM_LASTS_S)


def report_exchange(log: QuorumLog, alarms: Alarms) -> None:
    """After each of the writer's exchanges."""
    absent = [replica.name for index, replica in enumerate(log.replicas) if index not in log.views]
    if log.refusal:
        alarm = Alarm.ARCHIVE_STALE if isinstance(log.refusal, StaleLogError) else Alarm.ARCHIVE_DOWN
        alarms.report(alarm, str(log.refusal), log.unix_s())
    elif log.foreign:
        alarms.report(Alarm.ARCHIVE_DAMAGED, f"{', '.join(absent)} holds another log of this room", log.unix_s())
    elif absent:
        alarms.report(Alarm.ARCHIVE_SERVER_DOWN, f"archive server {', '.join(absent)} does not answer", log.unix_s())


def _scrub_troubles(log: QuorumLog, scrubber: Scrubber) -> Iterator[tuple[Alarm, str]]:
    for index, view in log.views.items():
        if (behind := position_of(log.head) - view.state.verified) > _BEHIND_BATCHES:
            yield Alarm.ARCHIVE_SERVER_BEHIND, f"archive server {log.replicas[index].name} is {behind} batches behind"
    if log.unix_s() - scrubber.rot_found_at_s < _ROT_SHOWN_S:
        yield Alarm.ARCHIVE_DAMAGED, "damaged copies were found on an archive server, and repaired; check its disk"
    if scrubber.findings.lost:
        yield Alarm.ARCHIVE_DAMAGED, f"{len(scrubber.findings.lost)} batches are damaged on every archive server"
