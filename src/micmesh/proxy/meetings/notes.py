"""Text in a ledger. It is sealed with a key from the venue's secret, so gateways and the archive only carry it."""

import hmac
import secrets
import time
from contextlib import suppress
from functools import lru_cache

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from micmesh.orders.facts import Fact, Listen, Note
from micmesh.orders.ledger import Ledger
from micmesh.proxy.meetings.view import LINK

ISSUED = "issued/"  # and a token's id
_END_WITH_THE_SECRET = ISSUED, LINK  # as its tokens do
_LAST_VERSION = 2**62 - 1
_SEAL_BYTES = 8
_CROSSED = 1024  # changes of one note that a proxy may have missed
_BESIDE = "@"  # in a note's key, before `Seals.id`


def key_from(secret: str | None) -> bytes:
    return hmac.digest((secret or "").encode(), b"orders", "sha256")


class Seals:
    def __init__(self, key: bytes, *former_keys: bytes) -> None:
        """It also reads what was sealed with the `former_keys`, from before the venue's secret was changed."""
        self._key, self.has_a_former_key = key, bool(former_keys)
        self._ciphers = [AESSIV(it) for it in (key, *former_keys)]
        self.id = self.derived("id", "key")[:3].hex()
        self._opened = lru_cache(2**16)(self._open)

    def note(self, document: str, key: str, version: int, text: str) -> Note:
        """The same text gives the same note, whichever proxy writes it."""
        note = Note(document, key, version, b"")
        return replace(note, sealed=self._ciphers[0].encrypt(b"=" + text.encode(), [_bytes(note)]))

    def sealed(self, listen: Listen) -> Listen:
        return replace(listen, seal=hmac.digest(self._key, _bytes(replace(listen, seal=b"")), "sha256")[:_SEAL_BYTES])

    def derived(self, purpose: str, seed: str) -> bytes:
        """32 bytes that nobody else can foresee, and that are the same at each proxy. With no seed, they are random."""
        return hmac.digest(self._key, f"{purpose}/{seed or secrets.token_urlsafe()}".encode(), "sha256")

    def is_genuine(self, listen: Listen) -> bool:
        return hmac.compare_digest(self.sealed(listen).seal, listen.seal)

    def read(self, note: Note) -> str | None:
        """None unless one of the venue's proxies wrote it."""
        return self._opened(note)[0]

    def is_present(self, note: Note) -> bool:
        """Whether it is sealed with the present key."""
        return self._opened(note)[1]

    def _open(self, note: Note) -> tuple[str | None, bool]:
        for cipher in self._ciphers[: 1 if note.key.startswith(_END_WITH_THE_SECRET) else None]:
            with suppress(InvalidTag, ValueError):
                text = cipher.decrypt(note.sealed, [_bytes(replace(note, sealed=b""))])[1:].decode()
                return text, cipher is self._ciphers[0]
        return None, False


class Notes:
    """Give its `accepts` to the ledger.

    While the venue's secret is being changed, proxies have different keys. So a note never takes the place of one
    under another key, but stands beside it, and sealing a text anew does not change its version.
    """

    def __init__(self, seals: Seals) -> None:
        self.ledger: Ledger
        self._seals = seals
        self._forged: list[Note] = []

    def accepts(self, fact: Fact) -> bool:
        """A stolen gateway can write a note that nobody can read. It must not take the place of a true one."""
        if not isinstance(fact, Note) or fact.meeting not in self.ledger.changed:
            return True
        held = self.ledger.meeting(fact.meeting).in_the_slot_of(fact)
        if held and self._seals.is_present(held) and self._seals.read(fact) is None:
            self._forged.append(fact)
            return False
        return True

    def of(self, document: str) -> dict[str, str]:
        """By key, the newest. Of several that are all kept, the least."""
        seals = self._seals
        read = [(text, it) for it in self.ledger.meeting(document).all(Note) if (text := seals.read(it)) is not None]
        read.sort(key=lambda it: (-it[1].version, it[1].version and not seals.is_present(it[1]), it[0]), reverse=True)
        return {_key_of(it): text for text, it in read}

    def write(self, document: str, key: str, text: str, *, overrules: bool = False) -> None:
        """One that `overrules` also wins against the changes that this proxy has missed, but for a later such."""
        notes, own = self._under(document, key), self._own_key(document, key)
        version = max((it.version for it in notes if it.key == own or it.version < _LAST_VERSION // 2), default=0)
        version = max(version + _CROSSED, round(1000 * time.time())) if overrules else version + 1
        self.ledger.add(self._seals.note(document, own, min(version, _LAST_VERSION), text))

    def keep(self, document: str, key: str, text: str = "") -> None:
        """For good."""
        self.ledger.add(self._seals.note(document, key, 0, text))

    def outbid_the_forged(self) -> None:
        forged, self._forged = self._forged, []
        for note in (it for it in forged if 0 < it.version < _LAST_VERSION):
            if (own := self.ledger.meeting(note.meeting).in_the_slot_of(note)) and own.version <= note.version:
                self.ledger.add(self._seals.note(note.meeting, note.key, note.version + 1, self._seals.read(own) or ""))

    def seal_anew(self, documents: list[str]) -> None:
        """Under the present key, if there is a former."""
        seals = self._seals
        for note in [it for id in documents * seals.has_a_former_key for it in self.ledger.meeting(id).all(Note)]:
            if (text := seals.read(note)) is not None and not seals.is_present(note):
                key = self._own_key(note.meeting, _key_of(note)) if note.version else note.key
                new = seals.note(note.meeting, key, note.version, text)
                if not (held := self.ledger.meeting(note.meeting).in_the_slot_of(new)) or held.version < new.version:
                    self.ledger.add(new)

    def _under(self, document: str, key: str) -> list[Note]:
        return [it for it in self.ledger.meeting(document).all(Note) if it.version and _key_of(it) == key]

    def _own_key(self, document: str, key: str) -> str:
        is_free = all(it.key == key and self._seals.is_present(it) for it in self._under(document, key))
        return key if is_free else key + _BESIDE + self._seals.id


def _key_of(note: Note) -> str:
    return note.key.partition(_BESIDE)[0]


def _bytes(fact: Fact) -> bytes:
    return msgspec.msgpack.encode(fact)
