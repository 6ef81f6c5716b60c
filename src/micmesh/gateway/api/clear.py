"""Turns one client's events into the clear signal's, for `?signal=clear`."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator
from contextlib import aclosing, suppress

from micmesh.events import Event, Frame, Saved
from micmesh.gateway.clear import ClearFrames
from micmesh.protocol.timing import CLEAR_DUE_S, DEADLINE_S

_Runs = AsyncGenerator[Iterable[Event], None]


class _Lookahead:
    """Takes events from runs one by one, as late as it can, since each is judged as it is taken."""

    def __init__(self, runs: _Runs, on_run: Callable[[], None]) -> None:
        self._runs, self._on_run = runs, on_run
        self._seen = deque[Event]()
        self._run: Iterator[Event] = iter(())
        self._next_run: asyncio.Future[Iterable[Event] | None] | None = None

    async def take(self) -> Event | None:
        while (event := self._seen.popleft() if self._seen else next(self._run, None)) is None:
            if (run := await (self._next_run or anext(self._runs, None))) is None:
                return None
            self._run, self._next_run = iter(run), None
        return event

    def look(self) -> Iterable[Event]:
        """All that is waiting. `on_run` is called when there is more."""
        self._seen += self._run
        if self._next_run and self._next_run.done() and (run := self._next_run.result()) is not None:
            self._seen += run
            self._next_run = None
        if self._next_run is None:
            self._next_run = asyncio.ensure_future(anext(self._runs, None))
            self._next_run.add_done_callback(lambda _: self._on_run())
        return self._seen

    async def aclose(self) -> None:
        if self._next_run:
            self._next_run.cancel()
            await asyncio.gather(self._next_run, return_exceptions=True)
        await self._runs.aclose()


async def clear_runs(runs: _Runs, clear: ClearFrames, unix_s: Callable[[], float]) -> AsyncGenerator[list[Event], None]:
    """Events keep their order, so a frame waits for its clear version only while every punctual one behind it can."""
    news = asyncio.Event()
    events = _Lookahead(runs, news.set)

    def may_wait_s(frame: Frame) -> float:
        behind, now = [it.captured_at for it in events.look() if isinstance(it, Frame)], unix_s()
        return min([clear.due_at_s(frame), *(at + CLEAR_DUE_S for at in behind if now < at + DEADLINE_S)]) - now

    async def wait_for(frame: Frame) -> None:
        loop_s = asyncio.get_running_loop().time
        with suppress(TimeoutError):
            async with asyncio.timeout_at(until_s := loop_s() + CLEAR_DUE_S) as timeout:
                while (wait_s := may_wait_s(frame)) > 0:
                    timeout.reschedule(until_s := min(until_s, loop_s() + wait_s))
                    news.clear()
                    await news.wait()

    clear.watchers.append(news.set)
    try:
        async with aclosing(events):
            while (event := await events.take()) is not None:
                if isinstance(event, Frame):
                    if clear.due_at_s(event) > unix_s():
                        await wait_for(event)
                    yield [clear.version_of(event)]
                elif not isinstance(event, Saved):
                    yield [event]
    finally:
        clear.watchers.remove(news.set)
