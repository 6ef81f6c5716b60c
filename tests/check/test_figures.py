"""The figures of made-up runs come out as they were made."""

import dataclasses
import sys
from copy import deepcopy
from functools import cache
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from micmesh.common import RATE_HZ
from micmesh.events import Clear, Groups
from micmesh.lab.check import plots, sound
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.operations import fusion_residuals
from micmesh.lab.check.report import check_run
from micmesh.lab.check.room import gather
from micmesh.lab.check.run import Run
from micmesh.lab.check.talkers import learning_curve_db
from micmesh.lab.runs.run_writer import RunWriter
from micmesh.lab.scene import Scene
from tests.check.made_up import STARTED_AT, Draft, MadeUpRun, drafts, drifting, fault, small_room

pytestmark = pytest.mark.virtual


def room() -> Scene:
    return small_room(40, talkers=2, at_once=1.4)


@cache
def _cleaned(talker: int, quieter_db: float) -> list[Draft]:
    return drafts(room(), talker, quieter_db=quieter_db, clock=drifting(-100, slew_ppm=400))


def cleaned(talker: int, quieter_db: float = 10, name: str | None = None, span: slice = slice(None)) -> list[Draft]:
    frames = deepcopy(_cleaned(talker, quieter_db)[span])
    for seq, draft in enumerate(frames):
        draft.seq, draft.stream, draft.epoch = seq, name or draft.stream, 1 + talker + 2 * bool(name)
    return frames


def frame_table(folder: Path) -> np.ndarray:
    return np.genfromtxt(folder / "detail" / "aspen.csv", delimiter=",", names=True)


@pytest.mark.slow
def test_ten_decibels_less_noise_on_a_drifting_clock_reads_ten_more(tmp_path: Path) -> None:
    frames = cleaned(0) + cleaned(1)
    for draft in frames:
        draft.claimed_error_s = 0.3
    report = MadeUpRun(room(), frames).report(tmp_path)
    assert (report["switches_per_min"], report["active_missed_share"]) == (0, 0)
    assert report["snr_checked_filtered"] == report["snr_checked"] > 0
    for key in ("gain_db", "worst_gain_db", "solo_gain_db", "overlap_gain_db"):
        assert report[key] == pytest.approx(10, abs=0.1), key
    assert report["delay_p50_ms"] == pytest.approx(200, abs=0.01)
    assert report["saved_p99_ms"] == pytest.approx(500, abs=1)
    exact = {"late_share": 0, "saved_share": 1, "talkers_found_share": 1, "ghost_streams": 0, "stream_changes": 0}
    assert {key: report[key] for key in exact} == exact
    assert report["first_word_s"] < 0.1


@pytest.mark.slow
@pytest.mark.parametrize("length", [320, 1024, 2048])
def test_a_very_clean_microphone_is_no_worse_than_itself(length: int, tmp_path: Path) -> None:
    scene = small_room(10, talkers=1, at_once=1, snr_db=35)
    frames = drafts(scene, 0, quieter_db=0, clock=drifting(100, slew_ppm=500), length=length)
    report = MadeUpRun(scene, frames).report(tmp_path)
    assert report["broken"] == {}
    assert report["worst_margin_db"] > -0.5
    assert np.nanmax(frame_table(tmp_path)["snr_db"]) > 35


def test_references_whose_clocks_disagree_are_each_placed_exactly(tmp_path: Path) -> None:
    scene = small_room(10, talkers=1, at_once=1, snr_db=35)
    first, second = np.argsort(-scene.mic_snr_db[0])[:2].tolist()
    one = drafts(scene, 0, quieter_db=0, node=first, clock=drifting(60, 0.2))
    other = drafts(scene, 0, quieter_db=0, node=second, clock=drifting(60, 21.7))
    frames = [pair[seq % 7 == 3] for seq, pair in enumerate(zip(one, other, strict=True))]
    assert MadeUpRun(scene, frames).report(tmp_path)["broken"] == {}
    table = frame_table(tmp_path)
    errors = table["true_sample"] - [draft.true_s * RATE_HZ for draft in frames]
    assert np.abs(errors[table["checked"] == 1]).max() < 0.02


