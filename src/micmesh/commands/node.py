"""Runs one microphone node, on a sound card or on live PCM (16 kHz, 16-bit little-endian) from standard input.

It finds the room's other nodes by UDP multicast, and exits when its sound ends. docs/operating.md is the guide.

examples:
  micmesh node 7 --key aspen.key --disk /var/lib/micmesh --interface wlan0
  arecord -t raw -f S16_LE -r 16000 -F 8000 | micmesh node 7 --key aspen.key --disk node7 --stdin
"""

import argparse
import fcntl
import gc
import logging
import os
import sys
from pathlib import Path
from random import SystemRandom

from threadpoolctl import threadpool_limits

from micmesh.commands import stations
from micmesh.common import InputError, log_as_json
from micmesh.devices.disk import FolderDisk
from micmesh.devices.driver import Driver
from micmesh.devices.keys import read_key
from micmesh.devices.multicast import MulticastRadio
from micmesh.devices.protocols import Devices
from micmesh.devices.sound import LiveSound, SoundEndedError, pipe, sound_card
from micmesh.node.node import Node
from micmesh.protocol.plan import GATEWAY_ID

_MOST_MICROPHONES = 8
_log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("id", type=int, metavar="ID", help="a number that no other node in the room has")
    add("--disk", type=Path, required=True, metavar="DIR", help="where it keeps frames, in a folder node-ID")
    stations.add_radio_arguments(parser)
    stations.add_caution(parser)
    add("--channels", type=int, default=1, metavar="N", help="how many microphones it has (default: 1)")
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--device", help="a sound card's number, or part of its name (default: the system's)")
    source.add_argument("--stdin", action="store_true", help="take the sound from standard input")


def run(arguments: argparse.Namespace) -> int:
    me, channels = arguments.id, arguments.channels
    if not 0 <= me < GATEWAY_ID:
        raise InputError(f"a node's ID is from 0 to {GATEWAY_ID - 1}, not {me}")
    if not 1 <= channels <= _MOST_MICROPHONES:
        raise InputError(f"--channels must be from 1 to {_MOST_MICROPHONES}")
    key, settings = read_key(arguments.key), stations.settings_from(arguments)
    sound = LiveSound(pipe(sys.stdin.fileno()) if arguments.stdin else sound_card(arguments.device, channels), channels)
    radio = MulticastRadio(key, sound.local_s, arguments.interface, arguments.radio_port)
    disk = _claim(arguments.disk / f"node-{me}")
    log_as_json(stations.log_level(arguments))
    sound.settle()
    node = Node(me, key, SystemRandom(), settings, disk.load())
    gc.freeze()  # or a full collection walks every imported module, which takes longer than a frame can wait
    try:
        with threadpool_limits(1):
            Driver(node, Devices(sound, radio, disk, stations.log_note, sound)).run()
    except SoundEndedError:
        _log.warning("the sound has ended")
    return 0 if arguments.stdin else 1


def _claim(folder: Path) -> FolderDisk:
    """The lock lasts as long as this process."""
    try:
        disk = FolderDisk(folder)
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise InputError(f"another node is running on {folder}; stop it, or give this one another ID") from None
    except OSError as error:
        raise InputError(f"cannot use {folder} ({error.strerror}); choose another --disk") from None
    return disk
