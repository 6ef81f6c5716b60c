"""Staff's slips and failing disks, around the store."""

import asyncio
import errno
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from micmesh.archive import scrub
from micmesh.archive.exchange import Request
from micmesh.archive.history import History
from micmesh.archive.replica import FORMAT, ONE_TIER
from micmesh.archive.segment import cut
from micmesh.archive.tiers.opening import open_store
from micmesh.archive.tiers.room_store import RoomStore
from micmesh.archive.tiers.slots import Erasure, Erasures, Slot
from micmesh.archive.tiers.store import Folder, StoreError
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.archive.writer import Writer
from micmesh.commands.rooms_file import RoomsFile
from micmesh.common import InputError
from micmesh.events import Saved
from micmesh.orders.facts import ROOM as WHOLE_ROOM
from micmesh.orders.facts import Erase
from tests.archive.erasures import delete
from tests.archive.fir import archive_command
from tests.archive.memory_store import KEYS, answer, at_hand
from tests.archive.test_real_stores import await_the_move, span
from tests.archive.tier_races import ROOM, TAKES, Run, _frame, _in_store, _keys
from tests.archive.tiered import AT_ONCE, S3_SECRETS, Seaweed, TieredServers, record
from tests.ports import reserved_port

FRAMES = 70  # 12 s apart. Blocks begin at frames 5, 25 (a midnight), 45 and 65.
AN_OBJECT = f"fir/1/360_none_0_a_{'-'.join('1' * 16)}_a_0_a"


class Venue(Run):
    """Three servers with a store each, which do only what they are told."""

    def __init__(self):
        super().__init__(1)
        self.is_calm, self.movers = True, [None] * 3
        for server in range(3):
            self.start_mover(server)

    def start_mover(self, server):
        self.movers[server] = self._mover(server)
        self.archive.servers[server].movers[ROOM] = partial(answer, self.movers[server])

    async def record(self, leave_after_s=0):
        await self.write()
        await self.move(leave_after_s)

    async def write(self):
        writer = Writer(self._union())
        for frame in (_frame(TAKES[0], seq) for seq in range(FRAMES)):
            events = frame, Saved(ROOM, frame.stream, frame.seq, frame.digest, (1, 2))
            assert (await writer.exchange(Request(2, tuple((frame.emitted_at, it) for it in events)))).stored
        for seq in range(300, 330):  # so that the last file has none of those
            frame = _frame(TAKES[1], seq)
            assert (await writer.exchange(Request(2, ((frame.emitted_at, frame),)))).stored

    async def move(self, leave_after_s):
        for mover in self.movers:
            while await mover.move(0, leave_after_s):
                pass

    async def erase(self, first, stop):
        span = tuple(_frame(TAKES[0], it).captured_at - 1 for it in (first, stop))
        await delete(self._union(), Erase(WHOLE_ROOM, TAKES[0], (span,)))

    async def read(self):
        return _seqs(_keys([it async for page in History(self._union(), ROOM).pages() for it in page.events]))

    def stored(self, server):
        return _seqs(_in_store(self.stores[server]))

    def path(self, server):
        """Of the object that has frames 5 to 24."""
        return sorted(it for it in self.stores[server].objects if "_none_" not in it)[1]


def _seqs(frames):
    return {seq for stream, seq in frames if stream.endswith(TAKES[0])}


def play(story):
    asyncio.run(story(Venue()))


def test_a_room_of_format_3_is_shut_to_older_programs_before_its_sound_is_copied():
    @play
    async def _(venue):
        await venue.write()
        await (union := venue._union()).look()
        await union.update_states(range(3), lambda view: replace(view.state, format=ONE_TIER))
        await venue.move(leave_after_s=1e9)
        await union.look()
        assert venue.stored(0) and {it.state.format for it in union.views.values()} == {FORMAT}