def test_a_lone_coarsely_coded_frame_from_another_node_is_placed_on_that_nodes_clock(tmp_path: Path) -> None:
    scene = small_room(10, talkers=1, at_once=1, snr_db=35)
    frames = drafts(scene, 0, quieter_db=10)
    others = drafts(scene, 0, quieter_db=0, node=int(np.argsort(-scene.mic_snr_db[0])[1]), clock=drifting(80, 9.3))
    lone = max(others, key=lambda draft: np.diff(draft.waveform).std())
    lone.waveform += np.random.default_rng(0).normal(0, 0.15 * lone.waveform.std(), 1024)
    lone.degraded, frames[lone.seq] = True, lone
    assert "order_degraded" not in MadeUpRun(scene, frames).report(tmp_path)["broken"]


@pytest.mark.slow
def test_a_run_checked_in_many_windows_reads_the_same(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sound, "_WINDOW_S", 7.0)
    frames = cleaned(0, 20)
    turns = room().in_turn(0, 0, room().samples)
    for draft in frames:
        draft.waveform *= turns[max(0, 1024 * draft.seq - 8000) : 1024 * draft.seq + 2048].any()
    report = MadeUpRun(room(), frames).report(tmp_path)
    assert "order_jump" not in report["broken"]
    assert report["rooms"]["aspen"]["talkers"][0]["gain_db"] == pytest.approx(20, abs=0.1)
    assert report["leak_db"] < -35


@pytest.mark.slow
def test_late_and_undiscovered_audio_counts_as_silence(tmp_path: Path) -> None:
    frames = cleaned(0, 30)
    for draft in frames[1::2]:
        draft.received_after_s = 0.26
    report = MadeUpRun(room(), frames).report(tmp_path)
    half_late, undiscovered = report["rooms"]["aspen"]["talkers"]
    assert half_late["snr_db"] == pytest.approx(0, abs=1)
    assert undiscovered["gain_db"] == pytest.approx(-10 - undiscovered["best_mic_snr_db"])
    assert report["late_share"] == pytest.approx(0.5, abs=0.02)
    assert report["talkers_found_share"] == 0.5


@pytest.mark.slow
def test_of_two_streams_at_once_the_better_counts_and_the_other_is_a_ghost(tmp_path: Path) -> None:
    noise = cleaned(1, name="7")
    for draft in noise:
        draft.waveform = np.random.default_rng(draft.seq).normal(0, 0.01, 1024)
    report = MadeUpRun(room(), cleaned(0, 10) + cleaned(0, 20, "5") + noise).report(tmp_path)
    assert report["rooms"]["aspen"]["talkers"][0]["gain_db"] == pytest.approx(20, abs=0.2)
    assert (report["ghost_streams"], report["stream_changes"]) == (2, 0)


@pytest.mark.slow
def test_a_late_start_and_a_change_of_stream_are_counted(tmp_path: Path) -> None:
    frames = cleaned(0, span=slice(125, 400)) + cleaned(0, name="5", span=slice(400, None))
    report = MadeUpRun(room(), frames).report(tmp_path)
    assert report["unlinked_stream_changes"] == 1
    missed_s = room().in_turn(0, 0, 125 * 1024).sum() / RATE_HZ
    assert report["rooms"]["aspen"]["talkers"][0]["first_word_s"] == pytest.approx(missed_s, abs=0.05)
    assert (report["ghost_streams"], report["stream_changes"]) == (0, 1)


@pytest.mark.slow
def test_same_talker_mends_a_change_of_stream_or_joins_two_talkers(tmp_path: Path) -> None:
    frames = cleaned(0, span=slice(150)) + cleaned(0, name="5", span=slice(150, 300)) + cleaned(1, span=slice(200))
    links = [{"type": "same_talker", "stream": stream, "as": "0"} for stream in "51"]
    report = MadeUpRun(room(), frames, other_events=links).report(tmp_path)
    assert (report["stream_changes"], report["unlinked_stream_changes"], report["wrong_same_talker"]) == (1, 0, 1)
    assert "labels_missing" not in report["broken"]


