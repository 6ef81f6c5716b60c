"""A certificate of the host's own making. Browsers give a page no microphone without HTTPS, but warn of this one."""

from contextlib import suppress
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from micmesh import durable

_LASTS, _RENEWED_BEFORE = timedelta(days=800), timedelta(days=100)  # Apple's systems take none of over 825 days


def keep_certificate(path: Path, address: str) -> None:
    """The file has the key too. One that still fits is kept, so that no phone is asked to accept it again."""
    names, now = x509.SubjectAlternativeName([x509.IPAddress(ip_address(address))]), datetime.now(UTC)
    with suppress(FileNotFoundError, ValueError):
        old = x509.load_pem_x509_certificate(path.read_bytes())
        is_current = old.not_valid_before_utc < now < old.not_valid_after_utc - _RENEWED_BEFORE
        if is_current and any(it.value == names for it in old.extensions):
            return
    key, since = ec.generate_private_key(ec.SECP256R1()), now - timedelta(days=1)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "micmesh host")])
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number(), since, since + _LASTS)
        .add_extension(names, critical=False)
        .add_extension(x509.ExtendedKeyUsage([x509.OID_SERVER_AUTH]), critical=False)
        .sign(key, SHA256())
    )
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    durable.replace_file(path, secret + certificate.public_bytes(Encoding.PEM))
