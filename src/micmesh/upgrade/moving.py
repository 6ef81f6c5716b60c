"""Has the servers move their older sound to their stores now, and shows how far they are."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from contextlib import aclosing

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.pace import patiently
from micmesh.archive.tiers.movers import SILENT
from micmesh.archive.tiers.requests import Move
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.common import InputError

_SAY_EVERY_S = 2.0
_ANSWERS_WITHIN_S = 10.0  # a mover hangs up on a room of an old format, so it may have yet to connect again
_ASK_AGAIN_AFTER_S = 0.1


@patiently
async def move_to_the_stores(urls: Sequence[str], token: str | None, room: str, say: Callable[[str], None]) -> None:
    """It only asks the movers, so it may be stopped at any point. Raises InputError."""
    async with aclosing(RoomArchive(urls, room, token)) as archive:
        union, said_at_s = archive.union, -math.inf
        try:
            await union.look()
        except ArchiveUnreachableError as error:
            raise InputError(f"{room} has not moved: {error}") from None
        servers = union.with_movers(union.views)
        if others := [it.name for server, it in enumerate(union.replicas) if server not in servers]:
            raise InputError(f"{room} has not moved: start {others[0]} on this version, and run this again")
        give_up_at_s = time.monotonic() + _ANSWERS_WITHIN_S
        while servers:
            if failed := {*servers} - (replies := await union.movers.ask(servers, Move())).keys():
                if time.monotonic() > give_up_at_s or any(union.movers.problems[it] != SILENT for it in failed):
                    raise InputError(f"{room} has not all moved: {union.movers.explain(failed)}; run this again")
                await asyncio.sleep(_ASK_AGAIN_AFTER_S)
                continue
            servers = [server for server, it in replies.items() if it.left_bytes]
            if servers and time.monotonic() > said_at_s + _SAY_EVERY_S:
                said_at_s = time.monotonic()
                say(f"{room}: {math.ceil(max(it.left_bytes for it in replies.values()) / 1e6):,} MB to move ...")
    say(f"{room}: its sound is in the store")
