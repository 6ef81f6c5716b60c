"""What happens: perhaps an upgrade, then a meeting under faults, and then an erasure under more of them."""

import asyncio
import io
import json
import os
import zipfile
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from random import Random
from typing import Any

import aiohttp

from audit.clock import now
from audit.record import read_lines
from audit.system import _MICMESH, _start
from audit.venue import faults, readers, sound
from audit.venue.site import ROOM, Site
from audit.venue.staff import IN_ROOM, Answer, Staff

MICROPHONES = 6
_CALM_S = 25
_GIVE_UP_S = 90


class Story:
    def __init__(self, site: Site, session: aiohttp.ClientSession, seed: int) -> None:
        self._site, self._seed, self._staff = site, seed, Staff(site, session, seed)
        self._clients: list[BaseProcess] = []
        self._words: list[str] = []

    async def play(self, duration_s: int, *, phones: bool, calm: bool, earlier: str | None) -> None:
        site, pipes = self._site, [os.pipe() for _ in range(0 if phones else MICROPHONES)]
        supervisor = asyncio.create_task(site.supervise())
        try:
            site.micmesh = earlier or _MICMESH
            site.start_archive()
            await site.start_room(inputs := [it for it, _ in pipes])
            await (self._lend_phones() if phones else self._approve_nodes([it for _, it in pipes]))
            if earlier:
                await self._open("Before the upgrade")
                await asyncio.sleep(30)
                old = await self._upgrade(inputs)
            await site.start_captioners()
            await self._meet(duration_s, calm)
            await self._take_stock("closed")
            await self._erase(calm)
            await self._take_stock("erased")
            if earlier:
                self._staff.meeting = old
                await self._take_stock("upgraded")
            await site.command("archive", "scrub", site.archive, ROOM)
            verified = await site.command("archive", "verify", site.archive, ROOM)
            objects = sum(it.is_file() for it in site.disks.glob("store-?/**/*"))
            site.log.note("verify", status=verified.returncode, said=verified.stdout + verified.stderr, objects=objects)
        finally:
            supervisor.cancel()
            for client in self._clients:
                client.kill()
            site.stop()

    async def _until(self, path: str, holds: Callable[[Any], object] = bool, proxy: int = 0) -> Answer:
        """The last answer, whether or not it ever held."""
        last_at = now() + _GIVE_UP_S
        while True:
            answer = await self._staff.ask(self._site.proxies[proxy] + path, wait_s=_GIVE_UP_S)
            if (answer.ok and holds(answer.body)) or now() > last_at:
                return answer
            await asyncio.sleep(0.5)

    async def _approve_nodes(self, pipes: list[int]) -> None:
        self._clients.append(_start(sound.play_into, pipes, self._site.out))
        fleet = await self._until(f"{IN_ROOM}/fleet", lambda it: len(it["waiting"]) == len(pipes))
        nodes = [{"public_key": it["public_key"], "name": it["name"]} for it in fleet.body["waiting"]]
        await self._staff.change("POST", f"{IN_ROOM}/fleet", {"nodes": sorted(nodes, key=lambda it: it["name"])})
        await self._until(f"{IN_ROOM}/fleet", lambda it: sum(node["alive"] for node in it["members"]) == len(pipes))

    async def _lend_phones(self) -> None:
        site, link = self._site, (await self._until(f"{IN_ROOM}/devices")).body["link"]["url"]
        invitation = link.partition("join=")[2]
        self._clients.append(_start(sound.play_as_phones, site.device_port, invitation, site.out, self._seed))
        await self._until(f"{IN_ROOM}/fleet", lambda it: sum(node["alive"] for node in it["members"]) > 3)
        token = next(read_lines(site.out / "phones.jsonl"))["token"]
        for secret in (token, invitation):
            for url in (f"{site.proxies[0]}{IN_ROOM}/live", f"{site.attendees[0]}{IN_ROOM}/captions"):
                answer = await self._staff.ask(url, Authorization=f"Bearer {secret}")
                self._staff.log.note("phone_asked", url=url, status=answer.status)

    async def _open(self, title: str) -> None:
        opened = await self._staff.change("POST", f"{IN_ROOM}/meetings", {"title": title, "retention_days": 30})
        self._staff.meeting = f"{IN_ROOM}/meetings/{opened.body['id']}"

    async def _upgrade(self, pipes: list[int]) -> str:
        """The command is killed three times, once with a server, before it may finish. Returns the old meeting."""
        site, staff, random = self._site, self._staff, Random(f"{self._seed} upgrade")
        await staff.change("PATCH", f"{staff.meeting}/talkers/1", {"name": "Siobhán"})
        await staff.change("POST", f"{staff.meeting}/close")
        await asyncio.sleep(10)
        meeting = await self._until(staff.meeting)
        staff.log.note("stock", when="old", proxy=0, meeting=meeting.body, **await self._export(0))
        site.stop()
        site.micmesh = _MICMESH
        site.start_archive()
        await asyncio.sleep(5)
        words = "upgrade", "--state", site.disks / "proxy-0", "--archive", site.archive
        for attempt in range(3):
            (command := site.start("upgrade", *words)).should_run = False
            await asyncio.sleep(random.uniform(0.4, 1) * (attempt + 1))
            site.log.note("upgrade_cut", status=command.process.poll())
            command.kill()
            if attempt == 1:
                await faults.strike(site, "kill", f"archive-{random.randrange(3)}", 1)
        await asyncio.sleep(5)
        done = await site.command(*words)
        site.log.note("upgrade", status=done.returncode, said=done.stdout + done.stderr)
        await site.start_room(pipes)
        await self._until(f"{IN_ROOM}/fleet", lambda it: all(node["alive"] for node in it["members"]))
        return staff.meeting

    async def _meet(self, duration_s: int, calm: bool) -> None:
        site, staff = self._site, self._staff
        await self._until("/v1/captioners", lambda it: len(it["captioners"]) == 2, proxy=1)
        await self._open("The audit")
        await staff.change("PATCH", staff.meeting, {"poster": True})
        poster = await staff.change("PUT", f"{IN_ROOM}/links/poster")  # a restored proxy changes the meeting's own code
        code = poster.body["links"]["poster"]["url"].rpartition("token=")[2]
        self._clients += [
            _start(readers.roam, site.proxies, site.token, site.out, duration_s, self._seed),
            _start(readers.listen_by_library, site.proxies, site.token, site.out),
            _start(readers.read_captions, site.attendees, code, site.out),
        ]
        watchers, last_at = [asyncio.create_task(staff.watch(it)) for it in range(2)], now() + duration_s - _CALM_S
        await asyncio.sleep(10)
        work = [staff.edit_until(last_at), staff.share_until(last_at), staff.mute_twice(last_at - now())]
        await asyncio.gather(*work, *([] if calm else [faults.strike_until(site, last_at, self._seed)]))
        await asyncio.sleep(_CALM_S)
        await staff.write("state", "closed", "POST", f"{staff.meeting}/close")
        await asyncio.sleep(5)
        for watcher in watchers:
            if not watcher.cancel():
                watcher.result()
        for proxy in range(2):
            await staff.look(proxy)

    async def _erase(self, calm: bool) -> None:
        """A server misses the order, and a proxy is rolled back to before it."""
        site, staff = self._site, self._staff
        blows = [] if calm else [("roll back", "proxy-0", 1), ("freeze", "archive-1", 8), ("roll back", "archive-2", 1)]
        struck = asyncio.gather(*(faults.strike(site, *it) for it in blows))
        await asyncio.sleep(3)
        streams = (await self._until(staff.meeting)).body["talkers"]["1"]["streams"]
        answer = await staff.change("DELETE", f"{staff.meeting}/talkers/1?streams={','.join(streams)}")
        staff.log.note("erase", streams=streams, status=answer.status)
        await struck
        meeting = await self._until(staff.meeting, lambda it: not it["erasing"])
        if meeting.body["doubts"]:
            doubts = [it["id"] for it in meeting.body["doubts"]]
            await staff.change("POST", f"{staff.meeting}/settle", {"erase": False, "doubts": doubts})

    async def _take_stock(self, when: str) -> None:
        """What each proxy gives of the closed meeting, and which of the words that it ever had a search finds."""
        staff = self._staff
        for proxy in range(2):
            transcript = await self._until(f"{staff.meeting}/transcript?details", lambda it: it["whole"], proxy)
            if when == "closed" and not proxy:
                self._words = [it["text"].split()[-1] for it in transcript.body.get("details", ()) if it["text"]]
            found = {}
            for word in self._words:
                answer = await self._until(f"/v1/transcripts?q={word}", proxy=proxy)
                found[word] = bool(answer.body["meetings"]) if answer.ok and answer.body["whole"] else None
            meeting = await self._until(staff.meeting, proxy=proxy)
            stock = {"meeting": meeting.body, "transcript": transcript.body, "found": found}
            staff.log.note("stock", when=when, proxy=proxy, **stock, **await self._export(proxy))

    async def _export(self, proxy: int) -> dict[str, Any]:
        answer = await self._until(f"{self._staff.meeting}/export?gate=off&files=streams", proxy=proxy)
        if not answer.ok:
            return {"frames": [], "text": "", "missing": str(answer)}
        with zipfile.ZipFile(io.BytesIO(answer.body)) as export:
            texts = (it for it in export.namelist() if it.endswith((".txt", ".jsonl")))
            files = {it.rpartition("/")[2]: export.read(it).decode() for it in texts}
        frames = [*map(json.loads, files["provenance.jsonl"].splitlines())]
        return {"frames": frames, "text": files.get("transcript.txt", ""), "missing": files.get("MISSING.txt")}
