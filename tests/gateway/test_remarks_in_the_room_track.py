"""With real sound: whatever the tracker misses is in the export's room track, from a microphone near it (SP5)."""

from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.events import Frame
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.spoken_meeting import Script, deaf_tracker, pages_of, perform, shares_in_the_room_file

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def test_with_a_tracker_that_hears_nothing_every_remark_is_there_and_nothing_private(tmp_path: Path) -> None:
    script = Script(3)
    script.say("private", 0, 1, 0.1)
    script.order("open")
    script.say("the first words", 1, 0.7)
    script.say("turn", 0, 5, -1.5)
    script.say("over another", 2, 0.8, 1.5)
    script.say("a vote", 3, 0.4)
    script.strike(do="kill", target="gateway", for_s=4)
    script.say("with no gateway", 4, 0.7, 1)
    script.say("with no gateway", 2, 0.7, 5)
    script.say("before a mute", 5, 0.5, 0.2)
    script.order("mute", 0.1)
    script.say("private", 0, 1, 0.1)
    script.order("unmute")
    script.say("the last words", 3, 0.4, 0.2)
    script.order("close", 0.1)
    script.say("private", 1, 1, 2)
    with deaf_tracker():
        scene, rig = perform(script, tmp_path, nodes=12, size_m=[9, 6, 3], rt60_s=0.35, layout="boardroom")
    pages = pages_of(rig)
    assert not any(isinstance(event, Frame) for page in pages for event in page.events)
    track = [frame for page in pages for frame in page.track]
    said = sorted(script.said, key=lambda said: said[2])
    for (kind, talker, at_s, for_s), share in zip(said, shares_in_the_room_file(scene, pages), strict=True):
        nodes = [frame.node for frame in track if at_s < frame.captured_at - STARTED_AT < at_s + for_s]
        if kind == "private":
            assert share == 0 and not nodes
        else:
            snrs_db = scene.mic_snr_db[talker]
            assert share >= 0.5 and snrs_db[nodes].mean() > snrs_db.max() - 6, kind


def test_a_louder_noise_at_another_microphone_does_not_hide_a_remark(tmp_path: Path) -> None:
    def with_a_hiss(scene: Scene, node: int, start: int, stop: int):
        samples = np.arange(start, stop)
        is_hissing = (abs(samples - 99_200) < 8000) & (node == scene.mic_snr_db[0].argmin())
        return recorded(scene, node, start, stop) + hiss[samples % len(hiss)] * is_hissing

    script, recorded = Script(3), Scene.recorded
    hiss = np.random.default_rng(0).normal(0, 0.1, 16_000).astype(np.float32)
    script.order("open", 3)
    script.say("a vote", 0, 0.4, 2)
    with patch.object(Scene, "recorded", with_a_hiss):
        scene, rig = perform(script, tmp_path, nodes=8, talkers=2, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    assert shares_in_the_room_file(scene, pages_of(rig))[0] > 0.5
