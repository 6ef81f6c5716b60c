"""Nodes, a gateway and archive servers, each started by its own command, with no lab process."""

import asyncio
from collections import defaultdict
from contextlib import aclosing
from pathlib import Path

import aiohttp
import pytest

from micmesh.client import Client
from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.events import Frame, Saved
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from tests.field.venue import TOKEN, Venue

ROOM = {"nodes": 5, "talkers": 1, "size_m": [6, 5, 3], "rt60_s": 0.3}


async def approve_all(url: str, count: object) -> None:
    async with aiohttp.ClientSession(url, headers={"Authorization": f"Bearer {TOKEN}"}, raise_for_status=True) as http:
        while len(waiting := (await (await http.get("/v1/rooms/aspen/fleet")).json())["waiting"]) != count:
            await asyncio.sleep(0.2)
        await http.post("/v1/rooms/aspen/fleet", json={"nodes": waiting})


async def listen_until_saved(venue: Venue, wanted: int) -> dict[str, list[Frame]]:
    """Until so many frames that several nodes filtered have been saved."""
    streams, client = defaultdict[str, list[Frame]](list), Client(venue.url, TOKEN)
    while '"listening"' not in venue.log("gateway"):
        assert venue.processes["gateway"].poll() is None, venue.log("gateway")
        await asyncio.sleep(0.2)
    await approve_all(venue.url, sum(name.startswith(("node", "lender")) for name in venue.processes))
    venue.open_meeting()
    async with aclosing(client.events("aspen", from_start=True)) as events:
        async for event in events:
            if isinstance(event, Frame):
                streams[event.stream].append(event)
            elif isinstance(event, Saved):
                frame = streams[event.stream][event.seq]
                assert event.digest == frame.digest and len(set(event.on)) == 2
                wanted -= bool(frame.audio) and len(frame.nodes) > 1
                if not wanted:
                    break
    return streams


def test_piped_sound_becomes_saved_frames(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    scenario = parse({"duration_s": 20, "room": [ROOM]})
    with Venue(tmp_path) as venue:
        venue.start(scenario, Scene.load(render(scenario)["aspen"]), "--caution", "0")
        venue.lend_a_processor()
        for frames in asyncio.run(listen_until_saved(venue, 10)).values():
            assert [frame.seq for frame in frames] == list(range(len(frames)))
            assert all(frame.is_intact() for frame in frames)

        with pytest.raises(InputError, match="token"):
            asyncio.run(Client(venue.url, "a guess").status("aspen"))
        second_gateway = ["gateway", "aspen", "--key", str(tmp_path / "key"), "--interface", "lo"]
        assert main([*second_gateway, "--archive", venue.archive]) == 2
        assert "refuses the token" in capsys.readouterr().err
        monkeypatch.setenv("MICMESH_ARCHIVE_TOKEN", "for the archive")
        assert main(["archive", "verify", venue.archive, "aspen"]) == 0
        assert [name for name, process in venue.processes.items() if process.poll() is not None] == []
