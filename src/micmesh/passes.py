"""A pass shows, in a client's first TLS message, that it has a token. So it need not queue behind strangers' greetings.

It travels as the name of a protocol (ALPN), which other servers ignore. It gives away nothing of the token, works once,
and admits to nothing.
"""

import hmac
import os
import re
import secrets
import ssl
from functools import lru_cache
from typing import Any, TypeVar

from micmesh.names import Authorities

T = TypeVar("T")

_PASS = re.compile(rb"micmesh-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})")  # its holder, a nonce and a proof
_MOST_HOLDERS, _MOST_SPENT = 4096, 16_384


class Passes:
    def __init__(self) -> None:
        self._tokens: dict[str, str] = {}  # by holder
        self._spent: dict[str, None] = {}

    def remember(self, token: str) -> None:
        """One that has been admitted."""
        if token:
            _keep(self._tokens, _mac(token, "holder"), token, _MOST_HOLDERS)

    def holder_of(self, greeting: bytes) -> str | None:
        if found := _PASS.search(greeting):
            holder, nonce, proof = map(bytes.decode, found.groups())
            token = self._tokens.get(holder)
            if token and proof not in self._spent and hmac.compare_digest(proof, _mac(token, nonce)):
                _keep(self._spent, proof, None, _MOST_SPENT)
                return holder
        return None


def showing_passes(token: str) -> ssl.SSLContext:
    """For a client that trusts the usual authorities."""
    return _context(token, os.environ.get("SSL_CERT_FILE"))


class _Context(Authorities):
    token: str

    def wrap_bio(self, *arguments: Any, **named: Any) -> ssl.SSLObject:
        holder, nonce = _mac(self.token, "holder"), secrets.token_hex(8)
        self.set_alpn_protocols(["http/1.1", f"micmesh-{holder}-{nonce}-{_mac(self.token, nonce)}"])
        return super().wrap_bio(*arguments, **named)


@lru_cache(16)
def _context(token: str, _: str | None) -> ssl.SSLContext:
    context = _Context(ssl.PROTOCOL_TLS_CLIENT)
    context.token = token
    return context.refresh()


def _mac(token: str, text: str) -> str:
    return hmac.digest(token.encode(errors="replace"), f"pass {text}".encode(), "sha256")[:8].hex()


def _keep(latest: dict[str, T], key: str, value: T, most: int) -> None:
    latest.pop(key, None)
    latest[key] = value
    if len(latest) > most:
        del latest[next(iter(latest))]
