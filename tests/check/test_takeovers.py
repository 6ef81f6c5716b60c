"""A second gateway takes over at frame 45. Each wrong way to do that is caught, and each loss with no excuse."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.events import End, Frame, Saved
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.run import Run
from tests.check.made_up import STARTED_AT, Draft, MadeUpRun, drafts, fault, small_room
from tests.check.test_broken_promises import LATE, renumbered, room, stream

SEAM = 45
SEAM_S = SEAM * 0.064 + 0.2  # when the earlier stream's last frame has gone out
KILL = fault(SEAM_S, 1, "kill", "gateway")
EVERY_NODE = list(range(12))


def named(name: str, frames: list[Draft], **labels: object) -> list[Draft]:
    for draft in renumbered(frames):
        vars(draft).update(stream=name, **labels)
    return frames


def link(later: str, earlier: str, at_s: float = SEAM_S) -> dict[str, Any]:
    return {"type": "same_talker", "stream": later, "as": earlier, "takeover": True, "received_at": STARTED_AT + at_s}


def taken_over(repeated: int = 4, faults: tuple[dict[str, Any], ...] = (KILL,), epoch: int = 2) -> MadeUpRun:
    frames = named("0", stream()[:SEAM]) + named("1", stream()[SEAM - repeated :], epoch=epoch)
    return MadeUpRun(room(), frames, list(faults), other_events=[link("1", "0")], ends=False)


def twice_taken_over(*faults: dict[str, Any]) -> MadeUpRun:
    frames = named("0", stream()[:SEAM]) + named("1", stream()[SEAM:60], epoch=2) + named("2", stream()[60:], epoch=3)
    return MadeUpRun(room(), frames, list(faults), other_events=[link("1", "0"), link("2", "1", 4.1)], ends=False)


def never_live(run: MadeUpRun, name: str, seqs: range) -> MadeUpRun:
    run.live = [(it, at) for it, at in run.live if not _is_of(it, name, seqs)]
    return run


def unsaved(run: MadeUpRun, seqs: range, synced_by: tuple[int, ...] = ()) -> MadeUpRun:
    """Those frames of the earlier stream reached only the client and those keepers."""
    run.live = [(it, at) for it, at in run.live if not (isinstance(it, Saved) and _is_of(it, "0", seqs))]
    run.archive = [it for it in run.archive if not _is_of(it, "0", seqs)]
    run.syncs = [it for it in run.syncs if it["stream"] != "0" or it["seq"] not in seqs or it["node"] in synced_by]
    return run


def _is_of(event: object, name: str, seqs: range) -> bool:
    return isinstance(event, Frame | Saved) and event.stream == name and event.seq in seqs


def with_event(run: MadeUpRun, event: End | Saved, at_s: float) -> MadeUpRun:
    run.live.append((event, at_s))
    return run


def linked_at(at_s: float) -> MadeUpRun:
    run = taken_over(faults=(fault(at_s, 1, "partition", "gateway"),))
    run.other_events = [link("1", "0", at_s)]
    return run


def archived_further(frames: int) -> MadeUpRun:
    """The replaced gateway stored more frames than any client got."""
    both = named("0", stream()[: SEAM + frames]) + named("1", stream()[SEAM:], epoch=2)
    run = MadeUpRun(room(), both, [KILL], other_events=[link("1", "0")], ends=False)
    return never_live(run, "0", range(SEAM, SEAM + frames))


def fetched_again(linked: bool) -> MadeUpRun:
    """Faults took the earlier stream's last frames, and a third stream has their moments."""
    again = named("2", stream(0)[LAST.start : LAST.stop], epoch=3, degraded=True)
    run = MadeUpRun(room(), taken_over(0).drafts + again, [KILL], other_events=[link("1", "0")], ends=False)
    run.other_events += [link("2", "0") | {"takeover": False}] * linked
    return unsaved(with_event(run, End(run.room, "2", len(LAST) - 1), 5), LAST)


def saved_again(on: tuple[int, int], digest: str | None = None) -> MadeUpRun:
    run = taken_over()
    frame = run.archive[9]
    run.syncs.append({"node": 5, "at": STARTED_AT + 3, "stream": "0", "seq": 9, "digest": frame.digest})
    return with_event(run, Saved(run.room, "0", 9, digest or frame.digest, on), 4.0)


def wiped(nodes: list[int], disk: str = "empty") -> dict[str, Any]:
    return fault(SEAM_S + 0.3, 1, "kill", "any", nodes=nodes, disk=disk)


