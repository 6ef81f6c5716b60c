"""Wherever a gateway is killed while it makes up for an outage, the meeting ends with the same speech, once.

The nodes, the tracker, the filters, the gateway and the archive's code are the product's own, with nothing patched.
"""

import pytest

from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.spoken_meeting import Script, fates, history_of, play

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

_ROOM = {"nodes": 7, "size_m": [6, 5, 3], "rt60_s": 0.35, "layout": "boardroom"}
_CLOSES_S = 14.5


@pytest.fixture(scope="module")
def cache(tmp_path_factory):
    return tmp_path_factory.mktemp("rooms")


def meeting_with_an_outage() -> Script:
    """The gateway is away from 7.6 s to 12.6 s, and at first there is no coordinator either."""
    script = Script(3)
    script.order("open")
    script.say("turn", 0, 4, 0.3)
    script.strike(do="kill", target="gateway", for_s=5)
    script.strike(do="kill", target="coordinator", for_s=1)
    script.say("a vote that no tracker hears live", 1, 0.7, 2)
    script.say("a vote that only the coordinator hears", 2, 0.7, 0.8)
    script.say("turn", 0, 2)
    script.now_s = _CLOSES_S
    script.order("close", 19)
    return script


@pytest.mark.parametrize(
    ("at_s", "is_a_power_cut"),
    [*((at_s, False) for at_s in (13.1, 13.9, 14.7, 15.5, 16.3, 17.1, 17.9)), (14.8, True), (16.4, True)],
)
def test_all_is_there_once_as_soon_as_the_meeting_may_be_called_saved(cache, at_s: float, is_a_power_cut: bool) -> None:
    def read_once_saved(rig: VirtualRoom) -> None:
        """By this word of the gateway's a proxy calls a meeting saved, and only then is its export whole."""
        if not when_saved and rig.gateway and rig.gateway.core.owed_from > STARTED_AT + _CLOSES_S:
            when_saved.append(history_of(rig))

    script, when_saved = meeting_with_an_outage(), []
    script.watchers.append(read_once_saved)
    script.faults.append({"at_s": at_s, "do": "kill", "target": "gateway", "for_s": 1})
    if is_a_power_cut:
        script.faults.append({"at_s": at_s, "do": "kill", "target": "any", "count": _ROOM["nodes"], "for_s": 1})
    scene, at_the_end = play(script, cache, **_ROOM)
    assert when_saved, "it is never called saved"
    for history in (*when_saved, at_the_end):
        found = fates(script, scene, history)
        assert not [fate for fate in found if fate.in_export < 0.75]
        assert not [fate for fate in found if fate.twice > 0.15]
