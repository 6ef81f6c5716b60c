"""Captions for people who are in the room: they keep to the present, and show their supervisor that they work."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import suppress

from micmesh import vital
from micmesh.client.captions import Caption, caption
from micmesh.client.live import UnreachableError
from micmesh.common import Samples
from micmesh.events import Event

LONGEST_BREAK_S = 30.0  # that is caught up on. A gateway needs the archive for much more, and that may be away too.

_BEAT_EVERY_S = 1.0
_LONGEST_RECOGNITION_S = 15.0


async def caption_the_present(
    follow: Callable[[], AsyncIterator[Event]],
    transcribe: Callable[[Samples], str],
    show: Callable[[Caption], None],
    beat: Callable[[], None],
    threads: int,
) -> None:
    """Follows the room afresh after each long break. There is no `beat` while a recognition hangs."""
    began_s: list[float] = []  # of the recognitions that are under way

    def timed(samples: Samples) -> str:
        began_s.append(now_s := time.monotonic())
        try:
            return transcribe(samples)
        finally:
            began_s.remove(now_s)

    async def keep_beating() -> None:
        while True:
            if all(time.monotonic() - it < _LONGEST_RECOGNITION_S for it in began_s):
                beat()
            await asyncio.sleep(_BEAT_EVERY_S)

    async with vital.alongside(keep_beating()):
        while True:
            with suppress(UnreachableError):
                return await caption(_until_a_break(follow()), timed, show, threads=threads)


async def _until_a_break(events: AsyncIterator[Event]) -> AsyncIterator[Event]:
    """A gateway that waits for the archive answers pings and sends nothing. In a quiet room, nothing is lost."""
    while True:
        try:
            async with asyncio.timeout(LONGEST_BREAK_S):
                event = await anext(events, None)
        except TimeoutError:
            raise UnreachableError("the room has sent nothing") from None
        if event is None:
            return
        yield event
