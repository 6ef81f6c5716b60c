"""Access tokens: JSON Web Tokens (RFC 7519), signed with a key that is derived from the venue's secret."""

import hmac
import json
import math
import secrets
import time
from collections.abc import Container
from functools import cache
from typing import Literal, TypeAlias, get_args

import jwt
import msgspec
from msgspec import Struct, field

from micmesh.common import MALFORMED, printable

Role: TypeAlias = Literal["metrics", "captions", "audio", "captioner", "archive", "operate", "staff", "owner"]
AnyRole: TypeAlias = Literal[Role, "guest"]  # a guest's token is made only for one meeting
Leads: TypeAlias = tuple[tuple[str, float], ...]  # rooms, each with by how many seconds its clock is ahead
UNKNOWN_LEAD_S = 2.0**32  # no gateway had answered, so the token counts from its first use

EVERY_ROOM = "*"
_MOST_LEAD_CHARACTERS = 500
_INCLUDED: dict[AnyRole, tuple[Role, ...]] = {"staff": ("archive", "operate"), "owner": get_args(Role)}


class Grant(Struct, frozen=True, omit_defaults=True):
    who: str = field(name="sub")
    role: AnyRole
    room: str
    issued_at: float = field(name="iat")
    expires_at: int = field(name="exp")
    id: str = field(name="jti")  # by which it is logged and revoked
    via: tuple[str, ...] = ()  # the ids of the token that made it, of the one that made that, and so on
    ahead_s: Leads = field(name="ahd", default=())  # each room's clock, of the one that dated it; see `shortened`
    back_s: float = field(name="bck", default=0.0)  # of sound from before its issue, for a recogniser
    meeting: str = field(name="mtg", default="")  # the one that a guest may read

    @property
    def roles(self) -> set[AnyRole]:
        return {self.role, *_INCLUDED.get(self.role, ())}

    def covers(self, room: str) -> bool:
        return self.room in (EVERY_ROOM, room)

    def lead_s(self, room: str, otherwise_s: float) -> float:
        """Returns by how much that room's clock was ahead at its issue, or more. It may not say."""
        leads_s = dict(self.ahead_s)
        return leads_s.get(room, max(leads_s.get(EVERY_ROOM, otherwise_s), otherwise_s))

    def is_among(self, revoked: Container[str]) -> bool:
        """Revoking a token also revokes all that were made with it."""
        return any(id in revoked for id in (self.id, *self.via))


def new_grant(who: str, role: AnyRole, room: str, for_s: float, maker: Grant | None = None) -> Grant:
    """It never outlasts its maker. One that is made with the venue's secret has none."""
    now, via = time.time(), (maker.id, *maker.via) if maker else ()
    expires_at = round(min(now + for_s, maker.expires_at if maker else math.inf))
    return Grant(printable(who), role, room, math.ceil(1000 * now) / 1000, expires_at, secrets.token_hex(6), via)


def shortened(leads_s: Leads) -> Leads:
    """Returns as many of the greatest as fit a QR code well, and the greatest of the rest as that of `*`.

    If not even the unknown ones fit, `*` stands for those, and the known are named instead.
    A lead that is too great costs a token only sound from before its first use.
    """
    greatest_first = tuple(sorted(leads_s, key=lambda lead: -lead[1]))
    if len(named := _first_that_fit(greatest_first)) == len(leads_s):
        return leads_s
    _, rest_s = greatest_first[len(named)]
    if rest_s == UNKNOWN_LEAD_S:
        named = _first_that_fit(tuple(lead for lead in greatest_first if lead[1] != UNKNOWN_LEAD_S))
    return *named, (EVERY_ROOM, rest_s)


def _first_that_fit(leads_s: Leads) -> Leads:
    """Returns as many as fit, from the first on."""
    for count in range(len(leads_s)):
        if len(json.dumps(leads_s[: count + 1])) > _MOST_LEAD_CHARACTERS:
            return leads_s[:count]
    return leads_s


def issue(secret: str, who: str, role: Role, room: str, for_s: float) -> str:
    return signed(secret, new_grant(who, role, room, for_s))


def signed(secret: str, grant: Grant) -> str:
    return jwt.encode(msgspec.to_builtins(grant), _signing_key(secret), "HS256", headers={"typ": None})


def read(secret: str, token: str) -> Grant | None:
    """None unless this venue signed the token. Whether it has expired is the caller's question."""
    try:
        claims = jwt.decode(token, _signing_key(secret), ["HS256"], {"verify_exp": False, "verify_iat": False})
        return msgspec.convert(claims, Grant)
    except (jwt.InvalidTokenError, *MALFORMED):
        return None


def id_in(token: str) -> str | None:
    """None if it is no token. Its signature is not checked."""
    try:
        return str(jwt.decode(token, options={"verify_signature": False})["jti"])
    except (jwt.InvalidTokenError, KeyError, *MALFORMED):
        return None


@cache
def _signing_key(secret: str) -> jwt.Key:
    return jwt.Key.load(hmac.digest(secret.encode(), b"tokens", "sha256").hex(), "HS256")
