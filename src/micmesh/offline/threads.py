"""Threads, for work on long arrays, during which numpy and the kernels let go of the interpreter's lock."""

import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_MOST_THREADS = 8  # more would mostly wait for the lock


def pool() -> ThreadPoolExecutor:
    """With a thread for each core that this process may use."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    return ThreadPoolExecutor(min(cores or 1, _MOST_THREADS))


def for_each(items: Iterable[_Item], work: Callable[[_Item], _Result]) -> dict[_Item, _Result]:
    """The results, in the order of the items."""
    with pool() as threads:
        return dict(threads.map(lambda item: (item, work(item)), items))


def overlapped(work: Callable[[_Item], _Result], items: Iterable[_Item]) -> Iterator[_Result]:
    """As `map`, but one other thread does the work, while the caller makes the next item and uses the last result."""
    with ThreadPoolExecutor(1) as thread:
        begun: list[Future[_Result]] = []
        for item in items:
            begun.append(thread.submit(work, item))
            if len(begun) > 1:
                yield begun.pop(0).result()
        yield from (it.result() for it in begun)
