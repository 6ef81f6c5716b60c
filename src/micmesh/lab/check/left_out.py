"""Promise 5: nobody is left out. Without it, a room that made no frame at all would break no promise."""

import numpy as np

from micmesh.common import RATE_HZ
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.talkers import CELL_S, LEAST_DATA_S, Talker, cell_middles
from micmesh.lab.check.truth import Truth

_LEAST_FOUND_SHARE = 0.75
_LEAST_MISSING = 2
_NODES_PER_TALKER = 2


def check_nobody_left_out(talkers: list[Talker], truth: Truth, damage: Damage, findings: Findings) -> None:
    """Turns count only while enough nodes were alive. A room in the lab listens from its start to its end."""
    middles = cell_middles(truth)
    enough_nodes = damage.living(middles / RATE_HZ) >= _NODES_PER_TALKER * len(talkers)
    owed = [it for it in talkers if np.sum(truth.in_turn(it.number, middles) & enough_nodes) * CELL_S >= LEAST_DATA_S]
    missing = [talker.number for talker in owed if not talker.streams]
    if len(missing) >= _LEAST_MISSING and len(owed) - len(missing) < _LEAST_FOUND_SHARE * len(owed):
        findings.add("talkers_missing", talkers=missing, of=len(owed))
