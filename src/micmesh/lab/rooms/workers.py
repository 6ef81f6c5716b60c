"""The processes that render: one for each core, or $MICMESH_JOBS. They never outlive the process that started them."""

import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor

from threadpoolctl import threadpool_limits

from micmesh.common import InputError


def job_limit() -> int:
    asked = os.environ.get("MICMESH_JOBS")
    if not asked:
        return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    if not asked.isdecimal() or int(asked) < 1:
        raise InputError(f"MICMESH_JOBS must be a number of processes, not {asked}")
    return int(asked)


def start_workers(jobs: int) -> Executor:
    if jobs == 1 or multiprocessing.current_process().daemon:  # a daemon may have no children
        return ThreadPoolExecutor(1)
    workers = ProcessPoolExecutor(jobs, multiprocessing.get_context("fork"), _begin, (os.getpid(),))
    workers.submit(int).result()  # forks them all now, before the caller starts threads or takes locks
    return workers


def _begin(parent: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # on Ctrl-C, die at once and without a traceback
    threadpool_limits(1)
    threading.Thread(target=_exit_without, args=(parent,), daemon=True).start()


def _exit_without(parent: int) -> None:
    while os.getppid() == parent:
        time.sleep(0.2)
    os._exit(1)
