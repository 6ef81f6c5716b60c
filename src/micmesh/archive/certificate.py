"""A TLS certificate that follows from the archive's token, so that every machine with the token makes the same one.

A client that trusts it sends its password, and the room's sound, only to a server that knows the token too.
"""

import hashlib
import os
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from micmesh import durable

_ALWAYS = datetime(1970, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, tzinfo=UTC)  # a machine may boot with any date


def write_certificate(path: Path, token: str, hosts: Sequence[str]) -> None:
    """The file has the key too."""
    key = Ed25519PrivateKey.from_private_bytes(hashlib.sha256(b"archive certificate" + token.encode()).digest())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "micmesh archive")])
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, *_ALWAYS)
        .add_extension(x509.SubjectAlternativeName(map(_general_name, hosts)), critical=False)
        .sign(key, None)
    )
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    durable.replace_file(path, certificate.public_bytes(Encoding.PEM) + secret)


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def trust_too(certificate: Path, bundle: Path) -> None:
    """For this process and its children. Some libraries trust only SSL_CERT_FILE, so the `bundle` has the usual too."""
    usual = ssl.get_default_verify_paths().cafile
    trusted = Path(usual).read_bytes() if usual and Path(usual) != bundle.resolve() else b""
    for folder in filter(None, os.environ.get("SSL_CERT_DIR", "").split(os.pathsep)):
        trusted += b"".join(b"\n" + it.read_bytes() for it in Path(folder).glob("*.[0-9]") if it.is_file())
    own = x509.load_pem_x509_certificate(certificate.read_bytes()).public_bytes(Encoding.PEM)
    durable.replace_file(bundle, own + trusted)
    os.environ["SSL_CERT_FILE"] = str(bundle.resolve())
