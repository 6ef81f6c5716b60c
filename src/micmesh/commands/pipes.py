"""Ends a command quietly when the reader of its output has gone, as `head` does once it has had enough."""

import os
import select
import signal

_STANDARD_OUTPUT = 1


def has_lost_its_reader() -> bool:
    """Returns whether standard output is a pipe that nobody reads. A broken socket is another matter."""
    poll = select.poll()
    poll.register(_STANDARD_OUTPUT, select.POLLERR)
    return any(events & select.POLLERR for _, events in poll.poll(0))


def end_quietly() -> int:
    """Returns the status that a shell shows for SIGPIPE. What is still buffered goes nowhere."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), _STANDARD_OUTPUT)
    return 128 + signal.SIGPIPE
