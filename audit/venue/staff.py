"""Staff who change things at either proxy, and keep asking both what is so.

Each thing that can be changed has a key. The log has every write and every read of each key, with their times.
"""

import asyncio
import json
import secrets
from contextlib import suppress
from itertools import count
from random import Random
from typing import Any, NamedTuple

import aiohttp

from audit.clock import now
from audit.record import Json
from audit.venue.log import Log
from audit.venue.site import ROOM, Site

IN_ROOM = f"/v1/rooms/{ROOM}"
_NO_ANSWER = 599
_TRIES = 8


class Answer(NamedTuple):
    status: int
    body: Any

    @property
    def ok(self) -> bool:
        return self.status < 300


class Staff:
    def __init__(self, site: Site, session: aiohttp.ClientSession, seed: int) -> None:
        self._site, self._session, self._random = site, session, Random(f"{seed} staff")
        self.log, self.meeting = Log(site.out, "staff"), ""
        self._lines: list[str] = []
        self._passes: dict[str, tuple[list[str], str, str]] = {}  # where each link is tried, and its token

    async def ask(self, url: str, method: str = "GET", body: object = None, wait_s: float = 3, **more: str) -> Answer:
        """`more` has further headers."""
        headers, timeout = {"Authorization": f"Bearer {self._site.token}"} | more, aiohttp.ClientTimeout(wait_s)
        with suppress(aiohttp.ClientError, OSError):
            async with self._session.request(method, url, json=body, headers=headers, timeout=timeout) as answer:
                data = await answer.read()
                return Answer(answer.status, json.loads(data) if answer.content_type == "application/json" else data)
        return Answer(_NO_ANSWER, None)

    async def change(self, method: str, path: str, body: object = None, once: str = "") -> Answer:
        """Until it is answered, it is sent to each proxy in turn, with the same Idempotency-Key."""
        once, first = once or secrets.token_hex(8), self._random.randrange(2)
        for attempt in range(_TRIES):
            sent_at, proxy = now(), (first + attempt) % 2
            answer = await self.ask(self._site.proxies[proxy] + path, method, body, 6, **{"Idempotency-Key": once})
            asked = {"proxy": proxy, "method": method, "path": path, "body": body, "once": once, "sent_at": sent_at}
            self.log.note("request", **asked, status=answer.status, error=None if answer.ok else str(answer.body))
            if answer.status < 500:
                break
            await asyncio.sleep(0.5)
        return answer

    async def write(self, key: str, value: object, method: str, path: str, body: object = None, once: str = "") -> bool:
        sent_at, answer = now(), await self.change(method, path, body, once)
        self.log.note("write", key=key, value=value, sent_at=sent_at, ok=answer.ok)
        return answer.ok

    async def edit_until(self, last_at: float) -> None:
        """A third of the edits are sent again after a later one, as when a request was held up on its way."""

        async def edit(kind: str) -> None:
            done: list[tuple[str, Json, str]] = []
            while now() < last_at:
                await asyncio.sleep(self._random.uniform(2, 8))
                if kind == "text" and not self._lines:
                    continue
                line = self._random.choice(self._lines[:2] * 3 + self._lines[-4:] or [""])
                key, path = {
                    "title": ("title", self.meeting),
                    "name": ("name 1", f"{self.meeting}/talkers/1"),
                    "text": (f"line {line}", f"{self.meeting}/transcript/{line}"),
                }[kind]
                body = {kind: f"edit{(once := secrets.token_hex(8))}"}
                if await self.write(key, body[kind], "PATCH", path, body, once):
                    if (earlier := [it for it in done if it[0] == path]) and self._random.random() < 1 / 3:
                        await self.change("PATCH", *earlier[-1])
                    done.append((path, body, once))

        await asyncio.gather(*map(edit, ("title", "name", "text")))

    async def share_until(self, last_at: float) -> None:
        """Makes tokens, guests' links and the room's links in turn, and revokes most of them."""
        for number in count():
            if now() > last_at:
                return
            kind, who = ("token", "guest", "screen")[number % 3], {"who": f"visitor {number}", "days": 1}
            method, path, body, sites, opens = {
                "token": ("POST", "/v1/tokens", who | {"role": "staff"}, self._site.proxies, self.meeting),
                "guest": ("POST", f"{self.meeting}/guests", who, self._site.proxies, self.meeting),
                "screen": ("PUT", f"{IN_ROOM}/links/screen", None, self._site.attendees, "/v1/room"),
            }[kind]
            sent_at, made = now(), await self.change(method, path, body)
            if made.ok:
                token = made.body.get("token") or made.body["links"][kind]["url"].rpartition("token=")[2]
                if (key := f"{kind} {token[-8:]}") not in self._passes:
                    self.log.note("write", key=key, value=True, sent_at=sent_at, ok=True)
                self._passes[key] = sites, opens, token
            await asyncio.sleep(self._random.uniform(4, 9))
            if made.ok and (kind == "screen" or self._random.random() < 0.7):
                await self.write(key, False, "DELETE", path if kind == "screen" else f"{path}/{made.body['id']}")
                await asyncio.sleep(3)

    async def mute_twice(self, within_s: float) -> None:
        for _ in range(2):
            await asyncio.sleep(self._random.uniform(0.2, 0.4) * within_s)
            await self.write("state", "muted", "POST", f"{self.meeting}/mute")
            await asyncio.sleep(self._random.uniform(5, 12))
            while not await self.write("state", "open", "POST", f"{self.meeting}/unmute"):
                await asyncio.sleep(1)

    async def watch(self, proxy: int) -> None:
        for turn in count():
            await self.look(proxy, with_lines=turn % 3 == 0, passes=[*self._passes][-3:] if turn % 3 == 1 else [])
            await asyncio.sleep(0.5)

    async def look(self, proxy: int, with_lines: bool = True, passes: list[str] | None = None) -> None:
        url = self._site.proxies[proxy] + self.meeting
        sent_at, answer = now(), await self.ask(url)
        if answer.ok:
            values = {"title": answer.body["title"], "state": answer.body["state"]}
            values["name 1"] = answer.body["talkers"].get("1", {}).get("name")
            self.log.note("read", proxy=proxy, values=values, sent_at=sent_at, confirmed=answer.body["confirmed"])
        sent_at = now()
        if with_lines and (answer := await self.ask(f"{url}/transcript?details")).ok:
            self._lines = [it["id"] for it in answer.body["details"]]
            values = {f"line {it['id']}": it["text"] for it in answer.body["details"]}
            self.log.note("read", proxy=proxy, values=values, sent_at=sent_at)
        for key in [*self._passes] if passes is None else passes:
            sites, path, token = self._passes[key]
            sent_at, answer = now(), await self.ask(f"{sites[proxy]}{path}", Authorization=f"Bearer {token}")
            if answer.ok or answer.status == 401:
                self.log.note("read", proxy=proxy, values={key: answer.ok}, sent_at=sent_at)
