"""Voices in a running room, and the shipped net."""

import json
from importlib import resources

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.events import End, SameTalker
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.rooms.synthetic import synthetic_readers
from tests.gateway.staff import listening_from_boot

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize("meeting_ends", [False, True])
def test_a_talker_is_known_again_after_every_node_reboots_but_not_after_the_meeting(meeting_ends: bool) -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        staff.is_connected = False
        room.run(8)
        room.strike(do="kill", target="any", count=99, for_s=1)
        room.run(3)
        if meeting_ends:
            staff.close()
            staff.is_connected = True
            staff.open()
        room.run(16)
        first, second = dict.fromkeys(frame.stream for frame, _ in room.frames)
        assert [event.stream for event, _ in room.notices if isinstance(event, End)] == [first]
        links = [] if meeting_ends else [SameTalker("stubbed", second, first)]
        assert [event for event, _ in room.notices if isinstance(event, SameTalker)] == links
        assert [event for event in room.archived() if isinstance(event, SameTalker)] == links


def test_the_shipped_net_tells_a_man_from_a_woman_and_speech_from_knocks() -> None:
    random, net, length = np.random.default_rng(0), trained_net(), 16 * BLOCK
    man, woman = (
        [net.embed(segment) for segment in next(reader.utterances(random)).samples[: 6 * length].reshape(6, -1)]
        for reader in synthetic_readers()[:2]
    )
    assert min(embedding.speech_log_odds for embedding in man + woman) > 0
    first, later, other = (
        sum((Voiceprint.of(it.vector, 1) for it in some), Voiceprint()) for some in (man[:3], man[3:], woman)
    )
    assert first.log_likelihood_ratio(later) >= 0 > first.log_likelihood_ratio(other)
    knocks = random.standard_normal(length) * np.exp(-(np.arange(length) % 5000) / 300)
    assert net.embed(knocks.astype(np.float32)).speech_log_odds < -3


def test_the_shipped_weights_say_how_they_were_made() -> None:
    with resources.files("micmesh.dsp.speaker").joinpath("weights.npz").open("rb") as file:
        provenance = json.loads(str(np.load(file)["provenance"]))
    assert provenance["commit"] and provenance["readers"] and provenance["checkpoint"]
