"""Writes that a power cut cannot take back. Each blocks, and raises OSError."""

import errno
import os
import stat
from pathlib import Path

_OWNERS_ONLY = 0o600
_SLACK_BYTES = 256


def sync(path: Path) -> None:
    """A file's content, or a folder's names. A file that is new, renamed or removed needs its folder synced."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL or not path.is_dir():  # some network file systems sync no folders
            raise
    finally:
        os.close(descriptor)


def replace_file(path: Path, content: bytes) -> None:
    """Only its owner may read it. A power cut meanwhile leaves the old one or the new, whole.

    A file that has this content already is only synced, which needs no room on the disk.
    """
    if _has(path, content):
        sync(path)
    else:
        draft = path.with_suffix(".draft")
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, _OWNERS_ONLY), "wb") as file:
            file.write(content)
        sync(draft)
        draft.replace(path)
    sync(path.parent)


def _has(path: Path, content: bytes) -> bool:
    """Returns whether the file is as `replace_file` would leave it."""
    if not path.is_file():
        return False
    status = path.stat()
    is_alike = status.st_size == len(content) and stat.S_IMODE(status.st_mode) == _OWNERS_ONLY
    return is_alike and path.read_bytes() == content


def overwrite_text(path: Path, content: bytes) -> None:
    """Writes over the old text and pads it with spaces, so that a full disk takes any that is about as long.

    It is not synced, and a power cut may tear it. So it is only for a file that every start writes anew.
    """
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, _OWNERS_ONLY), "wb") as file:
        size = os.fstat(file.fileno()).st_size
        file.write(content.ljust(size if len(content) <= size else len(content) + _SLACK_BYTES))
