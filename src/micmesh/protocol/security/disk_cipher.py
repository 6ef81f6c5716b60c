"""Encryption at rest. Every append is sealed with AES-GCM, under a key of this node in this room.

So a disk says nothing without its node's key, and to the same node in another room it reads as empty. Each sealed
append starts with a marker, by which it is found again after a torn or damaged one.
"""

import struct
from contextlib import suppress

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_MARKER = b"\xc1mme"
_HEADER = struct.Struct(">4sI12s")  # marker, length of the ciphertext, nonce
_TAG_BYTES = 16


class DiskCipher:
    def __init__(self, key: bytes, boot: int = 0) -> None:
        """A writer gives a `boot` of 56 random bits, so that no nonce needs the disk to be unique."""
        self._cipher = AESGCM(key)
        self._nonce = boot << 40

    def seal(self, data: bytes) -> bytes:
        self._nonce += 1
        nonce = self._nonce.to_bytes(12)
        return _HEADER.pack(_MARKER, len(data) + _TAG_BYTES, nonce) + self._cipher.encrypt(nonce, data, None)

    def open(self, stored: bytes) -> bytes:
        """The appends that are whole and authentic, end to end."""
        appends, start = [], stored.find(_MARKER)
        while 0 <= start <= len(stored) - _HEADER.size:
            _, length, nonce = _HEADER.unpack_from(stored, start)
            body, resume = start + _HEADER.size, start + 1
            with suppress(InvalidTag):
                appends.append(self._cipher.decrypt(nonce, stored[body : body + length], None))
                resume = body + length
            start = stored.find(_MARKER, resume)
        return b"".join(appends)
