"""Work that goes on in the background. If it dies its process ends, and is restarted whole, not left half alive."""

import logging
import os
import threading
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import AbstractAsyncContextManager
from typing import TYPE_CHECKING, TypeVar, cast

if TYPE_CHECKING:
    import asyncio

T = TypeVar("T")

_EX_SOFTWARE = 70
_log = logging.getLogger(__name__)


def start_thread(name: str, work: Callable[[], object]) -> threading.Thread:
    def run() -> None:
        try:
            work()
        except BaseException:
            _log.critical("a thread has died", exc_info=True, extra={"thread_name": name})
            os._exit(_EX_SOFTWARE)

    (thread := threading.Thread(target=run, name=name, daemon=True)).start()
    return thread


def alongside(*work: Coroutine[None, None, object]) -> "AbstractAsyncContextManager[None, None]":
    """Runs each of these as a task until the block ends. If one fails, the block is interrupted with its exception.

    A cancellation comes before any failure. `asyncio.TaskGroup` raises the failure in its place, and a caller that
    tries again after failures then never ends.
    """
    return _Alongside(work)


class _Alongside:
    def __init__(self, work: Sequence[Coroutine[None, None, object]]) -> None:
        self._work = work
        self._failures = list[BaseException]()
        self._is_in_the_block, self._has_interrupted = True, False

    async def __aenter__(self) -> None:
        import asyncio  # here, since with the TLS library it would add 5 MB to every node

        self._owner = cast("asyncio.Task[object]", asyncio.current_task())
        self._earlier_cancellations = self._owner.cancelling()
        self._running = [asyncio.create_task(each) for each in self._work]
        for task in self._running:
            task.add_done_callback(self._note_the_end)

    async def __aexit__(self, _: object, ending: BaseException | None, traceback: object) -> None:
        import asyncio

        self._is_in_the_block = False
        is_cancelled = isinstance(ending, asyncio.CancelledError)
        if self._has_interrupted:
            is_cancelled &= self._owner.uncancel() > self._earlier_cancellations  # by somebody else as well
        else:
            self._cancel_the_tasks()
        while self._running:
            try:
                await asyncio.wait(self._running)
            except asyncio.CancelledError:
                if not (is_cancelled or self._has_interrupted):
                    self._cancel_the_tasks()
                is_cancelled = True
        if isinstance(ending, KeyboardInterrupt | SystemExit):
            return
        if is_cancelled:
            for failure in self._failures:
                _log.warning("a task failed as its work was cancelled", extra={"error": repr(failure)})
            if not isinstance(ending, asyncio.CancelledError):
                raise asyncio.CancelledError
        elif self._failures:
            raise self._failures[0] from self._failures[0].__cause__

    def _note_the_end(self, task: "asyncio.Task[object]") -> None:
        self._running.remove(task)
        if task.cancelled() or (failure := task.exception()) is None:
            return
        self._failures.append(failure)
        if self._is_in_the_block and not self._has_interrupted:
            self._has_interrupted = True
            self._cancel_the_tasks()
            self._owner.cancel()

    def _cancel_the_tasks(self) -> None:
        for task in self._running:
            task.cancel()


async def first_of(*work: Awaitable[T]) -> T:
    """The result of the first to end, or of the earlier of two that end together. It cancels the others."""
    import asyncio

    tasks = [asyncio.ensure_future(each) for each in work]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(it for it in tasks if it.done()).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def within(work: Awaitable[T], seconds: float) -> T:
    """As `asyncio.wait_for`. In Python 3.11 that swallows a cancellation which meets the work's end, and so hangs
    whoever waits for the cancelled task."""
    import asyncio

    async with asyncio.timeout(seconds):
        return await work
