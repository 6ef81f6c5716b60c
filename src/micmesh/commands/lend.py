"""Sends a sound card of this machine to its bridge, as a device. `micmesh host` runs it once a phone has joined.

MICMESH_TOKEN holds the device's token.

example:
  micmesh lend 8720 --device 2
"""

import argparse
import os
import secrets
import signal
import socket
import sys
import time
from contextlib import suppress

from micmesh.common import RATE_HZ, InputError
from micmesh.devices.sound import pipe, silence_libraries, sound_card
from micmesh.phones.sender import Sender
from micmesh.phones.wire import MOST_BYTES, NONCE_BYTES, Token

_PATIENCE_S = 6
_LEAST_BYTES = 2 * RATE_HZ // 200


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("port", type=int, metavar="PORT", help="the bridge's")
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--device", help="as for `micmesh node`")
    source.add_argument("--stdin", action="store_true", help="likewise")


def run(arguments: argparse.Namespace) -> int:
    try:
        token = Token.parse(os.environ.get("MICMESH_TOKEN", ""))
    except ValueError:
        raise InputError("set MICMESH_TOKEN to a device's token") from None
    source = pipe(sys.stdin.fileno()) if arguments.stdin else sound_card(arguments.device, 1)
    silence_libraries()
    sender, pcm = Sender(secrets.randbits(64), RATE_HZ), b""
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as bridge:
        bridge.connect(("127.0.0.1", arguments.port))
        signal.alarm(_PATIENCE_S)  # ends this process if its card hangs, or a new bridge does not know it
        while piece := source():
            if len(pcm := pcm + piece) < _LEAST_BYTES:
                continue
            whole = len(pcm) // 2 * 2
            messages, pcm = sender.capture(pcm[:whole], time.monotonic()), pcm[whole:]
            with suppress(OSError):
                while order := token.open(bridge.recv(MOST_BYTES)):
                    signal.alarm(_PATIENCE_S)
                    messages += sender.receive(order)
            with suppress(OSError):
                for message in messages:
                    bridge.send(token.seal(message, os.urandom(NONCE_BYTES)))
    return 1
