"""Keeps one NATS server able to save and to erase, and within its memory.

After one failed write NATS refuses all others, erasures too, until it restarts. So it is allowed only a part of the
free disk at a time, and a file is held in reserve in case something else fills the disk. Only the kernel and the
server's own health report are believed, never its log, which quotes what strangers send.
"""

import logging
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

import msgspec

from micmesh.archive.servers import Supervision
from micmesh.orphans import die_with_parent

RESERVE_BYTES = 32 << 20  # NATS copies a file of 8 MB to shrink it
LEFT_FREE_BYTES = 4 * RESERVE_BYTES  # so that no audio takes the room of three servers' reserves
_SHARES = 4  # of the rest, since three servers may be filling one disk
_LEAST_RAISE_BYTES = 1 << 20
_LEAST_TO_RESTART_BYTES = 12 << 20
_LEAST_LIFE_S = 10.0  # a disk that fails with room to spare is tried no more often
_LOOK_EVERY_S = 0.2
_ASK_EVERY_S = 1.0
_RELOADS_A_CHANGE = 2  # NATS serves an account's imports only from the reload after the one that adds it
_WRITE_FAILED = "write error"

_log = logging.getLogger(__name__)


class Supervisor:
    def __init__(
        self,
        command: Callable[[Supervision], Sequence[str]],
        folder: Path,
        most_memory_bytes: int,
        has_changed: Callable[[], bool] = bool,
    ) -> None:
        """`command` writes the server's settings, and gives its command line. `has_changed` asks for them anew."""
        self._has_changed, self._reloads_due = has_changed, 0
        self._replaces = ""  # when the server had loaded the settings that it was last told to replace
        self._command = command
        self._folder = folder
        self._reserve = folder / "reserve"
        self._most_memory_bytes = most_memory_bytes
        self._stored_bytes = sum(path.stat().st_size for path in folder.glob("jetstream/**/*.blk"))
        self._allowed_bytes = self._port = 0
        self._tend_the_reserve()

    def run(self) -> int:
        """Returns the exit status, once the server has ended by itself or by a signal to this process."""
        with socket.socket() as holder:  # bound but not listening, so the port is given to nobody else
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            holder.bind(("127.0.0.1", 0))
            self._port = holder.getsockname()[1]
            while (status := self._serve()) is None:
                pass
        return status

    def _serve(self) -> int | None:
        """The server's exit status, or None if it is to be started again."""
        self._tend_the_reserve()
        self._allowed_bytes = max(self._stored_bytes + self._share_bytes, 1)
        words = self._command(Supervision(self._port, self._allowed_bytes))
        with subprocess.Popen(words, preexec_fn=partial(die_with_parent, os.getpid())) as server:
            signal.signal(signal.SIGTERM, lambda *_: server.terminate())
            try:
                return self._watch(server)
            finally:
                server.kill()

    def _watch(self, server: subprocess.Popen[bytes]) -> int | None:
        began_s = asked_at_s = time.monotonic()
        while server.poll() is None:
            time.sleep(_LOOK_EVERY_S)
            if _resident_bytes(server.pid) > self._most_memory_bytes:
                _log.error(
                    "the server was ended for taking over %d MB of memory. One damaged file can cause that: if the "
                    "other two servers are sound, empty %s, and it will be refilled. Otherwise raise --memory-mb",
                    self._most_memory_bytes >> 20, self._folder,
                )  # fmt: skip
                return 1
            if time.monotonic() > asked_at_s + _ASK_EVERY_S:
                asked_at_s = time.monotonic()
                self._tend_the_reserve()
                stored_bytes, error = self._ask("/jsz").get("storage"), self._ask("/healthz").get("error", "")
                if stored_bytes is None:
                    continue
                self._stored_bytes = stored_bytes
                if _WRITE_FAILED not in error:
                    self._allow_more(server)
                elif self._free_bytes > _LEAST_TO_RESTART_BYTES and asked_at_s > began_s + _LEAST_LIFE_S:
                    _log.warning("starting the server again, since its disk has room after this: %s", error)
                    return None  # until now it could still be read
        return int(server.returncode != 0)

    @property
    def _free_bytes(self) -> int:
        """The folder may be yet to be made."""
        return shutil.disk_usage(next(it for it in (self._folder, *self._folder.parents) if it.exists())).free

    @property
    def _share_bytes(self) -> int:
        return max(self._free_bytes - LEFT_FREE_BYTES, 0) // _SHARES

    def _allow_more(self, server: subprocess.Popen[bytes]) -> None:
        """A running server's limit can only be raised."""
        share_bytes, left_bytes = self._share_bytes, self._allowed_bytes - self._stored_bytes
        # It refuses a whole reload for one bad file, such as a certificate whose key has yet to be renewed.
        loaded_at = self._ask("/varz").get("config_load_time", self._replaces)
        if self._has_changed() or loaded_at == self._replaces:
            self._reloads_due = _RELOADS_A_CHANGE
        if self._reloads_due or share_bytes > max(2 * left_bytes, _LEAST_RAISE_BYTES):
            allowed_bytes = self._stored_bytes + max(share_bytes, left_bytes)
            with suppress(OSError):
                self._command(Supervision(self._port, allowed_bytes))
                self._allowed_bytes, self._replaces = allowed_bytes, loaded_at
                self._reloads_due = max(self._reloads_due - 1, 0)
                server.send_signal(signal.SIGHUP)

    def _tend_the_reserve(self) -> None:
        with suppress(OSError):
            if self._free_bytes < RESERVE_BYTES:
                self._reserve.unlink()
            elif self._free_bytes > LEFT_FREE_BYTES + RESERVE_BYTES and not self._reserve.exists():
                self._reserve.write_bytes(os.urandom(1 << 20) * (RESERVE_BYTES >> 20))  # a disk may compress zeros

    def _ask(self, path: str) -> dict[str, Any]:
        """The answer is empty if there is none."""
        connection = HTTPConnection("127.0.0.1", self._port, timeout=_ASK_EVERY_S)
        with suppress(OSError, HTTPException, msgspec.DecodeError), closing(connection):
            connection.request("GET", path)
            return msgspec.json.decode(connection.getresponse().read(), type=dict[str, Any])
        return {}


def machine_memory_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def _resident_bytes(pid: int) -> int:
    """Only Linux tells."""
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0
