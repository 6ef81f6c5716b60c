"""Each way of breaking a promise, planted in an honest run, is caught, and nothing else is blamed."""

import shutil
from collections.abc import Callable
from copy import deepcopy
from functools import cache
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.commands.cli import main
from micmesh.common import RATE_HZ
from micmesh.events import End, Frame, Groups, Saved
from micmesh.lab.check.report import check_run
from micmesh.lab.scene import Scene
from tests.check.made_up import STARTED_AT, Draft, MadeUpRun, drafts, drifting, fault, small_room

Frames = list[Draft]


def room() -> Scene:
    return small_room(6, talkers=1, at_once=1, snr_db=15)


@cache
def _stream(quieter_db: float, node: int | None, offset: float) -> Frames:
    return drafts(room(), 0, quieter_db=quieter_db, node=node, clock=drifting(80, offset))


def stream(quieter_db: float = 10, node: int | None = None, offset: float = 0.4) -> Frames:
    return deepcopy(_stream(quieter_db, node, offset))


def loud() -> int:
    """The seq of the loudest frame, away from the stream's ends."""
    return 20 + int(np.argmax([np.std(draft.waveform) for draft in stream()[20:-20]]))


def ranked(place: int) -> int:
    return int(np.argsort(-room().mic_snr_db[0])[place])


def change(frames: Frames, source: Frames | None = None, **fields: object) -> Frames:
    frames[loud()] = (source or frames)[loud()]
    vars(frames[loud()]).update(fields)
    return frames


def renumbered(frames: Frames) -> Frames:
    for seq, draft in enumerate(frames):
        draft.seq = seq
    return frames


def lose(frames: Frames) -> Frames:
    """Loses the last frame, which has no later neighbour to spoil."""
    vars(frames[-1]).update(waveform=np.zeros(1024), lost=True, degraded=True, nodes=(), borrowed=())
    return frames


SILENCE = np.zeros(1024)
LATE = {"emitted_after_s": 0.255, "received_after_s": 0.256}
SPOILED_FRAMES: dict[str, tuple[str, Callable[[Frames], Frames]]] = {
    "a reference outside the nodes": ("labels_reference", lambda f: change(f, nodes=(ranked(-2),))),
    "a node that does not exist": ("labels_missing", lambda f: change(f, borrowed=(ranked(-1), 99))),
    "a filtered frame that names one node": ("labels_single_node", lambda f: change(f, borrowed=())),
    "an epoch that goes down": ("labels_epoch_down", lambda f: change(f, epoch=0)),
    "a stream that starts after seq 0": ("order_gap", lambda f: f[1:]),
    "a missing frame": ("order_gap", lambda f: f[:40] + f[41:]),
    "a repeated frame": ("order_repeat", lambda f: f[:41] + f[40:]),
    "a missing frame hidden by renumbering": ("order_jump", lambda f: renumbered(f[:40] + f[41:])),
    "a step of half a millisecond": ("order_jump", lambda f: f[:40] + stream(offset=8.4)[40:]),
    "a late frame": ("order_late", lambda f: change(f, None, **LATE)),
    "a late frame that lies about its capture": ("order_late", lambda f: change(f, None, claimed_error_s=0.1, **LATE)),
    "a backdated frame": ("order_emitted_at", lambda f: change(f, received_after_s=0.34)),
    "an overdue frame with no mark": ("order_unmarked", lambda f: change(f, received_after_s=0.36)),
    "a late emission that is only marked late": (
        "order_late",
        lambda f: change(f, None, labels={"late": True}, **LATE),
    ),
    "an impossible chance of speech": ("labels_missing", lambda f: change(f, labels={"active": 1.5})),
    "a frame emitted after it arrived": ("order_emitted_at", lambda f: change(f, emitted_after_s=0.24)),
    "a degraded frame of two nodes": ("order_degraded", lambda f: change(f, degraded=True)),
    "a degraded frame that is filtered": ("order_degraded", lambda f: change(f, degraded=True, borrowed=())),
    "a degraded frame that is silent": (
        "order_degraded",
        lambda f: change(f, stream(0), degraded=True, waveform=SILENCE),
    ),
    "a degraded frame from another node": (
        "order_degraded",
        lambda f: change(f, stream(0), degraded=True, waveform=stream(0, ranked(1))[loud()].waveform),
    ),
    "a frame lost while nodes lived": ("order_lost", lose),
    "a muted word": ("never_worse", lambda f: change(f, waveform=SILENCE)),
    "a frame at the wrong level": ("never_worse", lambda f: change(f, waveform=0.7 * f[loud()].waveform)),
    "a frame with 1.3 dB more noise": ("never_worse", lambda f: change(stream(0), stream(-1.3))),
    "a better microphone among the borrowed": (
        "never_worse",
        lambda f: change(stream(0, ranked(3)), borrowed=(ranked(0),)),
    ),
}
# Some faults cannot help breaking a second promise.
ALSO = {
    "a missing frame": {"order_jump"},
    "a repeated frame": {"order_jump"},
    "a degraded frame that is silent": {"never_worse"},
    "a degraded frame from another node": {"never_worse"},
}


