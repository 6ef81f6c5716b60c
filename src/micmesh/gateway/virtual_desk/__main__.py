"""The worker as a process. Each job and each answer is a line of JSON."""

import os
import signal
import sys

import msgspec
from threadpoolctl import threadpool_limits

from micmesh.gateway.virtual_desk.jobs import Job
from micmesh.gateway.virtual_desk.worker import Worker
from micmesh.orphans import PARENT_PID, die_with_parent


def _main() -> None:
    die_with_parent(int(os.environ[PARENT_PID]))
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the gateway gets it too
    worker = Worker()
    with threadpool_limits(1):
        for line in sys.stdin.buffer:
            sys.stdout.buffer.write(msgspec.json.encode(worker.answer(msgspec.json.decode(line, type=Job))) + b"\n")
            sys.stdout.buffer.flush()
            worker.learn()


if __name__ == "__main__":
    _main()
