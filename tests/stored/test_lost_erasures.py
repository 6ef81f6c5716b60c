"""An upgrade from format 2 releases nothing for which only a lost folder had the doubt."""

from micmesh.orders.facts import Withhold
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.upgrade.conversion import write_meetings
from micmesh.upgrade.format_2 import Entry
from micmesh.upgrade.history import Part, with_the_register


def test_others_sound_beside_an_erasure_that_only_the_register_has_is_in_doubt(tmp_path):
    (meeting,) = with_the_register("aspen", [], [Entry(1, "b0a2d", 1000, 1100, erased=(("2-a", 1050),))])
    write_meetings(room := Rooms(tmp_path, ["aspen"], None)["aspen"], [Part(meeting, 1000, 1100)])
    assert room.latest.facts.all(Withhold) and room.verdicts.of("1-a", 1020).kind == "held"
    assert room.verdicts.of("1-a", 1060) is None
