"""`micmesh host` with five simulated sound cards, on a machine that has a disk, a boot id and an uptime of its own.

The disk is ext4 in a file. A power cut keeps only what has reached that file, so it drops every unsynced write.
The disk is mounted where only the host sees it, and so the mount goes with the host's last process.
"""

import asyncio
import io
import json
import os
import re
import shutil
import signal
import subprocess
import time
import uuid
import zipfile
from contextlib import suppress
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import numpy as np
import psutil
import pytest
from scipy.signal import resample_poly

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.programs import MICMESH
from tests.field import hosts
from tests.field.cards import Cards
from tests.field.machines import MORTAL
from tests.patience import PatientClient
from tests.stored.sound import voices
from tests.stored.venue import until

URL, ROOM, NODES = "http://127.0.0.1:8700", "main", 5
MEETINGS = "rooms", ROOM, "meetings"
_UPTIME_AT_THE_START_S = 15
_EXPORT_HANGS_S = 600  # it transcribes at the lowest priority, so it has only what others leave
_AT_A_TERMINAL = "env", "--default-signal=INT"  # a shell's background job, as a test may be, ignores Ctrl-C
_BOOT = 'mount -o loop "$1" "$2" && mount --bind "$3" /proc/sys/kernel/random/boot_id && shift 3 && exec "$@"'


def _make_a_disk(image: Path, megabytes: int) -> None:
    with image.open("wb") as file:
        file.truncate(megabytes << 20)
    options = "-q", "-m0", "-b", "4096", "-J", "size=4", "-N", "8000", "-E", "lazy_itable_init=0"
    subprocess.run(["mkfs.ext4", *options, image], check=True, capture_output=True)


def _booting(image: Path, disk: Path, boot_id: Path, offset_s: int) -> list[object]:
    """Returns the words that run the following command on that machine."""
    clocks = "--time", f"--monotonic={offset_s}", f"--boottime={offset_s}"
    return [*MORTAL, "unshare", "--mount", *clocks, "sh", "-c", _BOOT, "-", image, disk, boot_id]


@cache
def why_no_disks() -> str | None:
    with TemporaryDirectory() as name:
        image, disk, boot_id = Path(name, "image"), Path(name, "disk"), Path(name, "boot")
        try:
            disk.mkdir()
            boot_id.touch()
            _make_a_disk(image, 32)
            subprocess.run([*_booting(image, disk, boot_id, 0), "true"], check=True, capture_output=True)
        except (OSError, subprocess.CalledProcessError) as error:
            return f"a disk of its own needs root, e2fsprogs, loop devices and time namespaces: {error}"
    return hosts.why_no_namespaces()


