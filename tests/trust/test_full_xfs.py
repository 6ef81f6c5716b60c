"""XFS needs far more than a block to make a file. A full one still takes a stop and an erasure at once (DN8)."""

import os
import select
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from micmesh.devices.disk import FolderDisk
from micmesh.protocol.station import Append
from tests.field.powered_host import why_no_disks

_SMALLEST_XFS_BYTES = 320 << 20


def _fill(path: Path) -> None:
    with path.open("ab", buffering=0) as filler:
        for size in 16 << 20, 1 << 20, 4096:
            with suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), path.stat().st_size, size)


def _is_written(disk: FolderDisk, append: Append) -> bool:
    disk.append(append)
    select.select([disk], [], [], 60)
    return disk.finished()[0].ok


def _play(root: Path) -> None:
    disk = FolderDisk(root / "node")
    assert _is_written(disk, Append("frames-1", bytes(256 << 10), 1))
    stop = Append("stops", b"[a stop]\n", 2, frees_room=True)
    rewritten = Append("frames-2", bytes(100 << 10), 3, frees_room=True)
    note = Append("erased-" + "0" * 60, b"", 4)
    for append in stop, rewritten, note:
        _fill(root / "filler")
        assert not _is_written(disk, Append("frames-1", bytes(256 << 10), 5)), "plain sound got the reserve"
        assert _is_written(disk, append), append.file
        assert disk.load()[append.file] == append.data


@pytest.mark.slow
def test_a_full_xfs_takes_a_stop_and_an_erasure_at_the_first_try(tmp_path: Path) -> None:
    if why := why_no_disks() if shutil.which("mkfs.xfs") else "xfsprogs is not installed":
        pytest.skip(why)
    image, root = tmp_path / "image", tmp_path / "mounted"
    root.mkdir()
    image.touch()
    os.truncate(image, _SMALLEST_XFS_BYTES)
    subprocess.run(["mkfs.xfs", "-q", image], check=True)
    script = 'mount -o loop "$1" "$2" && exec "$3" -m tests.trust.test_full_xfs "$2"'
    words = ["unshare", "--mount", "sh", "-c", script, "-", image, root, sys.executable]
    played = subprocess.run(words, capture_output=True, text=True, cwd=Path(__file__).parents[2], check=False)
    image.unlink()
    assert played.returncode == 0, played.stderr


if __name__ == "__main__":
    _play(Path(sys.argv[1]))
