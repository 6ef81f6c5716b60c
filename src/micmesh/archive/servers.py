"""How to start the archive's NATS servers. Whoever starts them also kills, pauses and wipes them."""

import json
import shutil
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from micmesh.common import InputError, is_loopback


@dataclass(frozen=True, slots=True)
class ServerAddress:
    host: str
    client_port: int
    route_port: int

    @property
    def url(self) -> str:
        return f"nats://{self.host}:{self.client_port}"


def server_command(
    index: int,
    addresses: Sequence[ServerAddress],
    folder: Path,
    token: str | None = None,
    tls: tuple[Path, Path] | None = None,
) -> list[str]:
    """Writes one server's settings and returns its command line. `folder` is its whole disk: empty it to wipe it.

    `tls` is a certificate and its key, for clients and for the other servers alike.
    """
    me = addresses[index]
    if token is None and not is_loopback(me.host):
        raise InputError(f"an archive server on {me.host} needs a token; set MICMESH_ARCHIVE_TOKEN")
    login = f"route:{quote(token, safe='')}@" if token else ""
    interface = me.host if is_loopback(me.host) else "0.0.0.0"  # a machine's own name may resolve to its loopback
    cluster: dict[str, object] = {
        "name": "micmesh",
        "listen": f"{interface}:{me.route_port}",
        "advertise": f"{me.host}:{me.route_port}",
        "routes": [f"nats-route://{login}{peer.host}:{peer.route_port}" for peer in addresses if peer != me],
    }
    settings: dict[str, object] = {
        "server_name": f"archive-{index}",
        "listen": f"{interface}:{me.client_port}",
        "jetstream": {"store_dir": str(folder.resolve()), "sync_interval": "always"},
        "cluster": cluster,
    }
    if token:
        settings["authorization"] = {"token": token}
        cluster["authorization"] = {"user": "route", "password": token}
    if tls:
        settings["tls"] = cluster["tls"] = {"cert_file": str(tls[0].resolve()), "key_file": str(tls[1].resolve())}
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / "server.conf"
    path.touch(mode=0o600)
    path.write_text(json.dumps(settings, indent=2))
    return [_program(), "--config", str(path)]


def _program() -> str:
    program = shutil.which("nats-server", path=Path(sys.executable).parent) or shutil.which("nats-server")
    if program is None:
        raise InputError("nats-server is not installed; `make install` brings it")
    return program
