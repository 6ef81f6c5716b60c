"""A remark goes to its person, and to nobody on a guess."""

import pytest

from micmesh.events import SameTalker, Talkers, is_nameless
from micmesh.gateway.record.attribution import Attribution
from micmesh.gateway.record.remarks import Remark
from micmesh.protocol.messages import Hearing
from tests.gateway.spoken_meeting import Script, by_stream, fates, play

REMARK, TRACK, ADA, BOB = 99, 7, 1, 2


def speech(stream: int, first_slot: int, windows: int) -> list[Hearing]:
    return [Hearing(first_slot + 4 * window, 0xFF, 100, (3,), stream, TRACK) for window in range(windows)]


def attribution_of_a_remark_after(earlier: list[Hearing]) -> Attribution:
    attribution, remark, (detection,) = Attribution(), Remark(), speech(0, 1000, 1)
    attribution.follow("first", 0)
    attribution.hear(earlier)
    remark.add(detection, detection.slots)
    attribution.add(REMARK, remark)
    return attribution


def test_a_remark_at_a_talkers_seat_is_theirs_at_once() -> None:
    assert list(attribution_of_a_remark_after(speech(ADA, 100, 20)).links) == [(REMARK, ADA)]


def test_a_first_guess_at_a_new_tracks_talker_gets_no_remark() -> None:
    attribution = attribution_of_a_remark_after([])
    attribution.hear(speech(ADA, 1004, 9))
    assert not attribution.links
    attribution.hear(speech(BOB, 1040, 20))
    assert list(attribution.links) == [(REMARK, BOB)]


def test_a_remark_from_a_microphone_that_is_another_speakers_best_is_not_linked() -> None:
    bob_meanwhile = [Hearing(slot, 0xFF, 100, (3,), BOB, TRACK + 1) for slot in range(980, 1020, 4)]
    assert not attribution_of_a_remark_after([*speech(ADA, 100, 20), *bob_meanwhile]).links


@pytest.mark.parametrize(("share_percent", "is_linked"), [(20, False), (80, True)])
def test_a_remark_beside_another_speaker_is_linked_only_if_its_microphone_has_mostly_its_own_voice(
    share_percent: int, is_linked: bool
) -> None:
    both = [Hearing(slot, 0xFF, 100, (3,), ADA, TRACK, share_percent) for slot in range(980, 1020, 4)]
    both += [Hearing(slot, 0xFF, 100, (9,), BOB, TRACK + 1, 99) for slot in range(980, 1020, 4)]
    links = attribution_of_a_remark_after([*speech(ADA, 100, 20), *sorted(both, key=lambda it: it.slot)]).links
    assert list(links) == [(REMARK, ADA)] * is_linked


@pytest.mark.parametrize(("adas_slot", "node", "is_linked"), [(1004, 3, True), (1004, 4, False), (1020, 3, False)])
def test_a_remark_with_no_track_goes_to_whom_its_node_heard_best_within_it(
    adas_slot: int, node: int, is_linked: bool
) -> None:
    attribution, remark, detection = Attribution(), Remark(), Hearing(1000, 0xF0, 100, (node, 3, 5), 0)
    attribution.follow("first", 0)
    attribution.hear([detection, *speech(ADA, adas_slot, 20)])
    remark.add(detection, detection.slots)
    attribution.add(REMARK, remark)
    assert list(attribution.links) == [(REMARK, ADA)] * is_linked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RL1: one remark can have two neighbours' detections")
def test_a_newcomers_first_words_do_not_go_to_the_neighbour_whose_last_words_they_overlap() -> None:
    """Each window counts alike, though the neighbour's alone may be faint."""
    detections = [
        Hearing(1000, 0xC0, 88, (3,), ADA, TRACK),
        Hearing(1004, 0x0F, 88, (3,), ADA, TRACK, 30),
        Hearing(1004, 0xFF, 100, (3,), 0, TRACK + 1, 70),
    ]
    attribution, remark = Attribution(), Remark()
    attribution.follow("first", 0)
    attribution.hear([*speech(ADA, 100, 20), *detections])
    for detection in detections:
        remark.add(detection, detection.slots)
    attribution.add(REMARK, remark)
    assert (REMARK, ADA) not in attribution.links


def test_no_remark_goes_to_whoever_sits_there_in_the_next_meeting() -> None:
    attribution = attribution_of_a_remark_after([])
    attribution.follow("second", 2000)
    attribution.hear(speech(BOB, 2100, 20))
    late, (detection,) = Remark(), speech(BOB, 1500, 1)  # a second look has the next meeting's tracks
    late.add(detection, detection.slots)
    attribution.add(REMARK + 1, late)
    assert not attribution.links


@pytest.mark.slow
@pytest.mark.virtual
def test_a_vote_from_before_somebodys_first_turn_becomes_theirs_and_a_guests_does_not(tmp_path) -> None:
    script = Script(3)
    script.order("open")
    script.say("turn", 0, 4)
    script.say("vote", 1, 0.7)
    script.say("vote", 2, 0.7)
    script.say("turn", 0, 4)
    script.say("turn", 1, 8, 5)
    scene, history = play(script, tmp_path, nodes=8, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    _, theirs, guests, _, turn = (max(fate.files, key=fate.files.get) for fate in fates(script, scene, history))
    talkers = Talkers(event for event in history if isinstance(event, SameTalker))
    assert theirs == turn and not is_nameless(theirs) and is_nameless(guests)
    assert sum(map(is_nameless, by_stream(history))) == 2 and len({*map(talkers.of, by_stream(history))}) == 3
