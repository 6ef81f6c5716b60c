"""No child process outlives the one that started it, however that one dies."""

import ctypes
import os
import signal
import sys

PARENT_PID = "MICMESH_PARENT_PID"  # a command that finds this in its environment dies with that process

_PR_SET_PDEATHSIG = 1


def die_with_parent(parent_pid: int) -> None:
    """Has the kernel send SIGKILL, which also ends a paused process. The request survives `exec`."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)
