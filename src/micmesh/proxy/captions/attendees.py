"""The attendees' server: the captions and their page, at a port and in a process of their own.

It is given no token and reaches no gateway, so all that an attendee can slow or break is this process. The proxy writes
it a line of `Bulletin`s each tick, and it answers with each room's number of readers.
"""

import asyncio
import hmac
import socket
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import uvloop
from aiohttp import web
from msgspec import Struct, field

from micmesh import vital
from micmesh.common import log_as_json
from micmesh.proxy.captions.readers import Readers
from micmesh.proxy.pages import page_routes
from micmesh.web.access import Access, RefusalError, UnsureError, offered_token
from micmesh.web.connections import Acceptor, Connection, Head, Seats, connection_of, file_limit
from micmesh.web.server import admit_all, http_protocol, json_response

_MOST_STRANGERS = 2048
_MOST_READERS = 6000
_LONGEST_LINE_BYTES = 2**26
_MOST_WAIT_S = 6.0  # for the proxy's word on a code that is not known
_HUNG_S = 2.0  # the proxy has missed four ticks
_NO_SUCH_CODE = "no open meeting has this code"
_AS_MEANT = str.maketrans("OIL", "011", "- ")


class Bulletin(Struct, array_like=True):
    code: str | None  # of the room's open meeting
    change: str | None  # for its readers
    snapshot: str | None  # for a new reader; None if it is the same as before
    must_wait: bool = False  # the proxy may have missed the code's replacement, or the meeting's end
    links: dict[str, bool] = {}  # the codes that follow the room's meetings, and whether each shows the open one
    knows_the_links: bool = True
    posters_code: str | None = None  # one of the links, whose readers have a feed of their own
    posters_change: str | None = None
    posters_snapshot: str | None = None
    reaches_the_gateway: bool = True
    is_private: bool = False  # the open meeting
    is_ending: bool = False  # that meeting has closed, and its readers await its last words
    made_at_s: float = field(default_factory=time.monotonic)


class _Feed:
    def __init__(self) -> None:
        self.readers, self._snapshot = Readers(), b""

    async def send(self, change: str | None, snapshot: str | None, is_ending: bool) -> None:
        self._snapshot = snapshot.encode() if snapshot else self._snapshot
        await self.readers.send(change.encode() if change else None, self._snapshot, is_ending=is_ending)


