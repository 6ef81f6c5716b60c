"""How much memory and disk each station holds. On virtual time all share one process, so the system cannot say."""

import gc
import sys
from types import FunctionType, ModuleType

import numpy as np

from micmesh.lab.simulator.hosting import HostedGateway
from micmesh.lab.simulator.world import World

_CODE = (type, ModuleType, FunctionType)  # shared by all stations, and the way to every global


def footprints(world: World) -> list[dict[str, object]]:
    """An entry for each station that is alive."""
    return [
        {
            "node": me,
            "memory_bytes": held_bytes(
                process.station.core if isinstance(process.station, HostedGateway) else process.station
            ),
            "disk_bytes": sum(map(len, world.disks[me].files.values())),
        }
        for me, process in sorted(world.processes.items())
    ]


def held_bytes(root: object) -> int:
    """The size of every object that can be reached from `root`, each counted once."""
    seen, waiting, total = set(), [root], 0
    while waiting:
        thing = waiting.pop()
        if id(thing) in seen or isinstance(thing, _CODE):
            continue
        seen.add(id(thing))
        total += sys.getsizeof(thing)
        waiting += gc.get_referents(thing)
        if isinstance(thing, np.ndarray):
            waiting.append(thing.base)  # a view keeps the whole of it alive
    return total
