"""The wire's handshake and records. Only a holder of the room's gateway key can read, write or join it.

Each side sends a fresh X25519 key under a MAC. The keys of the two directions come from that exchange and the gateway
key together, so a recording stays unreadable even if the gateway key is stolen later. Each word is then one AES-GCM
record whose nonce is its count, so none can be repeated, dropped or reordered unnoticed.

Beats are sealed ahead of their time, and not all are sent, so they are outside that count. Each is a mark, its time and
a MAC. One that is repeated or held back only says again that the leader was alive at that time.
"""

import hashlib
import hmac
import struct
from collections.abc import Iterator

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from micmesh.common import MALFORMED
from micmesh.gateway.twin.words import Beat, Word

GREETING = b"\0micmesh twin 1\n"  # no HTTP request and no TLS record begins so
ID_BYTES = 8
_KEY_BYTES = _MAC_BYTES = 32
HELLO_BYTES = len(GREETING) + ID_BYTES + _KEY_BYTES + _MAC_BYTES
_LENGTH_BYTES = 4
_MOST_BYTES = 32 * 2**20  # of one word
_BEAT = struct.Struct(">Bd")
_BEAT_MARK = 0xFF  # no word's length begins so
BEAT_BYTES = _BEAT.size + _MAC_BYTES
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Word).decode


class BrokenWireError(Exception):
    """The far end is no gateway of this room, or what it sent was changed on the way."""


class Session:
    def __init__(self, far_id: bytes, sending_key: bytes, receiving_key: bytes) -> None:
        self.far_id = far_id
        self._sending, self._receiving = AESGCM(sending_key), AESGCM(receiving_key)
        self._sending_key, self._receiving_key = sending_key, receiving_key
        self._sent = self._received = 0
        self._held = bytearray()

    def seal(self, word: Word) -> bytes:
        self._sent += 1
        sealed = self._sending.encrypt(self._sent.to_bytes(12), _encode(word), None)
        return len(sealed).to_bytes(_LENGTH_BYTES) + sealed

    def seal_beat(self, at: float) -> bytes:
        return _beat_record(at, self._sending_key)

    def open(self, data: bytes | memoryview) -> Iterator[Word]:
        """Yields the words that those bytes complete. Raises BrokenWireError."""
        held = self._held
        held += data
        while len(held) >= _LENGTH_BYTES:
            is_a_beat = held[0] == _BEAT_MARK
            stop = BEAT_BYTES if is_a_beat else _LENGTH_BYTES + int.from_bytes(held[:_LENGTH_BYTES])
            if stop > _MOST_BYTES:
                raise BrokenWireError("a word is too long")
            if len(held) < stop:
                return
            record = bytes(held[:stop])
            del held[:stop]
            yield self._open_beat(record) if is_a_beat else self._open_word(record)

    def _open_beat(self, record: bytes) -> Beat:
        _, at = _BEAT.unpack_from(record)
        if not hmac.compare_digest(record, _beat_record(at, self._receiving_key)):
            raise BrokenWireError("a beat is forged")
        return Beat(at)

    def _open_word(self, record: bytes) -> Word:
        self._received += 1
        try:
            word: Word = _decode(self._receiving.decrypt(self._received.to_bytes(12), record[_LENGTH_BYTES:], None))
        except (InvalidTag, *MALFORMED):
            raise BrokenWireError("a word cannot be read") from None
        return word


def _beat_record(at: float, key: bytes) -> bytes:
    said = _BEAT.pack(_BEAT_MARK, at)
    return said + hashlib.blake2s(said, key=key, person=b"beat").digest()


class Handshake:
    """One side's, for one connection. The side that dials sends its `hello` first."""

    def __init__(self, secret: bytes, own_id: bytes, fresh_bytes: bytes) -> None:
        """`own_id` differs for each start of each gateway. `fresh_bytes` are 32 random ones."""
        self._secret, self._own_id = secret, own_id
        self._private_key = X25519PrivateKey.from_private_bytes(fresh_bytes)
        said = GREETING + own_id + self._private_key.public_key().public_bytes_raw()
        self.hello = said + self._mac(said)

    def finish(self, hello: bytes) -> Session:
        """Takes the far end's. That may be a replay, so only a word shows that it is there. Raises BrokenWireError."""
        said, mac = hello[:-_MAC_BYTES], hello[-_MAC_BYTES:]
        if not (said.startswith(GREETING) and hmac.compare_digest(mac, self._mac(said))):
            raise BrokenWireError("it has another key")
        far_id, far_key = said[len(GREETING) : -_KEY_BYTES], said[-_KEY_BYTES:]
        if far_id == self._own_id:
            raise BrokenWireError("it is this gateway itself")
        shared = self._private_key.exchange(X25519PublicKey.from_public_bytes(far_key))
        return Session(far_id, self._mac(shared + self.hello + hello), self._mac(shared + hello + self.hello))

    def _mac(self, data: bytes) -> bytes:
        return hashlib.blake2s(data, key=self._secret, person=b"twin").digest()
