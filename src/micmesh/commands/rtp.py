"""Sends a room to a mixing desk as RTP: 24-bit PCM at 48 kHz, with up to eight sources as its channels.

A SOURCE is mix, talker-N, channel-1 to channel-16, or others, which has all sound that the other sources lack. The
default is the first seven channels and others. With -ungated after its name, a source is not muted between turns.
With -clear (mix-clear), it has no guard and no late echoes.
On a machine with several networks, a multicast group needs --interface, or a route of its own.
The receiver opens the SDP file. This is not yet AES67, which needs PTP. docs/manual/outputs.md is the guide.

examples:
  micmesh rtp aspen --to 239.69.0.1:5004 --interface eth1 --sdp aspen.sdp
  micmesh rtp aspen mix talker-2 --to 127.0.0.1:5004 --sdp aspen.sdp
"""

import argparse
import contextlib
import socket
from collections.abc import Sequence
from pathlib import Path

import uvloop

from micmesh import vital
from micmesh.client import Client
from micmesh.commands.connecting import add_client_arguments, client_from
from micmesh.common import InputError
from micmesh.devices.outbound import connected_sender
from micmesh.outputs.desk import OTHERS, Desk, is_clear, require_source
from micmesh.outputs.rtp import MOST_CHANNELS, MULTICAST_TTL, Packetiser, describe

DEFAULT_SOURCES = (*(f"channel-{number}" for number in range(1, MOST_CHANNELS)), OTHERS)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("room", metavar="ROOM")
    add("sources", nargs="*", metavar="SOURCE", default=DEFAULT_SOURCES)
    add("--to", required=True, metavar="HOST:PORT", help="an IPv4 host or multicast group, and an even port")
    add("--interface", metavar="NAME", help="of the desk's network, or this machine's address on it")
    add("--sdp", type=Path, required=True, metavar="FILE", help="a new file, or the one from an earlier start")
    add_client_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    sources, client = list(map(require_source, arguments.sources)), client_from(arguments)
    if len(sources) > MOST_CHANNELS:
        raise InputError(f"one RTP stream carries {MOST_CHANNELS} sources; start a second for the rest")
    if len({*map(is_clear, sources)}) > 1:
        raise InputError("one RTP stream carries clear sources or the others; start a second for the rest")
    sender, interface = connected_sender(arguments.to, arguments.interface)
    with sender:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_TTL, MULTICAST_TTL)
        sender.setblocking(False)
        if arguments.sdp.exists() and b"s=micmesh " not in arguments.sdp.read_bytes():
            raise InputError(f"{arguments.sdp} exists, and micmesh did not write it; choose another --sdp")
        uvloop.run(client.request("GET", "rooms", arguments.room, "outputs"))  # a wrong room or token leaves no file
        origin = sender.getsockname()[0]
        arguments.sdp.write_text(describe(arguments.room, sources, origin, *sender.getpeername()))
        print(f"Sending to {arguments.to} on {interface} ({origin}), unencrypted.", flush=True)
        uvloop.run(_serve(client, arguments.room, sources, sender))
    return 0


async def _serve(client: Client, room: str, sources: Sequence[str], sender: socket.socket) -> None:
    async def send() -> None:
        packetiser = Packetiser(len(sources))
        with desk.tap(sources) as blocks:
            while True:
                for packet in packetiser.packets(await blocks.get()):
                    with contextlib.suppress(OSError):  # the receiver may come and go
                        sender.send(packet)

    desk = Desk(client, room, clear=is_clear(sources[0]))
    async with vital.alongside(send()):
        await desk.run()
