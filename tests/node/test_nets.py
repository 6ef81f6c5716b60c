"""A node reads its nets before any meeting, and not when it is given a role."""

import subprocess
import sys
from pathlib import Path
from unittest.mock import DEFAULT, patch

import pytest

from micmesh.commands import node
from micmesh.commands.cli import main
from micmesh.devices.sound import SoundEndedError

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


@pytest.mark.parametrize("options", [[], ["--danse"]])
def test_the_command_loads_them_before_it_is_in_any_room(options: list[str], tmp_path: Path) -> None:
    """Its sound ends while it waits to be approved. It has no radio and no threads."""
    stood_in = dict.fromkeys(["_open_sound", "vital", "log_as_json", "load_the_nets"], DEFAULT)
    with (
        patch.multiple(node, **stood_in) as mocks,
        patch.multiple(node.stations, open_radio=DEFAULT, keep_wifi_awake=DEFAULT),
    ):
        mocks["_open_sound"].return_value.read.side_effect = SoundEndedError
        assert main(["node", "1", "--disk", str(tmp_path), "--stdin", "--trust", "0" * 16, *options]) == 0
    mocks["load_the_nets"].assert_called_once_with(danse=bool(options))
