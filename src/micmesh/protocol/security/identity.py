"""A station's own key: one secret, from which come an Ed25519 pair for signing and an X25519 pair for key agreement."""

import hashlib
from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

PUBLIC_KEY_BYTES = 64  # Ed25519, then X25519
SIGNATURE_BYTES = 64


class Identity:
    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._signing = Ed25519PrivateKey.from_private_bytes(self.derive(b"signing"))
        self._agreeing = X25519PrivateKey.from_private_bytes(self.derive(b"agreeing"))
        self.public_key = self._signing.public_key().public_bytes_raw() + self._agreeing.public_key().public_bytes_raw()

    def derive(self, purpose: bytes) -> bytes:
        """A key that only this station can compute."""
        return hashlib.blake2s(purpose, key=self._secret).digest()

    def derive_shared(self, peer: bytes, purpose: bytes) -> bytes:
        """A key that only this station and that peer can compute. Raises ValueError if `peer` is no public key."""
        shared = self._agreeing.exchange(X25519PublicKey.from_public_bytes(peer[32:]))
        return hashlib.blake2s(b"".join(sorted((self.public_key, peer))) + purpose, key=shared).digest()

    def sign(self, data: bytes) -> bytes:
        return self._signing.sign(data)


def is_signed_by(public_key: bytes, signature: bytes, data: bytes) -> bool:
    try:
        _verifier(public_key[:32]).verify(signature, data)
    except InvalidSignature:
        return False
    return True


@lru_cache(16)
def _verifier(signing_key: bytes) -> Ed25519PublicKey:
    """Returns the library's form of that key. Making it anew was an eighth of each check, on cold caches."""
    return Ed25519PublicKey.from_public_bytes(signing_key)


def fingerprint(public_key: bytes) -> str:
    """Short enough for a label on a node's case."""
    return hashlib.sha256(public_key).hexdigest()[:16]
