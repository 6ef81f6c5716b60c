"""Prints a signed, expiring token for one role in one room, or with '*' in every room.

MICMESH_TOKEN holds the venue's secret, or an owner's token and then the proxy is asked. The roles:
  metrics   reads /metrics, for Prometheus, and nothing else; it is for '*', and lasts a year
  captions  reads the captions, and gets no audio
  audio     also hears the talkers, from now on
  captioner is for `micmesh captioner`, and so hears the rooms that it is given; it lasts a year
  archive   finds, exports and erases meetings, and hears their history
  operate   opens and mutes meetings, looks after the nodes, and hears the talkers and the raw microphones
  staff     is archive and operate together
  owner     may also make and revoke tokens
  gateway   is not a token: it prints the secrets for that room's gateway, which open no other room;
            for the archive's, set MICMESH_ARCHIVE_TOKEN too

examples:
  micmesh token audio aspen --who "AV desk" --hours 10
  micmesh token gateway aspen > aspen.env
  micmesh token revoke 3fa9c01d77b2 --url https://venue:8700     (the token itself, or its id from the access log)
"""

import argparse
import asyncio
import os
from typing import get_args

from micmesh.archive.servers import gateway_token
from micmesh.client.live import Client
from micmesh.commands.connecting import add_url, require_strong
from micmesh.common import InputError, room_secret
from micmesh.proxy.access import tokens

_MOST_HOURS = 24 * 366


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("role", choices=[*get_args(tokens.Role), "gateway", "revoke"], metavar="ROLE")
    parser.add_argument("room", metavar="ROOM")
    add_url(parser)
    parser.add_argument("--who", metavar="NAME", help="who will hold it, for the access log")
    parser.add_argument(
        "--hours", type=float, help="until it expires (default: 12, and a year for metrics or a captioner)"
    )


def run(arguments: argparse.Namespace) -> int:
    if not (secret := os.environ.get("MICMESH_TOKEN")):
        raise InputError("set MICMESH_TOKEN to the venue's secret, as for `micmesh door`")
    require_strong(secret)
    if arguments.role == "revoke":
        id = tokens.id_in(arguments.room) or arguments.room
        asyncio.run(Client(arguments.url, secret).request("DELETE", "tokens", id))
        print(f"The token {id} is revoked.")
        return 0
    if arguments.role == "gateway":
        if tokens.id_in(secret):
            raise InputError("a gateway's secrets are made from the venue's secret itself, not from a token")
        print(f"MICMESH_TOKEN={room_secret(secret, arguments.room)}")
        if archive_token := os.environ.get("MICMESH_ARCHIVE_TOKEN"):
            print(f"MICMESH_ARCHIVE_TOKEN={gateway_token(archive_token, arguments.room)}")
        return 0
    if not arguments.who:
        raise InputError("say with --who who will hold the token; the access log names them")
    if arguments.role == "metrics" and arguments.room != tokens.EVERY_ROOM:
        raise InputError("the metrics are of the whole venue; give '*' as the room")
    if arguments.hours is None:
        arguments.hours = _MOST_HOURS if arguments.role in ("metrics", "captioner") else 12
    if not 0 < arguments.hours <= _MOST_HOURS:
        raise InputError(f"--hours must be above 0 and at most {_MOST_HOURS}")
    if tokens.id_in(secret):
        wish = {"who": arguments.who, "role": arguments.role, "room": arguments.room, "days": arguments.hours / 24}
        print(asyncio.run(Client(arguments.url, secret).request("POST", "tokens", body=wish))["token"])
    else:
        print(tokens.issue(secret, arguments.who, arguments.role, arguments.room, arguments.hours * 3600))
    return 0
