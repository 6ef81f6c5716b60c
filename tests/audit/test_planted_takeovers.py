"""Stream 8 takes over from stream 7. The audit passes an honest takeover, and names each breach planted in one."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from audit.record import Frame, Json, Reading, Record
from audit.takeovers import check_takeovers
from audit.verdict import judge
from tests.audit.test_planted_breaches import FRAMES, TRUTH, broken, honest_frame

SEAM = 20
SEAM_AT = honest_frame(SEAM).emitted_at
LAST, EARLY = range(SEAM - 2, SEAM), range(1, 3)


def fault(at: float, do: str, target: str, *nodes: int, disk: str = "kept") -> Json:
    return {"at": at, "until": at + 0.1, "do": do, "target": target, "nodes": nodes, "disk": disk}


KILL = fault(SEAM_AT, "kill", "gateway")
WIPE = fault(SEAM_AT, "kill", "any", 0, 1, 2, disk="empty")


def taken_over(repeated: int = 2, faults: tuple[Json, ...] = (KILL,), epoch: int = 6) -> Record:
    later = [honest_frame(seq) for seq in range(SEAM - repeated, FRAMES)]
    frames = [
        *map(honest_frame, range(SEAM)),
        *(replace(it, stream="8", seq=n, epoch=epoch) for n, it in enumerate(later)),
    ]
    frames = [replace(frame, digest=frame.true_digest()) for frame in frames]
    names = [{"stream": frame.stream, "seq": frame.seq, "digest": frame.digest} for frame in frames]

    def reading(name: str) -> Reading:
        saved: list[Json] = [{"type": "saved", "on": [1, 2], "received_at": 9.0} | label for label in names]
        end = {"type": "end", "stream": "8", "seq": len(later) - 1, "received_at": 9.0}
        link = {"type": "same_talker", "stream": "8", "as": "7", "takeover": True, "received_at": SEAM_AT + 0.1}
        return Reading(name, list(frames), [*saved, end, link])

    plans = [{"epoch": 5, "groups": {"7": [0, 1]}}, {"epoch": epoch, "groups": {"8": [0, 1]}}]
    syncs = [{"node": node, "at": 0.0} | label for label in names for node in (1, 2)]
    return Record(0.0, [reading("steady"), reading("restless")], Reading("archive", frames), plans, syncs, [*faults])


def without(frames: list[Frame], seqs: range) -> list[Frame]:
    return [frame for frame in frames if frame.stream != "7" or frame.seq not in seqs]


def unsaved(record: Record, seqs: range, *synced_by: int) -> Record:
    def is_about_them(line: Json) -> bool:
        return line["stream"] == "7" and line.get("seq") in seqs

    record.archive.frames = without(record.archive.frames, seqs)
    record.syncs = [sync for sync in record.syncs if not is_about_them(sync) or sync["node"] in synced_by]
    for reading in record.live:
        reading.events = [event for event in reading.events if not is_about_them(event)]
    return record


def missed(record: Record, seqs: range, why: str | None = None) -> Record:
    """The restless client was away for those frames, and then got a `gap` for them, or nothing."""
    record.live[1].frames = without(record.live[1].frames, seqs)
    gap = {"type": "gap", "stream": "7", "first": seqs[0], "last": seqs[-1], "why": why}
    record.live[1].events += [gap] if why else []
    return record


def told(record: Record, event: Json) -> Record:
    for reading in record.live:
        reading.events.append(event)
    return record


def from_seq(seq: int) -> Record:
    record = taken_over()
    record.live[0].events[-1]["from_seq"] = seq
    return record


def linked_early() -> Record:
    record = taken_over(faults=(fault(1.0, "pause", "gateway"),))
    record.live[0].events[-1]["received_at"] = 1.1
    return record


CASES: dict[str, tuple[Callable[[], Record], set[str]]] = {
    "an honest takeover": (taken_over, set()),
    "a repeat of just under 1 s": (lambda: taken_over(15), set()),
    "a repeat of over 1 s": (lambda: taken_over(16), {"order_repeat"}),
    "a gap of one frame": (lambda: taken_over(-1), {"order_gap"}),
    "a lower epoch": (lambda: taken_over(epoch=4), {"labels_epoch_down"}),
    "no fault of the gateway": (lambda: taken_over(faults=(WIPE,)), {"order_takeover"}),
    "a fault that is long over": (lambda: taken_over(faults=(fault(-9, "kill", "gateway"),)), {"order_takeover"}),
    "a true from_seq": (lambda: from_seq(SEAM - 2), set()),
    "a resumed client that lacks only what is repeated": (lambda: missed(from_seq(SEAM - 2), LAST), set()),
    "a resumed client that lacks one frame more": (
        lambda: missed(from_seq(SEAM - 2), range(SEAM - 3, SEAM)),
        {"resume_incomplete", "order_gap"},
    ),
    "a from_seq that is one frame out": (lambda: from_seq(SEAM - 1), {"order_takeover"}),
    "an earlier stream that goes on": (linked_early, {"order_takeover"}),
    "an end after the takeover": (
        lambda: told(taken_over(), {"type": "end", "stream": "7", "seq": SEAM - 1, "received_at": 9}),
        {"order_takeover"},
    ),
    "a resumed client that lacks the last frames": (lambda: missed(taken_over(), LAST), {"resume_incomplete"}),
    "last frames that died with the gateway": (lambda: unsaved(taken_over(), LAST), set()),
    "such frames, whose moment nobody made good": (
        lambda: unsaved(taken_over(0), LAST),
        {"saved_moment_missing", "order_gap"},
    ),
    "such frames, whose moment no living node had": (lambda: unsaved(taken_over(0, (KILL, WIPE)), LAST), set()),
    "a copy on one keeper": (
        lambda: unsaved(taken_over(), LAST, 1),
        {"saved_live_not_archived", "resume_incomplete"},
    ),
    "frames that had no two keepers after 1 s": (
        lambda: unsaved(taken_over(faults=(KILL, WIPE)), EARLY, 1),
        {"saved_live_not_archived", "resume_incomplete", "order_gap", "saved_out_of_order"},
    ),
    "frames that had no two keepers over 1 s into a fault of the radio": (
        lambda: unsaved(taken_over(faults=(fault(-0.5, "radio", "radio") | {"until": 9}, KILL, WIPE)), EARLY, 1),
        {"saved_live_not_archived", "resume_incomplete", "order_gap", "saved_out_of_order"},
    ),
    "a gap for frames whose two keepers were wiped": (
        lambda: missed(unsaved(taken_over(faults=(KILL, WIPE)), EARLY, 1, 2), EARLY, "damaged"),
        set(),
    ),
    "a gap for frames that the archive has": (
        lambda: missed(taken_over(faults=(KILL, WIPE)), EARLY, "damaged"),
        {"order_gap"},
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_the_audit_judges(name: str) -> None:
    make, breaches = CASES[name]
    assert broken(make()) == breaches


def test_frames_that_faults_took_are_counted() -> None:
    assert judge(unsaved(taken_over(), LAST), TRUTH).counts["unsaved_live_frames"] == len(LAST)


def test_a_frame_that_left_while_the_kill_was_on_its_way_died_with_the_gateway() -> None:
    kill = fault(honest_frame(SEAM - 1).emitted_at - 0.002, "kill", "gateway", disk="empty")
    assert broken(unsaved(taken_over(faults=(kill | {"landing_s": 0.003},)), LAST)) == set()
    assert "saved_live_not_archived" in broken(unsaved(taken_over(faults=(kill | {"landing_s": 0.001},)), LAST))


def test_a_frame_from_just_after_a_fault_is_not_excused_though_the_archive_was_away() -> None:
    at = honest_frame(EARLY.start).emitted_at - 0.1
    away = fault(at, "radio", "radio"), fault(at, "kill", "archive")
    assert "saved_live_not_archived" in broken(unsaved(taken_over(faults=(*away, KILL, WIPE)), EARLY, 1))


def test_a_successor_must_carry_the_same_talker() -> None:
    assert [breach.promise for breach in check_takeovers(taken_over(), {"7": 0, "8": 1})] == ["order_takeover"]


def test_one_fault_explains_only_one_takeover() -> None:
    record = told(taken_over(), {"type": "same_talker", "stream": "9", "as": "8", "takeover": True, "received_at": 3})
    assert any("no fault of the gateway left" in breach.detail for breach in check_takeovers(record, {}))


def test_a_mute_counts_as_confirmed_once_only_dead_nodes_have_not_acknowledged_it() -> None:
    record = taken_over(faults=(KILL, fault(1.0, "kill", "any", 2)))
    answer = {"confirmed": False, "state": "muted", "unmuted_nodes": {"2": "table 1"}}
    record.minutes.append(
        {"type": "mute", "path": "/mute", "status": 200, "answer": answer, "sent_at": 1, "received_at": 1.01}
    )
    assert "muted_but_heard" in broken(record)
    record.faults.pop()
    assert "muted_but_heard" not in broken(record)
