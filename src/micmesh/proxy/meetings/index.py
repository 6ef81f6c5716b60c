"""The words by which a room's meetings are found. They are kept, since a year's views would take seconds to make."""

from datetime import date

from micmesh.orders.meeting import NAME
from micmesh.proxy.meetings.view import MeetingView, folded

_LAST_DATE = 2**36


class Index:
    def __init__(self) -> None:
        self._texts: dict[str, str] = {}  # by meeting

    def note(self, meeting: MeetingView) -> None:
        day = date.fromtimestamp(min(max(meeting.opened_at, 0), _LAST_DATE)).isoformat()
        has_names = any(key.startswith(NAME) for key in meeting.notes)
        names = [it.name for it in meeting.talkers.values()] if has_names else []
        self._texts.pop(meeting.id, None)
        self._texts[meeting.id] = folded(" ".join([meeting.id, meeting.room, meeting.title, day, *names]))

    def find(self, query: str) -> list[str]:
        """The meetings that have each of its words, in the order of their last changes."""
        found = self._texts
        for word in folded(query).split():
            found = {id: text for id, text in found.items() if word in text}
        return list(found)
