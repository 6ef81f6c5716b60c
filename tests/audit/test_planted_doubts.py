"""A doubt that the chair leaves standing excuses a client's gap, and nothing else."""

from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from audit.chair import draw_orders, leaves_doubts
from audit.doubts import ROOM_TRACK, standing_doubts
from audit.privacy import Orders
from audit.record import Reading, Record
from audit.takeovers import check_joins
from audit.verdict import judge
from tests.audit.test_planted_breaches import FRAMES, TRUTH, honest_frame, record_with
from tests.audit.test_planted_takeovers import SEAM, taken_over

DOUBTED = range(8, 12)
VOICE = "sound from then may have an erased talker's voice (in 5 (Talker 1), 7 (Talker 2))"
MANY = "sound from then may have an erased talker's voice (in 10, 11, 12, 13, 14, 15, 16, 17 and 2 more)"
LISTED_AT = 10.0
WATCHED = {"order_gap", "saved_not_archived", "erased_but_kept", "erased_but_served", "resume_incomplete"}


def look(words: str, seqs: range, at: float = LISTED_AT, streams: Sequence[str] = ("5", "7")):
    details = {"start": honest_frame(seqs[0]).captured_at, "stop": honest_frame(seqs[-1]).ends_at}
    details |= {"streams": [*streams], "room_track": "the room track" in words}
    answer = {"doubts": {"d": words}, "doubt_details": {"d": details}}
    return {"type": "meeting", "received_at": at, "answer": answer}


def with_an_erased_neighbour(
    words: str = VOICE, listed: range = DOUBTED, active: float = 0.9, streams: Sequence[str] = ("5", "7")
) -> Record:
    """Stream 9's talker may have spoken in the doubted frames of stream 7. The second client gets a gap for those."""
    record = record_with({})
    steady, restless = record.live
    theirs = [replace(honest_frame(seq), stream="9", active=active) for seq in DOUBTED]
    theirs = [replace(frame, seq=seq) for seq, frame in enumerate(theirs)]
    theirs = [replace(frame, digest=frame.true_digest()) for frame in theirs]
    saved = [{"type": "saved", "stream": "9", "seq": it.seq, "digest": it.digest, "on": [1, 2]} for it in theirs]
    events = [event | {"received_at": 8.5} for event in saved]
    record.live.append(Reading("early", [*steady.frames, *theirs], [*steady.events, *events]))
    answer = {"talkers": {"1": {"streams": ["9"]}}}
    times = {"sent_at": 9.5, "received_at": 9.6}
    record.minutes.append({"type": "erase", "path": "/e", "streams": ["9"], "status": 200, "answer": answer} | times)
    record.minutes.append(look(words, listed, streams=streams))
    restless.frames[:] = [frame for frame in restless.frames if frame.seq not in DOUBTED]
    restless.events[:] = [it for it in restless.events if it["type"] != "saved" or it["seq"] not in DOUBTED]
    restless.events.append({"type": "gap", "stream": "7", "first": DOUBTED[0], "last": DOUBTED[-1], "why": "deleted"})
    return record


def broken(record: Record) -> set[str]:
    return {breach.promise for breach in judge(record, TRUTH).breaches} & WATCHED


def test_sound_that_is_kept_and_withheld_under_a_listed_doubt_passes() -> None:
    assert not broken(with_an_erased_neighbour())


@pytest.mark.parametrize(
    "doubt",
    [
        {"listed": DOUBTED[:-1]},
        {"words": "stream 8 from then may have an erased talker's voice", "streams": ["8"]},
        {"words": MANY, "streams": [str(stream) for stream in range(10, 20)]},
        {"words": "sound from then may be from after a mute (in 7)"},
    ],
    ids=["a frame too few", "another stream", "many other streams", "another reason"],
)
def test_what_no_listed_doubt_has_is_neither_kept_nor_withheld(doubt) -> None:
    assert broken(with_an_erased_neighbour(**doubt)) == {"order_gap", "erased_but_kept"}


def test_a_doubt_that_is_no_longer_listed_excuses_nothing() -> None:
    record = with_an_erased_neighbour()
    record.minutes.append({"type": "meeting", "received_at": 20.0, "answer": {"doubts": {}}})
    assert broken(record) == {"order_gap", "erased_but_kept"}


def test_a_doubt_may_not_take_a_time_in_which_the_talker_was_silent() -> None:
    assert broken(with_an_erased_neighbour(active=0.0)) == {"order_gap"}


