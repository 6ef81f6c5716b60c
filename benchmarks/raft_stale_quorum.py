"""What a clustered JetStream stream with three replicas does after a stale quorum. journal/archive.md has the result.

One server lags, a second comes back with an old disk, and the third, which is intact, returns late.

    python benchmarks/raft_stale_quorum.py FIRST_PORT
"""

import asyncio
import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import nats


class Cluster:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder, self.port = folder, port
        self.running: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, n: int) -> None:
        routes = [f"nats-route://127.0.0.1:{self.port + 3 + peer}" for peer in range(3) if peer != n]
        settings = {
            "server_name": str(n),
            "listen": f"127.0.0.1:{self.port + n}",
            "jetstream": {"store_dir": str(self.folder / str(n)), "sync_interval": "always"},
            "cluster": {"name": "c", "listen": f"127.0.0.1:{self.port + 3 + n}", "routes": routes},
        }
        (path := self.folder / f"{n}.conf").write_text(json.dumps(settings))
        program = Path(sys.executable).with_name("nats-server")
        self.running[n] = subprocess.Popen([program, "--config", path], stderr=subprocess.DEVNULL)

    def kill(self, n: int) -> None:
        self.running[n].kill()
        self.running.pop(n).wait()

    async def ask(self, subject: str, body: object = None) -> Any:
        """Until it is answered without an error."""
        while True:
            with contextlib.suppress(nats.errors.Error, OSError, TimeoutError):
                async with await nats.connect(f"127.0.0.1:{self.port + min(self.running)}", error_cb=_ignore) as client:
                    reply = await client.request(subject, json.dumps(body).encode() if body else b"", 2)
                if "error" not in (answer := json.loads(reply.data)):
                    return answer
            await asyncio.sleep(0.3)

    async def write(self, count: int) -> int:
        return int([await self.ask("log", "a batch") for _ in range(count)][-1]["seq"])

    async def length_when_led_by(self, n: int) -> int | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(15):
                while (info := await self.ask("$JS.API.STREAM.INFO.log"))["cluster"].get("leader") != str(n):
                    await self.ask("$JS.API.STREAM.LEADER.STEPDOWN.log", {"placement": {"preferred": str(n)}})
                    await asyncio.sleep(0.6)
                return int(info["state"]["last_seq"])
        return None


async def _ignore(error: Exception) -> None:
    pass


async def main(cluster: Cluster) -> None:
    for n in range(3):
        cluster.start(n)
    await cluster.ask("$JS.API.STREAM.CREATE.log", {"name": "log", "subjects": ["log"], "num_replicas": 3})
    await cluster.write(40)
    await asyncio.sleep(1)
    cluster.kill(0)
    await cluster.write(5)
    shutil.copytree(cluster.folder / "1", cluster.folder / "old")
    print("confirmed:", await cluster.write(80))
    cluster.kill(1)
    cluster.kill(2)
    shutil.rmtree(cluster.folder / "1")
    (cluster.folder / "old").rename(cluster.folder / "1")
    cluster.start(0)
    cluster.start(1)
    print("the stale quorum says:", await cluster.length_when_led_by(1))
    cluster.start(2)
    await asyncio.sleep(6)
    print("with each server leading (None: it never does):", [await cluster.length_when_led_by(n) for n in range(3)])
    print("the next write goes to:", await cluster.write(1))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        servers = Cluster(Path(scratch), int(sys.argv[1]))
        try:
            asyncio.run(main(servers))
        finally:
            for number in list(servers.running):
                servers.kill(number)
