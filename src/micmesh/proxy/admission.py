"""Who may do what, the access log, and the limit on guessing."""

import hmac
import json
import logging
import time
from collections import OrderedDict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web

from micmesh.archive.spans import stamp
from micmesh.proxy import tokens
from micmesh.proxy.meetings import Meetings
from micmesh.proxy.tokens import EVERY_ROOM, Grant, Role
from micmesh.web.access import Access, RefusalError, offered_token

GRANT = web.RequestKey[Grant | None]("grant")

_ROOM = "/v1/rooms/{room}"
_MEETING = f"{_ROOM}/meetings/{{meeting}}"
_LISTENERS: tuple[Role, ...] = ("audio", "operate")
_STAFF: tuple[Role, ...] = ("archive", "operate")
# The roles that may use each route, and what the access log calls that. Any other route needs `operate`.
_RULES: dict[str, tuple[tuple[Role, ...], str | None]] = {
    "GET /v1/rooms": (("audio", *_STAFF), None),
    "GET /v1/meetings": (_STAFF, None),
    f"GET {_ROOM}/status": (("audio", *_STAFF), None),
    f"GET {_ROOM}/captions": (("captions", *_LISTENERS), "read captions"),
    f"GET {_ROOM}/live": (("archive", *_LISTENERS), "listen"),
    f"GET {_ROOM}/streams/{{stream}}/pcm": (("archive", *_LISTENERS), "listen"),
    f"GET {_ROOM}/nodes/{{node}}/pcm": (("operate",), "listen to a microphone"),
    f"GET {_ROOM}/outputs": (_LISTENERS, None),
    f"GET {_ROOM}/outputs/{{source}}.ogg": (_LISTENERS, "listen"),
    f"POST {_ROOM}/outputs/{{source}}/whep": (_LISTENERS, "listen"),
    f"DELETE {_ROOM}/outputs/{{source}}/whep/{{session}}": (_LISTENERS, None),
    f"POST {_ROOM}/fleet": (("operate",), "approve nodes"),
    f"DELETE {_ROOM}/fleet/{{node}}": (("operate",), "move or revoke a node"),
    f"POST {_ROOM}/meetings": (("operate",), "open"),
    f"GET {_MEETING}": (_STAFF, None),
    f"DELETE {_MEETING}": (("archive",), "delete"),
    f"GET {_MEETING}/export": (("archive",), "export"),
    f"GET {_MEETING}/invitation": (("operate",), "invite"),
    **{f"POST {_MEETING}/{action}": (("operate",), action) for action in ("mute", "unmute", "close")},
    f"PATCH {_MEETING}/talkers/{{talker}}": (_STAFF, "name"),
    f"DELETE {_MEETING}/talkers/{{talker}}": (("archive",), "erase"),
}
_LISTS = ("GET /v1/rooms", "GET /v1/meetings")  # each shows a token its own room
_OWNER = "owner"  # whoever holds the venue's secret, or is on this machine if there is none
_FREE_GUESSES = 10
_GUESS_EVERY_S = 6.0
_ADDRESSES_KEPT = 10_000

_log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Attempt:
    route: str  # the method and the path's pattern
    path: str
    room: str | None
    address: str
    headers: Mapping[str, str]  # must ignore case
    query: Mapping[str, str]