def test_a_server_that_runs_an_older_program_for_a_while_has_its_store_swept_afterwards():
    @play
    async def _(venue):
        await venue.record()
        del venue.archive.servers[0].movers[ROOM]
        with suppress(ArchiveUnreachableError):
            await venue.erase(10, 50)
        venue.start_mover(0)
        await scrub.sweep(venue._union())
        assert venue.stored(0) == {*range(10), *range(50, FRAMES)}


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("spare_bytes", [0, 600])
def test_a_full_store_is_freed_by_a_deletion_though_an_earlier_erasure_waits_for_room(spare_bytes, restarts):
    def limit(store):
        async def put(path, data, **_):
            if sum(map(len, [data, *store.objects.values()])) > most_bytes:
                raise StoreError("the store is full")
            store.objects[path] = data

        most_bytes, store.put = sum(map(len, store.objects.values())) + spare_bytes, put

    @play
    async def _(venue):
        await venue.record()
        for store in venue.stores:
            limit(store)
        with pytest.raises(ArchiveUnreachableError, match="full"):
            await venue.erase(10, 11)
        for server in range(3 * restarts):
            venue.start_mover(server)
        await venue.erase(25, FRAMES + 5)
        assert [venue.stored(it) for it in range(3)] == [{*range(25)} - {10}] * 3


def test_an_object_with_a_damaged_index_is_replaced_and_erased_though_whole_pages_of_it_are_gone():
    @play
    async def _(venue):
        await venue.record()
        objects, path = venue.stores[0].objects, venue.path(0)
        objects[path] = objects[path][:30] + bytes(8) + objects[path][38:]
        with pytest.raises(ArchiveUnreachableError, match="scrub it"):
            await venue.erase(10, 15)
        await scrub.scrub(venue._union(), repair=True)
        assert path not in objects and venue.stored(0) == {*range(10), *range(15, FRAMES)}
        await scrub.sweep(venue._union())


def test_a_sweep_that_failed_is_not_called_done_because_more_has_gone_meanwhile():
    @play
    async def _(venue):
        await venue.record()
        union, spans = venue._union(), [(_frame(TAKES[0], it).captured_at, 2e9) for it in (10, 20)]

        async def fail_as_more_goes(_):
            union.orders.ledger.add(Erase(WHOLE_ROOM, TAKES[0], (spans[0],)))
            raise StoreError("the store is away")

        for store in venue.stores:
            store.names = fail_as_more_goes
        with pytest.raises(ArchiveUnreachableError, match="away"):
            await delete(union, Erase(WHOLE_ROOM, TAKES[0], (spans[1],)))


def test_an_object_that_no_server_can_replace_is_kept():
    @play
    async def _(venue):
        await venue.record()
        paths = [venue.path(it) for it in range(3)]
        for store, path in zip(venue.stores, paths, strict=True):
            store.objects[path] = bytes(8) + store.objects[path][8:]
        assert (await scrub.scrub(venue._union(), repair=True)).lost == 20
        assert paths == [venue.path(it) for it in range(3)]


@pytest.mark.xfail(strict=True, raises=ArchiveUnreachableError, reason="KN14: WK12, it waits for a person")
def test_part_of_an_object_that_is_damaged_everywhere_is_erased():
    @play
    async def _(venue):
        await venue.record()
        for store, path in zip(venue.stores, [venue.path(it) for it in range(3)], strict=True):
            store.objects[path] = bytes(8) + store.objects[path][8:]
        await venue.erase(10, 15)


def test_a_backups_object_is_read_as_soon_as_it_is_put_back():
    @play
    async def _(venue):
        await venue.record()
        backups = [dict(it.objects) for it in venue.stores]
        for server, store in enumerate(venue.stores):
            store.objects[venue.path(server)] = store.objects[venue.path(server)][:-1]
        assert (await scrub.scrub(venue._union(), repair=False)).lost
        for store, backup in zip(venue.stores, backups, strict=True):
            store.objects = backup
        assert await venue.read() == {*range(FRAMES)}


