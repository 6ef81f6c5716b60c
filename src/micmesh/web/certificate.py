"""A server's TLS certificate, which is read again when its files change, so that a renewal needs no restart."""

import asyncio
import logging
import os
import re
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from micmesh.common import InputError

_LOOK_EVERY_S = 1.0
_PEM_BLOCK = re.compile(rb"-----BEGIN ([A-Z0-9 ]+)-----.*?-----END \1-----", re.DOTALL)

_log = logging.getLogger(__name__)


class LastGoodPair:
    """A certificate and its key as they last could be used, in memory, for child processes that start later."""

    def __init__(self, certificate: Path, key: Path | None) -> None:
        """Raises InputError if the files cannot be used now."""
        self._certificate, self._key = certificate, key
        self._seen = _versions(certificate, key)
        _load(certificate, key)
        self.fileno = os.memfd_create("certificate")
        self._keep(self._read())

    def close(self) -> None:
        os.close(self.fileno)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            with suppress(InputError, OSError, ValueError):  # whichever process greets a client says why
                self._follow_a_renewal()

    def _follow_a_renewal(self) -> None:
        if (versions := _versions(self._certificate, self._key)) == self._seen:
            return
        pem = self._read()
        _load(self._certificate, self._key)
        is_settled = _versions(self._certificate, self._key) == versions  # so it has read what it has checked
        if is_settled and _is_valid(x509.load_pem_x509_certificate(pem)):
            self._keep(pem)
            self._seen = versions

    def _read(self) -> bytes:
        """Returns as one file what OpenSSL takes from the two: the first's certificates, and the second's key."""
        certificates = _blocks_in(self._certificate, b"CERTIFICATE")
        return certificates + _blocks_in(self._key or self._certificate, b"PRIVATE KEY")

    def _keep(self, pem: bytes) -> None:
        """In one write, since a child may be starting."""
        os.pwrite(self.fileno, pem.ljust(os.fstat(self.fileno).st_size, b"\n"), 0)


def server_context(certificate: Path, key: Path | None, last_good: int | None = None) -> ssl.SSLContext:
    """Raises InputError if the files cannot be used now. Later, the last ones that could be used stay in force.

    With the `fileno` of its parent's `LastGoodPair` it begins with that, and takes the files for a renewal.
    """
    if last_good is None:
        seen, current = _versions(certificate, key), _load(certificate, key)
    else:
        seen, current = [], _load(Path(f"/proc/self/fd/{last_good}"), None)
    renewal: tuple[ssl.SSLContext, x509.Certificate] | None = None

    def on_greeting(connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        nonlocal seen, current, renewal
        if (versions := _versions(certificate, key)) != seen:
            seen = versions
            try:
                renewal = _load(certificate, key), x509.load_pem_x509_certificate(certificate.read_bytes())
            except (InputError, OSError, ValueError) as error:  # as when its key has yet to be replaced
                _log.warning("keeping the old certificate", extra={"problem": str(error)})
        if renewal and _is_valid(renewal[1]):
            current = renewal[0]
        connection.context = current

    (first := current).sni_callback = on_greeting  # OpenSSL calls it also for a client that names no server
    return first


def _blocks_in(file: Path, kind: bytes) -> bytes:
    """Returns the PEM blocks whose label ends with those words, each with a line end."""
    blocks = _PEM_BLOCK.finditer(file.read_bytes())
    return b"".join(block[0] + b"\n" for block in blocks if block[1].endswith(kind))


def _is_valid(certificate: x509.Certificate) -> bool:
    return certificate.not_valid_before_utc <= datetime.now(UTC) <= certificate.not_valid_after_utc


def _load(certificate: Path, key: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate, key, password="")  # or OpenSSL would wait for one at the terminal
    except OSError as error:
        raise InputError(f"cannot use {certificate} for TLS ({error}); give a PEM certificate and key") from None
    return context


def _versions(*files: Path | None) -> list[tuple[int, int, int]]:
    try:
        return [(it.st_ino, it.st_ctime_ns, it.st_size) for it in (file.stat() for file in files if file)]
    except OSError:
        return []
