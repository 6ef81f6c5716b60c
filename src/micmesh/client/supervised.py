"""Captions for people who are in the room: they keep to the present, and show their supervisor that they work."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import NamedTuple

from micmesh import vital
from micmesh.client.asr import Passes, Transcribe
from micmesh.client.captions import Caption, caption
from micmesh.client.live import UnreachableError
from micmesh.events import Event, Frame, plan_id_of
from micmesh.stitching import published_id

LONGEST_BREAK_S = 30.0  # that is caught up on. A gateway needs the archive for much more, and that may be away too.
BACK_S = 40.0  # such a break and the phrase that it cut. A gateway has that in memory, with any stream that was young.

_PAST_AWAITED_S = 5.0  # a gateway that has restarted too needs the archive for it
_SHOWN_S = 60.0  # before an earlier recogniser's last line; older sound comes only if the room's clock has gone back
_BEAT_EVERY_S = 1.0
_LONGEST_RECOGNITION_S = 15.0


class Sequel(NamedTuple):
    """What it takes to go on from an earlier recogniser."""

    events: AsyncIterator[Event]  # from `BACK_S` ago
    shown_until: Mapping[int, float]  # by plan id, where its last line ended


async def caption_the_present(
    follow: Callable[[], AsyncIterator[Event]],
    transcribe: Passes | Transcribe,
    show: Callable[[Caption], None],
    beat: Callable[[], None],
    threads: int,
    sequel: Sequel | None = None,
) -> None:
    """Follows the room afresh after each long break. There is no `beat` while a recognition hangs."""
    began_s: list[float] = []  # of the recognitions that are under way

    @contextmanager
    def timed() -> Iterator[None]:
        began_s.append(now_s := time.monotonic())
        try:
            yield
        finally:
            began_s.remove(now_s)

    def is_read(frame: Frame) -> bool:
        until = sequel.shown_until.get(plan_id_of(published_id(frame.stream)), 0) if sequel else 0
        return 0 < until - frame.captured_at < _SHOWN_S

    async def keep_beating() -> None:
        while True:
            if all(time.monotonic() - it < _LONGEST_RECOGNITION_S for it in began_s):
                beat()
            await asyncio.sleep(_BEAT_EVERY_S)

    async with vital.alongside(keep_beating()):
        events = _until_a_break(sequel.events, _PAST_AWAITED_S) if sequel else _until_a_break(follow())
        while True:
            with suppress(UnreachableError):
                return await caption(events, transcribe, show, threads=threads, is_read=is_read, watch=timed)
            events = _until_a_break(follow())


async def _until_a_break(events: AsyncIterator[Event], first_frame_s: float | None = None) -> AsyncIterator[Event]:
    """A gateway that waits for the archive answers pings and sends nothing. In a quiet room, nothing is lost."""
    while True:
        try:
            async with asyncio.timeout(first_frame_s or LONGEST_BREAK_S):
                event = await anext(events, None)
        except TimeoutError:
            raise UnreachableError("the room has sent nothing") from None
        if event is None:
            return
        first_frame_s = None if isinstance(event, Frame) else first_frame_s
        yield event
