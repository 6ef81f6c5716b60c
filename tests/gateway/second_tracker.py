"""A scripted tracker for the coordinator's second look, in a room with stubbed sound."""

from collections import Counter
from unittest.mock import patch

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import Speech, TrackNews
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator import second_look
from micmesh.protocol.messages.groups import NO_SOUND


def true_s(room: StubbedRoom, slot: int) -> float:
    """Returns when that slot of the present time base was, in seconds of the run."""
    time, process = next(
        (process.station._time, process)
        for process in room.world.processes.values()
        if getattr(process.station, "_time", None) and process.station._time.locked
    )
    return room.world.now_s + slot * SLOT_S - time.room_s(process.clock.local_s(room.world.now_s))


def second_look_hears(room: StubbedRoom, node: int, from_s: float, until_s: float) -> list[int]:
    """From now on a second look finds somebody beside that node at that time, if three nodes still have the sound.

    Returns the list to which it adds each window in which it does.
    """
    heard = list[int]()

    class Finder:
        def __init__(self, new_serial):
            self.sketches = Counter[int]()

        def adopt(self, serial, snapshot, slot):
            pass

        def add(self, node, slot, sketch):
            self.sketches[slot] += sketch != NO_SOUND

        def refresh(self, until_slot):
            is_heard = from_s < true_s(room, until_slot) < until_s + 0.5 and self.sketches[until_slot - 1] > 2
            heard.extend([until_slot] * is_heard)
            self.news = TrackNews(until_slot, speech=[Speech(0xFF, 0.99, (node,), None)] * is_heard)

    room.enter_context(patch.object(second_look, "PlaceFinder", Finder))
    return heard
