"""Who gets the room track. It has every aside, also those that no transcript shows to staff who share a meeting."""

from aiohttp import web

from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.meetings.view import MeetingView
from micmesh.web.access import RefusalError

ROOM_TRACK_FOR = "room track for/"  # and a guest's id: the key of a meeting's note that staff have chosen that


def is_asked_for(request: web.Request, *, by_default: bool) -> bool:
    """Returns what the request's `room_track` says. Raises RefusalError."""
    if (asked := request.query.get("room_track")) not in (None, "on", "off"):
        raise RefusalError(400, "room_track must be on or off")
    return by_default if asked is None else asked == "on"


def is_in_the_export(request: web.Request, meeting: MeetingView) -> bool:
    """Raises RefusalError if a guest asks for it, and may not have it."""
    grant = request[ATTEMPT].grant
    is_allowed = not (grant and grant.meeting) or ROOM_TRACK_FOR + grant.id in meeting.notes
    is_wanted = is_asked_for(request, by_default=is_allowed and request.query.get("files") != "streams")
    if is_wanted and not is_allowed:
        raise RefusalError(403, "your link does not include the room track")
    return is_wanted
