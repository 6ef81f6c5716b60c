"""The audit passes an honest record, and names each breach that is planted in it."""

from collections.abc import Callable
from itertools import product
from typing import Any

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import signal

from audit.hearing import check_single_microphones
from audit.placing import _find, place
from audit.privacy import Orders
from audit.record import Frame, Reading, Record
from audit.truth import RATE_HZ, Sound, Truth, in_band
from audit.verdict import judge

FRAMES, SAMPLES, FIRST = 24, 1024, 4000
PLAIN = 12  # the frame that is degraded

_random = np.random.default_rng(0)
_voice, _hiss = (signal.lfilter([1], [1, -0.8], _random.normal(size=(n, 2 * RATE_HZ))) for n in (1, 3))
IMAGES = in_band(0.03 * np.stack([np.roll(_voice[0], 9 * node) / (1 + node) for node in range(3)]))
MICS = IMAGES + in_band(0.003 * _hiss)
TRUTH = Truth(MICS, MICS, IMAGES[None], np.ones((1, 2 * RATE_HZ), bool), np.eye(3))


def cut(sound: Sound, seq: int, shift: int = 0) -> bytes:
    start = FIRST + seq * SAMPLES + shift
    return np.round(sound[start : start + SAMPLES] * 32768).astype("<i2").tobytes()


def honest_frame(seq: int) -> Frame:
    at = (FIRST + seq * SAMPLES) / RATE_HZ
    nodes, audio = ((0,), cut(MICS[0], seq)) if seq == PLAIN else ((0, 1), cut(IMAGES[0], seq))
    return Frame("7", seq, 5, nodes, 0, seq == PLAIN, SAMPLES, "", at, at + 0.2, at + 0.201, active=1, audio=audio)


def record_with(changes: dict[int, dict[str, Any]]) -> Record:
    """A record in which every witness agrees about the frames, with `changes` made to some."""
    frames = [replace(honest_frame(seq), **changes.get(seq, {})) for seq in range(FRAMES)]
    frames = [replace(frame, digest=frame.true_digest()) for frame in frames]
    names = [{"stream": "7", "seq": frame.seq, "digest": frame.digest} for frame in frames]

    def reading(name: str) -> Reading:
        saved = [{"type": "saved", "on": [1, 2], "received_at": 9.0} | label for label in names]
        groups = [{"type": "groups", "epoch": epoch, "groups": {"7": [0, 1]}} for epoch in (4, 5)]
        end = {"type": "end", "stream": "7", "seq": FRAMES - 1, "received_at": 9.0}
        return Reading(name, list(frames), [*saved, *groups, end])

    syncs = [{"node": node, "at": 8.0} | label for label in names for node in (1, 2)]
    return Record(0.0, [reading("steady"), reading("restless")], Reading("archive", list(frames)), [], syncs, [])


def broken(record: Record) -> set[str]:
    return {breach.promise for breach in judge(record, TRUTH).breaches}


def test_an_honest_record_passes() -> None:
    verdict = judge(record_with({}), TRUTH)
    assert not verdict.breaches
    assert verdict.counts["snr_checked"] == FRAMES - 1


@pytest.mark.parametrize(
    ("saved_at", "emitted_at", "is_late"),
    [(11.9, 0.8, False), (12.1, 0.8, True), (12.1, 7.9, True), (12.1, 8.1, False)],
)
def test_a_frame_that_is_saved_long_after_the_run_is_caught(saved_at: float, emitted_at: float, is_late: bool) -> None:
    record = record_with({FRAMES - 1: {"emitted_at": emitted_at}})
    record.duration_s, last = 2, record.live[0].of("saved")[-1]
    last["received_at"] = saved_at
    record.live[0].events.append(last | {"received_at": 30.0})  # a repeat is not late
    assert ("saved_late" in broken(record)) == is_late


