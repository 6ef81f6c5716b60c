"""Promise 5, and the figure that keeps a presenter from hiding in a mean."""

import pytest

from tests.check.made_up import MadeUpRun, drafts, fault, small_room


def room():
    return small_room(20, talkers=4, at_once=2.8)


def run_with(talkers, faults=()):
    return MadeUpRun(room(), [it for talker in talkers for it in drafts(room(), talker, quieter_db=10)], list(faults))


@pytest.mark.slow
@pytest.mark.parametrize(("found", "broken"), [(0, 1), (2, 1), (3, 0)])
def test_a_room_must_find_three_quarters_of_its_talkers(found, broken, tmp_path):
    report = run_with(range(found)).report(tmp_path)
    assert report["talkers_found_share"] == found / 4
    assert report["broken"].get("talkers_missing", 0) == broken


@pytest.mark.slow
def test_one_missing_talker_of_two_breaks_nothing(tmp_path):
    scene = small_room(40, talkers=2, at_once=1.4)
    assert MadeUpRun(scene, drafts(scene, 0, quieter_db=10)).report(tmp_path)["broken"] == {}


@pytest.mark.parametrize(("do", "out", "for_s", "broken"), [("kill", 5, None, 0), ("kill", 4, None, 1),
                                                           ("pause", 5, 2, 1), ("partition", 5, None, 1)])  # fmt: skip
def test_turns_count_only_with_two_living_nodes_for_each_talker(do, out, for_s, broken, tmp_path):
    report = run_with([], [fault(1, for_s, do, "any", nodes=list(range(out)))]).report(tmp_path)
    assert report["broken"].get("talkers_missing", 0) == broken


@pytest.mark.slow
def test_the_main_talker_is_the_one_with_the_longest_turns(tmp_path):
    scene = small_room(40, talkers=2, at_once=1.4)
    main = max((0, 1), key=lambda talker: sum(it.stop - it.start for it in scene.turns if it.talker == talker))
    frames = drafts(scene, main, quieter_db=10) + drafts(scene, 1 - main, quieter_db=4)
    report = MadeUpRun(scene, frames).report(tmp_path)
    assert report["main_talker_gain_db"] == pytest.approx(10, abs=0.2)
    assert report["gain_db"] == pytest.approx(7, abs=0.2)
