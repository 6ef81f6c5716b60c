"""Work that goes on in the background. If it dies its process ends, and is restarted whole, not left half alive."""

import logging
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager
from typing import TypeVar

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


@asynccontextmanager
async def alongside(*work: Coroutine[None, None, object]) -> AsyncIterator[None]:
    """Runs each of these as a task until the block ends. If one fails, the block is interrupted with its exception."""
    import asyncio  # here, since with the TLS library it would add 5 MB to every node

    own = list[Exception]()
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(each) for each in work]
            try:
                yield
            except Exception as failure:  # a group that ends with one drops a cancellation that comes meanwhile
                own.append(failure)
            for task in tasks:
                task.cancel()
    except BaseExceptionGroup as failures:
        raise failures.exceptions[0] from failures.exceptions[0].__cause__
    if own:
        raise own.pop()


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
