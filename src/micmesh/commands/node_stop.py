"""How `micmesh node` stops. The sound that no gateway has settled is only in its memory, so it first writes that."""

import logging
import select
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from micmesh.devices.driver import Driver
from micmesh.devices.protocols import Devices
from micmesh.devices.unwritten import NODE_TRIES_FOR_S, tell_the_host
from micmesh.node.node import Node

_STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
_SYNCED_WITHIN_S = 3.0
_AGAIN_AFTER_S = 1.0
_FAREWELLS, _FAREWELLS_APART_S = 3, 0.04  # which is longer than a spell of loss
_log = logging.getLogger(__name__)


@contextmanager
def noting_the_stop_signals() -> Iterator[list[int]]:
    """Yields a list that gets each of them. One that is ignored, as under `nohup`, stays so."""
    noted: list[int] = []
    heeded = [number for number in _STOP_SIGNALS if signal.getsignal(number) != signal.SIG_IGN]
    before = {number: signal.signal(number, lambda number, _: noted.append(number)) for number in heeded}
    try:
        yield noted
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


def write_before_leaving(node: Node, driver: Driver, devices: Devices, signals: list[int]) -> bool:
    """Returns whether all is on the disk. If that refuses, it says so, and tries on until the next signal.

    With no signal at all, as when the sound has ended, it does not wait for room.
    """
    if unwritten_s := _write(node, driver, devices):
        unwritten_s = _write(node, driver, devices)  # what has been refused once may use the disk's reserve
    if unwritten_s and signals:
        tell_the_host(unwritten_s)
        advice = "the disk refuses sound that may be nowhere else: make room, or signal again to lose it"
        _log.warning(advice, extra={"unwritten_s": round(unwritten_s, 1)})
        signals_so_far, until_s = len(signals), time.monotonic() + NODE_TRIES_FOR_S
        while unwritten_s and len(signals) == signals_so_far and time.monotonic() < until_s:
            time.sleep(_AGAIN_AFTER_S)
            unwritten_s = _write(node, driver, devices)
        tell_the_host(unwritten_s)
    if unwritten_s:
        _log.error("sound is lost, unless other nodes have it", extra={"unwritten_s": round(unwritten_s, 1)})
    return not unwritten_s


def say_farewell(node: Node, driver: Driver) -> None:
    """Nothing answers it. If all are lost, the gateway takes the node for one whose power was cut."""
    for _ in range(_FAREWELLS):
        driver.write_ahead(node.say_farewell())
        time.sleep(_FAREWELLS_APART_S)


def _write(node: Node, driver: Driver, devices: Devices) -> float:
    """Returns the seconds of sound that the disk has refused, or has not synced in time."""
    driver.write_ahead(node.write_the_unsettled(devices.clock.now_s()))
    until_s = time.monotonic() + _SYNCED_WITHIN_S
    while node.is_writing and (left_s := until_s - time.monotonic()) > 0:
        select.select([devices.disk.fileno()], (), (), left_s)
        for result in devices.disk.finished():
            node.synced(result)
    return node.unwritten_s
