"""Runs a room's gateway: it hears the nodes by UDP multicast, serves the live API, and saves to the archive.

It keeps its key, the room's roster and a journal of the last seconds on disk, and makes them when it first starts.
For failover, copy the key to a second machine and start both gateways with --standby. Without that, a second one takes
over at once, and the first exits. The archive's token goes in MICMESH_ARCHIVE_TOKEN, and the clients' in MICMESH_TOKEN.
docs/manual/venue.md is the guide.

example:
  micmesh gateway aspen --interface wlan0 --host 0.0.0.0 --tls-cert aspen.pem \\
      --archive tls://alder:4222,tls://birch:4222,tls://cedar:4222
"""

import argparse
import logging
import os
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import uvloop

from micmesh import vital
from micmesh.archive.replica import OtherFormatError
from micmesh.archive.stores import Servers
from micmesh.commands import stations
from micmesh.commands.connecting import access_from, add_server_arguments, archive_urls, require_tls
from micmesh.common import InputError, log_as_json
from micmesh.devices.disk import FolderDisk
from micmesh.devices.keys import RosterFile, read_identity
from micmesh.devices.multicast import LOBBY
from micmesh.devices.protocols import Devices
from micmesh.devices.unix_clock import UnixClock
from micmesh.gateway.api.fleet import Lobby
from micmesh.gateway.process import keep_serving, serve
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.lobby import TO_GATEWAYS, TO_NODES
from micmesh.protocol.security.roster import Roster, verified
from micmesh.protocol.station import Tune

_REFUSAL_WITHIN_S = 0.5
_log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("room", metavar="ROOM", help="its name, in the API and in the archive")
    parser.add_argument("--archive", required=True, metavar="URL,...", help="its servers, nats:// or tls://HOST:PORT")
    parser.add_argument("--key", type=Path, metavar="FILE", help="its key, made if missing (default: ROOM.key)")
    # With a standby, 15 faults of a leader made no frame late on virtual time. Without one, the room is silent until
    # its gateway is back. It is off since it needs a second machine, and a lone gateway should lead at once. Give it
    # to both gateways of a room that has two. See journal/mirror.md.
    parser.add_argument("--standby", action="store_true", help="lead only when no other gateway is heard to")
    stations.add_radio_arguments(parser)
    add_server_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    room, urls = stations.room_name(arguments), archive_urls(arguments.archive)
    token = os.environ.get("MICMESH_ARCHIVE_TOKEN")
    access, clock = access_from(arguments), UnixClock()
    require_tls(arguments, access.host, urls)
    access.tls()  # so that a bad certificate is refused before anything starts
    lobby_radio = stations.open_radio(arguments, LOBBY, clock.local_s)
    lobby_radio.tune(Tune(frozenset({TO_GATEWAYS, TO_NODES}), frozenset()))
    key = arguments.key or Path(f"{room}.key")
    keys, roster_file = _read_keys(key, room)
    radio = stations.open_radio(arguments, keys.roster.gateway, clock.local_s)
    log_as_json(stations.log_level(arguments))
    stations.keep_wifi_awake(arguments)
    uvloop.run(_try_archive(urls, room, token))
    devices = Devices(clock, radio, FolderDisk(_journal_of(key)), stations.log_note)
    lobby = Lobby(lobby_radio, roster_file)
    serving = partial(
        serve, journal=_journal_of(key), lobby=lobby, archive_urls=urls, archive_token=token, standby=arguments.standby
    )

    def set_on(by_s: float) -> None:
        clock.booted_at += by_s

    keep_serving(partial(serving, room, keys, devices, access), set_on)
    return 0


def _journal_of(key: Path) -> Path:
    """No two keys share one, even if they differ only after a dot."""
    return key.with_suffix(".journal") if key.suffix == ".key" else key.with_name(f"{key.name}-journal")


def _read_keys(key: Path, room: str) -> tuple[Keyring, RosterFile]:
    """A roster that is missing or damaged comes back from the nodes."""
    try:
        key.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot make the folder {key.parent}: {error.strerror}") from None
    identity, file = read_identity(key), RosterFile(key)
    roster = verified(file.signed) or Roster(room, identity.public_key, 0, os.urandom(16))  # never a room key of old
    if roster.gateway != identity.public_key:
        raise InputError(f"{key} is a node's key, or {file.path} is another's roster; a gateway needs its own")
    if roster.room != room:
        raise InputError(f"{key} is the key of room {roster.room!r}; each room needs its own")
    return Keyring(identity, roster), file


async def _try_archive(urls: Sequence[str], room: str, token: str | None) -> None:
    """A refusal will not mend itself. Silence may: after a power cut, the servers start when the gateways do."""
    try:
        await vital.within(Servers(urls, token).summary(room), _REFUSAL_WITHIN_S)
    except OtherFormatError:
        raise
    except (InputError, TimeoutError) as error:
        if "authorization" in str(error).lower():
            raise InputError(
                f"the archive refuses the token; check MICMESH_ARCHIVE_TOKEN, and that its --rooms has {room}"
            ) from None
        _log.warning("starting without the archive", extra={"problem": str(error)})