@pytest.mark.slow
def test_an_honest_run_keeps_every_promise(tmp_path: Path) -> None:
    frames = change(stream(), stream(0, ranked(1), offset=9.1), degraded=True, **LATE)
    report = MadeUpRun(room(), frames).report(tmp_path)
    assert report["broken"] == {}
    assert report["snr_checked"] > 30


@pytest.mark.parametrize("name", SPOILED_FRAMES)
def test_a_spoiled_frame_is_caught(name: str, tmp_path: Path) -> None:
    promise, spoil = SPOILED_FRAMES[name]
    broken = MadeUpRun(room(), spoil(stream())).report(tmp_path)["broken"]
    assert promise in broken
    assert set(broken) <= {promise} | ALSO.get(name, set())


@pytest.mark.parametrize("leak_share", [0, 1])
@pytest.mark.parametrize(("energy_moved", "jumps"), [(0.03, False), (1, True)])
def test_the_last_frame_before_a_silence_is_a_jump_only_if_it_has_moved_as_a_whole(
    energy_moved: float, jumps: bool, leak_share: float, tmp_path: Path
) -> None:
    frames, last = stream(20), loud()
    here, moved = (np.fft.rfft(each[last].waveform) for each in (frames, stream(20, offset=6.8)))
    weakest_first = np.argsort(powers := np.abs(here) ** 2)
    bins = weakest_first[np.cumsum(powers[weakest_first]) < 1.001 * energy_moved * powers.sum()]
    here[bins] = moved[bins]
    waveform = np.fft.irfft(here)
    other_vowel = np.sqrt(2 * leak_share) * waveform.std() * np.sin(2 * np.pi * 1200 * np.arange(1024) / RATE_HZ)
    frames[last].waveform = waveform + other_vowel
    for draft in frames[last + 1 : last + 9]:
        draft.waveform = SILENCE
    assert ("order_jump" in MadeUpRun(room(), frames).report(tmp_path)["broken"]) == jumps


@pytest.mark.parametrize(("error_hz", "caught"), [(45, False), (200, True), (3000, True)])
def test_beside_a_change_of_reference_a_plain_frame_may_differ_only_below_the_band(
    error_hz: int, caught: bool, tmp_path: Path
) -> None:
    frames = stream(0)[: loud() + 1] + stream(0, ranked(1))[loud() + 1 :]
    wave = frames[loud()].waveform.std() * np.cos(2 * np.pi * error_hz * np.arange(-6143, 1) / RATE_HZ)
    swelling = wave * np.linspace(0, 6 if error_hz < 100 else 0.4, len(wave))
    for draft, error in zip(frames[loud() - 5 :], swelling.reshape(6, -1), strict=False):
        draft.waveform = draft.waveform + error
    MadeUpRun(room(), frames).report(tmp_path)
    case = f'"labels_single_node","stream":"0","seq":{loud()},'
    assert (case in (tmp_path / "detail" / "broken.jsonl").read_text()) == caught


def test_a_frame_with_under_a_decibel_more_noise_is_allowed(tmp_path: Path) -> None:
    report = MadeUpRun(room(), change(stream(0), stream(-0.7))).report(tmp_path)
    assert report["broken"] == {}
    assert report["worst_margin_db"] == pytest.approx(-0.7, abs=0.1)


def test_a_frame_may_be_lost_when_every_node_was_killed(tmp_path: Path) -> None:
    frames = lose(stream(0))
    killed = fault(frames[-1].true_s, None, "kill", "any", nodes=list(range(12)))
    assert "order_lost" not in MadeUpRun(room(), frames, faults=[killed]).report(tmp_path)["broken"]


@pytest.mark.parametrize(("late", "broken"), [(True, {}), (False, {"order_unmarked": 1})])
def test_a_frozen_gateway_must_mark_a_slow_delivery(late: bool, broken: dict[str, int], tmp_path: Path) -> None:
    frames = change(stream(), received_after_s=0.9, labels={"late": late})
    frozen = fault(frames[loud()].true_s + 0.2, 0.7, "pause", "gateway")
    assert MadeUpRun(room(), frames, faults=[frozen]).report(tmp_path)["broken"] == broken


@pytest.mark.parametrize(
    ("frames", "ends", "broken"), [(60, False, {"order_unfinished": 1}), (60, True, {}), (64, False, {})]
)
def test_a_stream_ends_or_reaches_the_last_two_seconds(
    frames: int, ends: bool, broken: dict[str, int], tmp_path: Path
) -> None:
    gone = fault(frames * 0.064, None, "kill", "gateway")
    assert MadeUpRun(room(), stream()[:frames], faults=[gone], ends=ends).report(tmp_path)["broken"] == broken


