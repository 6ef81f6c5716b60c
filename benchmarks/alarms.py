"""How soon each fault shows in `/health`, `/metrics` and the page's status: python -m benchmarks.alarms SPEECH

One room of 16 nodes runs as real processes. Each fault strikes once all is well again, and is watched while it lasts.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

_URL = "http://127.0.0.1:8790"
_SCENARIO = "duration_s = 420\n[[room]]\nsize_m = [10, 8, 3.2]\nnodes = 16\ntalkers = 2"
_FOR_S = 14
_FAULTS: dict[str, list[dict[str, object]]] = {
    "one battery dies": [{"target": "any"}],
    "the coordinator and five more die": [{"target": "coordinator"}, {"target": "any", "count": 5}],
    "half the room is cut off": [{"do": "partition", "target": "half"}],
    "every node is dead": [{"target": "any", "count": 16}],
    "the gateway is dead": [{"target": "gateway"}],
    "the gateway is frozen": [{"do": "pause", "target": "gateway"}],
    "one archive server is dead": [{"target": "archive"}],
    "the archive is stalled": [{"do": "pause", "target": "archive", "count": 2}],
    "and the gateway restarts": [{"do": "pause", "target": "archive", "count": 2}, {"target": "gateway", "for_s": 0.5}],
    "a thin, lossy radio": [{"do": "radio", "kbps": 450, "loss": 0.1}],
}


def alarms() -> set[str]:
    """The kinds that all three show."""
    in_metrics = re.findall(r'kind="(\w+)".* 1\.0', _get("metrics"))
    in_health, on_page = json.loads(_get("health"))["alarms"], json.loads(_get("v1/rooms"))["rooms"][0]["alarms"]
    return {*in_metrics} & {*in_health} & {*on_page}


def _get(path: str) -> str:
    try:
        answer = urlopen(f"{_URL}/{path}")
    except HTTPError as refusal:  # `/health`, with no gateway
        answer = refusal
    with answer:
        return str(answer.read().decode())


def watch(name: str, faults: list[dict[str, object]]) -> None:
    began_s = time.monotonic()
    while alarms() and time.monotonic() < began_s + 30:
        time.sleep(0.25)
    before, first, began_s = alarms(), dict[str, float](), time.monotonic()
    for fault in faults:
        urlopen(f"{_URL}/v1/lab/faults", json.dumps({"for_s": _FOR_S} | fault).encode()).close()
    quiet_s = 0.0
    while (after_s := time.monotonic() - began_s) < _FOR_S - 1:
        first = dict.fromkeys(now := alarms() - before, round(after_s, 1)) | first
        quiet_s = quiet_s if now else after_s
        time.sleep(0.25)
    print(
        f"{name}: some alarm without a break from {quiet_s:.1f} s; first {first}; before it {before or ''}", flush=True
    )
    time.sleep(4)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (scenario := Path(folder, "room.toml")).write_text(_SCENARIO)
        words = ["run", str(scenario), "--out", f"{folder}/run", "--speech", sys.argv[1], "--port", _URL[-4:]]
        with subprocess.Popen([sys.executable, "-m", "micmesh", *words], stdout=subprocess.DEVNULL) as lab:
            while lab.poll() is None:
                with suppress(OSError):
                    alarms()
                    break
                time.sleep(1)
            time.sleep(15)
            try:
                for name, faults in _FAULTS.items():
                    watch(name, faults)
            finally:
                lab.terminate()
