"""How the nodes of many rooms share one machine: what a frame waits for goes first. See journal/crowded-machines.md.

Dozens of nodes to a core outweigh the gateways, the proxy and the client, and spares outweigh the heads. So all nodes
give way further, and spares furthest. Only the lab does this, and only for a crowd: a few spares could be starved by
any other program, and a real sound card's thread would have to wait for them.
"""

import ctypes
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol

from micmesh.children import LONG_SLICE_NS, give_way
from micmesh.devices.driver import Driver
from micmesh.devices.protocols import Disk
from micmesh.node.urgency import Urgency

_CROWD_NODES, _CROWD_NODES_A_CORE = 150, 20
_MORE_NICENESS = {Urgency.HEAD: 3, Urgency.PROMPT: 5, Urgency.COORDINATOR: 7, Urgency.SPARE: 13}
_PREEMPTED = Urgency.COORDINATOR, Urgency.SPARE  # by the other nodes, since their time slices are longer
_MOST_NICENESS = 19
_M_ARENA_MAX = -8


class HasUrgency(Protocol):
    urgency: Urgency


def is_crowded(nodes: int) -> bool:
    """Returns whether so many nodes crowd the cores that this program may use."""
    return nodes >= max(_CROWD_NODES, _CROWD_NODES_A_CORE * len(os.sched_getaffinity(0)))


def run_in_a_crowd(driver: Driver, node: HasUrgency, disk: Disk) -> None:
    """Drives a node for ever, at the priority of its present role.

    Only root may take a priority back. But each thread has its own, so each role gets a thread that ends with it.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)  # or glibc would give those threads a heap of their own
    disk.await_writes(0)  # starts its threads, or a keeper's might have a spare's priority
    while True:
        with ThreadPoolExecutor(1) as thread:
            thread.submit(_run_while_it_lasts, node.urgency, driver, node).result()


def _run_while_it_lasts(urgency: Urgency, driver: Driver, node: HasUrgency) -> None:
    niceness = min(os.nice(0) + _MORE_NICENESS[urgency], _MOST_NICENESS)
    give_way(threading.get_native_id(), niceness, 2 * LONG_SLICE_NS if urgency in _PREEMPTED else LONG_SLICE_NS)
    driver.run(lambda: node.urgency is urgency)
