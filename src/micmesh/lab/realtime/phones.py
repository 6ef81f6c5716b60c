"""A room's phones and their bridge as a real process, which feeds each node through a named pipe."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from time import sleep

from micmesh.devices.bridged_sound import write_dated
from micmesh.lab.emulation.phones import PhoneRoom
from micmesh.lab.realtime.labtime import RunTime

_LEAST_SLEEP_S = 0.002


def open_pipe(folder: Path, node: int) -> int:
    """For reading and writing, so that neither end needs the other to be alive."""
    folder.mkdir(parents=True, exist_ok=True)
    with suppress(FileExistsError):
        os.mkfifo(folder / str(node))
    return os.open(folder / str(node), os.O_RDWR | os.O_NONBLOCK)


def play(phones: PhoneRoom, time: RunTime, pipes: list[int]) -> None:
    sys.setswitchinterval(0.001)
    bridge, running = phones.bridge, None
    with ThreadPoolExecutor(1) as thread:
        while packet := phones.next:
            if (early_s := packet.arrives_s - time.now_s()) > 0:
                sleep(max(early_s, _LEAST_SLEEP_S))
            now_s = phones.clock.local_s(time.now_s())
            for dated in phones.deliver(packet, now_s):
                write_dated(pipes[packet.node], dated)
            if running and running.done():
                bridge.finish(running.result(), now_s)
                running = None
            if job := bridge.take_job(now_s):
                running = thread.submit(job)