class PoweredHost:
    """Two people take turns throughout, also in mutes. Use it inside `hosts.loopback`."""

    def __init__(self, folder: Path) -> None:
        if reason := why_no_disks():
            pytest.skip(reason)
        self._folder, self._disk, self._image = folder, folder / "disk", folder / "first.img"
        self._disk.mkdir()
        _make_a_disk(self._image, 1000)
        self._cards = Cards(folder / "cards")
        sound = np.concatenate(voices()[:, :, : 5 * 16_000], axis=1)
        sound += np.random.default_rng(1).normal(0, 6e-4, sound.shape)
        for number, heard in enumerate(sound):
            self._cards.plug_in(number, f"2.{number + 1}", resample_poly(heard, 3, 1)[None])
        self._boot, self._process, self.token = None, None, ""

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._kill()
        self._image.unlink()

    @property
    def client(self) -> Client:
        return PatientClient(URL, self.token)

    def start(self) -> None:
        """Returns at once. It boots first if the power has been cut."""
        if self._boot is None:
            (boot_id := self._folder / "boot-id").write_text(f"{uuid.uuid4()}\n")
            self._boot = boot_id, _UPTIME_AT_THE_START_S - int(time.monotonic())
        words = [*_booting(self._image, self._disk, *self._boot), *_AT_A_TERMINAL]
        words += [*MICMESH, "host", "--disk", self._disk / "micmesh"]
        with (self._folder / "said").open("w") as said:
            files = {"stdout": said, "stderr": said}
            self._process = subprocess.Popen(words, env=self._cards.environment, process_group=0, **files)

    def await_the_room(self) -> None:
        """Until the host has printed its link, and the gateway hears every node and has read the archive."""

        def link():
            said = (self._folder / "said").read_text()
            assert self._process.poll() is None, said
            return re.search(r"#token=(\S+)", said)

        def is_up():
            with suppress(InputError):
                status = self.ask("GET", "rooms", ROOM, "status")
                return sum(node["alive"] for node in status["nodes"]) == NODES and "catching_up" not in status["alarms"]

        self.token = until("the link", link)[1]
        until("the nodes", is_up)

    def stop(self, by: int = signal.SIGTERM) -> None:
        """In good order, on the same boot. The signal goes to its whole group, as a terminal's does."""
        family = self._family()
        os.killpg(self._process.pid, by)
        psutil.wait_procs(family, 40)
        self._kill()

    def cut_the_power(self) -> None:
        self._signal(signal.SIGSTOP)
        copy = self._folder / f"{uuid.uuid4()}.img"
        changed_at = None
        while changed_at != self._image.stat().st_mtime_ns:  # until the kernel has written nothing during the copy
            changed_at = self._image.stat().st_mtime_ns
            time.sleep(0.02)
            subprocess.run(["cp", "--sparse=always", self._image, copy], check=True)
        self._kill()
        self._image.unlink()
        self._image, self._boot = copy, None

    def fill_the_disk(self) -> None:
        """As another program would, which also takes the reserves that the archive's servers then give up."""
        disk = self._seen_disk
        for _ in range(3):
            with (disk / f"filler-{uuid.uuid4()}").open("wb", buffering=0) as filler, suppress(OSError):
                os.posix_fallocate(filler.fileno(), 0, max(shutil.disk_usage(disk).free - 2**16, 1))
                filler.seek(0, os.SEEK_END)
                while True:
                    filler.write(bytes(4096))
                    os.fsync(filler.fileno())
            time.sleep(1.5)

    def free_the_disk(self) -> None:
        for filler in self._seen_disk.glob("filler-*"):
            filler.unlink()

    def ask(self, method: str, *path: str, **body):
        return asyncio.run(self.client.request(method, *path, body=body or None))

    def count_slips(self) -> int:
        """How often a card has dropped sound, as it does when the machine stalls for longer than its buffer lasts."""
        logs = self._seen_disk.glob("micmesh/logs/node-*.log")
        return sum(log.read_text().count("the sound slipped") for log in logs)

    def exported(self, meeting: str) -> set[tuple[str, int]]:
        """Returns the stream and the seq of each frame in the meeting's export."""
        url = f"{URL}/v1/{'/'.join(MEETINGS)}/{meeting}/export?gate=off&files=streams"
        request = Request(url, headers={"Authorization": f"Bearer {self.token}"})

        def download() -> bytes:
            """Only a 503 is repeated. The archive's servers restart when a full disk has room again."""
            try:
                with build_opener(ProxyHandler({})).open(request, timeout=_EXPORT_HANGS_S) as answer:
                    return answer.read()
            except OSError as error:
                assert isinstance(error, HTTPError), error
                with error:
                    assert error.code == 503, error.read()
                raise

        packed = zipfile.ZipFile(io.BytesIO(until("the export", download)))
        lines = packed.read(next(name for name in packed.namelist() if name.endswith("provenance.jsonl")))
        return {(frame["stream"], frame["seq"]) for frame in map(json.loads, lines.splitlines())}

    @property
    def _seen_disk(self) -> Path:
        return Path(f"/proc/{self._process.pid}/root{self._disk}")

    def _family(self) -> list[psutil.Process]:
        with suppress(psutil.NoSuchProcess):
            if self._process and self._process.poll() is None:
                top = psutil.Process(self._process.pid)
                return [top, *top.children(recursive=True)]
        return []

    def _signal(self, number: int) -> None:
        for process in self._family():
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def _kill(self) -> None:
        self._signal(signal.SIGSTOP)  # or the host would start its parts again
        self._signal(signal.SIGKILL)
        if self._process:
            self._process.wait()
