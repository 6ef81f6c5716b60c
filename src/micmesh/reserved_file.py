"""A small record in space that was set aside beforehand, so that a full disk still takes it.

The file has two slots, which are overwritten in turn. A power cut can tear only the one that is being written, and
its checksum then leaves the other. A full file system that never writes in place, such as Btrfs, may still refuse.
"""

import errno
import os
import struct
import zlib
from pathlib import Path

from micmesh import durable

_CHECKSUM = struct.Struct(">I")  # of all that follows it, up to the record's end
_HEADER = struct.Struct(">QI")  # the write's number, and the record's length


class ReservedFile:
    def __init__(self, path: Path, slot_bytes: int) -> None:
        """Reads the last record, which is empty if there is none. Raises OSError."""
        self.most_bytes = slot_bytes - _CHECKSUM.size - _HEADER.size  # of a record
        self._path = path
        self._slot_bytes = slot_bytes
        stored = path.read_bytes() if path.exists() else b""
        self._number, self.record = max(_parsed(stored[:slot_bytes]), _parsed(stored[slot_bytes:]))

    def set_aside(self) -> None:
        """Makes the file, unless it is there. Blocks, and raises OSError."""
        if not self._path.exists() or self._path.stat().st_size != 2 * self._slot_bytes:
            durable.replace_file(self._path, bytes(2 * self._slot_bytes))

    def write(self, record: bytes) -> None:
        """Returns when the disk has it. Blocks, and raises OSError."""
        if len(record) > self.most_bytes:
            raise OSError(errno.EFBIG, os.strerror(errno.EFBIG), str(self._path))
        self.set_aside()
        number = self._number + 1
        checked = _HEADER.pack(number, len(record)) + record
        slot = _CHECKSUM.pack(zlib.crc32(checked)) + checked
        with self._path.open("r+b") as file:
            file.seek(number % 2 * self._slot_bytes)
            file.write(slot.ljust(self._slot_bytes, b"\0"))
            file.flush()
            os.fdatasync(file.fileno())
        self._number, self.record = number, record


def _parsed(slot: bytes) -> tuple[int, bytes]:
    """Returns the write's number and its record, or 0 and nothing if the slot is torn or unused."""
    start = _CHECKSUM.size + _HEADER.size
    if len(slot) < start:
        return 0, b""
    (checksum,) = _CHECKSUM.unpack_from(slot)
    number, length = _HEADER.unpack_from(slot, _CHECKSUM.size)
    if zlib.crc32(slot[_CHECKSUM.size : start + length]) != checksum:
        return 0, b""
    return number, slot[start : start + length]
