"""How long a person waits for a confirmed mute, on a real `micmesh host` with five simulated sound cards. Needs root.

python -m benchmarks.mutes    Each node syncs the stop to the host's one ext4 disk before it confirms.
"""

import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from tests.field import hosts
from tests.field.powered_host import MEETINGS, PoweredHost

_MUTES = 30
_PAUSE_S = 0.7


def measure(host: PoweredHost) -> str:
    id = host.ask("POST", *MEETINGS, title="Mutes", retention_days=1)["id"]
    waits_ms, confirmed = [], 0
    for _ in range(_MUTES):
        time.sleep(_PAUSE_S)
        began_s = time.monotonic()
        confirmed += host.ask("POST", *MEETINGS, id, "mute")["confirmed"]
        waits_ms.append(1000 * (time.monotonic() - began_s))
        time.sleep(_PAUSE_S / 2)
        host.ask("POST", *MEETINGS, id, "unmute")
    median, high, worst = np.percentile(waits_ms, [50, 90, 100])
    return f"{confirmed} of {_MUTES} confirmed; median {median:.0f} ms, 90% {high:.0f} ms, worst {worst:.0f} ms"


if __name__ == "__main__":
    with TemporaryDirectory() as folder, hosts.loopback(), PoweredHost(Path(folder)) as host:
        host.start()
        host.await_the_room()
        print(measure(host))
