"""Two proxies and two captioners as real processes, which die one after another while somebody talks."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from micmesh import vital
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.access import tokens
from micmesh.proxy.captions.captioner import Worker
from micmesh.proxy.captions.live import LiveCaptions
from micmesh.proxy.captions.peers import Notice, Rank
from tests.gateway.scripted_room import free_access, live_room, proxy, venue
from tests.patience import PatientClient
from tests.ports import reserved_port
from tests.proxy.recognisers import script_captions
from tests.proxy.talking_venue import PHRASE_S, RECOGNISER, SECRET, Screen, eventually, hall, servers

__all__ = ["hall", "servers"]

# Its children have their parent's priority, or a busy machine would starve them.
PROGRAM = """from micmesh.commands.cli import main
from micmesh.proxy import server
from micmesh.proxy.meetings import archive_reader
server._RECOGNISER_NICENESS = archive_reader._NICENESS["transcript"] = 0
raise SystemExit(main())"""
MICMESH = [sys.executable, "-c", PROGRAM]


@contextmanager
def running(*words, **secrets):
    with subprocess.Popen([*MICMESH, *map(str, words), "--recogniser", RECOGNISER], env=os.environ | secrets) as it:
        process = psutil.Process(it.pid)
        try:
            yield process
        finally:
            strike(process, signal.SIGKILL)


def family(process):
    with suppress(psutil.Error):
        return [process, *process.children(recursive=True)]
    return []


def strike(process, signal_number):
    for it in family(process):
        with suppress(psutil.Error):
            it.send_signal(signal_number)


def recognisers(process):
    with suppress(psutil.Error):
        return sum("--supervised" in it.cmdline() for it in family(process))
    return 0


@pytest.mark.slow
@pytest.mark.parametrize("trouble", ["the last line was never stored", "the next proxy is slow to read the store"])
def test_no_line_is_lost_between_two_proxies_though(hall, tmp_path, monkeypatch, trouble):
    is_unstored, honest = "never" in trouble, LiveCaptions._stored

    async def slowly(it):
        await eventually(lambda: it.leads)
        return await honest(it)

    async def story():
        async with hall.running():
            async with hall.proxy(state=tmp_path / "first") as url:
                await hall.open(Client(url, SECRET))
                async with vital.alongside((screen := Screen(hall.name, url)).follow()):
                    while not screen.lines:  # until the recogniser has loaded
                        await hall.say("701")
                        await hall.wait(32)
                    await eventually(hall.on_disk)
                    if is_unstored:
                        monkeypatch.setattr(LiveCaptions, "store", AsyncMock())
                        await hall.say("702")
                        await eventually(lambda: "702-*" in (tmp_path / "first/captions.json").read_text())
            if not is_unstored:
                await hall.say("702")
            monkeypatch.setattr(LiveCaptions, "_stored", slowly)
            async with (
                hall.proxy(state=tmp_path / ("first" if is_unstored else "second")) as url,
                vital.alongside((screen := Screen(hall.name, url)).follow()),
            ):
                while not any(it[0].startswith("703") for it in screen.lines):
                    await hall.say("703")
                assert await eventually(lambda: sum(it[0].startswith("702") for it in screen.lines)) == 1

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.whole_room
@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_no_line_is_lost_or_doubled_as_a_captioner_then_a_proxy_then_the_last_captioner_dies(hall, tmp_path, blow):
    ports, captioner_token = [reserved_port() for _ in range(2)], tokens.issue(SECRET, "box", "captioner", "*", 3600)
    urls = [f"http://127.0.0.1:{it}" for it in ports]

    async def captioned_at(url):
        return [it["rooms"] for it in (await Client(url, SECRET).request("GET", "captioners"))["captioners"]]

    async def all_have_met():
        return [len(await captioned_at(it)) for it in urls] == [2, 2]

    async def the_one_leader():
        leaders = [it for it in urls if any(await captioned_at(it))]
        return len(leaders) == sum(map(recognisers, captioners)) == 1 and leaders[0]

    async def story():
        async with hall.running():
            await eventually(all_have_met)
            await hall.open(PatientClient(urls, SECRET))
            leader = await eventually(the_one_leader)
            (survivor,) = {*urls} - {leader}
            began_at, screen = hall.room.now, Screen(hall.name, survivor)
            hall.room.begin(hall.room.id_for("701"))
            await eventually(hall.on_disk)  # though nobody reads
            async with vital.alongside(screen.follow()):
                for name in ("a captioner", "the leading proxy", "the last captioner"):
                    await eventually(lambda: not any(map(recognisers, proxies.values())))
                    victim = proxies.pop(leader) if "proxy" in name else max(captioners, key=recognisers)
                    captioners[:] = [it for it in captioners if it is not victim]
                    strike(victim, blow)
                    struck_at = time.time()
                    await eventually(lambda at=struck_at: screen.drafted_at > at + 0.5)
                    print(f"{name}: words came again after {time.time() - struck_at:.1f} s")
                    await eventually(lambda at=struck_at: screen.lines and screen.lines[-1][1] > at + 1)
                await eventually(lambda: recognisers(proxies[survivor]) == 1)
                shown = [(start, text) for _, start, text in screen.lines]
            hall.room.end("701")
            await hall.wait(8)
            await hall.close(client := PatientClient(survivor, SECRET))
            stored = [(it["start"], it["text"]) for it in await hall.transcript(client)]
        assert len(stored) >= len(shown) > 3
        for lines in (shown, stored[: len(shown)]):
            phrases = [(round((start - began_at) / PHRASE_S), int(text[0]) >= 3) for start, text in lines]
            assert phrases == [(number, True) for number in range(len(shown))]

    with ExitStack() as stack:
        proxies, secrets = {}, {"MICMESH_TOKEN": SECRET, "MICMESH_ARCHIVE_TOKEN": hall.servers.token}
        for url, port in zip(urls, ports, strict=True):
            words = f"{hall.name}={hall.gateway.url}", "--state", tmp_path / str(port), "--port", port
            more = "--attendee-port", reserved_port(), "--archive", ",".join(hall.servers.urls)
            proxies[url] = stack.enter_context(running("door", *words, *more, **secrets))
        words = "captioner", "--url", ",".join(urls), "--rooms", 2
        captioners = [stack.enter_context(running(*words, MICMESH_TOKEN=captioner_token)) for _ in range(2)]
        asyncio.run(story())


def test_a_captioner_brings_any_number_of_lines_until_its_token_is_revoked(monkeypatch):
    async def idle(*_):
        await asyncio.Future()

    script_captions(monkeypatch, said := [("1", f"line {number}", True) for number in range(150)], every_s=0.01)
    monkeypatch.setattr("micmesh.proxy.server.recognise", idle)
    for side in ("captioner", "captioners"):
        monkeypatch.setattr(f"micmesh.proxy.captions.{side}.SILENT_S", 60)

    async def story():
        async with venue(live_room(), SECRET) as access:
            owner, screen = Client(access.url, SECRET), Screen("aspen", access.url)
            with pytest.raises(InputError, match="403"):
                await Worker(access.url, tokens.issue(SECRET, "desk", "audio", "*", 600), None, 1).run()
            made = await owner.request("POST", "tokens", body={"who": "box", "role": "captioner"})
            with pytest.raises(InputError, match="401"):
                async with vital.alongside(screen.follow(), Worker(access.url, made["token"], None, 1).run()):
                    await eventually(lambda: [it[2] for it in screen.lines] == [it[1] for it in said])
                    await owner.request("DELETE", "tokens", made["id"])
                    await asyncio.sleep(100)

    asyncio.run(story())


def test_a_proxy_keeps_a_room_through_unanswered_requests_and_gives_it_up_when_it_stays_cut_off(monkeypatch):
    monkeypatch.setattr("micmesh.proxy.captions.live.time", clock := Mock(monotonic=Mock(return_value=0)))
    (parts := Mock()).room.seals.derived.return_value = bytes(32)
    live = LiveCaptions(Mock(), parts, Mock(), Mock(), lambda: True)
    live.leads = True

    def leads(at_s, is_cut_off):
        clock.monotonic.return_value, parts.liaison.is_cut_off = at_s, is_cut_off
        live._peers.hear(Notice("another", at_s, "", Rank(True, True, False), ""), at_s)
        return live._should_lead()

    assert all(leads(at_s, at_s % 4 > 0) for at_s in range(60))
    assert not leads(75, True)


@pytest.mark.slow
def test_a_room_for_which_no_captioner_has_space_is_captioned_at_the_proxy(monkeypatch):
    script_captions(monkeypatch, [("1", "good morning", True)] * 600, 0.2)
    gateways, outer = {name: free_access(SECRET) for name in ("aspen", "birch")}, free_access(SECRET)

    async def rooms_of_the_captioner():
        listed = (await Client(outer.url, SECRET).request("GET", "captioners"))["captioners"]
        return [room for it in listed for room in it["rooms"]]

    async def story():
        aspen, birch = (live_room(name).serving(access) for name, access in gateways.items())
        worker = Worker(outer.url, tokens.issue(SECRET, "box", "captioner", "*", 600), None, 1)
        async with (
            aspen,
            birch,
            proxy({name: it.url for name, it in gateways.items()}, outer),
            vital.alongside(worker.run()),
        ):
            await eventually(rooms_of_the_captioner)  # though nobody reads
            screens = [Screen(name, outer.url) for name in gateways]
            async with vital.alongside(*(it.follow() for it in screens)):
                await eventually(lambda: all(it.lines for it in screens))
                assert len(await rooms_of_the_captioner()) == 1

    asyncio.run(story())
