"""A server's TLS certificate, which is read again when its files change, so that a renewal needs no restart."""

import logging
import ssl
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from micmesh.common import InputError

_log = logging.getLogger(__name__)


def server_context(certificate: Path, key: Path | None) -> ssl.SSLContext:
    """Raises InputError if the files cannot be used now. Later, the last ones that could be used stay in force."""
    seen, current = _versions(certificate, key), _load(certificate, key)
    renewal: tuple[ssl.SSLContext, x509.Certificate] | None = None

    def on_greeting(connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        nonlocal seen, current, renewal
        if (versions := _versions(certificate, key)) != seen:
            seen = versions
            try:
                renewal = _load(certificate, key), x509.load_pem_x509_certificate(certificate.read_bytes())
            except (InputError, OSError, ValueError) as error:  # as when its key has yet to be replaced
                _log.warning("keeping the old certificate", extra={"problem": str(error)})
        if renewal and renewal[1].not_valid_before_utc <= datetime.now(UTC) <= renewal[1].not_valid_after_utc:
            current = renewal[0]
        connection.context = current

    (first := current).sni_callback = on_greeting  # OpenSSL calls it also for a client that names no server
    return first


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