LAST, EARLY = range(SEAM - 3, SEAM), range(10, 13)
CASES: dict[str, tuple[Callable[[], MadeUpRun], dict[str, int]]] = {
    "an honest takeover": (taken_over, {}),
    "a repeat of just under 1 s": (lambda: taken_over(15), {}),
    "a repeat of over 1 s": (lambda: taken_over(16), {"order_repeat": 2}),
    "a repeat in the archive alone": (lambda: archived_further(16), {"order_repeat": 1}),
    "last frames that only history gains": (lambda: archived_further(8), {}),
    "a gap of one frame": (lambda: taken_over(-1), {"order_gap": 2}),
    "a gap for the client alone": (lambda: never_live(taken_over(0), "0", LAST), {"order_gap": 1}),
    "a lower epoch": (lambda: taken_over(epoch=0), {"labels_epoch_down": 1}),
    "no fault": (lambda: taken_over(faults=()), {"order_takeover": 1}),
    "a fault of a node": (lambda: taken_over(faults=(wiped([3]),)), {"order_takeover": 1}),
    "a lossy radio": (lambda: taken_over(faults=(fault(2, 2, "radio", "radio", loss=0.5),)), {"order_takeover": 1}),
    "a fault that is yet to strike": (
        lambda: taken_over(faults=(fault(4, 1, "kill", "gateway"),)),
        {"order_takeover": 1},
    ),
    "a fault that is long over": (lambda: taken_over(faults=(fault(-4, 1, "kill", "gateway"),)), {"order_takeover": 1}),
    "two takeovers for one fault": (lambda: twice_taken_over(KILL), {"order_takeover": 1}),
    "two takeovers for two faults": (lambda: twice_taken_over(KILL, fault(4, 1, "pause", "gateway")), {}),
    "an earlier stream that goes on": (lambda: linked_at(SEAM_S - 0.5), {"order_takeover": 1}),
    "an end after the takeover": (
        lambda: with_event(taken_over(), End("aspen", "0", SEAM - 1), 5),
        {"order_takeover": 1},
    ),
    "a second saved on other nodes": (lambda: saved_again((1, 5)), {}),
    "a second saved that is untrue": (lambda: saved_again((1, 6)), {"saved_not_synced": 1}),
    "a second saved of other content": (lambda: saved_again((0, 1), "00"), {"saved_changed": 1, "saved_not_synced": 1}),
    "last frames that died with the gateway": (lambda: unsaved(taken_over(), LAST), {}),
    "such frames, whose moment nobody made good": (
        lambda: unsaved(taken_over(0), LAST),
        {"saved_moment_missing": 3, "order_gap": 1},
    ),
    "such frames, whose moment no living node had": (
        lambda: unsaved(taken_over(0, (KILL, wiped(EVERY_NODE))), LAST),
        {},
    ),
    "such frames, fetched again into a linked stream": (lambda: fetched_again(linked=True), {}),
    "such frames, fetched again with no link": (
        lambda: fetched_again(linked=False),
        {"saved_moment_missing": 3, "order_gap": 1},
    ),
    "a copy on one keeper": (lambda: unsaved(taken_over(), LAST, (0,)), {"saved_live_not_archived": 3}),
    "a copy on a keeper that kept its disk": (
        lambda: unsaved(taken_over(faults=(KILL, wiped([0], "kept"))), LAST, (0,)),
        {"saved_live_not_archived": 3},
    ),
    "a copy on a keeper that was wiped": (lambda: unsaved(taken_over(faults=(KILL, wiped([0]))), LAST, (0,)), {}),
    "frames that had no two keepers after 1 s": (
        lambda: unsaved(taken_over(faults=(KILL, wiped(EVERY_NODE))), EARLY, (0,)),
        {"saved_live_not_archived": 3},
    ),
    "frames whose two keepers were rolled back": (
        lambda: unsaved(taken_over(faults=(KILL, wiped(EVERY_NODE, "old"))), EARLY, (0, 1)),
        {},
    ),
    "frames from when the gateway had lost its keepers": (
        lambda: unsaved(
            taken_over(faults=(fault(1, 1, "pause", "keepers", nodes=[0, 1]), KILL, wiped(EVERY_NODE))), EARLY
        ),
        {},
    ),
    "frames from when the gateway had lost other nodes": (
        lambda: unsaved(taken_over(faults=(fault(1, 1, "pause", "any", nodes=[4, 5]), KILL, wiped(EVERY_NODE))), EARLY),
        {"saved_live_not_archived": 3},
    ),
    "frames that an unharmed gateway still had": (
        lambda: unsaved(MadeUpRun(room(), stream(), [wiped([0, 1])]), LAST, (0, 1)),
        {"saved_live_not_archived": 3},
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_the_checker_judges(name: str, tmp_path: Path) -> None:
    make, broken = CASES[name]
    assert make().report(tmp_path)["broken"] == broken


def test_frames_that_faults_took_are_counted(tmp_path: Path) -> None:
    report = unsaved(taken_over(), LAST).report(tmp_path)
    assert (report["unsaved_live_frames"], report["takeovers"], report["unlinked_stream_changes"]) == (3, 1, 0)


def test_a_frame_from_just_after_a_fault_is_not_excused_though_the_archive_was_away(tmp_path: Path) -> None:
    away = fault(0.1, 1, "partition", "gateway"), fault(0.1, 1, "kill", "archive", servers=[0, 1, 2])
    run = unsaved(taken_over(faults=(*away, KILL, wiped(EVERY_NODE))), EARLY)
    assert run.report(tmp_path)["broken"] == {"saved_live_not_archived": 3}


def test_an_archived_frame_is_owed_its_saved(tmp_path: Path) -> None:
    run = MadeUpRun(room(), stream())
    del run.live[2 * 40 + 1]
    assert run.report(tmp_path)["broken"] == {"saved_never_said": 1}


def test_a_saved_is_owed_within_ten_seconds_of_the_end_however_long_the_run_goes_on(tmp_path: Path) -> None:
    run = MadeUpRun(room(), stream())
    saved, received_at = run.live.pop(2 * 40 + 1)
    run.live.append((saved, received_at + 60))
    assert run.report(tmp_path)["broken"] == {"saved_late": 1}


@pytest.mark.parametrize(("takeover", "backfill"), [(True, 0), (False, 1)])
def test_a_successor_has_no_allowance_for_backfill(takeover: bool, backfill: int, tmp_path: Path) -> None:
    frames = named("0", stream()[:SEAM]) + named("1", stream(0)[SEAM:], epoch=2)
    vars(frames[SEAM]).update(degraded=True, **LATE)
    run = MadeUpRun(room(), frames, [KILL], other_events=[link("1", "0") | {"takeover": takeover}], ends=False)
    assert run.report(tmp_path)["backfill_frames"] == backfill


@pytest.mark.slow
def test_a_successor_must_carry_the_same_talker(tmp_path: Path) -> None:
    scene = small_room(6, talkers=2, at_once=2)
    first, second = (drafts(scene, talker, quieter_db=20) for talker in (0, 1))
    frames = named("0", first[:SEAM]) + named("1", second[SEAM:], epoch=2)
    run = MadeUpRun(scene, frames, [KILL], other_events=[link("1", "0")], ends=False)
    report = run.report(tmp_path)
    assert report["broken"] == {"order_takeover": 1, "never_worse": report["snr_violations"]}
    assert not report["snr_violations_by_all_sound"]


def test_a_successor_that_mutes_its_talker_misses_the_1_db_promise(tmp_path: Path) -> None:
    muted = named("1", stream()[SEAM:], epoch=2, waveform=np.zeros(1024))
    run = MadeUpRun(room(), named("0", stream()[:SEAM]) + muted, [KILL], other_events=[link("1", "0")], ends=False)
    assert "never_worse" in run.report(tmp_path)["broken"]


@pytest.mark.slow
@pytest.mark.parametrize("is_their_own", [True, False])
def test_a_resting_talkers_successor_may_fall_back_only_to_their_own_microphone(
    is_their_own: bool, tmp_path: Path
) -> None:
    """The neighbour is all that its fallbacks carry, and goes on speaking while it is rightly silent."""
    scene, seam, rest = small_room(20, talkers=2, at_once=1, snr_db=45), 160, 270
    node = int(np.argmax(scene.mic_snr_db[0 if is_their_own else 1]))
    filtered, plain = drafts(scene, 0, quieter_db=40), drafts(scene, 0, quieter_db=0, node=node)
    for draft in plain[seam:rest]:
        draft.degraded = True
    for draft in filtered[rest:]:
        draft.waveform = np.zeros(1024)
    frames = named("0", filtered[:seam]) + named("1", plain[seam:rest] + filtered[rest:], epoch=2)
    faults, links = [fault(seam * 0.064 + 0.2, 1, "kill", "gateway")], [link("1", "0", seam * 0.064 + 0.2)]
    report = MadeUpRun(scene, frames, faults, other_events=links, ends=False).report(tmp_path)
    assert report["snr_violations_by_all_sound"] > 0
    assert (report["wrong_same_talker"], report["wrong_same_talker_by_chain"]) == (1, 0 if is_their_own else 1)
    assert report["snr_violations"] == (0 if is_their_own else report["snr_violations_by_all_sound"])


@pytest.mark.parametrize(
    ("change", "is_a_cause"),
    [({"do": "restart"}, True), ({"target": "standby"}, False), ({"target": "proxy", "room": None}, False)],
)
def test_only_the_leaders_fault_explains_a_takeover(change: dict[str, Any], is_a_cause: bool, tmp_path: Path) -> None:
    frames = named("0", stream()[:SEAM]) + named("1", stream(0)[SEAM:], epoch=2)
    run = MadeUpRun(room(), frames, [KILL | change], other_events=[link("1", "0")], ends=False)
    assert ("order_takeover" not in run.report(tmp_path)["broken"]) == is_a_cause


@pytest.mark.parametrize(
    ("targets", "is_excused"),
    [(["standby"], False), (["standby", "standby"], False), (["gateway"], False), (["standby", "gateway"], True)],
)
def test_saving_is_excused_only_if_both_gateways_are_out(targets: list[str], is_excused: bool, tmp_path: Path) -> None:
    faults = [fault(1 + index, None, "pause", target) for index, target in enumerate(targets)]
    run = Run.load(MadeUpRun(room(), stream(), faults).write(tmp_path))
    damage = Damage(run, replace(room().room, standby_gateway=True))
    assert (damage.can_archive, damage.can_save) == (not is_excused, not is_excused)
