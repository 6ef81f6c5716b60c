"""The actions of `micmesh meeting` for transcripts and for links that last."""

import argparse
import asyncio
import re
import sys
import time
from pathlib import Path
from typing import Any

import segno

from micmesh.client import Client
from micmesh.common import InputError, printable
from micmesh.events import SOMEONE, called

ACTIONS = {
    "transcript": "print a meeting's transcript, with each line's id",
    "correct": "change a line's words or its talker",
    "search": "list the meetings in which all of these words were said",
    "share": "make, list or revoke the read-only links to a meeting",
    "link": "print or revoke a room's lasting link for its screen, its overlay or its printed QR code",
}
_LACKING = "was never saved, or is damaged, on a silent server, or in a language for which the proxy has no model"
_POLL_S = 1.0
_SAVED_WITHIN_S = 15.0


def add_arguments(parsers: dict[str, argparse.ArgumentParser]) -> None:
    _add_settings(parsers["open"], are_needed=True)
    _add_settings(parsers["change"], are_needed=False)
    parsers["transcript"].add_argument("--again", action="store_true", help="make it anew, but for corrected lines")
    add = parsers["correct"].add_argument
    add("line", metavar="LINE", help="its id, from `transcript`")
    add("--text", help="an empty one takes the line out")
    add("--talker", help="0 is nobody in particular")
    add("--undo", action="store_true", help="give back what the recogniser had")
    add = parsers["share"].add_argument
    add("--who", metavar="NAME", help="make a link for them")
    add("--days", type=float, default=30, help="until it expires (default: %(default)g)")
    add("--room-track", action="store_true", help="let their export have room.flac, which has every aside")
    add("--revoke", metavar="LINK", help="its id")
    add = parsers["link"].add_argument
    add("kind", choices=["screen", "overlay", "poster"])
    add("--revoke", action="store_true", help="shut out all who have it; the next one is new")


def _add_settings(parser: argparse.ArgumentParser, *, are_needed: bool) -> None:
    add = parser.add_argument
    add("--title", required=are_needed)
    add("--retain-days", type=float, required=are_needed, metavar="N", help="from its close until it is erased")
    add("--languages", metavar="CODE,...", help="that may be spoken (at first: en)")
    # Of 36 listed words, 18 were right with the list and 13 without, and one was false. It is off since only the staff
    # know the names. Give it for a meeting with unusual ones. See journal/recogniser.md.
    add(
        "--words", type=Path, metavar="FILE", help="names and terms for the recogniser, in UTF-8, with one on each line"
    )
    # It keeps a meeting off the room's screen, overlay and printed code. It is off since those are made to follow every
    # meeting. Turn it on for a confidential one. See journal/transcripts.md.
    add("--private", action=argparse.BooleanOptionalAction, help="the room's lasting links do not show it")
    # It lets attendees read by the room's printed code. It is off since whoever has scanned that at any earlier meeting
    # can then read too. Turn it on for a public one. See journal/bugs/WK28-the-poster-shows-the-next-meeting.md.
    add("--poster", action=argparse.BooleanOptionalAction, help="whoever has the code of the room's poster can read it")


def settings_from(arguments: argparse.Namespace) -> dict[str, object]:
    settings = {"title": arguments.title, "retention_days": arguments.retain_days, "private": arguments.private}
    settings["poster"] = arguments.poster
    if arguments.languages is not None:
        settings["languages"] = re.split(r"[,;\s]+", arguments.languages)
    if arguments.words:
        try:
            settings["words"] = arguments.words.read_text("utf-8-sig").splitlines()
        except (OSError, UnicodeError) as error:
            raise InputError(f"cannot read {arguments.words} as text in UTF-8 ({error})") from None
    return {key: it for key, it in settings.items() if it is not None}


async def act(client: Client, arguments: argparse.Namespace) -> bool:
    """Returns whether the whole job is done."""
    if arguments.action == "search":
        return await _search(client, " ".join(arguments.words))
    if arguments.action == "link":
        await _link(client, arguments)
        return True
    meeting = await client.request("GET", *(path := ("rooms", arguments.room, "meetings")), arguments.id)
    action = {"transcript": _transcript, "correct": _correct, "share": _share}[arguments.action]
    return await action(client, (*path, meeting["id"]), meeting, arguments)


