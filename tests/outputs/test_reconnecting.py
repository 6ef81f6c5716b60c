"""The command in docs/manual/outputs.md keeps playing through a restart of the proxy, and checks its certificate."""

import asyncio
import re
import shlex
import shutil
import socket
import ssl
import subprocess
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from micmesh import vital
from micmesh.phones.certificate import keep_certificate
from micmesh.proxy.access import tokens
from micmesh.web.certificate import server_context
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.proxy.test_access import SECRET
from tests.proxy.test_pages_under_faults import talk

_SECOND_BYTES = 4 * 48_000


def manuals_options():
    manual = (Path(__file__).parents[2] / "docs/manual/outputs.md").read_text().replace("\\\n", "")
    return shlex.split(re.findall(r"^ffmpeg (.*)-i ", manual, re.MULTILINE)[0])


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
@pytest.mark.parametrize("is_trusted", [True, False])
def test_the_manuals_ffmpeg_command_gives_its_token_only_to_a_server_that_it_trusts(tmp_path, is_trusted):
    keep_certificate(pem := tmp_path / "server.pem", "127.0.0.1")
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"https://127.0.0.1:{server.getsockname()[1]}/mix.ogg?token=secret"
        words = *manuals_options(), *(["-ca_file", pem] if is_trusted else []), "-i", url, "-f", "null", "-"
        with subprocess.Popen(["ffmpeg", "-nostdin", "-loglevel", "quiet", *words]) as ffmpeg:
            server.settimeout(60)
            try:
                with server_context(pem, None).wrap_socket(server.accept()[0], server_side=True) as connection:
                    heard = connection.recv(1000)
            except (ssl.SSLError, ConnectionError):
                heard = b""
            finally:
                ffmpeg.kill()
    assert (b"token=secret" in heard) == is_trusted


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
def test_the_manuals_ffmpeg_command_outlasts_a_restart_of_the_proxy(tmp_path: Path) -> None:
    keep_certificate(pem := tmp_path / "proxy.pem", "127.0.0.1")
    options = [*manuals_options(), "-ca_file", pem]

    async def hear(sound: asyncio.StreamReader, seconds: int) -> None:
        while seconds:
            seconds -= bool(np.frombuffer(await sound.readexactly(_SECOND_BYTES), np.float32).std() > 0.01)

    async def story() -> None:
        room, inner, outer = ScriptedRoom(now=time.time()).on_the_wall_clock(), free_access(SECRET), free_access(SECRET)
        outer = replace(outer, tls_cert=pem)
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
