"""Runs a room's bridge, which takes the sound of phones and gives each a node. `micmesh host` runs it for you.

MICMESH_TOKEN holds the secret of the room's gateway.

example:
  micmesh bridge main --gateway http://127.0.0.1:8701 --disk room --port 8720 --operator-port 8721
"""

import argparse
import os
import sys
from contextlib import suppress
from pathlib import Path

import uvloop
from threadpoolctl import threadpool_limits
from yarl import URL

from micmesh import vital
from micmesh.client import Client
from micmesh.commands.connecting import add_tls_arguments
from micmesh.commands.host_phones import add_insecure_phones, add_phone_delay, phone_delay_ms
from micmesh.commands.host_stop import stop_signals
from micmesh.commands.stations import add_heads_argument, add_trust_argument, room_name
from micmesh.common import InputError, log_as_json
from micmesh.devices.multicast import own_address
from micmesh.phones.certificate import keep_certificate
from micmesh.phones.nodes import Room
from micmesh.phones.server import serve_bridge
from micmesh.web.access import Access


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("room", metavar="ROOM")
    add("--gateway", required=True, metavar="URL")
    add("--disk", type=Path, required=True, metavar="DIR", help="for the list of devices, and their nodes")
    add("--port", type=int, required=True, metavar="N", help="for devices: HTTPS and UDP")
    add("--operator-port", type=int, required=True, metavar="N", help="for the proxy, on this machine")
    add("--name", help="by which phones reach this machine (default: its address)")
    add("--interface", metavar="NAME", help="of the room's network (default: the one with the default route)")
    add_tls_arguments(parser)
    add_insecure_phones(parser)
    add_phone_delay(parser)
    add_trust_argument(parser)
    add_heads_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    is_public = arguments.tls_cert or arguments.insecure_phones

    def address() -> str:
        with suppress(InputError):  # the host has checked the name, so its adapter is only unplugged
            return own_address(arguments.interface) or "127.0.0.1"
        return "127.0.0.1"

    def site() -> URL:
        host = (arguments.name or address()) if is_public else "127.0.0.1"
        return URL.build(scheme="https", host=host, port=arguments.port, path="/")

    secret, certificate = os.environ.get("MICMESH_TOKEN"), arguments.tls_cert or arguments.disk / "devices.pem"
    devices = Access("0.0.0.0" if is_public else "127.0.0.1", arguments.port, secret, certificate, arguments.tls_key)
    if not arguments.tls_cert:
        keep_certificate(certificate, address())
    options = [f"--{name}={value}" for name in ("interface", "trust", "heads") if (value := getattr(arguments, name))]
    if (delay_ms := phone_delay_ms(arguments)) is not None:
        options.append(f"--card-delay-ms={delay_ms}")
    room = Room(room_name(arguments), Client(arguments.gateway, secret), arguments.disk, options)
    log_as_json()
    sys.setswitchinterval(0.001)  # packets must not wait for the thread that compares the devices

    async def until_stopped() -> None:
        """Its nodes then write what is not yet saved."""
        signals = stop_signals()
        operator = Access(port=arguments.operator_port, token=secret)
        await vital.first_of(serve_bridge(room, devices, operator, site), signals.get())

    with threadpool_limits(1):
        uvloop.run(until_stopped())
    return 0
