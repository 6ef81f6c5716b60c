"""How much of a meeting's description each reader may see. A field that is not named here is only for staff."""

from collections.abc import Mapping

from micmesh.proxy.access.admission import Attempt
from micmesh.proxy.meetings.view import MeetingView

UNDECIDED = "an archivist has yet to decide about a part of it"  # only staff are told why
_TIMES = "opened_at", "closed_at", "retention_days", "expires_at"
_SETTINGS = "languages", "private", "poster"
_PROGRESS = "state", "muted_because", "confirmed", "nodes", "unmuted_nodes", "erasing", "saving"
_FOR_ANYBODY = "id", "room", *_TIMES, *_SETTINGS, *_PROGRESS  # that is all that a mute needs
_FOR_A_GUEST = *_FOR_ANYBODY, "title", "talkers", "erased"  # the words may name other clients
_FOR_A_LISTENER = *_FOR_ANYBODY, "title", "talkers", "words"  # a recogniser needs them
_BLANKS: dict[str, object] = {"title": "", "words": [], "talkers": {}, "doubt": None, "doubts": {}, "doubt_details": {}}


def as_seen_by(reader: Attempt, meeting: MeetingView, described: Mapping[str, object]) -> dict[str, object]:
    """Returns that description with blanks for all that the reader may not see at this moment."""
    grant = reader.grant
    if grant is None:
        return dict(described)
    if not reader.is_cleared(meeting.room):
        return _only(_FOR_ANYBODY, described)
    if not grant.roles.isdisjoint(("operate", "archive")):
        return dict(described)
    if grant.meeting == meeting.id:
        return _only(_FOR_A_GUEST, described) | {"doubt": UNDECIDED if described["doubt"] else None}
    if "audio" in grant.roles and meeting.state != "closed":
        return _only(_FOR_A_LISTENER, described)
    return _only(_FOR_ANYBODY, described)


def _only(fields: tuple[str, ...], described: Mapping[str, object]) -> dict[str, object]:
    return _BLANKS | {field: value for field, value in described.items() if field in fields}