_AT = honest_frame(6).captured_at
_SKIPPED = {seq: {"audio": cut(IMAGES[0], seq, shift=40)} for seq in range(PLAIN + 1, FRAMES)}
BAD_FRAMES: list[tuple[str, dict[int, dict[str, Any]]]] = [
    ("labels_reference", {6: {"nodes": (1, 2)}}),
    ("order_degraded", {PLAIN: {"borrowed": (2,)}}),
    ("labels_missing", {FRAMES - 1: {"epoch": 2**53}}),
    ("order_lost", {PLAIN: {"nodes": (), "lost": True, "audio": b"", "reference": 1}}),
    ("labels_epoch_down", {6: {"epoch": 4}}),
    ("labels_other_group", {6: {"nodes": (0, 2)}}),
    ("labels_other_group", {FRAMES - 1: {"epoch": 6}}),
    ("order_jump", _SKIPPED),
    ("labels_captured_at", {6: {"captured_at": _AT + 0.05}}),
    ("order_emitted_at", {6: {"emitted_at": _AT + 0.22}}),
    ("order_late", {6: {"emitted_at": _AT + 0.252, "received_at": _AT + 0.253}}),
    ("order_emitted_at", {6: {"received_at": _AT + 0.34}}),
    ("order_late", {6: {"emitted_at": _AT + 0.252, "received_at": _AT + 0.253, "late": True}}),
    ("order_unmarked", {6: {"received_at": _AT + 2}}),
    ("labels_late", {PLAIN: {"received_at": _AT + 2}}),
    ("labels_late", {6: {"late": True}}),
    ("labels_missing", {6: {"active": 1.5}}),
    ("order_degraded", {PLAIN: {"audio": cut(MICS[1], PLAIN)}}),
    ("order_degraded", {PLAIN: {"audio": b""}}),
    ("labels_single_node", {6: {"nodes": (0,), "audio": cut(MICS[0] / 2, 6)}}),
    ("order_lost", {PLAIN: {"nodes": (), "lost": True, "audio": b""}}),
    ("never_worse", {6: {"audio": cut(IMAGES[0] + 1.25 * (MICS[0] - IMAGES[0]), 6)}}),
    ("never_worse", {0: {"audio": cut(IMAGES[0] + 1.25 * (MICS[0] - IMAGES[0]), 0)}}),
    ("never_worse", {FRAMES - 1: {"audio": cut(IMAGES[0] + 1.25 * (MICS[0] - IMAGES[0]), FRAMES - 1)}}),
    ("never_worse", {6: {"audio": b""}}),
    ("nothing_checked", {seq: {"audio": b""} for seq in range(FRAMES)}),
]


@pytest.mark.parametrize(("promise", "changes"), BAD_FRAMES)
def test_a_bad_frame_is_caught(promise: str, changes: dict[int, dict[str, Any]]) -> None:
    assert promise in broken(record_with(changes))


def _silence(reading: Reading) -> None:
    reading.frames[6] = replace(reading.frames[6], audio=b"")


def _join_late(reading: Reading) -> None:
    reading.from_start, reading.frames = False, reading.frames[6:]


def _delay(reading: Reading) -> None:
    reading.frames[6] = replace(reading.frames[6], received_at=_AT + 0.36)


def _admit_a_gap(reading: Reading) -> None:
    del reading.frames[6]
    reading.events.append({"type": "gap", "stream": "7", "first": 6, "last": 6, "why": "deleted"})


def _repeat_when_told(reading: Reading) -> None:
    reading.exact = True
    reading.events.append(reading.events[3])


def _serve_after_an_erasure(record: Record) -> None:
    _order(record, "erase", 9)
    record.live[1].frames[3] = replace(record.live[1].frames[3], received_at=14.1)


def _keep_the_erased_voice_in_another_stream(record: Record) -> None:
    _order(record, "erase", 9)
    record.archive.frames[:] = [replace(record.archive.frames[3], stream="8")]


def _order(record: Record, do: str, at: float, confirmed: bool = True) -> None:
    answer = {"confirmed": confirmed, "talkers": {"1": {"streams": ["7"]}}}
    times = {"sent_at": at, "received_at": at + 0.01}
    record.minutes.append({"type": do, "path": f"/{do}", "streams": ["7"], "status": 200, "answer": answer} | times)


def _link(record: Record, earlier: str) -> None:
    record.live[0].events.append({"type": "same_talker", "stream": "7", "as": earlier})


