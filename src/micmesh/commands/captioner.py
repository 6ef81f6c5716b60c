"""Lends this machine's cores to a venue's captions, until Ctrl-C. Run one on each machine that has some to spare.

The proxies give it rooms, and then caption every open meeting, whether or not anybody reads. If it dies, its rooms
go on at another captioner, or at a proxy. It stores nothing. docs/manual/captions.md is the guide.

    export MICMESH_TOKEN=...     # from: micmesh token captioner '*' --who "caption machine 1"
    micmesh captioner --url https://oak.venue:8700,https://elm.venue:8700
"""

import argparse
import asyncio
import os

from micmesh.client.asr import load_recogniser
from micmesh.commands.connecting import add_client_arguments, add_no_tls, add_recogniser, require_tls_to_the_recogniser
from micmesh.common import InputError, log_as_json
from micmesh.proxy.captions.captioner import Worker

_CORES_A_ROOM = 1.5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    meaning = "the most that it captions at once (default here: %(default)s)"
    parser.add_argument("--rooms", type=int, default=max(int(cores / _CORES_A_ROOM), 1), metavar="N", help=meaning)
    add_recogniser(parser)
    add_client_arguments(parser)
    add_no_tls(parser)


def run(arguments: argparse.Namespace) -> int:
    if not 0 < arguments.rooms <= 1000:
        raise InputError("--rooms must be from 1 to 1000")
    require_tls_to_the_recogniser(arguments)
    worker = Worker(arguments.url, arguments.token, arguments.recogniser, arguments.rooms)
    load_recogniser(arguments.recogniser)  # so that no room waits for a download, or goes to a machine that cannot work
    log_as_json()
    asyncio.run(worker.run())
    return 0
