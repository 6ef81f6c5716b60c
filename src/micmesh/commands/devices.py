"""Lists, adds and removes the phones and other thin microphones of a room that `micmesh host` runs.

examples:
  micmesh devices list
  micmesh devices link                  (the QR code by which phones join)
  micmesh devices new-link              (the old one then lets nobody in; those who are in stay)
  micmesh devices add "Lectern"         (prints the token for a microcontroller)
  micmesh devices remove device-3       (by its id, its node or its name; removing a phone changes the link)
"""

import argparse
import asyncio

from micmesh.commands.connecting import add_client_arguments, client_from
from micmesh.commands.host_phones import invitation
from micmesh.common import InputError, printable


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("action", choices=["list", "link", "new-link", "add", "remove"], metavar="ACTION")
    parser.add_argument("device", nargs="?", metavar="DEVICE", help="to add or to remove")
    parser.add_argument("--room", default="main", help="default: %(default)s")
    add_client_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    if bool(arguments.device) != (arguments.action in ("add", "remove")):
        raise InputError("name a device to add or to remove, and none otherwise; the room goes after --room")
    print(asyncio.run(_act(arguments)))
    return 0


async def _act(arguments: argparse.Namespace) -> str:
    client, path, named = client_from(arguments), ("rooms", arguments.room, "devices"), arguments.device
    if arguments.action == "add":
        return str((await client.request("POST", *path, body={"name": named}))["token"])
    if arguments.action == "new-link":
        return invitation((await client.request("POST", *path, "link"))["link"])
    before = await client.request("GET", *path)
    if arguments.action == "link":
        return invitation(before["link"])
    if arguments.action == "list":
        rows = (
            f"{it['id']}  {it['node'] or '-':10} {it['state']:9} {printable(it['name'])}  {printable(it['reason'])}"
            for it in before["devices"]
        )
        return "\n".join(map(str.rstrip, rows)) or "No device has joined."
    # A phone chooses its own name, which must not let it pass for another.
    matches = ([it for it in before["devices"] if it[key] == named] for key in ("id", "node", "name"))
    if len(found := next(filter(None, matches), [])) != 1:
        raise InputError(f"{len(found)} devices are called {named!r}; give an id from `micmesh devices list`")
    after = await client.request("DELETE", *path, found[0]["id"])
    return "It is out." if after["link"] == before["link"] else "It is out. It knew the link, so that has changed."
