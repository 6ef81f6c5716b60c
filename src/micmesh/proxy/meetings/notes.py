"""Text in a ledger. It is sealed with a key from the venue's secret, so gateways and the archive only carry it."""

import hmac
import secrets
from contextlib import suppress
from functools import lru_cache

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import replace

from micmesh.orders.facts import Fact, Listen, Note
from micmesh.orders.ledger import Ledger

_LAST_VERSION = 2**62 - 1
_SEAL_BYTES = 8


def key_from(secret: str | None) -> bytes:
    return hmac.digest((secret or "").encode(), b"orders", "sha256")


class Seals:
    def __init__(self, key: bytes, former_key: bytes | None = None) -> None:
        """It also reads what was sealed with the `former_key`, from before the venue's secret was changed."""
        self._key, self.has_a_former_key = key, former_key is not None
        self._ciphers = [AESSIV(it) for it in (key, former_key) if it]
        self.read = lru_cache(2**16)(self._read)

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

    def _read(self, note: Note) -> str | None:
        """None unless one of the venue's proxies wrote it."""
        for cipher in self._ciphers:
            with suppress(InvalidTag, ValueError):
                return cipher.decrypt(note.sealed, [_bytes(replace(note, sealed=b""))])[1:].decode()
        return None


class Notes:
    """Give its `accepts` to the ledger."""

    def __init__(self, seals: Seals) -> None:
        self.ledger: Ledger
        self._seals = seals
        self._forged: list[Note] = []

    def accepts(self, fact: Fact) -> bool:
        """A stolen gateway can write a note that nobody can read. It must not take the place of a true one."""
        if not isinstance(fact, Note) or fact.meeting not in self.ledger.changed:
            return True
        if self._seals.read(fact) is None and fact.key in self.of(fact.meeting):
            self._forged.append(fact)
            return False
        return True

    def of(self, document: str) -> dict[str, str]:
        """By key. Of several that are all kept, the least."""
        read = ((it.key, self._seals.read(it)) for it in self.ledger.meeting(document).all(Note))
        return dict(sorted(((key, text) for key, text in read if text is not None), reverse=True))

    def write(self, document: str, key: str, text: str, above: int = 0) -> None:
        versions = (it.version for it in self.ledger.meeting(document).all(Note) if it.key == key)
        self.ledger.add(self._seals.note(document, key, min(max([above, *versions]) + 1, _LAST_VERSION), text))

    def keep(self, document: str, key: str, text: str = "") -> None:
        """For good."""
        self.ledger.add(self._seals.note(document, key, 0, text))

    def outbid_the_forged(self) -> None:
        forged, self._forged = self._forged, []
        for note in (it for it in forged if 0 < it.version < _LAST_VERSION):
            held = (it for it in self.ledger.meeting(note.meeting).all(Note) if it.slot == note.slot)
            if (own := next(held, None)) and own.version <= note.version:
                self.write(note.meeting, note.key, self._seals.read(own) or "", above=note.version)

    def seal_anew(self, documents: list[str]) -> None:
        """Under the present key, if there is a former."""
        for note in [it for id in documents * self._seals.has_a_former_key for it in self.ledger.meeting(id).all(Note)]:
            text = self._seals.read(note)
            if text is not None and note != self._seals.note(note.meeting, note.key, note.version, text):
                (self.write if note.version else self.keep)(note.meeting, note.key, text)


def _bytes(fact: Fact) -> bytes:
    return msgspec.msgpack.encode(fact)