def test_a_doubt_does_not_excuse_the_stream_that_the_erasure_named() -> None:
    record = with_an_erased_neighbour(MANY, streams=[str(stream) for stream in (*range(10, 18), 7, 9)])
    assert "erased_but_kept" not in broken(record)
    record.archive.frames.append(record.live[-1].frames[-1])
    assert "erased_but_kept" in broken(record)


def test_a_doubt_that_the_chair_has_settled_excuses_nothing() -> None:
    record = with_an_erased_neighbour()
    record.minutes[-1]["settles"] = True
    assert "erased_but_kept" in broken(record)


def test_the_archive_must_keep_what_is_in_doubt() -> None:
    record = with_an_erased_neighbour()
    del record.archive.frames[DOUBTED[1]]
    assert "saved_not_archived" in broken(record)


@pytest.mark.parametrize("words", [VOICE, "stream 7 from then may be an erased talker's, by its voice"])
def test_no_client_may_get_what_is_in_doubt(words: str) -> None:
    record = with_an_erased_neighbour(words)
    assert "erased_but_served" not in broken(record)
    frames = record.live[2].frames
    frames[DOUBTED[1]] = replace(frames[DOUBTED[1]], received_at=LISTED_AT + 6)
    assert "erased_but_served" in broken(record)


def erase_later(record: Record, by_s: float) -> None:
    for line in record.minutes:
        line.update({time: line[time] + by_s for time in ("sent_at", "received_at") if time in line})


@pytest.mark.parametrize(
    ("later_s", "found"), [(0, set()), (30, {"resume_incomplete"})], ids=["not yet due", "overdue"]
)
def test_a_doubt_excuses_no_saved_that_was_overdue_before_its_erasure(later_s: float, found: set[str]) -> None:
    record = with_an_erased_neighbour()
    erase_later(record, later_s)
    steady = record.live[0]
    steady.events[:] = [event for event in steady.events if event["type"] != "saved" or event["seq"] not in DOUBTED]
    assert broken(record) == found


@pytest.mark.parametrize(("told_at", "is_named"), [(9.7, False), (9.0, True)], ids=["after", "before"])
def test_a_doubt_lets_no_saved_be_passed_over_before_its_erasure(told_at: float, is_named: bool) -> None:
    record = with_an_erased_neighbour()
    steady = record.live[0]
    others = (event for event in steady.events if event["type"] != "saved" or event["seq"] not in DOUBTED)
    steady.events[:] = [event | {"received_at": told_at} for event in others]
    assert ("saved_out_of_order" in {breach.promise for breach in judge(record, TRUTH).breaches}) == is_named


@pytest.mark.parametrize(
    ("is_archived", "later_s", "is_named"),
    [(True, 0, False), (False, 0, True), (True, 10, True)],
    ids=["withheld", "never made", "overdue"],
)
def test_a_doubt_excuses_a_hole_at_a_takeover_only_if_it_withheld_that_frame(is_archived, later_s, is_named) -> None:
    record, doubted = taken_over(repeated=0), with_an_erased_neighbour()
    hole = record.archive.frames[SEAM - 1]
    for reading in (*record.live, *([] if is_archived else [record.archive])):
        reading.frames.remove(hole)
    record.live.append(Reading("early", [replace(hole, stream="9")], []))
    words = "sound from then may have an erased talker's voice (in 7, 8)"
    record.minutes += [doubted.minutes[0], look(words, range(SEAM - 1, SEAM), streams=["7", "8"])]
    erase_later(record, later_s)
    breaches = check_joins(record, Orders(record), {}, nodes=3)
    assert any("steady lacks" in breach.detail for breach in breaches) == is_named


def test_a_doubt_of_the_room_track_has_only_that() -> None:
    orders = Orders(with_an_erased_neighbour("the room track from then may have an erased talker's voice", streams=[]))
    frame = honest_frame(DOUBTED[1])
    assert orders.is_in_doubt(replace(frame, stream=ROOM_TRACK))
    assert not orders.is_in_doubt(frame)
    assert not orders.is_in_doubt(replace(honest_frame(FRAMES - 1), stream=ROOM_TRACK))


def test_a_doubt_counts_from_its_first_listing() -> None:
    (doubt,) = standing_doubts([look(VOICE, DOUBTED, 3.0), look(VOICE, DOUBTED[:2], 7.0)])
    assert (doubt.listed_at, doubt.stop) == (3.0, honest_frame(DOUBTED[1]).ends_at)


@pytest.mark.parametrize("seed", [0, 1])
def test_half_of_the_chairs_who_give_orders_leave_doubts(seed: int) -> None:
    chaired = [index for index in range(4) if draw_orders(index, 180, seed)]
    assert sorted(leaves_doubts(index, seed) for index in chaired) == [False, True]
