"""The proxy's children give way to the live room, and may not hang. All other tests leave their priority alone."""

import asyncio
import itertools
import os
import posix
import signal
import socket
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from micmesh import vital
from micmesh.children import child
from micmesh.common import InputError
from micmesh.proxy import programs
from micmesh.proxy.captions import attendee_process
from micmesh.proxy.captions.attendee_process import AttendeeProcess
from micmesh.proxy.captions.attendees import Bulletin
from micmesh.proxy.meetings import archive_reader
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from micmesh.proxy.transcripts.script import Script
from micmesh.web.access import Access
from tests.proxy.earlier import view_of


def test_a_child_runs_at_the_priority_that_it_is_given(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "setpriority", posix.setpriority)

    async def story() -> None:
        async with child([sys.executable, "-c", "import time; time.sleep(60)"], {}, 19) as process:
            assert os.getpriority(os.PRIO_PROCESS, process.pid) == 19

    asyncio.run(story())


def test_an_attendees_server_that_is_paused_is_replaced(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()):
            attendees = AttendeeProcess(listener, Access())

            async def publish_until(is_done: Callable[[], object]) -> None:
                while not is_done():
                    attendees.publish({"aspen": Bulletin("CODE", None, "{}")}, are_all=True)
                    await asyncio.sleep(0.02)

            async with asyncio.timeout(60), vital.alongside(attendees.run()):
                await publish_until(lambda: attendees.readers)
                first = attendees._process
                assert first
                monkeypatch.setattr(attendee_process, "_STUCK_S", 0.5)
                attendees.readers = {}
                await publish_until(lambda: attendees.readers or first.returncode is not None)
                if first.returncode is None:
                    first.send_signal(signal.SIGSTOP)
                with socket.create_connection(listener.getsockname()):
                    await publish_until(lambda: attendees._process not in (first, None))

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("fate", ["os.kill(os.getpid(), signal.SIGSTOP)", "time.sleep(600)"])
def test_a_reading_of_the_archive_whose_process_hangs_fails_and_so_holds_up_no_other(
    fate: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "hangs.py").write_text(f"import os, signal, time\n{fate}")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(archive_reader, "__name__", "hangs")
    monkeypatch.setattr(programs, "_IDLE_S", 1.0)
    with pytest.raises(InputError, match="has hung"):
        asyncio.run(
            asyncio.wait_for(
                ArchiveReader([], None, None).transcribe(
                    view_of("m", "aspen", "Board", 0, 1, closed_at=1), [], Script(), None
                ),
                60,
            )
        )


@pytest.mark.slow
def test_a_job_that_works_is_let_be_however_long_it_takes(monkeypatch: pytest.MonkeyPatch) -> None:
    ticks = itertools.count()
    monkeypatch.setattr(programs, "_processor_time", lambda _: next(ticks))
    monkeypatch.setattr(programs, "_IDLE_S", 1.0)

    async def story() -> int:
        async with programs.job([sys.executable, "-c", "import time; time.sleep(3)"], {}, 0) as process:
            return await process.wait()

    assert asyncio.run(story()) == 0
