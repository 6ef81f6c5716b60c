"""Nothing is final that was made without a quorum of a meeting's microphones."""

import pytest

from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.outages import Outage, losses_in
from tests.gateway.spoken_meeting import Script, pages_of, perform

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

_OUTAGES = {
    "streams go on with a dead desk": Outage("a desk", has_streams=True),
    "ND6: a dead desk stays in reach": Outage("a desk", outlasts_the_meeting=True),
    "ND1: and the gateway restarts": Outage("wired heads", outlasts_the_meeting=True, restarts_the_gateway=True),
    "ND2, ND3: the meeting goes on": Outage("wired heads", has_streams=True),
    "ND7: each node is alone": Outage("wireless", outlasts_the_meeting=True, kills_the_coordinator=True, seed=2),
    "only the uplink fails": Outage("a desk", "one way"),
}


@pytest.mark.parametrize("outage", _OUTAGES.values(), ids=_OUTAGES)
def test_all_the_speech_of_an_outage_is_in_the_export_once_the_meeting_is_saved(tmp_path, outage: Outage) -> None:
    assert not losses_in(outage, tmp_path)


@pytest.mark.parametrize(
    "cut_off",
    [4, pytest.param(3, marks=pytest.mark.xfail(strict=True, reason="KU7: the near side's half is final"))],
)
def test_the_track_takes_the_best_microphone_though_it_was_cut_off(tmp_path, cut_off: int) -> None:
    script = Script(3)
    script.order("open", 2)
    script.faults += ({"at_s": 5, "do": "partition", "target": node, "for_s": 10} for node in range(cut_off))
    for talker in range(3):
        script.say("a turn", talker, 2)
    script.now_s = 17
    script.order("close", 10)
    _, rig = perform(script, tmp_path, nodes=6, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    track = [frame for page in pages_of(rig) for frame in page.track if 5.5 < frame.captured_at - STARTED_AT < 12]
    assert sum(frame.node < cut_off for frame in track) > 16
