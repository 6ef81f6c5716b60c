"""The audit and `micmesh check` should count the same misses of the 1 dB promise in one record."""

from pathlib import Path

import numpy as np
import pytest

from audit.record import Frame, Reading, Record
from audit.truth import Truth, in_band
from audit.verdict import judge
from micmesh.common import to_pcm16
from micmesh.lab.scene import Scene
from tests.check.made_up import Draft, MadeUpRun, drafts, fault, small_room
from tests.check.test_takeovers import link, named

SAMPLES, FRAME_S = 1024, 0.064


def truth_of(scene: Scene) -> Truth:
    nodes, talkers = range(scene.room.nodes), range(scene.room.talkers)
    mics = np.array([scene.mic(node, 0, scene.samples) for node in nodes])
    images = np.array([[scene.image(talker, node, 0, scene.samples) for node in nodes] for talker in talkers])
    in_turn = np.zeros((len(talkers), scene.samples), bool)
    for turn in scene.turns:
        in_turn[turn.talker, turn.start : turn.stop] = True
    return Truth(mics, in_band(mics), in_band(images), in_turn, np.zeros((len(nodes), 3)))


def as_recorded(it: Draft) -> Frame:
    labels = it.stream, it.seq, it.epoch, (*it.nodes, *it.borrowed), it.reference, False, SAMPLES, ""
    times_s = it.true_s, it.true_s + 0.2, it.true_s + 0.201
    return Frame(*labels, *times_s, active=0.5, audio=to_pcm16(it.waveform.astype(np.float32)).tobytes())


@pytest.mark.slow
@pytest.mark.parametrize("leaked", [0, 1, 10, 60])
def test_both_judges_count_the_same_misses_of_a_successor_that_is_all_but_silent(leaked: int, tmp_path: Path) -> None:
    """Talker 0's stream is taken over after their last turn. It leaks so many plain frames of the neighbour's turn."""
    scene = small_room(20, talkers=2, at_once=1, snr_db=45)
    truth = truth_of(scene)
    seam = max(160, max(turn.stop for turn in scene.turns if turn.talker == 0) // SAMPLES + 8)
    own, plain = drafts(scene, 0, quieter_db=40), drafts(scene, 0, quieter_db=0)
    least_rms = np.std([it.waveform for it in plain[seam:]]) / 2
    theirs = [seq for seq in range(seam + 1, len(plain)) if truth.in_turn[1, seq * SAMPLES]]
    loud = [seq for seq in theirs if plain[seq].waveform.std() > least_rms]
    for seq in set(range(seam, len(plain))) - set(loud[:leaked]):
        plain[seq].waveform = np.zeros(SAMPLES)
    frames, at_s = named("0", own[:seam]) + named("1", plain[seam:], epoch=2), seam * FRAME_S + 0.2

    run = MadeUpRun(scene, frames, [fault(at_s, 1, "kill", "gateway")], other_events=[link("1", "0", at_s)], ends=False)
    recorded = [as_recorded(it) for it in frames]
    live = Reading("steady", recorded, [link("1", "0") | {"received_at": at_s}])
    breaches = judge(Record(0.0, [live], Reading("archive", recorded), [], [], []), truth).breaches
    assert sum(it.promise == "never_worse" for it in breaches) == run.report(tmp_path)["snr_violations"]


@pytest.mark.parametrize("is_mixed", [False, True])
def test_both_judges_hold_a_stream_to_the_talker_whom_it_mostly_mutes(is_mixed: bool, tmp_path: Path) -> None:
    """The stream has a few loud frames of talker 0. A mixed one also has all of talker 1, at somewhat less energy."""
    scene = small_room(20, talkers=2, at_once=1, snr_db=45)
    truth, frames = truth_of(scene), drafts(scene, 0, quieter_db=40)
    voices = np.array(
        [[it.waveform for it in drafts(scene, t, quieter_db=40, node=frames[0].reference)] for t in (0, 1)]
    )
    spoken = np.flatnonzero(truth.in_turn[0, ::SAMPLES])
    few = voices[0] * np.isin(np.arange(len(frames)), spoken[10:20])[:, None]
    other = is_mixed * voices[1] * np.sqrt(0.7 * np.square(few).sum() / np.square(voices[1]).sum())
    other[spoken] = 0
    for frame, waveform in zip(frames, few + other, strict=True):
        frame.waveform = waveform

    recorded = [as_recorded(it) for it in frames]
    verdict = judge(Record(0.0, [Reading("steady", recorded, [])], Reading("archive", recorded), [], [], []), truth)
    misses = sum(it.promise == "never_worse" for it in verdict.breaches)
    assert misses == MadeUpRun(scene, frames).report(tmp_path)["snr_violations"] > len(spoken) / 2
