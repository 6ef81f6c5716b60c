"""A server knows its own store and its own streams, so that no setting leaves sound where no erasure reaches it."""

import asyncio
import shutil
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.stores import Servers as Archivist
from micmesh.archive.tiers.opening import open_store
from micmesh.archive.tiers.store import Bucket, StoreError
from micmesh.commands.rooms_file import RoomsFile
from micmesh.common import InputError
from tests.archive.servers import TOKEN
from tests.archive.test_store_mishaps import AN_OBJECT
from tests.archive.tiered import S3_SECRETS, TieredServers, record


@pytest.fixture
def opened(tmp_path):
    for name in "old", "new":
        (tmp_path / name).mkdir()
    return lambda place, server="server": open_store(tmp_path / server, str(tmp_path / place), None)


def unmount(folder, *, leaves_a_folder=True):
    folder.rename(folder.with_name("unmounted"))
    if leaves_a_folder:
        folder.mkdir()


@pytest.mark.parametrize("server", ["server", "one that has only read"])
def test_an_empty_folder_in_the_place_of_the_store_is_away(server, opened, tmp_path):
    asyncio.run(opened("old").put(AN_OBJECT, b"sound"))
    asyncio.run((running := opened("old", server)).names("fir"))
    unmount(tmp_path / "old")
    for store in running, opened("old", server):
        for method, *arguments in ("names", "fir"), ("get", AN_OBJECT), ("delete", AN_OBJECT), ("put", "fir/1/a", b""):
            with pytest.raises(StoreError, match="mount its disk"):
                asyncio.run(getattr(store, method)(*arguments))
    assert not any((tmp_path / "old").iterdir())
    (tmp_path / "unmounted").replace(tmp_path / "old")
    assert asyncio.run(running.names("fir")) == ["1"]


@pytest.mark.parametrize("leaves_a_folder", [False, True])
def test_a_folder_that_is_away_is_left_only_on_a_persons_word(leaves_a_folder, opened, tmp_path):
    asyncio.run(opened("old").put(AN_OBJECT, b"sound"))
    unmount(tmp_path / "old", leaves_a_folder=leaves_a_folder)
    with pytest.raises(InputError, match=r"may have sound.*remove .*store\.place"):
        opened("new")
    (tmp_path / "server/store.place").unlink()
    asyncio.run(opened("new").put(AN_OBJECT, b"sound"))


def test_a_store_that_is_moved_whole_keeps_its_id(opened, tmp_path):
    asyncio.run(opened("old").put(AN_OBJECT, b"sound"))
    for path in [*(tmp_path / "old").iterdir()]:
        shutil.move(path, tmp_path / "new")
    store = opened("new")
    unmount(tmp_path / "new")
    with pytest.raises(StoreError):
        asyncio.run(store.names("fir"))


def test_a_mount_point_that_was_bare_at_first_is_guarded_once_it_has_been_mounted(opened, tmp_path, monkeypatch):
    mounted = set()
    monkeypatch.setattr("pathlib.Path.is_mount", lambda path: str(path) in mounted)
    opened("old")
    mounted.add(str(tmp_path / "old"))
    store = opened("old")
    mounted.clear()
    with pytest.raises(StoreError, match="not mounted"):
        asyncio.run(store.put(AN_OBJECT, b"sound"))


@contextmanager
def answering_404(asked):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_error(404)

        do_DELETE = do_HEAD = do_GET  # noqa: N815

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("variable", ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT", "AWS_PROXY_URL"])
def test_no_variable_sends_a_buckets_requests_elsewhere(variable, monkeypatch):
    with answering_404(named := []) as url, answering_404(other := []) as elsewhere:
        for name, value in (S3_SECRETS | {variable: elsewhere}).items():
            monkeypatch.setenv(name, value)
        with suppress(StoreError):
            asyncio.run(Bucket(f"{url}/sound").get(AN_OBJECT))
    assert named and not other


@pytest.mark.slow
@pytest.mark.parametrize(("first", "second"), [("", TOKEN), (TOKEN, "")])
def test_an_archive_keeps_its_sound_when_it_gets_its_first_token_or_loses_it(first, second, tmp_path):
    (servers := TieredServers(tmp_path)).token = first
    with servers:
        segments = record(servers.urls, seconds=5, token=first)
    with pytest.raises(InputError, match="another token"):
        server_command(ServerAddress("127.0.0.1", 1), servers.disk(0), second or None, rooms=["fir"])
    for index in range(3):
        (servers.disk(index) / "server.conf").unlink()
    servers.token, archivist = second, Archivist(servers.urls, second, patience_s=30)
    with servers:
        assert asyncio.run(archivist.summary("fir")).streams["7-1-x"].frames == 5
        asyncio.run(archivist.delete("fir", 0, 2e9))
        asyncio.run(archivist.sweep("fir"))
    assert not servers.files_with(segments[2].body[-2000:])


@pytest.mark.parametrize("name", ["x" * 300, "会" * 40, "a" + "-" * 63])
def test_a_name_that_no_file_can_have_changes_no_room(name, tmp_path, caplog):
    (path := tmp_path / "rooms").write_text("fir\n")
    file = RoomsFile(path)
    path.write_text(f"fir\n{name}\n", "utf-8")
    assert not (file.has_changed() or file.has_changed())
    assert "line 2" in caplog.text
