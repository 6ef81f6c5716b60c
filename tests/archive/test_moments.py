"""The moments that go with an erased talker."""

from micmesh.archive.moments import Speech, SpeechFinder
from micmesh.events import RATE_HZ, Frame


def speech(**streams: str) -> Speech:
    """Of the stream `ada`. A character is a frame of a second: # is speech, . is rest, and a space is not saved."""
    finder = SpeechFinder()
    for stream, seconds in streams.items():
        for at, what in enumerate(seconds):
            if what != " ":
                labels = stream, at, 1, (0,), (), 0, False, False, RATE_HZ, ""
                finder.receive(Frame("aspen", *labels, at, at, active=float(what == "#")))
    return finder.speech_of(["ada"], 0, 20)


def test_a_talkers_turns_go_with_a_margin_and_the_others_speech_in_them_is_counted() -> None:
    found = speech(ada="..##.....#..", bob="...####.........####")
    assert found == Speech([(1.5, 4.5), (8.5, 10.5)], own_s=3, others_s=2)


def test_whatever_is_not_saved_yet_may_be_the_talkers_speech() -> None:
    assert speech(ada="....  ......", bob="." * 14).moments == [(4, 6), (12, 20)]
    assert speech(bob="." * 14).moments == [(14, 20)]
