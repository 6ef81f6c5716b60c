"""Each microphone's own impulse response, which depends on the direction that a sound comes from.

The table is (node, microphone, row, tap). Its rows are `SECTORS` equal sectors of azimuth, `ABOVE`, and `DIFFUSE`,
which stands for all the directions that reflections come from. A room of ideal microphones has no table.
"""

import math
from pathlib import Path

import numpy as np

from micmesh.common import Point, Samples
from micmesh.lab.scene.truth import Site

DEVICES_FILE = "devices.npy"
SECTORS = 8
ABOVE, DIFFUSE = SECTORS, SECTORS + 1
_ABOVE_FROM = math.radians(60)


def load_devices(folder: Path) -> Samples | None:
    return np.load(folder / DEVICES_FILE, mmap_mode="r") if (folder / DEVICES_FILE).exists() else None


def row_towards(source_m: Point, site: Site) -> int:
    x, y, z = np.subtract(source_m, site.mics_m[0]).tolist()
    if math.atan2(z, math.hypot(x, y)) > _ABOVE_FROM:
        return ABOVE
    return math.floor((math.atan2(y, x) - site.heading) / math.tau * SECTORS) % SECTORS