@pytest.mark.parametrize(("opening", "counted"), [(46, 0), (50, 4)])
def test_up_to_three_seconds_of_backfill_is_neither_late_nor_degraded(
    opening: int, counted: int, tmp_path: Path
) -> None:
    scene = small_room(10, talkers=1, at_once=1, snr_db=35)
    frames = drafts(scene, 0, quieter_db=0)
    for draft in frames[:opening]:
        draft.degraded = True
        draft.emitted_after_s = draft.received_after_s = frames[opening].true_s + 0.2 - draft.true_s
    report = MadeUpRun(scene, frames, faults=[fault(0.5, 1, "kill", "any")]).report(tmp_path)
    in_turn = frame_table(tmp_path)["in_turn"]
    assert (report["broken"], report["backfill_frames"]) == ({}, 46)
    share = in_turn[46 : 46 + counted].sum() / in_turn[46:].sum()
    assert (report["late_share"], report["degraded_share"]) == pytest.approx((share, share))
    assert (share > 0, report["recovery_s"]) == (counted > 0, 0)
    assert report["first_word_however_late_s"] < 0.1 < 2 < report["first_word_s"]


@pytest.mark.slow
@pytest.mark.parametrize(("seconds", "level", "mixed"), [(1.5, 3, (0, 0)), (3.5, 3, (1, 1)), (3.5, 0.1, (1, 0))])
def test_a_stream_that_carries_a_second_talker_for_two_seconds_is_mixed(
    seconds: float, level: float, mixed: tuple[int, int], tmp_path: Path
) -> None:
    frames = cleaned(0, 20)
    for draft in frames:
        draft.waveform *= (
            room().in_turn(0, 1024 * draft.seq, 1024 * (draft.seq + 1)).all() and draft.waveform.std() > 0.003
        )
    intruder = drafts(room(), 1, quieter_db=20, node=frames[0].reference, clock=drifting(-100, 9.6, 400))
    speaking = [draft for draft in intruder if room().in_turn(1, 1024 * draft.seq, 1024 * (draft.seq + 1)).all()]
    for draft in speaking[: round(seconds / 0.064)]:
        frames[draft.seq].waveform = level * draft.waveform
    report = MadeUpRun(room(), frames).report(tmp_path)
    assert (report["mixed_streams"], report["loudly_mixed_streams"]) == mixed
    assert report["intrusion_s"] == pytest.approx(seconds * (level > 1), abs=0.6)


def in_turns(talker: int, name: str | None = None, span: slice = slice(None)) -> list[Draft]:
    """A clean stream whose `active` is right."""
    frames = cleaned(talker, 30, name, span)
    for draft in frames:
        middle = round(draft.true_s * RATE_HZ) + 512
        draft.labels = {"active": float(room().in_turn(talker, middle, middle + 1)[0])}
    return frames


@pytest.mark.slow
def test_speech_is_under_the_wrong_talker_until_same_talker_joins_its_streams(tmp_path: Path) -> None:
    frames = in_turns(0, span=slice(400)) + in_turns(0, "5", slice(400, None)) + in_turns(1)
    moved_share = room().in_turn(0, 400 * 1024, room().samples).sum() / sum(t.stop - t.start for t in room().turns)
    apart = MadeUpRun(room(), frames).report(tmp_path / "apart")
    assert (apart["der"], apart["wrong_talker_share"]) == pytest.approx((moved_share, moved_share), abs=0.03)
    link = {"type": "same_talker", "stream": "5", "as": "0"}
    joined = MadeUpRun(room(), frames, other_events=[link]).report(tmp_path / "joined")
    assert (joined["der"], joined["wrong_talker_share"], joined["intrusion_s"]) == (0, 0, 0)


