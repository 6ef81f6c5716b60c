"""How to start one of the archive's NATS servers. Each stands alone: it is the gateways that write to all three."""

import json
import shutil
import sys
from dataclasses import dataclass
from pathlib import Path

from micmesh.common import InputError, is_loopback


@dataclass(frozen=True, slots=True)
class ServerAddress:
    host: str
    port: int

    @property
    def url(self) -> str:
        return f"nats://{self.host}:{self.port}"


def server_command(
    me: ServerAddress,
    folder: Path,
    token: str | None = None,
    tls: tuple[Path, Path] | None = None,
) -> list[str]:
    """Writes one server's settings and returns its command line. `folder` is its whole disk: empty it to wipe it.

    `tls` is a certificate and its key.
    """
    if token is None and not is_loopback(me.host):
        raise InputError(f"an archive server on {me.host} needs a token; set MICMESH_ARCHIVE_TOKEN")
    interface = me.host if is_loopback(me.host) else "0.0.0.0"  # a machine's own name may resolve to its loopback
    settings: dict[str, object] = {
        "listen": f"{interface}:{me.port}",
        "jetstream": {"store_dir": str(folder.resolve()), "sync_interval": "always"},
    }
    if token:
        settings["authorization"] = {"token": token}
    if tls:
        settings["tls"] = {"cert_file": str(tls[0].resolve()), "key_file": str(tls[1].resolve())}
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
