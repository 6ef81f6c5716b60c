"""Scrubs a room's archive in the background, and raises the alarms that concern its servers."""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import AbstractAsyncContextManager, suppress

from micmesh import vital
from micmesh.archive.expiry import Expiry
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.scrub import REST_S, Scrubber
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.web.alarms import Alarm, Alarms

_BEHIND_SEGMENTS = 64
_ROT_SHOWN_S = 600.0
_EXPIRE_EVERY_S = 15.0

_log = logging.getLogger(__name__)


def caring(archive: RoomArchive, alarms: Alarms) -> AbstractAsyncContextManager[None]:
    return vital.alongside(_care(archive, alarms), _expire(archive, alarms))


async def _care(archive: RoomArchive, alarms: Alarms) -> None:
    scrubber = Scrubber(archive.union, archive.writer)
    while True:
        try:
            rest_s = await scrubber.step()
        except Exception:  # live audio must not depend on the scrub
            _log.exception("the scrub failed")
            scrubber, rest_s = Scrubber(archive.union, archive.writer), 10 * REST_S
        for alarm, text in _troubles(archive, scrubber):
            alarms.report(alarm, text, archive.union.unix_s())
        await asyncio.sleep(rest_s)


async def _expire(archive: RoomArchive, alarms: Alarms) -> None:
    expiry = Expiry(archive.union)
    while True:
        await asyncio.sleep(_EXPIRE_EVERY_S)
        with suppress(ArchiveUnreachableError):
            await expiry.remove()
            if await expiry.is_held_up():
                text = "sound is kept that only dates say has expired; check them, then run `archive retain`"
                alarms.report(Alarm.ERASURE_HELD, text, archive.union.unix_s(), 2 * _EXPIRE_EVERY_S)


def _troubles(archive: RoomArchive, scrubber: Scrubber) -> Iterator[tuple[Alarm, str]]:
    union = archive.union
    absent = [
        replica for server, replica in enumerate(archive.replicas) if server not in {*union.views, *union.too_few}
    ]
    silence = "; ".join(
        it.problem if it.has_other_format or it.lacks_tls else f"{it.name} does not answer" for it in absent
    )
    if len(union.views) < union.majority or archive.writer.refusal:
        yield Alarm.ARCHIVE_DOWN, f"the archive takes no audio: {silence or archive.writer.refusal}"
    elif absent:
        yield Alarm.ARCHIVE_SERVER_DOWN, f"archive server {silence}"
        if archive.writer.is_surveyed and not union.sure_servers(0, union.views):
            yield Alarm.ARCHIVE_STALE, f"older history cannot be exported: two archive servers restarted, and {silence}"
    for server, lacked in scrubber.behind.items():
        if lacked > _BEHIND_SEGMENTS:
            yield Alarm.ARCHIVE_SERVER_BEHIND, f"archive server {archive.replicas[server].name} is being refilled"
    if union.unix_s() - scrubber.rot_found_at < _ROT_SHOWN_S:
        yield Alarm.ARCHIVE_DAMAGED, "damaged copies were found on an archive server, and repaired; check its disk"
    if scrubber.lost:
        yield Alarm.ARCHIVE_DAMAGED, f"{scrubber.lost} segments were damaged on every archive server"
