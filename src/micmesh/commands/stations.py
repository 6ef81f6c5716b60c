"""What the commands that run nodes and gateways share: the radio's options, the nodes' settings, and the log."""

import argparse
import logging
import re
from collections.abc import Callable
from functools import partial
from typing import get_args

from micmesh import vital
from micmesh.common import InputError
from micmesh.devices.multicast import DEFAULT_PORT, FIRST_GROUP, MulticastRadio
from micmesh.devices.network import keep_awake
from micmesh.node.settings import Heads, NodeSettings, Signals
from micmesh.protocol.messages import MOST_CARD_DELAY_MS
from micmesh.protocol.station import Note

_log = logging.getLogger("micmesh.station")


def add_radio_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--interface", metavar="NAME", help="of the room's network (default: the one with the default route)")
    add("--radio-port", type=int, default=DEFAULT_PORT, metavar="N", help="UDP, the same for all (%(default)s)")
    # It shows how a clock strays, which is no gain that can be measured. It is off since it adds a line a second. Turn
    # it on to trace a node that keeps losing room time. No journal entry covers it.
    add("--verbose", action="store_true", help="also log room time, every second")


def open_radio(arguments: argparse.Namespace, name: bytes, local_s: Callable[[int], float]) -> MulticastRadio:
    """`name` is a gateway's public key for its room's groups, or `LOBBY`."""
    return MulticastRadio(name, local_s, arguments.interface, arguments.radio_port)


def keep_wifi_awake(arguments: argparse.Namespace) -> None:
    vital.start_thread("wifi", partial(keep_awake, arguments.interface, FIRST_GROUP))


def room_name(arguments: argparse.Namespace) -> str:
    room: str = arguments.room
    if not re.fullmatch(r"[A-Za-z0-9][\w-]{0,63}", room, re.ASCII):
        raise InputError(f"a room's name is up to 64 letters, digits, - and _, such as main-hall, not {room!r}")
    return room


def add_heads_argument(parser: argparse.ArgumentParser) -> None:
    # `each` degraded 1.7% of frames on Wi-Fi, where `2` degraded 4.6%, and `2` takes about half the CPU. Neither is the
    # default, since a room can measure what it affords. Give `each` on a lossy network with cores to spare, and `2`
    # where other work needs them. See journal/two-heads.md.
    meaning = "a head for each group, or 2 that filter for all; auto has 2 unless the nodes have time to spare (auto)"
    parser.add_argument("--heads", choices=get_args(Heads), default="auto", help=meaning)


def add_settings(parser: argparse.ArgumentParser) -> None:
    add_heads_argument(parser)
    # The guard is on. 0.4 gained 0.9 ± 0.2 dB more, but two scenarios then missed the 1 dB promise. Lower it only where
    # gain matters more than the promise. What 0 gains is in journal/guard-on-the-mesh.md, and the choice of 1 in
    # journal/day.md.
    meaning = "trades gain for the 1 dB promise: more is safer, 0 is no guard (default: %(default)g)"
    parser.add_argument("--caution", type=float, default=1.0, help=meaning)
    # It saves a tenth of the CPU, and is off since it gains 1.4 dB less. Turn it on to study the textbook form. See
    # `NodeSettings.danse` and journal/danse-between-groups.md.
    meaning = "each head uses its own group, and one fused signal from each other group; set it on all nodes or none"
    parser.add_argument("--danse", action="store_true", help=meaning)
    # See `NodeSettings.signals` and journal/filtered-signals.md.
    meaning = "members send their signals through the heads' Wiener weights, or plain (default: %(default)s)"
    parser.add_argument("--signals", choices=get_args(Signals), default=NodeSettings.signals, help=meaning)


def card_delay_ms(arguments: argparse.Namespace) -> int | None:
    delay_ms: int | None = arguments.card_delay_ms
    if not 0 <= (delay_ms or 0) <= MOST_CARD_DELAY_MS:
        raise InputError(f"--card-delay-ms must be from 0 to {MOST_CARD_DELAY_MS}")
    return delay_ms


def settings_from(arguments: argparse.Namespace) -> NodeSettings:
    if not 0 <= arguments.caution < 1000:
        raise InputError("--caution must be 0 or more; 1 keeps the promise")
    if arguments.danse and arguments.heads == "2":
        raise InputError("--danse needs a head for each group, so it cannot go with --heads 2")
    return NodeSettings(arguments.caution, danse=arguments.danse, heads=arguments.heads, signals=arguments.signals)


def log_level(arguments: argparse.Namespace) -> int:
    return logging.DEBUG if arguments.verbose else logging.INFO


def log_note(note: Note) -> None:
    _log.log(logging.DEBUG if note.kind in ("clock", "danse") else logging.INFO, note.kind, extra=note.fields)


def add_trust_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--trust", metavar="FINGERPRINT", help="of the room's gateway; a node that is new needs it")


def trusted_gateway(arguments: argparse.Namespace) -> str | None:
    trust: str | None = arguments.trust
    if trust and not re.fullmatch("[0-9a-f]{16}", trust):
        raise InputError("--trust takes the 16 characters that the page Nodes shows for the room's gateway")
    return trust
