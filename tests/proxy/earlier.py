"""Meetings from before an upgrade. They go by dates, so they can have the scripted rooms' bare streams."""

from micmesh.orders.facts import LAST
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.upgrade.conversion import write_meetings
from micmesh.upgrade.format_2 import Meeting, Talker
from micmesh.upgrade.history import Part

__all__ = ["Meeting", "Talker", "kept_on_disk"]


def kept_on_disk(state, *meetings, secret=None):
    for name, room in Rooms(state, {it.room for it in meetings}, secret).items():
        its = [it for it in meetings if it.room == name]
        write_meetings(room, [Part(it, it.opened_at, it.closed_at or LAST / 2) for it in its])
        room.file.save_now()
