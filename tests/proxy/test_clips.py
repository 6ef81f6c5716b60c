"""The process that cuts clips is kept for the next, and never answers from what it knew before."""

import asyncio
from contextlib import aclosing, suppress

import numpy as np
import pytest

from micmesh.archive.spans import Span, held
from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.meetings.clips import Clip, ClipProcesses
from tests.ports import reserved_port
from tests.proxy.test_export import ScriptedRoom, archived_meeting, venue

pytestmark = pytest.mark.slow


def test_a_kept_process_obeys_a_later_deletion_and_is_replaced_if_it_dies_or_its_clip_is_given_up(tmp_path):
    async def story(settings):
        archive = Servers(urls := settings["archive_urls"], None)
        async with venue(ScriptedRoom(), **settings) as access, aclosing(ClipProcesses(urls, {})) as processes:
            start = (await held(archive, "aspen")).start
            path, span = ("rooms", "aspen", "meetings", "b0a2d", "talkers", "2", "audio"), Span(start, start + 5)
            with (served := tmp_path / "clip.wav").open("wb") as file:
                await Client(access.url).download(file, *path, start=str(span.start), stop=str(span.stop))
            wav = await processes.ask(bobs := Clip("aspen", "b0a2d", span, ["702"]))
            assert wav == served.read_bytes() and np.frombuffer(wav[44:], np.int16).any()

            processes._idle[0].kill()
            assert await processes.ask(bobs) == wav

            adas = asyncio.create_task(processes.ask(Clip("aspen", "b0a2d", span, ["701"])))
            await asyncio.sleep(0)  # it has asked
            adas.cancel()
            with suppress(asyncio.CancelledError):
                await adas
            assert await processes.ask(bobs) == wav

            kept = processes._idle[0]
            await archive.delete("aspen", start - 1, start + 6)
            assert not np.frombuffer((await processes.ask(bobs))[44:], np.int16).any()
            assert processes._idle[0] is kept

    with archived_meeting(tmp_path) as settings:
        asyncio.run(story(settings))


def test_a_silent_archive_is_named():
    async def story():
        async with aclosing(ClipProcesses([url := f"nats://127.0.0.1:{reserved_port()}"], {})) as processes:
            with pytest.raises(InputError, match=url):
                await processes.ask(Clip("aspen", "b0a2d", Span(0, 5), ["702"]))

    asyncio.run(story())