@pytest.mark.slow
def test_each_miss_of_the_promise_has_one_cause(tmp_path: Path) -> None:
    frames, elsewhere = cleaned(0, 30), cleaned(0, 30, "5", slice(400, None))
    MadeUpRun(room(), frames).report(tmp_path / "whole")
    table = frame_table(tmp_path / "whole")
    clean = table["seq"][(table["checked"] == 1) & (table["snr_db"] - table["margin_db"] > 10)].astype(int)
    for seq in clean[:2]:
        frames[seq].waveform *= 0.3
    for seq in (*clean[10:13], *clean[clean > 410][:4]):
        frames[seq].waveform *= 0
    report = MadeUpRun(room(), frames + elsewhere).report(tmp_path / "spoilt")
    causes = [report[f"snr_violations_{cause}"] for cause in ("filter", "silenced", "identity")]
    assert (causes, report["snr_violations"]) == ([2, 3, 4], 9)


@pytest.mark.slow
def test_a_fallback_is_held_against_the_best_living_microphone(tmp_path: Path) -> None:
    scene = small_room(10, talkers=1, at_once=1, snr_db=35)
    ranking = np.argsort(-scene.mic_snr_db[0]).tolist()
    frames = drafts(scene, 0, quieter_db=0, node=ranking[-1])
    for draft in frames[1:]:
        draft.degraded = True
    loss_db = MadeUpRun(scene, frames).report(tmp_path / "all")["fallback_loss_db"]
    assert loss_db == pytest.approx(np.ptp(scene.mic_snr_db[0]), abs=2)
    others_dead = [fault(0, None, "kill", "any", nodes=ranking[:-1])]
    assert MadeUpRun(scene, frames, faults=others_dead).report(tmp_path / "one")["fallback_loss_db"] == 0


