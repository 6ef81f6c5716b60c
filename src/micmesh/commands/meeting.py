"""Opens, mutes, closes, finds, exports and erases meetings. A room listens only during one.

A TALKER is a number from `show`. docs/manual/meetings.md is the guide.

examples:
  micmesh meeting open aspen --title "Board, January" --retain-days 30
  micmesh meeting mute aspen
  micmesh meeting name aspen 2 "Ada Byron"
  micmesh meeting find board 2027-01
  micmesh meeting share aspen --id 9f2c0b6d --who "Acme Ltd"
  micmesh meeting link aspen screen
  micmesh meeting export aspen --id 9f2c0b6d --out board.zip
  micmesh meeting erase aspen 2 --id 9f2c0b6d --yes
"""

import argparse
import asyncio
import json
import secrets
import sys
import time
from pathlib import Path
from typing import Any
from zipfile import ZipFile

import segno

from micmesh import durable
from micmesh.client import Client
from micmesh.commands import meeting_text
from micmesh.commands.connecting import add_client_arguments, add_deliverable, add_ungated, client_from
from micmesh.commands.meeting_text import summary_of
from micmesh.common import InputError, printable

_PROGRESS_EVERY_S = 2.0
_ACTIONS = {
    "open": "open a meeting, so that the room listens",
    "mute": "make the room's nodes drop all sound",
    "unmute": "make them listen again",
    "close": "end the meeting",
    "show": "print a meeting and its talkers",
    "change": "change a meeting's title, retention, languages or word list",
    "invite": "print the address and the QR code of the meeting's captions",
    "name": "name a talker",
    "channel": "put a talker on a numbered channel of the outputs",
    "merge": "make one talker of two who are the same person",
    "find": "list the meetings whose title, room, date or talkers have all of these words",
    "export": "download a meeting: each talker's audio, a mix, subtitles and a transcript",
    "erase": "erase the moments in which a talker spoke, from everyone's streams",
    "delete": "erase a whole meeting",
    "settle": "erase or keep what is withheld because it is in doubt",
    **meeting_text.ACTIONS,
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", metavar="ACTION", required=True)
    for action, summary in _ACTIONS.items():
        sub = actions.add_parser(action, help=summary, description=summary)
        add = sub.add_argument
        if action in ("find", "search"):
            add("words", nargs="*" if action == "find" else "+", metavar="WORD")
        else:
            add("room", metavar="ROOM")
        if action in ("name", "channel", "merge", "erase"):
            add("talker", metavar="TALKER")
        if action in ("show", "name", "merge", "export", "change", "transcript", "correct", "share"):
            add("--id", default="latest", help="of the meeting (default: the room's latest)")
        if action in ("erase", "delete"):
            add("--id", default="latest", help="of the meeting; --yes needs it (default: the room's latest)")
            add("--yes", action="store_true", help="do it; this cannot be undone")
        if action == "open":
            add("--hours", type=float, default=12, help="after which it closes by itself (default: %(default)g)")
        elif action == "name":
            add("name", metavar="NAME")
        elif action == "merge":
            add("same_as", type=int, metavar="INTO")
        elif action == "channel":
            add("channel", type=int, metavar="N")
        elif action == "invite":
            add("--new-code", action="store_true", help="shut out everyone who has the present one")
        elif action == "export":
            add("--out", type=Path, required=True, metavar="FILE.zip", help="a new file")
            add_ungated(sub)
            add_deliverable(sub)
        add_client_arguments(sub)
    meeting_text.add_arguments(actions.choices)
    heard = (
        "those that you have heard to be theirs; it destroys no other, and needs this after a mute or a link by voice"
    )
    actions.choices["erase"].add_argument("--streams", default="", metavar="ID,...", help=heard)
    (settle := actions.choices["settle"]).add_argument("--id", required=True, help="of the meeting")
    settle.add_argument("--doubt", action="append", default=[], metavar="ID", help="as `show` lists it; may repeat")
    verdict = settle.add_mutually_exclusive_group(required=True)
    verdict.add_argument("--erase", action="store_true", help="destroy it; this cannot be undone")
    verdict.add_argument("--keep", action="store_true", help="keep it, and let it be read again")


def run(arguments: argparse.Namespace) -> int:
    return 0 if asyncio.run(_act(client_from(arguments), arguments)) else 1


async def _act(client: Client, arguments: argparse.Namespace) -> bool:
    """Returns whether the whole job is done."""
    if arguments.action in meeting_text.ACTIONS:
        return await meeting_text.act(client, arguments)
    if arguments.action == "find":
        for meeting in (await client.request("GET", "meetings", q=" ".join(arguments.words)))["meetings"]:
            print(summary_of(meeting))
        return True
    path = "rooms", arguments.room, "meetings", getattr(arguments, "id", None) or "current"
    if arguments.action == "invite":
        invitation = await client.request("POST" if arguments.new_code else "GET", *path, "invitation")
        segno.make_qr(invitation["url"]).terminal(compact=True)
        print("{url}\nor type the code {code} at {site}".format(**invitation))
        return True
    if arguments.action == "export":
        wishes = {"loudness": arguments.loudness, "files": "streams" if arguments.streams_only else "all"}
        if arguments.room_track is not None:
            wishes["room_track"] = "on" if arguments.room_track else "off"
        return await _export(client, path, arguments.out, gated=not arguments.ungated, **wishes)
    if getattr(arguments, "yes", False) or getattr(arguments, "erase", False):
        await _require_an_id(client, path, arguments.action)
    _show(meeting := await _swept(client, await _change(client, path, arguments), arguments))
    if arguments.action in ("mute", "close"):
        return bool(meeting["confirmed"])
    is_unswept = meeting["erasing"] or meeting.get("unswept_servers")
    return not (arguments.action in ("erase", "delete", "settle") and is_unswept)


async def _swept(client: Client, meeting: dict[str, Any], arguments: argparse.Namespace) -> dict[str, Any]:
    """Waits for an erasure to leave the disks, unless the room raises the alarm that it is held up."""
    path, began_at_s = ("rooms", arguments.room), time.monotonic()
    while meeting["erasing"] and arguments.action in ("erase", "delete", "settle"):
        print(
            f"Nobody can read it any more. Sweeping the disks: {time.monotonic() - began_at_s:.0f} s", file=sys.stderr
        )
        await asyncio.sleep(_PROGRESS_EVERY_S)
        listed = (await client.request("GET", "rooms"))["rooms"]
        if any(f"meeting {meeting['id']} is held up" in text for it in listed for text in it["troubles"]):
            break
        try:
            meeting |= await client.request("GET", *path, "meetings", meeting["id"])
        except InputError as error:
            if "there is no meeting" not in str(error):
                raise
            meeting["erasing"] = False
    return meeting


async def _require_an_id(client: Client, path: tuple[str, ...], action: str) -> None:
    """Another meeting may have opened since the operator looked, and its talkers have the same numbers."""
    if path[-1] in ("current", "latest"):
        meeting = await client.request("GET", *path)
        care = ", and close it first" * (action == "delete" and meeting["state"] != "closed")
        raise InputError(f"nothing was done: if you mean {meeting['title']!r}, give --id {meeting['id']}{care}")


async def _change(client: Client, path: tuple[str, ...], arguments: argparse.Namespace) -> dict[str, Any]:
    talker = ("talkers", arguments.talker) if "talker" in arguments else ()
    match arguments.action:
        case "open":
            if not (0 <= arguments.retain_days <= 36_500 and 0 < arguments.hours <= 24 * 366):
                raise InputError(
                    "--retain-days must be above 0 and at most 36500, and --hours above 0 and at most a year"
                )
            body = meeting_text.settings_from(arguments) | {"hours": arguments.hours}
            return await client.request("POST", *path[:-1], body=body)
        case "change":
            return await client.request("PATCH", *path, body=meeting_text.settings_from(arguments))
        case "settle":
            verdict = {"erase": arguments.erase, "doubts": arguments.doubt}
            return await client.request("POST", *path, "settle", body=verdict)
        case "show":
            return await client.request("GET", *path)
        case "name" | "channel" | "merge":
            key = "same_as" if arguments.action == "merge" else arguments.action
            return await client.request("PATCH", *path, *talker, body={key: getattr(arguments, key)})
        case "erase" | "delete":
            if not arguments.yes:
                meeting = await client.request("GET", *path)
                what = await _what_would_go(client, (*path[:-1], meeting["id"]), meeting, talker, arguments)
                raise InputError(f"this would erase {what}; add --yes and --id {meeting['id']} to do so")
            return await client.request("DELETE", *path, *talker, **({"streams": arguments.streams} if talker else {}))
    return await client.request("POST", *path, arguments.action)


async def _what_would_go(
    client: Client,
    path: tuple[str, ...],
    meeting: dict[str, Any],
    talker: tuple[str, ...],
    arguments: argparse.Namespace,
) -> str:
    """Returns the proxy's preview of this very order, in words."""
    title = meeting["title"]
    if not talker:
        return f"all of {title!r} for good"
    cost = await client.request("GET", *path, *talker, "erasure", streams=arguments.streams)
    track = f"{cost['room_track_s']:.0f} s of " if "room_track_s" in cost else ""  # a proxy of 0.5.0 does not say
    clauses = [
        f"talker {talker[1]}'s {cost['own_s']:.0f} s of speech from {title!r} for good, "
        f"and with it {cost['others_s']:.0f} s of other people's, who spoke at the same moments",
        f"{track}the room track would go too, with any remark over a talker that is in no stream",
    ]
    listed = (
        entry["streams"] for number, entry in meeting["talkers"].items() if talker[1] in (number, *entry["streams"])
    )
    if unnamed := [stream for stream in next(listed, []) if stream in cost.get("withheld_streams", ())]:
        clauses.append(
            f"their streams {','.join(unnamed)} were joined by a guess, so they are only withheld unless --streams "
            "names them"
        )
    unsure = []
    if cost["withheld_s"]:
        unsure.append(f"{cost['withheld_s']:.0f} s in which they may have spoken")
    if numbers := ", ".join(map(str, cost["withheld_talkers"])):
        unsure.append(f"the remarks under the numbers {numbers}, which may be theirs")
    if unsure:
        clauses.append(f"it would also withhold {' and '.join(unsure)}, and there is no export until you settle that")
    if meeting["state"] != "closed":
        clauses.append("what they say from now on is recorded, unless you mute the room")
    return "; ".join(clauses)


async def _export(client: Client, path: tuple[str, ...], out: Path, *, gated: bool, **wishes: str) -> bool:
    """Returns whether it has all that was saved, and not erased."""
    _require_new(out)
    draft = out.with_name(f".export-{secrets.token_hex(4)}")
    try:
        with draft.open("xb") as file:
            await client.download(file, *path, "export", gate="on" if gated else "off", **wishes)
        durable.sync(draft)  # whoever has an export may go on to delete the meeting
        _require_new(out)
        draft.rename(out)
    finally:
        draft.unlink(missing_ok=True)
    durable.sync(out.parent)
    with ZipFile(out) as packed:
        summary = json.loads(packed.read(next(name for name in packed.namelist() if name.endswith("/export.json"))))
    print(out)
    for sentence in summary.get("missing", ()):
        print(printable(sentence), file=sys.stderr)
    return bool(summary.get("whole", True))


def _require_new(out: Path) -> None:
    if out.exists():
        raise InputError(f"{out} exists already; name a new file, so that nothing is overwritten")


def _show(meeting: dict[str, Any]) -> None:
    print(summary_of(meeting))
    for number, talker in meeting["talkers"].items():
        fate = time.strftime("erased up to %H:%M:%S", time.localtime(at)) if (at := talker.get("erased_at")) else ""
        print(f"  talker {number}\tchannel {talker.get('channel', '-')}\t{talker.get('name', '')}\t{fate}".rstrip())
    for id, doubt in meeting["doubts"].items():
        print(f"In doubt, until `micmesh meeting settle --doubt {id}` decides: {doubt}.", file=sys.stderr)
    if meeting["doubt"] and not meeting["doubts"]:
        print(f"In doubt, until `micmesh meeting settle` decides: {meeting['doubt']}.", file=sys.stderr)
    if meeting["erasing"]:
        print("An erasure is under way. `micmesh meeting show` says so until the disks are swept.", file=sys.stderr)
    elif silent := meeting.get("unswept_servers"):
        left = "still has the sound, unreadable, until the room's gateway reaches it"
        print(f"{silent} of the archive's servers does not answer, and {left}.", file=sys.stderr)
    if meeting["state"] == "open" and meeting["nodes"] == 0:
        print("The room has no nodes, so nothing will be heard. Approve some on the page Nodes.", file=sys.stderr)
    if meeting["muted_because"] == "crossed":
        print("It crossed an order that was given elsewhere, and so is muted until you unmute it.", file=sys.stderr)
    if unmuted := meeting["unmuted_nodes"]:
        muted = f"Muted on {meeting['nodes'] - len(unmuted)} of {meeting['nodes']} nodes."
        print(f"{muted} These may still be listening: {', '.join(unmuted.values())}.", file=sys.stderr)
        print("If you have seen that a node is switched off, mark it so on the page Nodes.", file=sys.stderr)
    elif not meeting["confirmed"]:
        print("The room's gateway has not confirmed this yet, so its nodes may still be listening.", file=sys.stderr)
