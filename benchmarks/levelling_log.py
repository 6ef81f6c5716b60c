"""Has the bridge of a real `micmesh host` log how it levels each device, which the checker must know.

A node's microphone is its device's sound after that filter. The lab's own bridge logs it in the same way.
"""

import json
import os
import time
from pathlib import Path

from micmesh.bridge.bridge import Bridge
from micmesh.bridge.dated import Dated
from micmesh.common import RATE_HZ, Samples
from micmesh.devices.bridged_sound import host_s
from micmesh.phones.device import Device
from micmesh.phones.nodes import DeviceNode


def log_in_later_bridges(log: Path) -> None:
    """For every bridge that this process starts from now on, directly or not."""
    hook = f"import sys\nif 'bridge' in sys.orig_argv:\n    from {__name__} import tap\n    tap({str(log)!r})\n"
    log.with_name("sitecustomize.py").write_text(hook)
    folders = str(log.parent), str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, folders))


def tap(log: str) -> None:
    """Each line has a device's place in the order of joining, the Unix time of a sample, and the taps from then on."""
    seat, hear, logged = Device.seat, Bridge.hear, dict[str, Samples | None]()

    def seat_and_count(device: Device, node: DeviceNode) -> None:
        logged.setdefault(device.token.id.hex())
        seat(device, node)

    def hear_and_log(bridge: Bridge, device: str, *packet: object) -> list[Dated]:
        given = hear(bridge, device, *packet)
        if given and len(given[-1].samples) and (taps := bridge.levelling(device)) is not logged[device]:
            logged[device] = taps
            at = time.time() - host_s() + (given[0].first - len(taps) // 2) / RATE_HZ
            with Path(log).open("a") as file:
                print(json.dumps([[*logged].index(device), at, taps.tolist()]), file=file)
        return given

    Device.seat, Bridge.hear = seat_and_count, hear_and_log
