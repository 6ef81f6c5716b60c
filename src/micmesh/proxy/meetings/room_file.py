"""A proxy's file of one room's ledger, which can tell when it has been put back from a backup."""

from contextlib import suppress
from pathlib import Path

from micmesh.devices.ledger_file import LedgerFile
from micmesh.orders.ledger import Document, Ledger


class RoomFile(LedgerFile):
    """No copy has the file's inode, which is noted beside it. A disk's snapshot does have it."""

    def __init__(self, path: Path, ledger: Ledger) -> None:
        self._stamp_file = path.with_suffix(".stamp")
        noted = self._stamp_file.read_bytes().split() if self._stamp_file.exists() else []
        self.is_a_copy = bool(noted) and path.exists() and _stamp(path) != noted[0]
        super().__init__(path, ledger)

    def _write(self, uptime_s: float, documents: list[Document]) -> None:
        super()._write(uptime_s, documents)
        with suppress(OSError):
            self._stamp_file.write_bytes(_stamp(self._path))


def _stamp(path: Path) -> bytes:
    return b"%d" % path.stat().st_ino
