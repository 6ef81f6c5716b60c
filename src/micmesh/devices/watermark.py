"""A few bytes of shared memory that outlive a process, but not its machine.

Unlike a disk, they cannot come back old: the next process finds the last thing that was written, or nothing. And it
finds it only if the writer is dead, since a writer holds a lock for as long as it lives.
"""

import fcntl
import os
import struct
import zlib
from pathlib import Path

_MEMORY = Path("/dev/shm")
_HEADER = struct.Struct(">II")  # length, CRC-32
_MOST_BYTES = 4096


class PublishWatermark:
    """If another process has it, or the machine has no shared memory, it stays blank."""

    def __init__(self, name: str) -> None:
        self._path = _MEMORY / name
        self._file = _claim(self._path)

    def read(self) -> bytes:
        stored = b"" if self._file is None else os.pread(self._file, _MOST_BYTES, 0)
        length, checksum = _HEADER.unpack_from(stored.ljust(_HEADER.size, b"\0"))
        data = stored[_HEADER.size : _HEADER.size + length]
        return data if zlib.crc32(data) == checksum else b""

    def write(self, data: bytes) -> None:
        """Raises OSError, and then what was there before may still be."""
        if self._file is not None:
            os.pwrite(self._file, _HEADER.pack(len(data), zlib.crc32(data)) + data, 0)

    def discard(self) -> None:
        if self._file is not None:
            self._path.unlink(missing_ok=True)
            os.close(self._file)
            self._file = None


def _claim(path: Path) -> int | None:
    try:
        file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    except OSError:
        return None
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.fstat(file).st_uid == os.geteuid():  # anyone may put a file there
            os.posix_fallocate(file, 0, _MOST_BYTES)  # so that no write fails for want of room
            return file
    except OSError:
        pass
    os.close(file)
    return None
