"""How the proxy reaches each room's gateway, and with which secret. Of several, it follows the one that leads."""

import asyncio
import errno
import math
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import aiohttp
import msgspec
from yarl import URL

from micmesh.common import IDEMPOTENCY_KEY, MALFORMED, InputError, room_secret
from micmesh.orders.exchange import MOST_DOCUMENT_BYTES
from micmesh.proxy.files import read_file, write_through
from micmesh.web.access import RefusalError, UnansweredError
from micmesh.web.status import ListeningReport, Telling

T = TypeVar("T")

_ANSWER_WITHIN = aiohttp.ClientTimeout(total=0.8)
_CHANGE_WITHIN = aiohttp.ClientTimeout(total=10)
_MOST_ANSWER_BYTES = 2**20
_POLL_EVERY_S = 0.15
_STEPS_DOWN_S = 2.0
_NOTED_WITHIN_S = 0.5
_WATCH_EVERY_S = 1.0
_SERVED_WITHIN_S = 2.0
_REFUSAL_HOLDS_S = 2 * _POLL_EVERY_S


class Gateways:
    def __init__(
        self, urls: Mapping[str, str], secret: str | None, session: aiohttp.ClientSession, file: Path | None = None
    ) -> None:
        """A room with a standby has both URLs, with a comma between. The `file` keeps whom it has followed.

        Another beside it keeps each room's last URLs, also once the room is removed.
        """
        self._addresses_file = file and file.with_name("gateways.json")
        self._addresses = _read(self._addresses_file, dict[str, str])
        self._noted_addresses = dict(self._addresses)
        self._urls: dict[str, list[URL]] = {}
        self._leaders: dict[str, int] = {}
        self._terms: dict[str, list[int]] = {}  # 0 if it stands by or is away
        self._followed_terms: dict[str, int] = {}
        self._absent: set[tuple[str, int]] = set()
        self._connections = defaultdict[str, list[asyncio.Transport]](list)
        self._secret = secret
        self._session = session
        self._served_until_s: dict[str, float] = {}  # on the monotonic clock, by its leader's last report
        self._refused_at_s: dict[URL, float] = {}  # by origin: when its machine last said that nothing listens there
        self.set_rooms(urls)
        self._file, self._writing = file, asyncio.Lock()
        self._notes: set[asyncio.Task[None]] = set()
        self._noted = _read(file, dict[str, tuple[int, int]])  # by room, a term and its gateway's place
        for room, (term, index) in self._noted.items():
            if index in range(len(self._urls.get(room, ()))):
                self._followed_terms[room], self._leaders[room] = term, index

    def set_rooms(self, urls: Mapping[str, str]) -> list[str]:
        """Returns those that are new, gone or elsewhere. `follow_the_leaders` must not be running."""
        before, self._urls = self._urls, {room: [*map(URL, joined.split(","))] for room, joined in urls.items()}
        self._addresses |= urls
        changed = [room for room in before | self._urls if before.get(room) != self._urls.get(room)]
        self._absent = {it for it in self._absent if it[0] not in changed}
        for room in changed:
            self._leaders[room], self._followed_terms[room], self._served_until_s[room] = 0, 0, 0.0
            self._terms[room] = [0] * len(self._urls.get(room, ()))
            self.cut_clients(room)
        return changed

    def __iter__(self) -> Iterator[str]:
        return iter(self._urls)

    def __contains__(self, room: object) -> bool:
        return room in self._urls

    def url(self, room: str) -> URL:
        if room not in self._urls:
            raise RefusalError(404, f"there is no room {room!r}; the rooms are {', '.join(self._urls)}")
        return self._urls[room][self._leaders[room]]

    def former_urls(self, room: str) -> list[URL]:
        """Of a room that has been removed."""
        is_removed = room in self._addresses and room not in self._urls
        return [*map(URL, self._addresses[room].split(","))] if is_removed else []

    async def note_the_addresses(self) -> None:
        if self._addresses_file and (addresses := dict(self._addresses)) != self._noted_addresses:
            with suppress(OSError):
                await write_through(self._addresses_file, msgspec.json.encode(addresses))
                self._noted_addresses = addresses

    def leader(self, room: str) -> int:
        """Its place among the room's URLs."""
        return self._leaders[room]

    def terms(self, room: str) -> tuple[int, ...]:
        """Of each of its gateways: 0 if it stands by, and -1 if it does not answer."""
        return tuple(-1 if (room, at) in self._absent else term for at, term in enumerate(self._terms[room]))

    def lacks_standby(self, room: str) -> bool:
        return any(its_room == room for its_room, _ in self._absent)

    def tie(self, room: str, connection: asyncio.Transport) -> None:
        """Cuts the connection when another gateway takes over, since a frozen or vanished one never would."""
        self._connections[room] = [*(it for it in self._connections[room] if not it.is_closing()), connection]

    def standbys(self, room: str) -> list[int]:
        """The places of the gateways that it does not follow."""
        return [at for at in range(len(self._urls[room])) if at != self._leaders[room]]

    def cut_clients(self, room: str) -> None:
        while self._connections[room]:
            self._connections[room].pop().abort()

    async def follow_the_leaders(self) -> None:
        """Runs until it is cancelled, if any room has a standby."""
        rooms = [room for room, urls in self._urls.items() if len(urls) > 1]
        polls = (self._poll(room, index) for room in rooms for index in range(len(self._urls[room])))
        await asyncio.gather(*polls, *map(self._watch, rooms))

    def headers(self, room: str) -> dict[str, str]:
        """The venue's secret never goes to a gateway, so that a stolen one opens no other room.

        A gateway with no secret answers only what is addressed to this machine, by whatever name it is reached.
        """
        return {"Authorization": f"Bearer {room_secret(self._secret, room)}"} if self._secret else {"Host": "localhost"}

    async def relay(
        self, method: str, room: str, resource: Sequence[str], body: bytes, key: str = "", to: URL | None = None
    ) -> tuple[int, bytes]:
        """The gateway's own answer, refusals too. It acts once on requests that have the same `key`.

        `to` is the room's bridge, which has the same secret.
        """
        server = f"the {'bridge' if to else 'gateway'} of room {room!r}"
        url = (to or self.url(room)).joinpath("v1", "rooms", room, *resource)
        try:
            status, answer = await self._exchange(method, room, url, body, _CHANGE_WITHIN, key)
        except (aiohttp.ClientError, TimeoutError) as error:
            if method == "GET" or isinstance(error, aiohttp.ClientConnectorError):
                raise RefusalError(503, f"{server} does not answer; try again") from None
            raise UnansweredError(f"{server} does not answer, and may have done it; try again") from None
        if status == 401:
            raise RefusalError(503, f"{server} has another secret than the proxy expects")
        return status, answer

    async def ask(
        self,
        method: str,
        room: str,
        resource: str,
        kind: type[T],
        body: object = None,
        at: int | None = None,
    ) -> T | None:
        """Asks the gateway that it follows, or the one `at` that place. None if it gives no proper answer."""
        if (at or 0) >= len(self._urls.get(room, ())):  # it has just been removed
            return None
        url = (self.url(room) if at is None else self._urls[room][at]).joinpath("v1", "rooms", room, resource)
        return await self._ask(method, room, url, kind, body)

    async def tell(self, room: str, gateway: URL, telling: Telling) -> bool:
        """Whether that one has taken it."""
        url = gateway.joinpath("v1", "rooms", room, "orders")
        return await self._ask("PUT", room, url, ListeningReport, telling) is not None

    async def _poll(self, room: str, index: int) -> None:
        """A gateway that wakes after it was replaced soon steps down. One that goes on alone is told to.

        It then starts again with a new term, so that no client goes back to older streams and lower epochs.
        """
        terms, url = self._terms[room], self._urls[room][index].joinpath("v1", "rooms", room, "term")
        others = [it.origin() for at, it in enumerate(self._urls[room]) if at != index]
        alone_polls, told = 0, (0, 0)  # the term that it was last told to give way to, and its own at that time
        while True:
            is_served = time.monotonic() < self._served_until_s[room] and index != self._leaders[room]
            refused_at_s = min(self._refused_at_s.get(it, -math.inf) for it in others)
            news = {"served": is_served, "down": time.monotonic() < refused_at_s + _REFUSAL_HOLDS_S}
            term = await self._ask("GET", room, url % {word: 1 for word, holds in news.items() if holds}, int)
            terms[index] = term or 0
            (self._absent.add if term is None else self._absent.discard)((room, index))
            alone_polls = (alone_polls + 1) * (terms[index] > terms[self._leaders[room]])
            is_newest = terms[index] > self._followed_terms[room]
            if not is_newest and alone_polls > _STEPS_DOWN_S / _POLL_EVERY_S:
                # A wrong clock may make its new term lower too.
                has_given_way = told[0] == self._followed_terms[room] and told[1] != term
                told = self._followed_terms[room], terms[index]
                is_newest = has_given_way or not await self._tell_to_give_way(room, url)
            self._followed_terms[room] = terms[index] if is_newest else self._followed_terms[room]
            if is_newest:
                await self._follow(room, index)
            await asyncio.sleep(_POLL_EVERY_S)

    async def _watch(self, room: str) -> None:
        """A standby that is cut off from its leader and the archive learns only here that the room is being served."""
        while True:
            report = await self.ask("GET", room, "listening", ListeningReport)
            if report and report.leads:
                silent_s = max(report.now - report.heard_until, 0)
                self._served_until_s[room] = time.monotonic() + _SERVED_WITHIN_S - silent_s
            await asyncio.sleep(_WATCH_EVERY_S)

    async def _follow(self, room: str, index: int) -> None:
        """It notes that before any client gets a frame of the new term. A full or stuck disk stops no takeover."""
        self._noted[room] = self._followed_terms[room], index
        self._notes.add(noting := asyncio.create_task(self._note()))
        noting.add_done_callback(self._notes.discard)
        await asyncio.wait([noting], timeout=_NOTED_WITHIN_S)
        if (index := self._noted[room][1]) != self._leaders[room]:
            self._leaders[room] = index
            self.cut_clients(room)

    async def _note(self) -> None:
        async with self._writing:
            if self._file:
                with suppress(OSError):
                    await write_through(self._file, msgspec.json.encode(self._noted))

    async def _tell_to_give_way(self, room: str, url: URL) -> bool:
        """False if the gateway is of a version that does not know this request."""
        url /= str(self._followed_terms[room])
        try:
            return (await self._exchange("PUT", room, url, None, _ANSWER_WITHIN))[0] != 404
        except (aiohttp.ClientError, TimeoutError):
            return True

    async def _ask(self, method: str, room: str, url: URL, kind: type[T], body: object = None) -> T | None:
        data = None if body is None else msgspec.json.encode(body)
        try:
            status, answer = await self._exchange(method, room, url, data, _ANSWER_WITHIN)
            return msgspec.json.decode(answer, type=kind) if status == 200 else None
        except (aiohttp.ClientError, TimeoutError, *MALFORMED) as error:
            if isinstance(error, aiohttp.ClientConnectorError) and error.errno == errno.ECONNREFUSED:
                self._refused_at_s[url.origin()] = time.monotonic()
            return None

    async def _exchange(
        self, method: str, room: str, url: URL, data: bytes | None, within: aiohttp.ClientTimeout, key: str = ""
    ) -> tuple[int, bytes]:
        """A stolen gateway must not send the proxy elsewhere, or fill the memory that all rooms share."""
        headers = self.headers(room) | ({IDEMPOTENCY_KEY: key} if key else {})
        async with self._session.request(
            method, url, data=data, headers=headers, timeout=within,
            allow_redirects=False, auto_decompress=False,
        ) as answer:  # fmt: skip
            most_bytes = MOST_DOCUMENT_BYTES if url.name == "orders" else _MOST_ANSWER_BYTES
            if answer.content_length is None or answer.content_length > most_bytes:
                raise aiohttp.ClientPayloadError
            return answer.status, await answer.read()


def _read(file: Path | None, kind: type[dict[str, T]]) -> dict[str, T]:
    """A file that is missing or damaged keeps no room from being served."""
    with suppress(InputError):
        return read_file(file, kind) if file else {}
    return {}
