"""The moments that go with an erased talker."""

import pytest

from micmesh.archive.moments import Speech, SpeechFinder
from micmesh.events import RATE_HZ, End, Frame, SameTalker

WHOLE = "." * 20


def speech(other: str, *own: str, ends: End | None = None) -> Speech:
    """A character is a frame of a second: # is speech, . is rest, _ is not saved, and a space is no frame at all.

    Nobody has judged a ?, and ~ is probably no speech.
    """
    finder, streams = SpeechFinder(), {"2": other} | {f"1-{term}": seconds for term, seconds in enumerate(own)}
    for stream, seconds in streams.items():
        for seq, (at, what) in enumerate(it for it in enumerate(seconds) if it[1] != " "):
            if what != "_":
                labels = stream, seq, 1, (0,), (), 0, False, False, RATE_HZ, ""
                finder.receive(Frame("aspen", *labels, at, at, active={"#": 1, "?": 0.5, "~": 0.3}.get(what, 0)))
    if ends:
        finder.end(ends)
    lengths = [len(seconds.strip()) for seconds in own[:-1]]
    takeovers = [SameTalker("aspen", f"1-{term + 1}", f"1-{term}", True, it) for term, it in enumerate(lengths)]
    return finder.speech_of(list(streams)[1:], 0, 20, takeovers)


def test_a_talkers_turns_go_with_a_margin_and_the_others_speech_in_them_is_counted() -> None:
    found = speech("...####.........####", "..##.....#..")
    assert found == Speech(["1-0"], [(1.5, 4.5), (8.5, 10.5)], own_s=3, others_s=2, spoken=[(1.5, 4.5), (8.5, 10.5)])


def test_whatever_is_not_saved_yet_may_be_the_talkers_speech() -> None:
    assert speech("." * 14, "....__......").moments == [(4, 6), (12, 20)]
    assert speech("." * 14).moments == [(14, 20)]


def test_what_others_say_after_the_end_of_the_talkers_stream_is_kept() -> None:
    assert speech("." * 14, "." * 12, ends=End("aspen", "1-0", 11)).moments == [(14, 20)]
    assert speech("." * 14, "." * 12 + "_", ends=End("aspen", "1-0", 12)).moments == [(12, 20)]
    assert speech("." * 14, "." * 12, " " * 12 + "__", ends=End("aspen", "1-0", 11)).moments == [(12, 20)]


@pytest.mark.parametrize(
    ("count", "is_whole", "moments"),
    [("9000001", True, []), ("001", True, []), ("900001", True, [(5, 15)]), ("9000001", False, [(5, 15)])],
    ids=["a rest", "a rest under its own clock", "a hole", "a rest after an unsaved end"],
)
def test_what_others_say_while_a_spent_talker_rests_is_kept(count: str, is_whole: bool, moments: list) -> None:
    finder, spent, later = SpeechFinder(), "1-a-x-90000", f"1-a-x-{count}"
    for stream, seconds in ("2", range(20)), (spent, range(5)), (later, range(15, 20)):
        for seq, at in enumerate(seconds):
            labels = stream, seq, 1, (0,), (), 0, False, False, RATE_HZ, ""
            finder.receive(Frame("aspen", *labels, at, at, active=float(stream == "2")))
    finder.end(End("aspen", spent, 4 if is_whole else 5))
    assert finder.speech_of([spent, later], 0, 20).moments == moments


def after_a_jam(spent_until: int, jam: range, later: range) -> Speech:
    """Returns the speech of a talker whose stream was spent. Another's goes on, as a bare microphone in the jam."""
    finder, streams = SpeechFinder(), {"2": range(30), "1-a-x-90000": range(spent_until), "1-a-x-9000001": later}
    for stream, seconds in streams.items():
        for seq, at in enumerate(seconds):
            labels = stream, seq, 1, (0,), (), 0, at in jam, False, RATE_HZ, ""
            finder.receive(Frame("aspen", *labels, at, at, active=0.5 if at in jam else 0))
    finder.end(End("aspen", "1-a-x-90000", spent_until - 1))
    return finder.speech_of([*streams][1:], 0, 30)


@pytest.mark.parametrize("later", [range(20, 30), range(0)], ids=["they speak again", "they never do"])
def test_the_rest_of_a_jam_in_which_their_stream_was_spent_is_in_doubt(later: range) -> None:
    found = after_a_jam(5, range(4, 15), later)
    assert found.guessed == found.moments == [(3.5, 15.5)]


def test_so_is_a_jam_while_the_gateway_awaits_them() -> None:
    assert after_a_jam(5, range(10, 15), range(20, 30)).guessed == [(9.5, 15.5)]


def test_a_jam_after_their_last_stream_has_ended_is_not() -> None:
    assert after_a_jam(5, range(10, 15), range(0)).moments == []


def test_a_word_of_another_between_two_holes_is_no_speech_of_the_talkers() -> None:
    finder = SpeechFinder()
    finder.receive(Frame("aspen", "2", 0, 1, (0,), (), 0, False, False, RATE_HZ // 4, "", 10, 10))
    assert finder.speech_of(["1-0"], 0, 20).moments == [(0, 10), (10.25, 20)]


def test_frames_that_wait_on_the_keepers_after_a_takeover_may_be_the_talkers_speech() -> None:
    assert speech(WHOLE, "....____", "        ............").moments == [(4, 8)]
    assert speech(WHOLE, "  ___...............").moments == [(2, 5)]
    assert speech("......______........", "......______").moments == [(6, 12)]


def test_a_talkers_first_streams_may_be_their_speech_though_nothing_of_them_was_saved() -> None:
    assert speech(WHOLE, "  ___", "     ...............").moments == [(2, 5)]
    assert speech(WHOLE, "  ___", "     __", "       _............").moments == [(2, 8)]


def test_a_head_that_wavers_after_an_outage_destroys_nothing() -> None:
    found = speech("." * 6 + "#" * 14, "..~.......???~......")
    assert (found.spoken, found.guessed, found.own_s, found.others_s) == ([(1.5, 3.5)], [(9.5, 14.5)], 0, 0)


def test_a_head_that_half_takes_a_neighbour_for_its_talker_destroys_none_of_their_speech() -> None:
    assert speech("..###...............", "...~~~.......~......").moments == [(12.5, 14.5)]


def test_saved_sound_that_is_lost_for_now_is_only_doubted() -> None:
    finder = SpeechFinder()
    finder.lose(5, 10)
    found = finder.speech_of(["1-0"], 0, 20)
    assert found.moments == [(0, 20)] and [(round(start), round(stop)) for start, stop in found.guessed] == [(5, 10)]