@pytest.mark.slow
def test_switches_active_and_the_worst_moment_are_found(tmp_path: Path) -> None:
    frames = [pair[seq // 4 % 2] for seq, pair in enumerate(zip(cleaned(0), cleaned(0, 0), strict=True))]
    last = next(turn for turn in reversed(room().turns) if turn.talker == 0 and turn.stop - turn.start > 4 * RATE_HZ)
    for draft in frames:
        draft.labels = {"active": 0.2 if draft.seq % 5 == 0 else 0.9}
        if last.start < draft.true_s * RATE_HZ < last.start + 3 * RATE_HZ:
            draft.received_after_s = 0.26
    report = MadeUpRun(room(), frames).report(tmp_path)
    assert report["switches_per_min"] == pytest.approx(60 / (4 * 0.064), rel=0.05)
    assert report["snr_checked_filtered"] == pytest.approx(report["snr_checked"] / 2, rel=0.1)
    assert (report["active_missed_share"], report["active_false_share"]) == pytest.approx((0.2, 0.8), abs=0.04)
    assert report["rooms"]["aspen"]["talkers"][0]["worst_moment"]["at_s"] == pytest.approx(last.start / RATE_HZ, abs=2)


@pytest.mark.slow
def test_recovery_runs_to_the_first_good_second(tmp_path: Path) -> None:
    frames = cleaned(0)
    for draft in frames:
        draft.degraded = any(start <= draft.true_s < stop for start, stop in [(5, 6), (6.7, 8), (12, 17), (25, 31)])
    faults = [
        fault(5, 1, "kill", "head", stream="0"),
        fault(12, 4, "partition", "half"),
        fault(25, 1, "kill", "any"),
        fault(29, 1, "pause", "any"),
    ]
    report = MadeUpRun(room(), frames, faults=faults).report(tmp_path)
    recoveries_s = [entry["recovery_s"] for entry in report["rooms"]["aspen"]["recoveries"]]
    assert recoveries_s == pytest.approx([3, 1, None, 2], abs=0.07)
    assert report["recovery_s"] == recoveries_s[0]
    assert report["gain_after_fault_db"] is None  # it has under 5 s behind it


def test_each_fault_is_charged_with_the_frames_of_the_next_eight_seconds(tmp_path: Path) -> None:
    frames = cleaned(0)
    after = [draft for draft in frames if 5 <= draft.true_s < 13]
    before, later = frames[frames.index(after[0]) - 1], frames[frames.index(after[-1]) + 1]
    for draft in before, *after[:2], after[-1], later:
        vars(draft).update(degraded=True, emitted_after_s=0.255, received_after_s=0.256)
    after[10].degraded = True
    report = MadeUpRun(room(), frames, faults=[fault(5, 1, "kill", "standby")]).report(tmp_path)
    assert (report["late_per_fault_max"], report["degraded_per_fault_max"]) == (3, 4)
    assert report["rooms"]["aspen"]["recoveries"][0]["late_under_way"] == 1


@pytest.mark.slow
def test_gain_after_a_fault_is_over_only_the_seconds_that_follow_it(tmp_path: Path) -> None:
    strikes_s = [6, 14, 22, 30]
    frames = [
        poor if any(at + 1.9 < good.true_s < at + 7 for at in strikes_s) else good
        for good, poor in zip(cleaned(0, 20), cleaned(0, 6), strict=True)
    ]
    faults = [fault(at_s, 1, "kill", "head", stream="0") for at_s in strikes_s]
    report = MadeUpRun(room(), frames, faults=faults).report(tmp_path)
    assert report["gain_after_fault_db"] == pytest.approx(6, abs=0.3)


@pytest.mark.slow
def test_air_clocks_epochs_and_cpu_come_from_the_labs_logs(tmp_path: Path) -> None:
    frames = cleaned(0)
    rates = {frames[0].reference: 50e-6, frames[0].borrowed[0]: 52e-6, 99: 0.0}
    logs = {
        "air": [
            {"at": STARTED_AT + step / 10, "bytes": 62_500 if step == 77 else 12_500, "datagrams": 30}
            for step in range(400)
        ],
        "clocks": [
            {"node": node, "at": STARTED_AT + second, "room_s": second * (1 + rate)}
            for node, rate in rates.items()
            for second in range(40)
        ],
    }
    run = MadeUpRun(room(), frames, logs=logs)
    run.live += [(Groups("aspen", epoch, {}), at_s) for epoch, at_s in [(5, 3), (5, 31), (6, 33), (6, 34), (7, 35)]]
    run.write(tmp_path).joinpath("usage.json").write_text(
        '{"seconds": 40, "processes": [{"room": "aspen", "kind": "node", "cpu_s": 10, "pss_mb": 20},'
        '{"room": null, "kind": "archive", "cpu_s": 30, "pss_mb": 200}]}'
    )
    report = check_run(tmp_path, html=False)
    expected = {"kbps_mean": 1010, "kbps_peak": 1400, "clock_error_ppm": 2, "epochs_per_min": 12}
    expected |= {"datagrams_per_s": 300, "cores_per_room": 1, "node_mb": 20}
    assert {key: report[key] for key in expected} == pytest.approx(expected)
    assert report["busiest_node_cpu"] == 0.25


@pytest.mark.slow
def test_convergence_follows_a_stream_that_gets_cleaner_and_what_the_nodes_noted(tmp_path: Path) -> None:
    frames = cleaned(0, quieter_db=3)[:300] + cleaned(0, quieter_db=10)[300:]
    run = Run.load(MadeUpRun(room(), frames).write(tmp_path))
    note = '{"room": "aspen", "kind": "danse", "within": "group", "update": %d, "residual": %g}\n'
    (tmp_path / "notes.jsonl").write_text(note % (1, 0.4) + note % (2, 0.2) + note % (1, 0.3))
    evidence = gather(run, run.scenario.rooms[0], Findings())
    curve_db = learning_curve_db(evidence.sounds, evidence.best_mics[0], evidence.truth, 0, step_s=2)
    assert curve_db[[0, -1]] == pytest.approx([3, 10], abs=0.3)
    assert fusion_residuals(run, "aspen") == {"group": {1: [0.4, 0.3], 2: [0.2]}}
    assert (without_bands := plots.convergence(evidence)).startswith(b"RIFF")
    with (tmp_path / "notes.jsonl").open("a") as notes:
        notes.write((note % (2, 3.0) + note % (3, 1.5)).replace("group", "bands"))
    assert plots.convergence(evidence) != without_bands


def test_a_run_with_no_streams_is_reported(tmp_path: Path) -> None:
    report = check_run(MadeUpRun(small_room(10, talkers=1, at_once=1, snr_db=35), []).write(tmp_path))
    assert (report["broken"], report["talkers_found_share"], report["delay_p50_ms"]) == ({}, 0, None)
    assert "No frame arrived" in (tmp_path / "report.html").read_text()


def test_a_recording_is_timed_from_its_audio_but_not_scored(tmp_path: Path) -> None:
    frames = cleaned(0, span=slice(150))
    for draft in frames:
        draft.claimed_error_s = 0.05
    run = MadeUpRun(room(), frames)
    run.scenario = replace(run.scenario, room_tables=(replace(room().room, recording=str(room().folder)),))
    report = check_run(run.write(tmp_path), words=True)
    assert (report["broken"], report["gain_db"], report["snr_checked"], report["wer"]) == ({}, None, None, None)
    assert report["delay_p50_ms"] == pytest.approx(200, abs=0.1)


@pytest.mark.slow
def test_word_errors_count_a_missing_talker_and_a_double(tmp_path: Path) -> None:
    scene = small_room(10, talkers=1, at_once=1, snr_db=35)
    frames = drafts(scene, 0, quieter_db=10)
    double = [dataclasses.replace(draft, stream="5", epoch=2, labels={"active": 0.1}) for draft in frames]
    once = MadeUpRun(scene, frames).report(tmp_path / "once", words=True)
    assert once["wer"] < 0.7
    assert once["caption_wer"] < 0.7
    halved = [dataclasses.replace(draft, waveform=draft.waveform * (draft.true_s > 5.5)) for draft in frames]
    late_start = MadeUpRun(scene, halved).report(tmp_path / "late", words=True)
    assert (
        late_start["wer_first_5s"]
        > 0.85
        > once["wer_first_5s"]
        == pytest.approx(once["wer_first_5s_best_mic"], abs=0.3)
    )
    assert late_start["caption_wer"] > once["caption_wer"] + 0.1
    twice = MadeUpRun(scene, frames + double).report(tmp_path / "twice", words=True)
    assert twice["talker_wer"] > once["wer"] + 0.6 < twice["wer"]
    assert once["gated_wer"] == once["talker_wer"] == once["wer"] == twice["gated_wer"]
    assert MadeUpRun(scene, []).report(tmp_path / "never", words=True)["wer"] == 1


@pytest.mark.slow
def test_a_clear_frame_is_late_by_its_own_receipt_and_so_is_one_that_never_came(tmp_path: Path) -> None:
    run = MadeUpRun(room(), cleaned(0))
    assert run.report(tmp_path)["clear_late_share"] is None
    with RunWriter(tmp_path, clear=True) as writer:
        for draft in (draft for draft in run.drafts if draft.seq % 10):
            clear = Clear(**asdict(draft.event(run.room)), stand_in=draft.seq % 10 > 6)
            writer.write(clear, STARTED_AT + draft.true_s + (0.26 if draft.seq % 10 == 1 else 0.24))
    report = check_run(tmp_path, html=False)
    assert report["late_share"] == 0
    assert (report["clear_late_share"], report["clear_stand_in_share"]) == pytest.approx((0.2, 0.3), abs=0.02)


@pytest.mark.slow
def test_a_run_is_judged_without_running_any_code_of_the_nodes_or_of_captions(tmp_path: Path) -> None:
    """The checker imports the codec with the archive's reader, and the speaker net with the captions."""
    run, modules = MadeUpRun(room(), cleaned(0) + cleaned(1)).write(tmp_path), set()
    report = check_run(run)
    sys.setprofile(lambda frame, *_: modules.add(frame.f_globals.get("__name__", "")))
    try:
        check_run(run)
    finally:
        sys.setprofile(None)
    assert not report["broken"] and "micmesh.archive.copy" in modules
    assert not [it for it in modules if it.startswith(("micmesh.dsp", "micmesh.client", "micmesh.archive.segment"))]