def test_a_bad_sector_is_damage_to_one_object_and_no_outage_of_the_store(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patched:
        patched.setattr(Path, "open", fail)
        assert asyncio.run(Folder(tmp_path).get(AN_OBJECT)) == b""


def test_a_store_that_still_has_sound_is_not_left_for_another(tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
    asyncio.run(open_store(tmp_path / "server", str(tmp_path / "old"), None).put(AN_OBJECT, b"sound"))
    with pytest.raises(InputError, match="no erasure would reach"):
        open_store(tmp_path / "server", str(tmp_path / "new"), None)
    (tmp_path / "old" / "fir").rename(tmp_path / "new" / "fir")
    assert asyncio.run(open_store(tmp_path / "server", str(tmp_path / "new"), None).get(AN_OBJECT)) == b"sound"


def test_no_sound_moves_under_a_mount_point_whose_disk_is_away(tmp_path, monkeypatch):
    (disk := tmp_path / "disk").mkdir()
    mounted = {disk}
    monkeypatch.setattr(Path, "is_mount", lambda path: path in mounted)
    running = open_store(tmp_path / "server", str(disk), None)
    mounted.clear()
    for store in running, open_store(tmp_path / "server", str(disk), None):
        with pytest.raises(StoreError, match="mounted"):
            asyncio.run(store.put(AN_OBJECT, b"sound"))
    mounted.add(disk)
    asyncio.run(store.put(AN_OBJECT, b"sound"))


@pytest.mark.parametrize("line", ["fir https://fir:8700", "fir: https://fir", "fir oak", "fir;oak", '"fir"', "- fir"])
def test_a_mistyped_line_of_the_rooms_file_removes_no_room(line, tmp_path, caplog):
    (path := tmp_path / "rooms").write_text("fir\n")
    file = RoomsFile(path)
    path.write_text(f"aspen\n{line}\n")
    assert not (file.has_changed() or file.has_changed())
    assert "line 2" in caplog.text


def test_an_erasure_may_use_the_room_that_moving_leaves_free(tmp_path, monkeypatch):
    noise = Random(1).randbytes(500_000)
    frames = [replace(_frame(TAKES[0], seq), audio=noise) for seq in range(5, 10)]
    segments = [it for frame in frames for it in cut([(frame.emitted_at, frame)], None, 0)]
    store, slot = RoomStore(Folder(tmp_path), ROOM, KEYS, at_hand), Slot.of(segments[0].label)
    offers, at = [(it.label, AsyncMock(return_value=it)) for it in segments], frames[0].captured_at
    asyncio.run(store.merge(slot, offers[:-1]))
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=60 << 20))
    with pytest.raises(StoreError, match="full"):
        asyncio.run(store.merge(slot, offers))
    erasures = Erasures([Erasure(TAKES[0], "", "deleted", ((at - 1, at + 1),))])
    (name,) = asyncio.run(store.sweep(slot.day, erasures)).names
    assert not asyncio.run(store.has_any(name, erasures))


@pytest.mark.slow
def test_the_oldest_sound_is_not_said_to_be_outside_the_archive_when_every_store_has_lost_it(tmp_path, capsys):
    with TieredServers(tmp_path, *AT_ONCE) as servers:
        record(servers.urls)
        await_the_move(servers)
        for index in range(3):
            servers.objects(index)[0].unlink()
        assert archive_command("verify", servers, *span(0, 200)) and "DAMAGED" in capsys.readouterr().err
        assert archive_command("verify", servers, *span(-900, -600)) and "outside" in capsys.readouterr().err


@pytest.mark.slow
def test_a_bucket_that_still_has_sound_is_not_left_for_another_store(tmp_path, monkeypatch):
    for name, value in S3_SECRETS.items():
        monkeypatch.setenv(name, value)
    (tmp_path / "new").mkdir()
    with (weed := Seaweed(tmp_path / "weed")).running():
        asyncio.run(open_store(tmp_path / "server", weed.url, "token").put(AN_OBJECT, b"sound"))
        with pytest.raises(InputError, match="has sound, which no erasure would reach"):
            open_store(tmp_path / "server", str(tmp_path / "new"), "token")
        asyncio.run(open_store(tmp_path / "server", None, "token").delete(AN_OBJECT))
        open_store(tmp_path / "server", str(tmp_path / "new"), "token")


@pytest.mark.parametrize("has_credentials", [True, False])
def test_a_bucket_that_cannot_be_checked_is_left_only_on_a_persons_word(has_credentials, tmp_path, monkeypatch):
    for name, value in S3_SECRETS.items():
        monkeypatch.setenv(name, value)
    open_store(tmp_path / "server", f"http://127.0.0.1:{reserved_port()}/sound", "token")
    for name in () if has_credentials else S3_SECRETS:
        monkeypatch.delenv(name)
    with pytest.raises(InputError, match=r"may have sound.*remove .*store\.place"):
        open_store(tmp_path / "server", str(tmp_path), "token")
    (tmp_path / "server" / "store.place").unlink()
    open_store(tmp_path / "server", str(tmp_path), "token")
