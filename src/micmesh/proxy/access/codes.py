"""A meeting's code ends with any token that has been shown it, or its holder could read on after their revocation."""

from collections.abc import Container

from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.view import MeetingView

_SHOWN_TO = "code shown to/"  # and a token's id. The note has the last code that it, or one that it made, was shown.


def note_shown(room: Room, meeting: MeetingView, grant: Grant) -> bool:
    """Notes that the grant is shown the meeting's code. Returns whether that is news."""
    keys = [_SHOWN_TO + id for id in (grant.id, *grant.via) if meeting.notes.get(_SHOWN_TO + id) != meeting.code]
    for key in keys:
        room.notes.write(meeting.id, key, meeting.code or "", overrules=True)
    return bool(keys)


def ends_with(room: Room, revoked: Container[str]) -> bool:
    """Returns whether one of those tokens has been shown the code of the room's open meeting."""
    if (meeting := room.current) is None:
        return False
    shown = (key for key, code in meeting.notes.items() if key.startswith(_SHOWN_TO) and code == meeting.code)
    return any(key.removeprefix(_SHOWN_TO) in revoked for key in shown)


def replace_if_ended(room: Room, revoked: Container[str]) -> None:
    """The new code follows from the old, so every proxy that learns of the revocation makes the same.

    It yields to any later code, so a proxy that learns of it late brings back none that has been replaced since.
    """
    if (meeting := room.current) and ends_with(room, revoked):
        room.replace_code(meeting.id, f"after {meeting.code}", overrules=False)
