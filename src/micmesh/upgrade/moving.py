"""Has the servers move their older sound to their stores now, and shows how far they are."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from contextlib import aclosing

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.pace import patiently
from micmesh.archive.tiers.movers import Movers
from micmesh.archive.tiers.requests import Move
from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.common import InputError

_SAY_EVERY_S = 2.0
# A mover hangs up on a room of an old format, so it may have yet to connect again. And its server reloads once the
# room's orders are sealed, which is just now.
_ANSWERS_WITHIN_S = 10.0
_ASK_AGAIN_AFTER_S = 0.1


@patiently
async def move_to_the_stores(urls: Sequence[str], token: str | None, room: str, say: Callable[[str], None]) -> None:
    """It only asks the movers, so it may be stopped at any point. Raises InputError."""
    async with aclosing(RoomArchive(urls, room, token)) as archive:
        await archive.connect_to_all()
        await _reach_every_server(archive.union, room)
        servers, said_at_s, give_up_at_s = [*range(len(archive.replicas))], -math.inf, math.inf
        while servers:
            movers = Movers(archive.replicas, archive.gather, time.monotonic)  # new ones, which shun no server
            replies = await movers.ask(servers, Move())
            if failed := {*servers} - replies.keys():
                give_up_at_s = min(give_up_at_s, time.monotonic() + _ANSWERS_WITHIN_S)
                if time.monotonic() > give_up_at_s:
                    raise InputError(f"{room} has not all moved: {movers.explain(failed)}; run this again")
                await asyncio.sleep(_ASK_AGAIN_AFTER_S)
                continue
            servers, give_up_at_s = [server for server, it in replies.items() if it.left_bytes], math.inf
            if servers and time.monotonic() > said_at_s + _SAY_EVERY_S:
                said_at_s = time.monotonic()
                say(f"{room}: {math.ceil(max(it.left_bytes for it in replies.values()) / 1e6):,} MB to move ...")
    say(f"{room}: its sound is in the store")


async def _reach_every_server(union: Union, room: str) -> None:
    """Returns once all of them have answered, and have movers. Raises InputError."""
    give_up_at_s = time.monotonic() + _ANSWERS_WITHIN_S
    while problem := await _why_not_reached(union):
        if time.monotonic() > give_up_at_s:
            raise InputError(f"{room} has not moved: {problem}")
        await asyncio.sleep(_ASK_AGAIN_AFTER_S)


async def _why_not_reached(union: Union) -> str:
    try:
        await union.look()
    except ArchiveUnreachableError as error:
        return str(error)
    servers = union.with_movers(union.views)
    others = [replica.name for server, replica in enumerate(union.replicas) if server not in servers]
    return f"start {others[0]} on this version, and run this again" if others else ""
