"""A node reads its nets before any meeting, and not when it is given a role."""

import subprocess
import sys

import pytest

_A_ROOM_WITH_NO_FILES = """
from unittest.mock import patch

from micmesh.node.nets import load_the_nets
from tests.node.test_starvation import stalled_room

load_the_nets(danse=False)
with patch("numpy.load", side_effect=AssertionError("a role has read a file")):
    frames = [frame for _, _, frame in stalled_room(1).frames]
assert not all(frame.degraded for frame in frames)
"""


@pytest.mark.slow
@pytest.mark.virtual
def test_no_role_reads_a_net_that_was_not_loaded_at_boot(pytestconfig: pytest.Config) -> None:
    """In a process of its own, since other tests have loaded the nets in this one."""
    subprocess.run([sys.executable, "-c", _A_ROOM_WITH_NO_FILES], cwd=pytestconfig.rootpath, check=True)