class AccessLog:
    """One JSON object a line, only ever appended. The file is opened for each line, so that it can be rotated."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def write(self, who: str, did: str, **details: object) -> None:
        line = {"at": stamp(time.time()), "who": who, "did": did, **details}
        try:
            with self._path.open("a") as file:
                print(json.dumps(line), file=file)
        except OSError as error:  # a full disk must not keep anyone from muting a room
            _log.error("cannot write the access log", extra={"problem": str(error), "line": line})


class _GuessLimiter:
    """A leaky bucket of wrong tokens for each address."""

    def __init__(self) -> None:
        self._empty_at_s: OrderedDict[str, float] = OrderedDict()

    def wait_s(self, address: str) -> float:
        return self._empty_at_s.get(address, -float("inf")) - time.monotonic() - (_FREE_GUESSES - 1) * _GUESS_EVERY_S

    def count(self, address: str) -> None:
        now_s = time.monotonic()
        self._empty_at_s[address] = max(self._empty_at_s.pop(address, now_s), now_s) + _GUESS_EVERY_S
        if len(self._empty_at_s) > _ADDRESSES_KEPT:
            self._empty_at_s.popitem(last=False)


class Admission:
    def __init__(self, access: Access, meetings: Meetings, log: AccessLog) -> None:
        self._access = access
        self._meetings = meetings
        self._log = log
        self._guesses = _GuessLimiter()

    def admit(self, attempt: Attempt) -> Grant | None:
        """Raises RefusalError unless it may be served. None is the owner, who may do everything."""
        route = attempt.route.replace("HEAD ", "GET ")
        roles, action = _RULES.get(route, (("operate",), None if route.startswith("GET ") else "operate"))
        if grant := self._identify(attempt):
            self.require_current(grant)
            if grant.role not in roles:
                raise RefusalError(403, f"this needs a token for {' or '.join(roles)}, and yours is for {grant.role}")
            if route not in _LISTS and not grant.covers(attempt.room or EVERY_ROOM):
                raise RefusalError(403, f"your token is only for room {grant.room!r}")
        if action:
            who, role = (grant.who, grant.role) if grant else (_OWNER, _OWNER)
            details = {"role": role, "room": attempt.room, "address": attempt.address, "path": attempt.path}
            self._log.write(who, action, **details, **({"resumes": True} if "from" in attempt.query else {}))
        return grant

    def admit_request(self, request: web.Request) -> None:
        """For the proxy's own endpoints, which find the result at `request[GRANT]`."""
        if (resource := request.match_info.route.resource) is not None:  # or else it is about to get a 404 or 405
            route, room = f"{request.method} {resource.canonical}", request.match_info.get("room")
            attempt = Attempt(route, request.path, room, request.remote or "", request.headers, request.query)
            request[GRANT] = self.admit(attempt)

    def require_current(self, grant: Grant | None) -> None:
        """Raises RefusalError once a grant has lapsed. Whatever holds a connection open asks again and again."""
        if grant is None:
            return
        if time.time() >= grant.expires_at:
            raise RefusalError(401, f"your token expired at {stamp(grant.expires_at)}; ask for a new one")
        if grant.meeting and not ((meeting := self._meetings.current(grant.room)) and meeting.id == grant.meeting):
            raise RefusalError(401, "the meeting that your token is for has ended")

    def require_listening(self, room: str) -> None:
        if (meeting := self._meetings.current(room)) is None or meeting.state == "muted":
            raise RefusalError(409, f"room {room!r} is muted" if meeting else f"no meeting is open in room {room!r}")

    def history_from(self, grant: Grant | None, room: str) -> float:
        """The oldest sound that a client may have. Only an archivist gets more than they could have heard live."""
        if grant is None or grant.role == "archive":
            return 0.0
        meeting = self._meetings.latest(room)
        return max(grant.issued_at, meeting.opened_at if meeting else 0.0)

    def _identify(self, attempt: Attempt) -> Grant | None:
        if not (secret := self._access.token):
            self._access.admit(attempt.headers, attempt.query)
            return None
        if not (offered := offered_token(attempt.headers, attempt.query)):
            raise RefusalError(401, "this needs a token; `micmesh token` makes one")
        # A signature cannot be guessed, so a guesser does not lock out the attendees who share their address.
        if grant := tokens.read(secret, offered):
            return grant
        if (wait_s := self._guesses.wait_s(attempt.address)) > 0:
            raise RefusalError(429, f"too many wrong tokens from your address; try again in {wait_s + 1:.0f} s")
        if hmac.compare_digest(offered.encode(errors="replace"), secret.encode()):
            return None
        self._guesses.count(attempt.address)
        self._log.write("unknown", "offer a wrong token", address=attempt.address)
        raise RefusalError(401, "the token is wrong; `micmesh token` makes one")
