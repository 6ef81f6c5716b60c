"""No sound stays in the folder of a node that no erasure can reach, and a named input keeps its node."""

import asyncio
from unittest.mock import Mock

import pytest

from micmesh import vital
from micmesh.commands import host_leftovers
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


def test_a_folder_is_emptied_only_if_its_node_has_not_run_since_the_archive_was_asked(tmp_path, monkeypatch):
    async def story():
        asked, saved = asyncio.Event(), asyncio.Queue()

        async def await_the_archive():
            asked.set()
            await saved.get()

        with leftovers.sparing(1):
            async with vital.alongside(leftovers.clear_the_saved(await_the_archive)):
                await asked.wait()
                with leftovers.sparing(2):
                    asked.clear()
                assert all(it.exists() for it in files)
                saved.put_nowait(None)
                await asked.wait()

    monkeypatch.setattr(host_leftovers, "_LOOK_EVERY_S", 0)
    leftovers, files = host_leftovers.Leftovers(tmp_path, Mock()), [leave_sound(tmp_path / f"node-{n}") for n in "123"]
    asyncio.run(story())
    assert [it.exists() for it in files] == [True, True, False]


@pytest.mark.slow
@pytest.mark.whole_room
@needs_cards
@needs_namespaces
def test_neither_an_unplugged_microphone_nor_a_revoked_node_keeps_sound(tmp_path):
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
        cards.unplug(2)
        room.has_nodes("1345", missing="2")
        unplugged, revoked, working = (leave_sound(disk / f"node-{n}") for n in "234")
        wait_until(lambda: not unplugged.exists())
        assert revoked.exists()
        ask(
            "DELETE", "fleet", next(it["fingerprint"] for it in ask("GET", "fleet")["members"] if it["name"][-1] == "3")
        )
        wait_until(lambda: not revoked.exists())
        assert working.exists()
