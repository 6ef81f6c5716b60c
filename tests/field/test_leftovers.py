"""No sound stays in the folder of a revoked node, and a named input keeps its node."""

import asyncio
import time
from unittest.mock import Mock

import pytest

from micmesh.commands.host_nodes import Nodes
from tests.field import hosts
from tests.field.cards import Cards, needs_cards
from tests.field.test_host_cards import host, needs_namespaces
from tests.lab.tiny_runs import wait_until


def leave_sound(folder):
    (folder / "sealed").mkdir(parents=True, exist_ok=True)
    (file := folder / "sealed/left").write_text("sound")
    return file


def test_a_named_input_keeps_its_node_when_another_is_no_longer_named(tmp_path):
    def numbers(*devices):
        nodes = Nodes(Mock(), tmp_path, [], f"{0:016}", Mock(), "main")
        nodes._keep_running = lambda number, _: number
        return nodes.named(devices)

    assert numbers("a", "b", "c", "c") == [1, 2, 3, 4]
    assert numbers("c", "c", "a") == [3, 4, 1]


@pytest.mark.slow
@pytest.mark.whole_room
@needs_cards
@needs_namespaces
def test_a_revoked_node_keeps_no_sound_whether_it_runs_or_not_and_a_member_keeps_all(tmp_path):
    def ask(method, *path, **more):
        return asyncio.run(room.owner.request(method, "rooms", "main", *path, **more))

    cards, disk = Cards(tmp_path / "cards"), tmp_path / "disk"
    for number in range(1, 6):
        cards.plug_in(number, f"2.{number}")
    with hosts.loopback(), host(cards, disk) as room:
        room.has_nodes("12345")
        ask("POST", "meetings", body={"title": "Board", "retention_days": 1})
        ask("POST", "meetings", "current", "close")
        wait_until(lambda: not ask("GET", "meetings", "latest", "transcript")["saving"])
        cards.unplug(1), cards.unplug(2)
        room.has_nodes("345", missing="12")
        member, unplugged, running, working = (leave_sound(disk / f"node-{n}") for n in "1234")
        time.sleep(20)  # by when the gateway has said that the archive lacks nothing
        assert unplugged.exists() and running.exists()
        for it in ask("GET", "fleet")["members"]:
            if it["name"][-1] in "23":
                ask("DELETE", "fleet", it["fingerprint"])
        wait_until(lambda: not (unplugged.exists() or running.exists()))
        assert member.exists() and working.exists()
