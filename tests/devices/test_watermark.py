"""A slate tells a process what a dead one last wrote, and never anything less sure."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from micmesh.devices.watermark import PublishWatermark

WRITER = """
import sys
from micmesh.devices.watermark import PublishWatermark
slate = PublishWatermark(sys.argv[1])
slate.write(b"an earlier and longer word")
slate.write(b"last word")
print(flush=True)
input()
"""


@pytest.fixture
def name() -> Iterator[str]:
    yield (name := f"micmesh-test-{os.urandom(8).hex()}")
    Path("/dev/shm", name).unlink(missing_ok=True)


def test_it_is_blank_while_its_writer_lives_and_has_the_last_word_once_that_is_killed(name: str) -> None:
    with subprocess.Popen(
        [sys.executable, "-c", WRITER, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as writer:
        assert writer.stdout and writer.stdout.readline()
        rival = PublishWatermark(name)
        rival.write(b"a rival's word")
        assert rival.read() == b""
        writer.kill()
    assert PublishWatermark(name).read() == b"last word"


def test_a_torn_word_is_none(name: str) -> None:
    slate = PublishWatermark(name)
    slate.write(b"last word")
    path = Path("/dev/shm", name)
    path.write_bytes(path.read_bytes().replace(b"last", b"lost"))
    assert slate.read() == b""
