"""Where a server listens, and whom it lets in: anyone on this machine by default, and elsewhere only with a token."""

import hmac
import ssl
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from yarl import URL

from micmesh.common import InputError, is_loopback, room_secret
from micmesh.web.certificate import server_context

TOO_SLOW = 4408  # a WebSocket close code
LAPSED = 4401  # another: the token or the code is good no longer
LINGER_S = 300.0  # how long a dropped client has to read its backlog, and the reason at the end of it
HISTORY_FROM = "Micmesh-History-From"  # a header from the proxy: the Unix time of the oldest frame to send
HISTORY_OF = "Micmesh-History-Of"  # another: the earliest meeting whose past may be sent
LABELLED_FROM = "Micmesh-Labelled-From"  # another: send plain PCM with its labels, from STREAM:SEQ or `now`
KEPT_OPEN = "Micmesh-Kept-Open"  # another: more requests will follow on this connection, which spares their handshakes


class RefusalError(Exception):
    """The client gets the status, and the message as JSON. Unless it is of a subclass, nothing was done."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.body: dict[str, object] = {"error": message}


class UnfinishedError(RefusalError):
    """An order that is kept, and will be carried out."""

    def __init__(self, message: str) -> None:
        super().__init__(503, message)
        self.body["stands"] = True


class UnansweredError(RefusalError):
    """An order was passed on to a server that has not answered, and so may have carried it out."""

    def __init__(self, message: str) -> None:
        super().__init__(503, message)
        self.body["may_stand"] = True


class UnsureError(RefusalError):
    """The server may have missed an order, and so cannot tell whether this client may be served. That can pass."""

    def __init__(self, message: str) -> None:
        super().__init__(503, message)


class DropError(Exception):
    """The client's connection must be closed with this code and reason."""

    def __init__(self, code: int, reason: str) -> None:
        super().__init__(reason)
        self.code = code


def offered_token(headers: Mapping[str, str], query: Mapping[str, str]) -> str:
    return query.get("token") or headers.get("Authorization", "").removeprefix("Bearer ")


@dataclass(frozen=True, slots=True)
class Access:
    host: str = "127.0.0.1"
    port: int = 8700
    # A token shuts strangers out, and any address but loopback needs one. TLS hides it and the sound, and made no frame
    # late. Both are off since each needs a secret from the operator. Turn both on for clients on other machines. See
    # journal/floods.md and journal/front-door-attack.md.
    token: str | None = None
    tls_cert: Path | None = None  # PEM; it may hold the key too
    tls_key: Path | None = None
    last_good_pair: int | None = None  # the number of an open file; see `server_context`

    def __post_init__(self) -> None:
        if not 0 <= self.port < 2**16:
            raise InputError(f"there is no port {self.port}; choose one up to 65535")
        if not self.token and not is_loopback(self.host):
            raise InputError(f"listening on {self.host!r} needs a token; set MICMESH_TOKEN, or listen on 127.0.0.1")
        if self.tls_key and not self.tls_cert:
            raise InputError("a TLS key is no use without its certificate; give both")

    @property
    def url(self) -> str:
        return str(URL.build(scheme="https" if self.tls_cert else "http", host=self.host, port=self.port))

    def tls(self) -> ssl.SSLContext | None:
        return server_context(self.tls_cert, self.tls_key, self.last_good_pair) if self.tls_cert else None

    def tls_for_a_child(self) -> tuple[list[str], list[int]]:
        """Returns the words for its `of_the_parent`, and the files that it must inherit."""
        settings = self.tls_cert, self.tls_key, self.last_good_pair
        words = ["" if setting is None else str(setting) for setting in settings]
        return words, [] if self.last_good_pair is None else [self.last_good_pair]

    @staticmethod
    def of_the_parent(tls_cert: str, tls_key: str, last_good_pair: str) -> "Access":
        """Returns one that has only those settings of TLS."""
        return Access(
            tls_cert=Path(tls_cert) if tls_cert else None,
            tls_key=Path(tls_key) if tls_key else None,
            last_good_pair=int(last_good_pair) if last_good_pair else None,
        )

    def admit(self, headers: Mapping[str, str], query: Mapping[str, str], room: str = "") -> None:
        """Raises RefusalError unless the request may be served. `headers` must ignore case."""
        if self.token:
            offered = offered_token(headers, query).encode(errors="replace")
            if not any(hmac.compare_digest(offered, it.encode()) for it in (self.token, room_secret(self.token, room))):
                raise RefusalError(401, "the token is missing or wrong; give the one that the server was started with")
        elif not _is_own_page(headers):
            # Otherwise any web site that a technician opens, or any other local server's page,
            # could listen to the rooms through their browser.
            raise RefusalError(403, "a server with no token answers only its own page on this machine; set a token")


def _is_own_page(headers: Mapping[str, str]) -> bool:
    """Addressed to this machine and, if a browser sent it, from a page at the very same host and port."""
    host, origin = headers.get("Host", "localhost"), headers.get("Origin")
    if headers.get("Sec-Fetch-Site") in ("cross-site", "same-site"):  # an audio element sends no Origin
        return False
    try:
        return is_loopback(URL(f"//{host}").host or "") and (origin is None or origin.partition("://")[2] == host)
    except ValueError:
        return False
