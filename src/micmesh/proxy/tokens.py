"""Access tokens: JSON Web Tokens (RFC 7519), signed with a key that is derived from the venue's secret."""

import hmac
import math
import time
from typing import Literal, TypeAlias

import jwt
import msgspec
from msgspec import Struct, field

from micmesh.common import MALFORMED

Role: TypeAlias = Literal["captions", "audio", "archive", "operate"]

EVERY_ROOM = "*"


class Grant(Struct, frozen=True, omit_defaults=True):
    who: str = field(name="sub")
    role: Role
    room: str
    issued_at: float = field(name="iat")
    expires_at: int = field(name="exp")
    meeting: str | None = None  # if set, the token is good only while that meeting is open

    def covers(self, room: str) -> bool:
        return self.room in (EVERY_ROOM, room)


def issue(secret: str, who: str, role: Role, room: str, for_s: float, meeting: str | None = None) -> str:
    now = time.time()
    grant = Grant(who, role, room, math.ceil(1000 * now) / 1000, round(now + for_s), meeting)
    return jwt.encode(msgspec.to_builtins(grant), _signing_key(secret), "HS256", headers={"typ": None})


def read(secret: str, token: str) -> Grant | None:
    """None unless this venue signed the token. Whether it has expired is the caller's question."""
    try:
        claims = jwt.decode(token, _signing_key(secret), ["HS256"], {"verify_exp": False, "verify_iat": False})
        return msgspec.convert(claims, Grant)
    except (jwt.InvalidTokenError, *MALFORMED):
        return None


def _signing_key(secret: str) -> jwt.Key:
    return jwt.Key.load(hmac.digest(secret.encode(), b"tokens", "sha256").hex(), "HS256")