_STAY = {"type": "stay", "role": "audio", "asked_at": 5, "issued_by": 5, "ended_at": 6, "captured_at": [5.1]}
_REQUEST = {"type": "request", "request": "WS R/live", "token": "captions", "status": 101}
BAD_WITNESSES: list[tuple[str, Callable[[Record], object]]] = [
    ("order_gap", lambda record: record.live[1].frames.pop(0)),
    ("order_gap", lambda record: record.live[1].frames.pop(6)),
    ("order_repeat", lambda record: record.live[1].frames.insert(6, record.live[1].frames[6])),
    ("order_repeat", lambda record: record.live[1].events[-1].update(received_at=1.0)),
    ("labels_epoch_down", lambda record: record.live[1].events.append({"type": "groups", "epoch": 4, "groups": {}})),
    ("labels_two_groups", lambda record: record.plans.append({"epoch": 5, "groups": {"8": [1]}})),
    ("saved_content", lambda record: _silence(record.live[1])),
    ("saved_changed", lambda record: _silence(record.archive)),
    ("saved_live_not_archived", lambda record: record.archive.frames.pop()),
    ("saved_not_archived", lambda record: record.archive.frames.pop()),
    ("saved_not_synced", lambda record: record.syncs.pop()),
    ("saved_not_synced", lambda record: record.syncs[3].update(at=9.5)),
    ("saved_not_synced", lambda record: record.live[1].events[3].update(on=[1, 1])),
    ("saved_not_synced", lambda record: record.live[1].events.append(record.live[1].events[3] | {"on": [0, 1]})),
    ("saved_not_archived", lambda record: record.live[1].events.append(record.live[1].events[3] | {"digest": "0"})),
    ("order_unfinished", lambda record: record.live[0].events.pop()),
    ("saved_out_of_order", lambda record: record.live[1].events.insert(3, record.live[1].events.pop(4))),
    ("resume_incomplete", lambda record: _join_late(record.live[1])),
    ("resume_incomplete", lambda record: record.live[1].events.pop(3)),
    ("resume_incomplete", lambda record: record.live[1].events.pop(-2)),
    ("resume_incomplete", lambda record: record.live[1].events.pop()),
    ("resume_incomplete", lambda record: record.live[1].frames.pop()),
    ("resume_incomplete", lambda record: _link(record, "6")),
    ("resume_repeat", lambda record: _repeat_when_told(record.live[1])),
    ("labels_same_talker", lambda record: _link(record, "7")),
    ("order_unmarked", lambda record: _delay(record.live[1])),
    ("order_gap", lambda record: _admit_a_gap(record.live[1])),
    ("order_repeat", lambda record: record.live[1].events.append(record.live[1].events[-1] | {"seq": 6})),
    ("progress", lambda record: setattr(record, "duration_s", 60)),
    ("muted_but_heard", lambda record: _order(record, "mute", 1.5)),
    ("muted_but_kept", lambda record: _order(record, "mute", 1.5, confirmed=False)),
    ("erased_but_kept", lambda record: _order(record, "erase", 9)),
    ("erased_but_served", _serve_after_an_erasure),
    ("erased_but_kept", _keep_the_erased_voice_in_another_stream),
    ("access_unlogged", lambda record: _order(record, "mute", 9)),
    ("token_role", lambda record: record.token_trials.append(_REQUEST)),
    ("token_history", lambda record: record.token_trials.append(_STAY | {"captured_at": [4.9]})),
    ("token_expiry", lambda record: record.token_trials.append(_STAY | {"ended_at": 15})),
]


@pytest.mark.parametrize(("promise", "plant"), BAD_WITNESSES)
def test_witnesses_that_disagree_are_caught(promise: str, plant: Callable[[Record], object]) -> None:
    record = record_with({})
    plant(record)
    assert promise in broken(record)


@pytest.mark.parametrize(
    ("nodes", "replaced_at", "is_right"), [([0, 1], 9, True), ([0, 2], 9, False), ([0, 1], 0, False)]
)
def test_a_frame_whose_epoch_had_no_groups_event_is_held_against_the_plans_in_force(
    nodes: list[int], replaced_at: float, is_right: bool
) -> None:
    record = record_with({FRAMES - 1: {"epoch": 6}})
    record.plans += [
        {"node": 0, "at": -1, "epoch": 1, "groups": {"7": nodes}},
        {"node": 0, "at": replaced_at, "epoch": 2, "groups": {"7": [2]}},
    ]
    assert broken(record) == (set() if is_right else {"labels_other_group"})


@pytest.mark.parametrize(("connected_at", "is_right"), [(1, False), (9, True)])
def test_a_late_client_may_get_no_frame_only_if_none_came_after_it(connected_at: float, is_right: bool) -> None:
    record = record_with({})
    events = [{"type": "connected", "received_at": connected_at}, *record.live[1].of("groups")]
    record.live[1] = Reading("latecomer", [], events, from_start=False)
    assert broken(record) == (set() if is_right else {"resume_incomplete"})


