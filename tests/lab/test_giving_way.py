"""The lab's nodes give way as `micmesh host` makes them, and its meter does not starve them."""

import os
import re
import subprocess
from pathlib import Path
from unittest.mock import Mock, patch

from micmesh.children import give_way
from micmesh.lab.realtime import supervisor
from micmesh.lab.realtime.supervisor import Role, Supervisor


def slice_ns(pid):
    """None if the kernel takes no wish for one, or does not tell."""
    path, kernel = Path(f"/proc/{pid}/sched"), [*map(int, re.findall(r"\d+", os.uname().release))]
    found = kernel >= [6, 12] and path.exists() and re.search(r"se\.slice\s*:\s*(\d+)", path.read_text())
    return int(found[1]) if found else None


def test_a_process_that_gives_way_is_nicer_and_has_a_long_slice():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        give_way(process.pid, 19)
        assert os.getpriority(os.PRIO_PROCESS, process.pid) == 19
        assert slice_ns(process.pid) in (None, 4_000_000)


def test_while_rooms_sound_only_the_pages_of_each_ones_largest_node_are_walked(tmp_path):
    overseer = Supervisor(Mock(**{"start.side_effect": [7, 9, 8, 3, 20]}), tmp_path, 0)
    for role in (*(Role("node", "ash", it) for it in range(3)), Role("node", "elm", 0), Role("gateway", "ash")):
        overseer.start(role, Mock)
    with patch.object(supervisor, "_resident_pages", int), patch.object(supervisor, "_processes") as walked:
        overseer.sample_the_largest_nodes()
    assert {it.args for it in walked.call_args_list} == {(Role("node", "ash", 1), 9), (Role("node", "elm", 0), 3)}
