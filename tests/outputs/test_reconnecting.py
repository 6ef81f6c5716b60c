"""The command in docs/manual/outputs.md keeps playing through a restart of the proxy."""

import asyncio
import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from micmesh import vital
from micmesh.proxy.access import tokens
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.proxy.test_access import SECRET
from tests.proxy.test_pages_under_faults import talk

_SECOND_BYTES = 4 * 48_000


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
def test_the_manuals_ffmpeg_command_outlasts_a_restart_of_the_proxy(tmp_path: Path) -> None:
    manual = (Path(__file__).parents[2] / "docs/manual/outputs.md").read_text().replace("\\\n", "")
    options = shlex.split(re.findall(r"^ffmpeg (.*)-i ", manual, re.MULTILINE)[0])

    async def hear(sound: asyncio.StreamReader, seconds: int) -> None:
        while seconds:
            seconds -= bool(np.frombuffer(await sound.readexactly(_SECOND_BYTES), np.float32).std() > 0.01)

    async def story() -> None:
        room, inner, outer = ScriptedRoom(now=time.time()).on_the_wall_clock(), free_access(SECRET), free_access(SECRET)
        room.begin("1")
        url = f"{outer.url}/v1/rooms/aspen/outputs/mix.ogg?token={tokens.issue(SECRET, 'desk', 'audio', 'aspen', 600)}"
        words, ffmpeg = ["-loglevel", "error", *options, "-i", url, "-f", "f32le", "-"], None
        try:
            async with vital.alongside(talk(room)), room.serving(inner), asyncio.timeout(120):
                for seconds in (1, 4):  # more than can be left in a buffer
                    async with proxy({"aspen": inner.url}, outer, state=tmp_path):
                        ffmpeg = ffmpeg or await asyncio.create_subprocess_exec(
                            "ffmpeg", *words, stdout=subprocess.PIPE
                        )
                        await hear(ffmpeg.stdout, seconds)
                    await asyncio.sleep(2)
        finally:
            if ffmpeg and ffmpeg.returncode is None:
                ffmpeg.kill()
                await ffmpeg.communicate()

    asyncio.run(story())
