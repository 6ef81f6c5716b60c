"""`archive delete` takes just the span that it was given, whatever it can read of that, and says what may remain."""

import asyncio
import shutil
import time

import pytest

from micmesh.commands.archive.times import _time
from micmesh.common import InputError
from micmesh.orders.facts import Listen
from tests.archive.erasures import publish
from tests.archive.fir import archive_command, opened
from tests.archive.test_real_stores import await_the_move, seqs_read, span
from tests.archive.tiered import AT_ONCE, BEGINS_AT, TieredServers, eventually, record


@pytest.fixture
def in_berlin(monkeypatch):
    with monkeypatch.context() as patched:
        patched.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    "text", ["2027-01-04 09.30", "2027-01-04T09-15", "2027-01-04+02:00", "2027-10-31T02:30", "2027-03-28T02:30"]
)
def test_a_time_that_may_mean_another_moment_is_refused(text, in_berlin):
    with pytest.raises(InputError):
        _time(text, 0)


@pytest.mark.parametrize("text", ["2027-01-04T09:30", "2027-01-04 09:30:00.0+01:00", "2027-01-04T08:30:00.000Z"])
def test_the_usual_forms_of_a_time_are_read(text, in_berlin):
    assert _time(text, 0) == 1_799_051_400


@pytest.mark.slow
def test_a_deletion_is_not_called_whole_while_a_meeting_may_yet_save_sound_in_its_span(tmp_path, capsys):
    async def open_a_meeting():
        async with opened(servers.urls) as archive:
            await publish(archive.union, Listen("aa", "proxy", 1, (), BEGINS_AT + 100, "lnext", 1, None, None))

    with TieredServers(tmp_path) as servers:
        record(servers.urls, seconds=9)
        asyncio.run(open_a_meeting())
        assert archive_command("delete", servers, *span(6, 50), "--yes") == 0
        assert archive_command("delete", servers, *span(3, 150), "--yes") == 1
        assert archive_command("delete", servers, "--all", "--yes") == 1
        assert capsys.readouterr().err.count("may yet be saved") == 2


@pytest.mark.slow
def test_a_deletion_holds_for_sound_that_is_away_or_lost_when_it_is_given(tmp_path):
    (store := tmp_path / "store").mkdir()
    with TieredServers(tmp_path, *AT_ONCE, "--store", store) as servers:
        segments = record(servers.urls)
        await_the_move(servers)
        store.rename(away := tmp_path / "away")
        assert archive_command("delete", servers, *span(300, 1100), "--yes")
        shutil.copytree(away, tmp_path / "backup")
        for path in away.glob("fir/*/7083358_*"):  # up to 240 s
            path.unlink()
        away.rename(store)
        assert archive_command("delete", servers, *span(100, 200), "--yes")
        shutil.copytree(tmp_path / "backup", store, dirs_exist_ok=True)
        assert eventually(lambda: archive_command("scrub", servers) == 0)
        assert seqs_read(servers) == [it for it in segments if not (100 <= it < 200 or 300 <= it < 1100)]
