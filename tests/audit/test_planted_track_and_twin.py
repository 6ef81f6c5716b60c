"""The judge of the room track and the twin names each kind of breach that is planted in a record."""

import json
from pathlib import Path

import numpy as np
import pytest
import soundfile

from audit import track_and_twin
from audit.privacy import Orders
from audit.record import Frame, Reading, Record
from audit.truth import RATE_HZ

KILL = {"do": "kill", "target": "gateway", "at": 5.0, "until": None, "nodes": []}


def frame(stream: str, at: float, age_s: float = 0.2) -> Frame:
    return Frame(stream, 0, 1, (0,), 0, False, 1024, "", at, at + age_s, at + age_s)


def record_of(frames: list[Frame], faults: list[dict], lacks_s: range = range(0)) -> Record:
    link = {"type": "same_talker", "stream": "1-b", "as": "1-a", "takeover": True}
    track = [frame("room", 0.064 * index) for index in range(157) if int(0.064 * index) not in lacks_s]
    live = [Reading("steady", frames, [link])]
    return Record(0.0, live, Reading("archive", []), [], [], faults, duration_s=10, room_track=track)


@pytest.mark.parametrize(
    ("lacks_s", "dead_nodes", "is_whole", "found"),
    [
        (range(0), [], True, set()),
        (range(5, 6), [], False, {"track_hole"}),
        (range(5, 6), [0, 1], False, set()),
        (range(5, 6), [0, 1], True, {"track_not_whole"}),
    ],
)
def test_a_hole_is_named_if_a_node_had_it_or_the_export_is_whole(lacks_s, dead_nodes, is_whole, found) -> None:
    record = record_of([], [KILL | {"target": "any", "nodes": dead_nodes}], lacks_s)
    holes = track_and_twin.holes_in_the_track(record, Orders(record))
    assert {breach.promise for breach in track_and_twin.check_holes(record, holes, 2, is_whole)} == found


def test_the_track_is_found_in_a_live_reading() -> None:
    assert not [*track_and_twin.check_it_is_no_stream(record_of([frame("1-a", 1)], []))]
    assert [*track_and_twin.check_it_is_no_stream(record_of([frame("536870911-a", 1)], []))]


@pytest.mark.parametrize(("named", "matches"), [(0, True), (1, False)])
def test_the_track_must_be_the_microphone_that_it_names(tmp_path: Path, named: int, matches: bool) -> None:
    mics = np.random.default_rng(0).normal(0, 0.1, (2, 2 * RATE_HZ))
    mics[:, RATE_HZ:] /= 100
    for folder in ("mics", "export"):
        (tmp_path / folder).mkdir()
    for node, mic in enumerate(mics):
        soundfile.write(tmp_path / "mics" / f"{node}.wav", mic, RATE_HZ)
    export = tmp_path / "export"
    soundfile.write(export / "room.flac", mics[0], RATE_HZ)
    (export / "export.json").write_text(json.dumps({"start": "1970-01-01T00:00:00.000Z", "room_track": "room.flac"}))
    (export / "room-microphones.jsonl").write_text(json.dumps({"first_sample": 0, "node": named}))
    (match_db,) = track_and_twin.matches_db(tmp_path, 0.0).values()
    assert (match_db > 10) == matches


@pytest.mark.parametrize(
    ("age_s", "led_at", "found"), [(0.2, [5.1], set()), (0.3, [5.1], {"twin_late"}), (0.2, [], {"twin_absent"})]
)
def test_a_takeover_must_be_a_twins_and_make_no_frame_late(age_s: float, led_at: list[float], found: set[str]) -> None:
    record = record_of([frame("1-b", 5.0, age_s)], [KILL])
    (fault,) = track_and_twin.lone_failures(record)
    assert {breach.promise for breach in track_and_twin.check_takeover(record, fault, led_at)} == found