class _Hall:
    def __init__(self, seats: Seats) -> None:
        self._seats = seats
        self._rooms: dict[str, Bulletin] = {}  # these three are by room
        self._feeds, self._posters = defaultdict[str, _Feed](_Feed), defaultdict[str, _Feed](_Feed)
        self._news = asyncio.Condition()

    def routes(self, origins: Sequence[str]) -> list[web.RouteDef]:
        parts = "captions.[cj]*", "screen.[cj]*", "failover.js", "feed.js", "socket.js"
        files = dict.fromkeys(("/", "/captions"), "captions.html") | dict.fromkeys(
            ("/screen", "/overlay"), "screen.html"
        )
        pages = page_routes(files, origins, parts, self._reaches_a_gateway)
        return [*pages, web.get("/v1/room", self._room), web.get("/v1/rooms/{room}/captions", self._captions)]

    async def publish(self, line: bytes) -> None:
        bulletins = msgspec.json.decode(line, type=dict[str, Bulletin])
        self._rooms |= bulletins
        for room, it in bulletins.items():
            await self._feeds[room].send(it.change, it.snapshot, it.is_ending)
            await self._posters[room].send(it.posters_change, it.posters_snapshot, it.is_ending)
        async with self._news:
            self._news.notify_all()
        counts = {room: len(it.readers) + len(self._posters[room].readers) for room, it in self._feeds.items()}
        print(msgspec.json.encode(counts).decode(), flush=True)

    def _reaches_a_gateway(self) -> bool:
        return any(it.reaches_the_gateway and time.monotonic() < it.made_at_s + _HUNG_S for it in self._rooms.values())

    async def _room(self, request: web.Request) -> web.StreamResponse:
        code = _code_in(request)
        return json_response({"room": await self._admit(code, *self._rooms)})

    async def _captions(self, request: web.Request) -> web.StreamResponse:
        code, connection = _code_in(request), connection_of(request)
        room = await self._admit(code, request.match_info["room"])
        connection.take_seat(self._seats, connection.address)
        feeds = self._posters if code.decode() == self._rooms[room].posters_code else self._feeds
        return await feeds[room].readers.serve(request, lambda: self._require(code, room))

    async def _admit(self, code: bytes, *rooms: str) -> str:
        """A code may have been made since the last bulletin, so only a later one can refuse it."""
        asked_at_s = time.monotonic()

        def is_told() -> bool:
            return all(self._rooms[it].made_at_s > asked_at_s for it in rooms if it in self._rooms)

        with suppress(RefusalError):
            return self._require_of_a_newcomer(code, *rooms)
        try:
            async with asyncio.timeout(_MOST_WAIT_S), self._news:
                await self._news.wait_for(is_told)
        except TimeoutError:
            raise RefusalError(503, "this code cannot be checked just now; try again") from None
        return self._require_of_a_newcomer(code, *rooms)

    def _require_of_a_newcomer(self, code: bytes, *rooms: str) -> str:
        bulletin = self._rooms[room := self._require(code, *rooms)]
        if bulletin.is_ending and code.decode() not in bulletin.links:
            raise RefusalError(401, _NO_SUCH_CODE)
        return room

    def _require(self, code: bytes, *rooms: str) -> str:
        """Returns the one of these rooms that has that code, for its meeting or as a link."""
        for room, it in ((room, self._rooms[room]) for room in rooms if room in self._rooms):
            is_a_link = any(hmac.compare_digest(code, link.encode()) for link in it.links)
            if is_a_link or (it.code and hmac.compare_digest(code, it.code.encode())):
                if not it.knows_the_links if is_a_link else it.must_wait:
                    raise UnsureError("this code cannot be checked just now; try again, or ask for a new one")
                if is_a_link and not it.links[code.decode()]:
                    why = "private" if it.is_private else "not on the poster"
                    raise RefusalError(409, f"this meeting is {why}, so it needs its own code")
                return room
        raise RefusalError(401, _NO_SUCH_CODE)


def _code_in(request: web.Request) -> bytes:
    return offered_token(request.headers, request.query).upper().translate(_AS_MEANT).encode(errors="replace")


async def _serve(listener: socket.socket, access: Access, origins: Sequence[str]) -> None:
    """Until the proxy has gone."""
    files, bulletins = file_limit(), asyncio.StreamReader(_LONGEST_LINE_BYTES)
    strangers = Seats(min(_MOST_STRANGERS, files // 4), oldest_leaves=True)
    hall = _Hall(Seats(min(_MOST_READERS, files * 2 // 3), oldest_leaves=False))
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(bulletins), sys.stdin)
    await hall.publish(await bulletins.readline() or b"{}")

    async def handle(connection: Connection, head: Head) -> None:
        connection.hand_to(protocol(), head.raw + head.rest)

    async with (
        http_protocol(hall.routes(origins), access, admit=admit_all, origins=origins) as protocol,
        vital.alongside(Acceptor(handle, strangers, access.tls()).serve(listener)),
    ):
        async for line in bulletins:
            await hall.publish(line)


def _main(fileno: str, tls_cert: str, tls_key: str, last_good_pair: str, *origins: str) -> None:
    log_as_json()
    (listener := socket.socket(fileno=int(fileno))).setblocking(False)
    uvloop.run(_serve(listener, Access.of_the_parent(tls_cert, tls_key, last_good_pair), origins))


if __name__ == "__main__":
    _main(*sys.argv[1:])