def test_the_archive_may_lack_only_what_was_erased() -> None:
    record = record_with({})
    record.access_log.append({"path": "/mute"})
    _order(record, "mute", honest_frame(20).captured_at, confirmed=False)
    del record.archive.frames[20:]
    assert not broken(record)
    del record.archive.frames[16:]
    assert "saved_not_archived" in broken(record)


@pytest.mark.parametrize(("active", "is_right"), [(0.9, True), (0.0, False)])
def test_a_moment_that_the_meeting_lists_as_erased_excuses_other_streams_only_if_the_talker_may_have_spoken(
    active: float, is_right: bool
) -> None:
    record = record_with({})
    for reading in record.live:
        reading.frames[:] = [replace(frame, active=active) for frame in reading.frames]
    _order(record, "erase", 10)
    record.minutes[-1]["answer"]["erased"] = [(0, 10)]
    assert Orders(record).may_erase(replace(honest_frame(FRAMES // 2), stream="8")) == is_right


@pytest.mark.parametrize(("judged", "is_overheard"), [(0.0, False), (0.5, True), (0.9, True)])
def test_an_unjudged_frame_of_an_erased_talker_is_speech_unless_a_judged_one_has_its_moment(
    judged: float, is_overheard: bool
) -> None:
    record = record_with({})
    for reading, active in zip(record.live, (judged, 0.5), strict=True):
        reading.frames[:] = [replace(frame, active=active) for frame in reading.frames]
    _order(record, "erase", 10)
    assert Orders(record).overhears(replace(honest_frame(FRAMES // 2), stream="8")) == is_overheard


def test_an_erased_talkers_resting_stream_does_not_excuse_what_they_said_in_the_backfill_of_another() -> None:
    record = record_with({seq: {"active": 0.0} for seq in range(FRAMES)})
    record.live[0].frames += [replace(honest_frame(seq), stream="9", active=0.5) for seq in range(FRAMES)]
    _order(record, "erase", 10)
    record.minutes[-1]["answer"]["talkers"]["1"]["streams"].append("9")
    assert Orders(record).overhears(replace(honest_frame(FRAMES // 2), stream="8"))


def test_a_second_link_by_voice_is_counted_and_a_second_takeover_is_a_breach() -> None:
    record = record_with({})
    for reading, earlier in product(record.live, "56"):
        reading.events.append({"type": "end", "stream": earlier, "seq": -1, "received_at": 0})
        reading.events.append({"type": "same_talker", "stream": "7", "as": earlier, "received_at": 0})
    assert not broken(record) and judge(record, TRUTH).counts["second_links"] == 1
    for link in (link for reading in record.live for link in reading.of("same_talker")):
        link["takeover"] = True
    assert "labels_same_talker" in broken(record)


def test_a_stream_of_one_frame_is_placed_by_its_sound_and_not_by_its_stamp() -> None:
    frame = honest_frame(5)
    (placed,) = place([replace(frame, captured_at=frame.captured_at + 0.005)], TRUTH, 0.0)
    assert placed.start == pytest.approx(frame.captured_at * RATE_HZ, abs=1)


@pytest.mark.parametrize(("node", "shift", "is_right"), [(1, 4, True), (1, -13, True), (1, 18, False), (2, 4, False)])
def test_a_stand_in_that_only_its_neighbours_place_may_be_off_by_less_than_a_seam(
    node: int, shift: int, is_right: bool
) -> None:
    """Its node's clock is not theirs."""
    record = record_with({PLAIN: {"nodes": (1,), "reference": 1, "audio": cut(MICS[node], PLAIN, shift)}})
    placed = place(record.live[0].frames, TRUTH, 0.0)[PLAIN]
    placed.start, placed.sure = FIRST + PLAIN * SAMPLES, False
    assert (not [*check_single_microphones([placed], TRUTH)]) == is_right


def test_a_held_note_is_not_found_at_the_edge_of_the_search() -> None:
    """Its likeness 150 ms away is cut off by the window, and interpolating across that cut overshot to above 1."""
    note = np.sin(2 * np.pi * np.arange(RATE_HZ) / 80) + 0.05 * np.random.default_rng(1).normal(size=RATE_HZ)
    mic = in_band(note)
    assert not abs(_find(mic[8000 : 8000 + SAMPLES], mic, 8000) - 8000) > 0.1


@pytest.mark.parametrize("away", [-2400, 2400])
def test_a_frame_that_really_is_at_the_edge_of_the_search_is_found_there(away: int) -> None:
    assert _find(MICS[0, 8000 : 8000 + SAMPLES], MICS[0], 8000 + away) == pytest.approx(8000, abs=0.1)