async def _transcript(
    client: Client, path: tuple[str, ...], meeting: dict[str, Any], given: argparse.Namespace, /
) -> bool:
    if given.again:
        await client.request("POST", *path, "transcript")
    give_up_at_s = time.monotonic() + _SAVED_WITHIN_S
    while True:
        it = await client.request("GET", *path, "transcript", details="1")
        is_unsaved = it["saving"] and time.monotonic() > give_up_at_s
        if it["whole"] or is_unsaved or it["lacking"] or meeting["state"] != "closed":
            break
        await asyncio.sleep(_POLL_S)
    for line in it["details"]:
        print(line["id"], _said(meeting, line["speaker"], line["start"], line["text"]), sep="\t")
    if not it["whole"]:
        why = _LACKING if it["lacking"] else "is yet to be spoken or saved"
        print(f"This is not all of it: some of the meeting's sound {why}.", file=sys.stderr)
    return bool(it["whole"])


async def _correct(
    client: Client, path: tuple[str, ...], meeting: dict[str, Any], given: argparse.Namespace, /
) -> bool:
    change = {key: it for key in ("text", "talker") if (it := getattr(given, key)) is not None}
    if given.undo == bool(change):
        raise InputError("give --text, --talker or both; or else --undo")
    body = change or {"text": None, "talker": None}
    line = await client.request("PATCH", *path, "transcript", given.line, body=body)
    print(line["id"], _said(meeting, line["speaker"], line["start"], line["text"]), sep="\t")
    return True


async def _share(client: Client, path: tuple[str, ...], meeting: dict[str, Any], given: argparse.Namespace, /) -> bool:
    if given.revoke is not None:
        await client.request("DELETE", *path, "guests", given.revoke)
    if given.who is not None:
        wish = {"who": given.who, "days": given.days}  # for a change, the proxy is stricter about what `latest` means
        room_track = "on" if given.room_track else "off"
        guests = [await client.request("POST", *path[:-1], given.id, "guests", body=wish, room_track=room_track)]
        if guests[0]["meeting"] != meeting["id"]:
            meeting = await client.request("GET", *path[:-1], guests[0]["meeting"])
    else:
        guests = (await client.request("GET", *path, "guests"))["guests"]
    print(summary_of(meeting), file=sys.stderr)
    for it in guests:
        until = time.strftime("until %Y-%m-%d %H:%M", time.localtime(it["expires_at"]))
        print(it["id"], it["who"], until, it["url"], sep="\t")
    return True


async def _link(client: Client, arguments: argparse.Namespace) -> None:
    method = "DELETE" if arguments.revoke else "PUT"
    links = (await client.request(method, "rooms", arguments.room, "links", arguments.kind))["links"]
    if link := links.get(arguments.kind):
        if arguments.kind == "poster":
            segno.make_qr(link["url"]).terminal(compact=True)
        print(link["url"])
        if link["expires_at"]:
            until = time.strftime("%Y-%m-%d %H:%M", time.localtime(link["expires_at"]))
            print(f"It ends with the token of {link['made_by']}, by {until}.", file=sys.stderr)
    else:
        print(f"The link for the {arguments.kind} is revoked.")


async def _search(client: Client, words: str) -> bool:
    found: dict[str, Any] = {"before": "inf"}
    is_whole = True
    while found["before"] is not None:
        found = await client.request("GET", "transcripts", q=words, before=str(found["before"]))
        is_whole &= bool(found["whole"])
        for meeting in found["meetings"]:
            print(summary_of(meeting))
            for speaker, start, _, text, *is_anybodys in meeting["lines"]:
                print("", _said(meeting, None if is_anybodys else speaker, start, text), sep="\t")
    if not is_whole:
        print("Some transcripts have yet to be made or indexed, so there may be more. Try again soon.", file=sys.stderr)
    return is_whole


def summary_of(meeting: dict[str, Any]) -> str:
    opened = time.strftime("%Y-%m-%d %H:%M", time.localtime(meeting["opened_at"]))
    return "\t".join([meeting["id"], meeting["room"], opened, meeting["state"], meeting["title"]])


def _said(meeting: dict[str, Any], speaker: str | None, start: float, text: str) -> str:
    talkers = meeting["talkers"].items()
    name = next((called(number, it.get("name")) for number, it in talkers if speaker in it["streams"]), SOMEONE)
    return "\t".join([time.strftime("%H:%M:%S", time.localtime(start)), name, printable(text)])
