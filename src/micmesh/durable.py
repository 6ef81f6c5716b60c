"""Writes that a power cut cannot take back. Each blocks, and raises OSError."""

import errno
import os
from pathlib import Path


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
    """Only its owner may read it. A power cut meanwhile leaves the old one or the new, whole."""
    draft = path.with_suffix(".draft")
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(content)
    sync(draft)
    draft.replace(path)
    sync(path.parent)
