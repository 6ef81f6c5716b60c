"""Rumble or a knock beside a frame neither makes the checker fail a right frame, nor pass a displaced one."""

from pathlib import Path

import numpy as np
import pytest

from micmesh.common import RATE_HZ, Floats
from micmesh.dsp.primitives.units import BLOCK
from micmesh.lab.check.signals import in_band_alone
from micmesh.lab.check.truth import Truth
from tests.check.made_up import Draft, MadeUpRun, drafts, drifting, small_room


def add_to_the_recording(patch: pytest.MonkeyPatch, node: int, sound: Floats) -> None:
    mic = Truth.mic

    def recorded(truth: Truth, of: int, start: int, stop: int) -> Floats:
        added = sound.take(np.arange(start, stop), mode="wrap") * (of == node)
        return np.asarray(mic(truth, of, start, stop) + added, np.float32)

    patch.setattr(Truth, "mic", recorded)


@pytest.mark.slow
def test_a_degraded_frame_with_rumble_passes_between_filtered_frames_with_none(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scene = small_room(12, 2, 1.5)
    frames, recorded = drafts(scene, 0, quieter_db=20), drafts(scene, 0, quieter_db=0)
    size = 3 * float(np.std([it.waveform for it in recorded]))

    def rumble(samples: Floats) -> Floats:
        return size * np.sin(2 * np.pi * 55 * samples / RATE_HZ)

    for seq in range(10, len(frames) - 10, 3):
        frames[seq] = recorded[seq]
        frames[seq].degraded = True
        frames[seq].waveform += rumble(drifting(80)(seq * BLOCK + np.arange(BLOCK, dtype=float)))
    add_to_the_recording(monkeypatch, frames[0].reference, rumble(np.arange(RATE_HZ, dtype=float)))
    assert "order_degraded" not in MadeUpRun(scene, frames).report(tmp_path)["broken"]


def quietest(frames: list[Draft]) -> int:
    return min(range(20, len(frames) - 20), key=lambda seq: frames[seq].waveform.std())


def knock_after(patch: pytest.MonkeyPatch, frame: Draft, gap: int = 40) -> None:
    knock = np.zeros(30 * RATE_HZ)
    knock[(frame.seq + 1) * BLOCK + gap :][:800] = np.random.default_rng(0).normal(0, 300 * frame.waveform.std(), 800)
    add_to_the_recording(patch, frame.reference, knock)


def test_a_lone_quiet_frame_is_found_beside_a_knock(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """It is exactly its node's recording. That node's clock is 0.5 ms from the last reference's."""
    scene = small_room(12, 2, 1.5)
    node = int(np.argsort(-scene.mic_snr_db[0])[1])
    frames, lone = drafts(scene, 0, quieter_db=20), drafts(scene, 0, quieter_db=0, node=node, clock=drifting(80, 8.9))
    seq = quietest(lone)
    for silent in frames[seq - 3 : seq + 4]:
        silent.waveform = np.zeros(BLOCK)
    frames[seq] = lone[seq]
    knock_after(monkeypatch, frames[seq])
    assert "labels_single_node" not in MadeUpRun(scene, frames).report(tmp_path)["broken"]


def test_a_streams_only_sound_is_not_placed_at_a_knock_300_ms_later(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scene = small_room(12, 2, 1.5)
    frames = drafts(scene, 0, quieter_db=0)
    lone = frames[quietest(frames)]
    for frame in frames:
        frame.waveform = frame.waveform * (frame is lone)
    knock_after(monkeypatch, lone, gap=3776)
    assert MadeUpRun(scene, frames).report(tmp_path)["broken"] == {"talkers_missing": 1}  # one frame is no stream


@pytest.mark.parametrize("coding_share", [0, 0.1])
def test_a_frame_that_is_displaced_by_20_samples_is_caught_beside_a_knock(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, coding_share: float
) -> None:
    """A quiet frame may have much coding noise, since the codec's step goes by the noise floor."""
    scene = small_room(12, 2, 1.5)
    frames, displaced = drafts(scene, 0, quieter_db=0), drafts(scene, 0, quieter_db=0, clock=drifting(80, 20.37))
    seq = quietest(frames)
    frames[seq + 1].waveform, frames[seq] = np.zeros(BLOCK), displaced[seq]
    size = float(in_band_alone(frames[seq].waveform.astype(np.float32)).std())
    frames[seq].waveform += np.random.default_rng(1).normal(0, size * coding_share**0.5, BLOCK)
    knock_after(monkeypatch, frames[seq])
    assert {"labels_single_node", "order_jump"} & {*MadeUpRun(scene, frames).report(tmp_path)["broken"]}
