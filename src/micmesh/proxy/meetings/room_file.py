"""A proxy's file of one room's ledger, which can tell when it has been put back from a backup."""

from contextlib import suppress
from pathlib import Path

from micmesh.devices.ledger_file import LedgerFile
from micmesh.orders.ledger import Document, Ledger


class RoomFile(LedgerFile):
    """No copy has the file's time of change, which is noted beside it. A disk's snapshot does have it."""

    def __init__(self, path: Path, ledger: Ledger) -> None:
        self._stamp_file = path.with_suffix(".stamp")
        noted = self._stamp_file.read_bytes().split() if self._stamp_file.exists() else []
        found = _stamp(path) if path.exists() else noted
        self.may_be_old = found != noted  # until the archive has been read. It is also true after a crash or a chmod.
        self.is_a_copy = bool(noted) and found[:1] != noted[:1]
        super().__init__(path, ledger)

    def _write(self, uptime_s: float, documents: list[Document]) -> None:
        super()._write(uptime_s, documents)
        with suppress(OSError):
            changed = [] if self.may_be_old else _stamp(self._path)[1:]
            self._stamp_file.write_bytes(b" ".join([_stamp(self._path)[0], *changed]))


def _stamp(path: Path) -> list[bytes]:
    status = path.stat()
    return [b"%d" % it for it in (status.st_ino, status.st_ctime_ns)]
