"""Meetings from before an upgrade. They go by dates, so they can have the scripted rooms' bare streams."""

from pathlib import Path

from micmesh.orders.facts import LAST
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.upgrade.conversion import write_meetings
from micmesh.upgrade.format_2 import Meeting, Talker
from micmesh.upgrade.history import Part

__all__ = ["Meeting", "Talker", "kept_on_disk", "labelled_view", "room_of", "view_of"]


def room_of(meeting):
    """In memory."""
    room = Room(meeting.room, Path("/nowhere/room.sqlite"), Seals(key_from(None)))
    write_meetings(room, [_part(meeting)], stops_the_room=False)
    return room


def view_of(*fields, **more):
    return room_of(Meeting(*fields, **more)).latest


def labelled_view(label):
    """Of a meeting of today's kind, open since the time 1, whose streams have that label."""
    return Room("aspen", Path("/nowhere/room.sqlite"), Seals(key_from(None))).open("Board", 1, None, label, 1.0)


def _part(meeting):
    return Part(meeting, meeting.opened_at, meeting.closed_at or LAST / 2)


def kept_on_disk(state, *meetings, secret=None):
    for name, room in Rooms(state, {it.room for it in meetings}, secret).items():
        its = [it for it in meetings if it.room == name]
        write_meetings(room, [*map(_part, its)], stops_the_room=False)
        room.file.save_now()