@pytest.mark.parametrize(
    ("faults", "owed"),
    [
        ([], True),
        ([fault(1, 2, "kill", "gateway"), fault(1, None, "kill", "archive", servers=[2])], True),
        ([fault(1, None, "kill", "archive", servers=[0, 2])], False),
        ([fault(5.9, None, "kill", "gateway")], False),
    ],
)
def test_a_live_frame_is_owed_to_an_archive_that_is_up(
    faults: list[dict[str, object]], owed: bool, tmp_path: Path
) -> None:
    run = MadeUpRun(room(), stream(), faults=faults)
    del run.archive[40], run.live[2 * 40 + 1]
    assert run.report(tmp_path)["broken"] == ({"saved_live_not_archived": 1} if owed else {})


def test_a_gap_event_admits_a_loss_and_other_kinds_of_event_are_no_fault(tmp_path: Path) -> None:
    count = len(stream())
    gap = {"type": "gap", "stream": "0", "first": count, "last": count + 3, "why": "damaged"}
    run = MadeUpRun(room(), stream(), other_events=[gap, {"type": "weather"}])
    assert run.report(tmp_path)["broken"] == {"order_gap": 1}


def edit_live(run: MadeUpRun, kind: type[Frame] | type[Saved], **fields: object) -> None:
    index = 2 * 40 + (kind is Saved)
    run.live[index] = replace(run.live[index][0], **fields), run.live[index][1]


def regroup(run: MadeUpRun, *groupings: tuple[int, dict[str, tuple[int, ...]]]) -> None:
    run.live += [(Groups(run.room, epoch, groups), 1.0) for epoch, groups in groupings]


def plan(node: int, stream: str) -> dict[str, object]:
    return {"node": node, "epoch": 7, "groups": {stream: [3]}}


SPOILED_RECORDS: dict[str, tuple[str, Callable[[MadeUpRun], object]]] = {
    "groups whose epoch goes down": ("labels_epoch_down", lambda run: regroup(run, (5, {}), (4, {}))),
    "a node in two groups of one event": ("labels_two_groups", lambda run: regroup(run, (5, {"8": (3,), "9": (3,)}))),
    "a frame against the groups": ("labels_two_groups", lambda run: regroup(run, (1, {"9": (ranked(0),)}))),
    "two plans of one epoch": ("labels_two_groups", lambda run: run.logs.update(plans=[plan(0, "8"), plan(1, "9")])),
    "a keeper that never synced": ("saved_not_synced", lambda run: run.syncs.pop(81)),
    "a keeper that synced too late": ("saved_not_synced", lambda run: run.syncs[81].update(at=STARTED_AT + 99)),
    "a keeper that synced other content": ("saved_not_synced", lambda run: run.syncs[81].update(digest="00")),
    "one keeper named twice": ("saved_not_synced", lambda run: edit_live(run, Saved, on=(0, 0))),
    "a frame missing from the archive": ("saved_not_archived", lambda run: run.archive.pop(40)),
    "other audio in the archive": (
        "saved_changed",
        lambda run: run.archive.append(replace(run.archive[40], audio=b"")),
    ),
    "other audio given live": ("saved_content", lambda run: edit_live(run, Frame, audio=nudged(run.archive[40].audio))),
    "another version given live": (
        "saved_changed",
        lambda run: edit_live(run, Frame, digest=(new := second_version(run)).digest, audio=new.audio),
    ),
    "an end beyond the last frame": ("order_gap", lambda run: run.live.append((End(run.room, "0", 999), 9.0))),
    "a frame after the end": ("order_repeat", lambda run: run.live.append((End(run.room, "0", 9), 5.9))),
}


def nudged(audio: bytes) -> bytes:
    return bytes([audio[0] ^ 1]) + audio[1:]


def second_version(run: MadeUpRun) -> Frame:
    draft = deepcopy(run.drafts[40])
    draft.waveform[0] += 1e-4
    return draft.event(run.room)


@pytest.mark.parametrize("name", SPOILED_RECORDS)
def test_a_spoiled_record_is_caught(name: str, tmp_path: Path) -> None:
    promise, spoil = SPOILED_RECORDS[name]
    run = MadeUpRun(room(), stream())
    spoil(run)
    assert set(run.report(tmp_path)["broken"]) == {promise}


def test_saved_frames_with_no_archive_are_a_broken_promise(tmp_path: Path) -> None:
    shutil.rmtree(MadeUpRun(room(), stream()).write(tmp_path) / "archive")
    assert check_run(tmp_path, html=False)["broken"] == {"saved_not_archived": len(stream())}


@pytest.mark.slow
def test_the_command_exits_1_and_says_which_frame(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    MadeUpRun(room(), change(stream(), None, **LATE)).write(tmp_path)
    assert main(["check", str(tmp_path)]) == 1
    assert "BROKEN order_late x1" in capsys.readouterr().out
    assert f'"seq":{loud()},' in (tmp_path / "detail" / "broken.jsonl").read_text()
    page = (tmp_path / "report.html").read_text()
    assert "Order: broken" in page
    assert "Saved: kept" in page
    assert page.count("data:audio/mpeg") == 2


def test_a_folder_that_holds_no_run_gets_one_clear_line(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    assert main(["check", str(tmp_path)]) == 2
    assert "has no run.json" in capsys.readouterr().err
