"""A doubt that the chair leaves standing excuses a client's gap, and nothing else."""

import pytest
from msgspec.structs import replace

from audit.chair import draw_orders, leaves_doubts
from audit.doubts import ROOM_TRACK, standing_doubts
from audit.privacy import Orders
from audit.record import Reading, Record
from audit.verdict import judge
from tests.audit.test_planted_breaches import FRAMES, TRUTH, honest_frame, record_with

DOUBTED = range(8, 12)
VOICE = "sound from then may have an erased talker's voice (in 5 (Talker 1), 7 (Talker 2))"
LISTED_AT = 10.0
WATCHED = {"order_gap", "saved_not_archived", "erased_but_kept", "erased_but_served", "resume_incomplete"}


def look(words: str, seqs: range, at: float = LISTED_AT):
    details = {"start": honest_frame(seqs[0]).captured_at, "stop": honest_frame(seqs[-1]).ends_at}
    answer = {"doubts": {"d": words}, "doubt_details": {"d": details}}
    return {"type": "meeting", "received_at": at, "answer": answer}


def with_an_erased_neighbour(words: str = VOICE, listed: range = DOUBTED, active: float = 0.9) -> Record:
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
    record.minutes.append(look(words, listed))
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
        {"words": "stream 8 from then may have an erased talker's voice"},
        {"words": "sound from then may be from after a mute (in 7)"},
    ],
    ids=["a frame too few", "another stream", "another reason"],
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
    record = with_an_erased_neighbour("sound from then may have an erased talker's voice (in 7 and 9 more)")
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


def test_a_doubt_of_the_room_track_has_only_that() -> None:
    orders = Orders(with_an_erased_neighbour("the room track from then may have an erased talker's voice"))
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
