"""Prints the memory of a node's process, and its time to start, once it holds its two minutes of sound.

It loads what `micmesh node` does but for PortAudio, and steps one node by itself, which never comes to coordinate.
Its working set is its own memory, and those pages of libraries that it has used since it started. The kernel may drop
the others at no cost.
"""

import math
import time
from pathlib import Path
from random import Random

import numpy as np
from threadpoolctl import threadpool_limits

import micmesh.commands.node  # noqa: F401
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.lab.emulation.keys import LabKeys
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.station import Capture

if __name__ == "__main__":
    threadpool_limits(1)
    node = Node(0, LabKeys(bytes(32), "room", 60).of(0), random := Random(0), NodeSettings(), {})
    node._election._patience_s = math.inf
    print(f"started in {time.thread_time():.2f} s of processor time")
    Path("/proc/self/clear_refs").write_text("3")  # forgets which pages of files have been used
    for slot in range(round(130 / SLOT_S)):
        sound = np.frombuffer(random.randbytes(BLOCK), np.int8)[None] / np.float32(4096)
        node.step((slot + 1) * SLOT_S, [Capture(slot * BLOCK, sound)])
    print(
        *(it for it in Path("/proc/self/status").read_text().splitlines() if it.startswith(("VmRSS", "Rss"))), sep="\n"
    )
    print("Working set:", Path("/proc/self/smaps_rollup").read_text().partition("Referenced:")[2].split()[0], "kB")
