"""Who a source is, on made-up places along a grid of nodes."""

import numpy as np
import pytest

from micmesh.dsp.tracking.association import chances, debut_at
from micmesh.dsp.tracking.delays import SAMPLES_PER_M
from micmesh.dsp.tracking.identity import identify, is_shadow, left_behind, stepper_to
from micmesh.dsp.tracking.masks import Part
from micmesh.dsp.tracking.ranking import Mean
from micmesh.dsp.tracking.rtf import RtfTemplate
from micmesh.dsp.tracking.sketch import BANDS, BINS, LEVELS, Sketched
from micmesh.dsp.tracking.snapshot import Snapshot, sign
from micmesh.dsp.tracking.source import Sound, Source
from micmesh.dsp.tracking.tdoa import SAME_M, TdoaVector

NODES_M = np.array([(x, y) for x in range(8) for y in range(4)], np.float32)


def place(x_m: float, y_m: float = 1.4) -> TdoaVector:
    distances_m = np.hypot(np.linalg.norm(NODES_M - (x_m, y_m), axis=1), 0.45).astype(np.float32)
    return TdoaVector(distances_m * SAMPLES_PER_M, 0.7 / np.sqrt(1 + distances_m**2 / 2))


def speak(
    source: Source,
    x_m: float,
    hearings: int,
    pitch_hz: float = 120,
    is_echo: bool = False,
    faint: float = 1,
    leads: bool = True,
    lift_db: float = 10,
) -> Source:
    cells = np.ones((8, len(NODES_M), BANDS), np.float32)
    levels_db = cells[..., :1] * np.linspace(0, pitch_hz / 10, LEVELS, dtype=np.float32)
    sketched = Sketched(np.ones((BINS, 8, 0), np.complex64), levels_db, cells[..., 0], pitch_hz * cells[..., 0])
    for _ in range(hearings):
        sound = Sound(source.last_heard_slot + 8, sketched, 20 * cells, lift_db * place(x_m).strengths[:, None] * cells)
        source.hear(
            RtfTemplate.of(TdoaVector(place(x_m).delays, faint * place(x_m).strengths)),
            sound,
            Part(cells[:, 0], np.full(8, leads), 4, is_echo),
        )
    return source


def talker(x_m: float, hearings: int, pitch_hz: float = 120, slot: int = 0) -> Source:
    return speak(Source(RtfTemplate.of(place(x_m)), slot), x_m, hearings, pitch_hz)


def arrive(x_m: float, hearings: int, pitch_hz: float, slot: int, talkers: list[Source]) -> Source:
    debut = debut_at(place(x_m), talkers, slot)
    return speak(Source(RtfTemplate.of(place(x_m)), slot, debut), x_m, hearings, pitch_hz)


def who(candidate: Source, talkers: list[Source]) -> Source | None:
    return identify(candidate, talkers, chances(candidate, talkers))


@pytest.mark.parametrize("apart_m", [0.1, 0.9, 3])
def test_the_distance_between_places_is_about_right_despite_a_wrong_clock(apart_m: float) -> None:
    moved = place(2 + apart_m)
    moved.delays[20] += 48
    assert 0.7 * apart_m < place(2).distance_m(moved) < 2 * apart_m


def test_two_talkers_who_share_only_a_few_distant_nodes_are_not_in_one_place() -> None:
    here, there = place(0), place(7)
    here.strengths[NODES_M[:, 0] > 4] = there.strengths[NODES_M[:, 0] < 4] = 0
    there.delays[NODES_M[:, 0] == 4] = here.delays[NODES_M[:, 0] == 4]
    assert here.distance_m(there) > 10 * SAME_M


def test_a_young_source_that_keeps_failing_is_a_ghost_but_a_talker_long_known_never_is() -> None:
    assert speak(talker(2, 2), 2, 10, is_echo=True).is_ghost
    assert not speak(talker(2, 12), 2, 100, is_echo=True).is_ghost


def test_a_talker_who_is_never_clear_but_lifts_the_nearest_nodes_is_soon_believed() -> None:
    faint = speak(talker(2, 0), 2, 3, faint=0.45)
    assert faint.place.clarity < 0.7
    assert faint.is_speech


def test_someone_passing_a_seated_talker_does_not_carry_the_stream_away() -> None:
    seated = talker(2, 10)
    assert stepper_to(place(2.05), 88, [seated]) is seated
    assert stepper_to(place(2.3), 88, [seated]) is None


def test_a_new_place_is_a_newcomer_early_on_and_a_known_voice_once_the_room_is_familiar() -> None:
    fresh, (low, high) = [talker(1, 10), talker(6, 10, 220)], (talker(1, 200), talker(6, 200, pitch_hz=220))
    early = arrive(4, 3, 220, 300, fresh)
    assert who(early, fresh) is early
    assert who(arrive(4, 3, 220, 1800, [low, high]), [low, high]) is high


