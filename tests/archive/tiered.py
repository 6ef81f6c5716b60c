"""Three real archive servers with their movers, a real S3 service, and some old sound to move."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from functools import partial
from random import Random
from urllib.parse import urlsplit

import obstore.store
import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.pace import patiently
from micmesh.archive.tiers.opening import open_keys
from micmesh.events import End, Frame, Saved, digest
from tests.archive.memory_store import unsealed
from tests.archive.servers import TOKEN, Servers, connected, is_listening, rereading, write_all
from tests.ports import reserved_port

BEGINS_AT = 1_700_006_400.0 - 480  # two blocks before a midnight
AT_ONCE = "--hot-hours", 0.0003
S3_SECRETS = {"AWS_ACCESS_KEY_ID": "only-for-tests", "AWS_SECRET_ACCESS_KEY": "only-for-tests-too"}


class TieredServers(Servers):
    def __init__(self, folder, *options):
        super().__init__(folder)
        self.options, self.token = ["--rooms", "fir", *options], TOKEN

    def __enter__(self):
        asyncio.run(self.restart(0, 1, 2))
        return self

    def __exit__(self, *_):
        for index in [*self.processes]:
            self.kill(index)

    def start(self, index):
        words = [
            index,
            "--servers",
            ",".join(self.urls).replace("nats://", "").replace("tls://", ""),
            "--disk",
            self.folder / str(index),
        ]
        command = [sys.executable, "-m", "micmesh", "archive-server", *map(str, [*words, *self.options])]
        secrets = S3_SECRETS | {"MICMESH_ARCHIVE_TOKEN": self.token}
        with (self.folder / f"{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(command, env=os.environ | secrets, stderr=log)

    def disk(self, index):
        return self.folder / str(index) / f"archive-{index}"

    def objects(self, index):
        return sorted(self.disk(index).glob("store/fir/*/[0-9]*"))

    def segments_in(self, objects):
        """Of the bytes of some objects, by their paths."""
        keys = open_keys(self.disk(0), self.token)
        return [it for path, data in objects.items() for it in unsealed(keys, path, data)]

    @rereading
    def in_folders(self):
        paths = (path for index in range(3) for path in self.objects(index))
        return {"/".join(path.parts[-3:]): path.read_bytes() for path in paths}

    def hot_pages(self):
        """How many each server has in NATS."""

        @patiently
        async def count():
            async with connected(self.urls, token=self.token) as archive:
                counts = [await archive.union.counts(day) for day in await archive.union.days()]
            return [sum(len(it.get(server, ())) for it in counts) for server in range(3)]

        return asyncio.run(count())


def record(urls, stream="7-1-x", start=BEGINS_AT, seconds=1200, token=TOKEN):
    """A large frame of noise each second, so that ten minutes fill two of NATS's files. Gives the segments by seq.

    Every server that runs gets all of them, in order. No gateway follows to catch one up, and which files a mover
    may take depends on what is in each.
    """

    async def write():
        archive, random, segments = RoomArchive(urls, "fir", token, lambda: at), Random(stream), {}
        for replica in archive.replicas:
            await _connect_if_it_runs(replica)
            replica.put = partial(_put_if_it_runs, replica)
        for seq in range(seconds):
            at, audio = start + seq, random.randbytes(28_000)
            signed = digest(stream, seq, 1, (1,), 1, False, audio)
            frame = Frame("fir", stream, seq, 1, (1,), (), 1, False, False, 14_000, signed, at, at, audio)
            events = frame, Saved("fir", stream, seq, frame.digest, (1, 2)), End("fir", stream, seq)
            await write_all(archive, [Request(1, tuple((at, it) for it in events[: 2 + (seq == seconds - 1)]))])
            await asyncio.gather(*archive._writes)
            segments[seq] = next(reversed(archive.writer.spares.values()))
        await archive.aclose()
        return segments

    return asyncio.run(write())


async def _connect_if_it_runs(replica):
    while not replica.is_connected and is_listening(urlsplit(replica.name).port):
        await (replica.dial() or asyncio.sleep(0.05))
        if replica.is_shut_out or "authorization" in replica.problem.lower():
            return


async def _put_if_it_runs(replica, segment):
    while (is_taken := await type(replica).put(replica, segment)) is None and not replica.is_shut_out:
        await _connect_if_it_runs(replica)
        if not replica.is_connected:
            break
    return is_taken


def eventually(condition, within_s=120):
    until_s = time.monotonic() + within_s
    while not (holds := condition()) and time.monotonic() < until_s:
        time.sleep(0.2)
    return holds


class Seaweed:
    """On loopback, with its telemetry off."""

    def __init__(self, folder):
        if not (program := shutil.which("weed")):
            pytest.skip("SeaweedFS is not installed")
        folder.mkdir()
        key, secret = S3_SECRETS.values()
        user = {"name": "test", "credentials": [{"accessKey": key, "secretKey": secret}], "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
        parts = "master", "volume", "filer", "s3"
        ports = {f"{part}.port{kind}": reserved_port() for part in parts for kind in ("", ".grpc")}
        self._folder, self._process = folder, None
        self._command = [
            program, "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3",
            "-s3.config=s3.json", "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
            "-master.volumeSizeLimitMB=256", "-volume.max=200", "-master.peers=none",
            *(f"-{name}={port}" for name, port in ports.items()),
        ]  # fmt: skip
        self.url = f"http://127.0.0.1:{ports['s3.port']}/sound"
        self.bucket = obstore.store.S3Store(
            "sound",
            endpoint=self.url.removesuffix("/sound"),
            access_key_id=key,
            secret_access_key=secret,
            client_options={"allow_http": True},
            retry_config={"max_retries": 0},
        )

    @contextmanager
    def running(self):
        with (self._folder / "log").open("ab") as log:
            process = subprocess.Popen(self._command, cwd=self._folder, stdout=log, stderr=log)
        try:
            assert eventually(self._takes_objects)
            yield process
        finally:
            process.kill()
            process.wait()

    def _takes_objects(self):
        with suppress(obstore.exceptions.BaseError, OSError):
            return self.bucket.put("ready", bytes(10_000))  # which makes the bucket

    @rereading
    def objects(self):
        paths = (it["path"] for it in self.bucket.list("fir").collect())
        return {path: bytes(self.bucket.get(path).bytes()) for path in paths}
