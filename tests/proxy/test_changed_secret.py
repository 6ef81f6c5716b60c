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


def test_titles_come_back_with_the_old_secret_though_no_folder_was_kept_at_its_change(tmp_path):
    (holder := start(tmp_path / "lost", "old")).open("Board", 30, None)
    for secret, is_read in ("new", False), ("old", True), ("new", True), ("new", True):
        (room := start(tmp_path / "empty", secret)).ledger.merge(holder.ledger.export(holder.latest.id))
        room.file.save_now()
        assert is_read == (room.latest.title == "Board")


def test_a_proxy_that_restarts_before_it_has_caught_up_still_reads_what_the_old_secret_sealed(tmp_path):
    start(tmp_path / "behind", "old")
    (holder := start(tmp_path / "other", "old")).open("Board", 30, None)
    start(tmp_path / "behind", "new")
    meet(holder, restarted := start(tmp_path / "behind", "new"))
    assert restarted.latest.title == "Board"


def test_a_rooms_links_end_with_the_secret(tmp_path):
    (room := start(tmp_path, "old")).make_link("screen", None)
    room.file.save_now()
    room = start(tmp_path, "new")
    assert not room.links(())
    room.make_link("screen", None)
    assert room.links(())