def test_a_voice_that_fits_two_silent_talkers_is_given_to_neither() -> None:
    twins = [talker(1, 200), talker(6, 200)]
    voice = arrive(3.5, 3, 120, 1800, twins)
    assert who(voice, twins) is None
    assert who(speak(voice, 3.5, 8), twins) is voice
    assert chances(voice, twins)[twins[0]] > 0.3
    assert who(voice, [twins[0], speak(twins[1], 6, 40)]) is twins[0]


@pytest.mark.parametrize(("lingers", "pitch_hz", "is_walker"), [(3, 120, True), (6, 120, False), (3, 220, False)])
def test_a_walker_whose_old_place_lingers_for_a_moment_is_not_taken_for_someone_silent(
    lingers: int, pitch_hz: float, is_walker: bool
) -> None:
    walker, silent = speak(talker(1, 200), 1.2, 1), talker(6, 100)
    talkers = [walker, silent]
    voice = arrive(2, 0, pitch_hz, walker.last_heard_slot, talkers)
    speak(walker, 1.2, lingers)
    for step in range(10):
        speak(voice, 2 + 0.25 * step, 1, pitch_hz)
    assert (who(voice, talkers) is walker) == is_walker


def test_a_keen_talker_who_has_been_silent_all_through_a_newcomer_s_minutes_has_left_whatever_the_voice() -> None:
    old = talker(6, 200)
    new = arrive(2, 10, 220, 1800, [old])
    assert left_behind(new, chances(new, [old])) is None
    assert left_behind(speak(new, 2, 1000, 220), chances(new, [old])) is old


def test_a_successor_weighs_a_new_voice_as_its_predecessor_would() -> None:
    known, nodes = talker(6, 200, pitch_hz=220), list(range(len(NODES_M)))
    signature = Snapshot.read(sign(known, nodes))
    assert signature
    adopted = signature.source(nodes, len(nodes), known.last_heard_slot)
    before, after = (chances(arrive(3, 2, 190, 1800, [each]), [each])[each] for each in (known, adopted))
    assert 0.05 < before < 0.95
    assert after == pytest.approx(before, abs=0.05)


def test_a_place_beside_a_silent_talker_is_that_talker_only_if_the_voice_is() -> None:
    seated = [talker(2, 10)]
    assert who(arrive(2.3, 3, 120, 120, seated), seated) is seated[0]
    assert who(arrive(2.3, 3, 220, 120, seated), seated) is not seated[0]


@pytest.mark.parametrize(("nodes", "is_same"), [([30, 31], False), (list(range(0, 32, 2)), True)])
def test_a_neighbour_is_not_taken_for_a_silent_talker_because_two_far_nodes_lost_their_sketches(
    nodes: list[int], is_same: bool
) -> None:
    seated = talker(2, 10)
    seated.note_restarts(nodes)
    assert (who(arrive(2.4, 2, 130, 100, [seated]), [seated]) is seated) == is_same


def test_a_place_that_only_ever_sounds_under_its_neighbour_is_no_talker() -> None:
    real, askew = talker(2, 5), speak(talker(2.3, 0, slot=8), 2.3, 4, 220, leads=False)
    assert is_shadow(askew, [real, askew])
    assert not is_shadow(real, [real, askew])
    assert not is_shadow(speak(askew, 2.3, 2, leads=False), [real, askew])


@pytest.mark.parametrize(("pitch_hz", "is_double"), [(120, True), (220, False)])
def test_one_voice_from_two_places_by_the_same_nodes_is_one_talker(pitch_hz: float, is_double: bool) -> None:
    real, second = talker(2, 6), talker(2.4, 3, pitch_hz, slot=24)
    assert is_shadow(second, [real, second]) == is_double


def test_a_young_talker_who_dominates_the_room_is_no_ghost_for_lifting_no_node() -> None:
    young = talker(2, 3)
    young.prominence = Mean(np.zeros(len(NODES_M), np.float32), np.full(len(NODES_M), 1e3, np.float32))
    assert not speak(young, 2, 12, faint=0.8, lift_db=0).is_ghost
    assert speak(young, 2, 12, faint=0.8, lift_db=0, leads=False).is_ghost


def test_a_seat_that_was_left_long_ago_does_not_pass_its_stream_to_the_next_sitter() -> None:
    moved = talker(2, 10)
    moved.move_to(talker(6, 3, slot=100))
    sitter = arrive(2, 3, 220, speak(moved, 6, 130).last_heard_slot, [moved])
    assert who(sitter, [moved]) is sitter


def test_a_talker_who_was_wrongly_moved_gets_the_seat_back_for_good() -> None:
    moved = talker(2, 200)
    moved.move_to(talker(4, 3, slot=1700))
    back = arrive(2, 3, 120, 1800, [moved])
    assert who(back, [moved]) is moved
    moved.move_to(back)
    other = arrive(4, 3, 120, 1900, [moved])
    assert who(other, [moved]) is other
