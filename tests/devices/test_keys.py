"""A key file is whole or absent, and is never replaced."""

import errno
import os
import resource
import subprocess
import sys
from pathlib import Path

import pytest

from micmesh.common import InputError
from micmesh.devices.keys import make_key, read_identity


def test_a_first_start_that_cannot_write_its_key_does_not_spoil_later_ones(tmp_path: Path) -> None:
    def fill_the_disk() -> None:
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    script = "import sys, pathlib, micmesh.devices.keys as keys; keys.read_identity(pathlib.Path(sys.argv[1]))"
    words = [sys.executable, "-B", "-c", script, str(tmp_path / "node.key")]
    assert subprocess.run(words, preexec_fn=fill_the_disk, capture_output=True).returncode
    assert not [*tmp_path.iterdir()]
    assert read_identity(tmp_path / "node.key")


@pytest.mark.parametrize("has_links", [True, False])
def test_a_key_is_private_and_is_made_only_once(
    has_links: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> None:
        raise OSError(errno.EPERM, "this file system has no links")

    if not has_links:
        monkeypatch.setattr(os, "link", refuse)
    first = read_identity(path := tmp_path / "node.key")
    with pytest.raises(InputError, match="exists"):
        make_key(path)
    assert read_identity(path).public_key == first.public_key
    assert [(it, it.stat().st_mode & 0o777) for it in tmp_path.iterdir()] == [(path, 0o600)]
