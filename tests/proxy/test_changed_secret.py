"""A change of the venue's secret makes no old text newer."""

import shutil

import pytest

from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.view import TITLE


def start(folder, secret):
    return Rooms(folder, ["aspen"], secret)["aspen"]


def meet(*rooms):
    for _ in range(3):
        for one, other in (rooms, rooms[::-1]):
            for id in [*one.ledger.changed]:
                other.ledger.merge(one.ledger.export(id))
            other.follow()
    for room in rooms:
        room.file.save_now()


def test_a_proxy_that_still_has_the_old_secret_undoes_nothing(tmp_path):
    first, second = start(tmp_path / "a", "old"), start(tmp_path / "b", "old")
    leaked = first.open("Before", 30, None)
    meet(first, second)
    first = start(tmp_path / "a", "new")
    first.notes.write(leaked.id, TITLE, "After")
    first.replace_code(leaked.id)
    meet(first, second)
    meet(first, second := start(tmp_path / "b", "new"))
    meet(first, empty := start(tmp_path / "c", "new"))
    assert all(it.latest.title == "After" and it.latest.code != leaked.code for it in (first, second, empty))


@pytest.mark.parametrize("title", "ABCDEF")
def test_a_restored_folder_brings_back_no_title_at_a_change_of_the_secret(tmp_path, title):
    (room := start(tmp_path / "a", "old")).open("Before", 30, None, key="the same id in each run")
    room.file.save_now()
    shutil.copytree(tmp_path / "a", tmp_path / "backup")
    room.notes.write(room.latest.id, TITLE, title)
    (restored := start(tmp_path / "backup", "new")).ledger.merge(room.ledger.export(room.latest.id))
    restored.follow()
    assert restored.latest.title == title


def test_a_secret_that_is_changed_back_brings_back_no_title(tmp_path):
    for secret in ("old", "new", "old"):
        room = start(tmp_path, secret)
        id = (room.latest or room.open("Before", 30, None)).id
        if secret == "new":
            room.notes.write(id, TITLE, "After")
        room.file.save_now()
    assert start(tmp_path, "old").latest.title == "After"
