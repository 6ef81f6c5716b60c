"""Lists, exports, verifies, repairs and deletes what has been saved.

SOURCE is a run's folder, or the archive's servers: tls://HOST:PORT,..., or nats:// with no TLS (their token, if any,
goes in MICMESH_ARCHIVE_TOKEN). A TIME is a date and time, in your own zone unless it names one, or +SECONDS
after the oldest frame that the archive holds of the room. `delete --yes` takes only dates, since that frame changes.

examples:
  micmesh archive list runs/demo
  micmesh archive list runs/demo aspen
  micmesh archive export runs/demo aspen --start +10 --stop +40 --out keynote
  micmesh archive verify nats://127.0.0.1:4222 aspen --start 2027-01-04T09:00
  micmesh archive scrub tls://alder:4222,tls://birch:4222,tls://cedar:4222 aspen
  micmesh archive retain nats://127.0.0.1:4222 aspen --days 30
  micmesh archive delete nats://127.0.0.1:4222 aspen --start 2027-01-04T09:00 --stop 2027-01-04T09:05 --yes
  micmesh archive delete nats://127.0.0.1:4222 aspen --stream 4711-9k2x0a1bc2 --yes
"""

import argparse
import gc
import os
from pathlib import Path

import uvloop
from soundfile import LibsndfileError

from micmesh.archive import spans
from micmesh.archive.spans import Store
from micmesh.archive.stores import RunCopy, Servers
from micmesh.archive.union import REPLICAS
from micmesh.commands.archive.checking import scrub, verify
from micmesh.commands.archive.deleting import delete, retain
from micmesh.commands.archive.exporting import export_span
from micmesh.commands.archive.listing import list_held
from micmesh.commands.archive.source import warn
from micmesh.commands.connecting import add_deliverable, add_recogniser, add_ungated
from micmesh.common import InputError

_ACTIONS = {
    "list": list_held,
    "export": export_span,
    "verify": verify,
    "scrub": scrub,
    "retain": retain,
    "delete": delete,
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(metavar="ACTION", required=True)
    parsers = {}
    for name, action in _ACTIONS.items():
        parsers[action] = sub = actions.add_parser(name, help=action.__doc__, description=action.__doc__)
        sub.set_defaults(action=action)
        sub.add_argument("source", metavar="SOURCE")
        sub.add_argument("room", metavar="ROOM", nargs="?" if action is list_held else None)
    for action in (export_span, verify, delete):
        parsers[action].add_argument("--start", metavar="TIME")
        parsers[action].add_argument("--stop", metavar="TIME")
    parsers[export_span].add_argument("--out", type=Path, required=True, metavar="FOLDER", help="a new folder")
    parsers[export_span].add_argument("--meeting", type=Path, metavar="JSON", help=argparse.SUPPRESS)  # for the proxy
    # It adds the words to an export. It is off since it needs the recogniser and its time, which was not measured
    # apart. Turn it on for minutes or subtitles. See journal/deliverable.md.
    parsers[export_span].add_argument(
        "--transcript", action="store_true", help="add one, as subtitles, text and a document"
    )
    parsers[export_span].add_argument("--title", help="names the client's folder (default: the room and the date)")
    add_deliverable(parsers[export_span])
    add_ungated(parsers[export_span])
    # The clear signal has about 3 points fewer word errors. It is off since only the streams' own frames are `saved`
    # and keep the 1 dB promise. Turn it on for files that people will listen to. See journal/clear.md.
    parsers[export_span].add_argument("--clear", action="store_true", help="the clear signal: no guard, no late echoes")
    add_recogniser(parsers[export_span])
    # It lets a transcript be read again whose corrections every server has lost. It is off since words that staff took
    # out then come back. Turn it on once no backup can be had. See journal/catalogued-texts.md.
    parsers[scrub].add_argument("--give-up-corrections", action="store_true", help="those that no server has")
    # It lets erasures end without a store that no server uses any more. It is off since that may still have sound.
    # Turn it on once that is destroyed. See journal/bugs/OP2-no-deletion-without-the-store.md.
    parsers[scrub].add_argument("--give-up-stores", action="store_true", help="those that no server uses any more")
    # It lets `verify` pass again after a loss for good. It is off since a backup may have that sound. Turn it on once
    # none can be had. See journal/bugs/OT5-a-lost-meeting-was-called-whole.md.
    parsers[scrub].add_argument("--give-up-sound", action="store_true", help="saved sound that no server has")
    parsers[delete].add_argument(
        "--stream", action="append", metavar="ID", help="this, and the room track of its time; may repeat"
    )
    parsers[delete].add_argument("--all", action="store_true", help="the whole room, up to now")
    parsers[retain].add_argument("--days", type=float, required=True, help="'inf' keeps everything, as at first")
    parsers[retain].add_argument("--yes", action="store_true", help="set it even if that deletes sound at once")
    parsers[delete].add_argument("--yes", action="store_true", help="do it; without this, only say what would go")


def run(arguments: argparse.Namespace) -> int:
    async def act() -> int:
        if arguments.room is not None:
            await spans.require_room(store, arguments.room)
        status = 0
        if isinstance(store, Servers) and not is_for_a_proxy:  # a meeting's own orders say what it should have
            for room in [arguments.room] if arguments.room else await store.rooms():
                if why := await store.unread_store(room):
                    warn(f"No server has been able to read the store of room {room}, which may have more: {why}.")
                    status = 1
        try:
            status = int(await arguments.action(store, arguments) or status)
        except LibsndfileError as error:
            raise InputError(f"cannot write a sound file ({error.error_string}); its disk may be full") from None
        if isinstance(store, Servers) and (named := len(set(source.split(",")))) < REPLICAS:
            warn(f"This is only of the {named} named, and an archive has {REPLICAS} servers.")
        return status

    source, token = arguments.source, os.environ.get("MICMESH_ARCHIVE_TOKEN")
    store: Store = Servers(source.split(","), token) if "://" in source else RunCopy(Path(source))
    is_for_a_proxy = bool(getattr(arguments, "meeting", None))
    if isinstance(store, Servers) and not is_for_a_proxy:
        store.sight = "doubted"  # the archive's own token is how a person hears what they must decide
    gc.freeze()
    gc.set_threshold(50_000)  # a page is 20,000 objects, and has no cycles
    return uvloop.run(act())
