"""The strict judge passes an honest record, and names each kind of breach that is planted in it."""

import re
from collections.abc import Callable, Sequence
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

from audit import strict
from audit.full_room import check_figures
from audit.record import Json
from audit.strict.events import FRAME_S, of
from audit.strict.evidence import Evidence, take_audio
from audit.strict.joins import check_joins
from audit.strict.verdict import judge

Plant = Callable[[Evidence], object]

FRAMES, TAKEN_OVER = 700, 150
STREAMS = {"1-a": (0, range(TAKEN_OVER)), "1-b": (0, range(TAKEN_OVER, FRAMES)), "2-a": (1, range(FRAMES))}
GROUPS = {"1-b": [0, 1], "2-a": [2, 3]}
SEQ = 400  # of the frame of 1-b that most plants spoil
AT = (TAKEN_OVER + SEQ) * FRAME_S


def honest_frame(stream: str, seq: int) -> Json:
    talker, slots = STREAMS[stream]
    at = slots[seq] * FRAME_S
    labels = {"stream": stream, "seq": seq, "epoch": 4 if stream == "1-a" else 5, "digest": f"{stream}:{seq}"}
    nodes = {"nodes": [2 * talker, 2 * talker + 1], "borrowed": [], "reference": 2 * talker, "degraded": False}
    times = {"samples": 1024, "captured_at": at, "emitted_at": at + 0.2, "received_at": at + 0.21}
    return {"type": "frame"} | labels | nodes | times


def honest_room() -> Evidence:
    """Two people talk all the time, each beside two nodes. The first one's stream is taken over."""
    frames = [honest_frame(stream, seq) for stream, (_, slots) in STREAMS.items() for seq in range(len(slots))]
    names = [{label: frame[label] for label in ("stream", "seq", "digest")} for frame in frames]
    saved = [
        name | {"type": "saved", "on": [0, 3], "received_at": frame["captured_at"] + 1}
        for name, frame in zip(names, frames, strict=True)
    ]
    link = {"type": "same_talker", "stream": "1-b", "as": "1-a", "takeover": True, "from_seq": TAKEN_OVER}
    groups = {"type": "groups", "epoch": 5, "groups": GROUPS}
    events = [link, groups, *frames, *saved, {"type": "end", "stream": "2-a"}]
    gains = np.eye(2)[[STREAMS[frame["stream"]][0] for frame in frames]]
    image = np.array([[1, 1, 0.1, 0.1], [0.1, 0.1, 1, 1]])[..., None].repeat(4 * FRAMES, axis=2)
    return Evidence(
        started_at=0,
        ended_at=FRAMES * FRAME_S,
        nodes={0, 1, 2, 3},
        readers={"steady": deepcopy(events), "hopper": deepcopy(events)},
        archive=[{label: it for label, it in frame.items() if label != "received_at"} for frame in frames],
        syncs=[name | {"node": node, "at": 0.5} for name in names for node in (0, 3)],
        plans=[{"at": 1, "node": 1, "epoch": 5, "groups": {}}],
        stitched=deepcopy(frames),
        clear=[frame | {"type": "clear"} for frame in frames],
        measured={
            **{"image": image, "rest": np.ones_like(image), "turns": np.ones((2, 4 * FRAMES), bool)},
            **{"digests": np.array([frame["digest"] for frame in frames]), "gains": gains, "shares": gains.copy()},
        },
    )


def pick(events: list[Json], kind: str = "frame", seqs: range = range(SEQ, SEQ + 1), stream: str = "1-b") -> list[Json]:
    return [it for it in of(events, kind) if it.get("stream", stream) == stream and it.get("seq", SEQ) in seqs]


def change(only: str = "", kind: str = "frame", seqs: range = range(SEQ, SEQ + 1), **labels: object) -> Plant:
    def plant(room: Evidence) -> None:
        for events in [room.readings[only]] if only else room.readings.values():
            for event in pick(events, kind, seqs):
                event.update(labels)

    return plant


def drop(only: str = "", kind: str = "frame", seqs: range = range(SEQ, SEQ + 1)) -> Plant:
    def plant(room: Evidence) -> None:
        for events in [room.readings[only]] if only else room.readings.values():
            for event in pick(events, kind, seqs):
                events.remove(event)

    return plant


def both(*plants: Plant) -> Plant:
    return lambda room: [plant(room) for plant in plants]


def gap(why: str) -> Plant:
    return change("steady", type="gap", first=SEQ, last=SEQ, why=why)


def kill(node: int, disk: str) -> Plant:
    fault = {"at": AT - 4, "until": AT - 2, "do": "kill", "target": "any", "nodes": [node], "disk": disk}
    return lambda room: room.struck.append(fault)


def order(kind: str, status: int) -> Plant:
    line = {"type": kind, "sent_at": AT, "received_at": AT + 0.1, "status": status, "streams": ["1-b"], "answer": {}}
    return lambda room: room.chair.append(line)


def doubt(listed_at: float, start: float = AT, streams: Sequence[str] = ("1-a", "1-b")) -> Plant:
    """It stands, and has the frame that most plants spoil. A talker with no frames has just been erased."""
    words = "sound from then may have an erased talker's voice (in 3-a and 9 more)"
    details = {"start": start, "stop": start + FRAME_S, "streams": streams, "room_track": False}
    answer = {"doubts": {"d": words}, "doubt_details": {"d": details}}
    erasure = {"type": "erase", "sent_at": listed_at - 0.1, "status": 200, "streams": ["3-a"], "answer": {}}
    lines = erasure, {"type": "meeting", "answer": answer}
    return lambda room: room.chair.extend(line | {"received_at": listed_at} for line in lines)


def begin_early(room: Evidence) -> None:
    for frame in pick(room.steady, seqs=range(FRAMES)):
        frame["captured_at"] -= 1.5


def change_talker(room: Evidence) -> None:
    assert room.measured
    for table in ("gains", "shares"):
        room.measured[table][FRAMES - 50 : FRAMES] = 0, 1


_UNLINK, _PLAIN = drop(kind="same_talker"), change(kind="same_talker", takeover=False)
_LAST_S = range(SEQ - 300, FRAMES)
PLANTS: dict[str, Plant] = {
    "labels": change(nodes=[]),
    "epoch_down": change("steady", epoch=1),
    "two_groups": change(nodes=[0, 2]),
    "borrowed_own": change(nodes=[0], borrowed=[1]),
    "stale_node_leads": both(
        kill(0, "kept"),
        lambda room: room.plans.append({"at": AT, "node": 0, "coordinator": 0, "epoch": 1, "groups": {}}),
    ),
    "digest_false": lambda room: take_audio(pick(room.steady)[0], b"\1" * 2048),
    "two_contents": change("archive", digest="0"),
    "saved_not_synced": lambda room: room.syncs.pop(),
    "saved_lost": drop("archive"),
    "saved_on_wiped": kill(3, "empty"),
    "saved_order": drop("hopper", "saved"),
    "saved_slow": change(kind="saved", received_at=AT + 32),
    "live_not_archived": both(drop("archive"), drop(kind="saved")),
    "saved_never_said": drop(kind="saved"),
    "gap_live": gap("deleted"),
    "gap_damaged": gap("damaged"),
    "link_after_frame": lambda room: room.steady.append(room.steady.pop(0)),
    "seq_order": drop("hopper"),
    "resume_lacks": drop("hopper", "groups"),
    "stitched_order": lambda room: room.stitched.pop(SEQ),
    "clear_differs": lambda room: room.clear[SEQ].update(epoch=1),
    "takeover_gap": drop("steady", seqs=range(1)),
    "takeover_repeat": begin_early,
    "plain_gap": both(_PLAIN, drop(seqs=range(6))),
    "plain_repeat": both(_PLAIN, begin_early),
    "late_unmarked": change("steady", received_at=AT + 0.36),
    "late_not_degraded": change(emitted_at=AT + 0.26),
    "withheld": change(emitted_at=AT + 0.36, degraded=True),
    "not_live_again": change(seqs=_LAST_S, degraded=True),
    "muted_heard": order("mute", 503),
    "muted_kept": order("mute", 200),
    "erased_served": order("erase", 200),
    "doubt_served": doubt(AT - 1),
    "refused_needlessly": order("unmute", 503),
    "speech_missing": drop(seqs=range(SEQ, SEQ + 33)),
    "fallback_not_best": change(seqs=_LAST_S, degraded=True, reference=3),
    "link_two_people": change(kind="same_talker", **{"as": "2-a"}),  # type: ignore[arg-type]
    "stream_two_people": change_talker,
    "talker_unlinked": _UNLINK,
    "crashed": lambda room: room.crashes.append({"who": "node 1"}),
}


def test_an_honest_record_passes() -> None:
    assert judge(honest_room()) == {}


@pytest.mark.parametrize("kind", PLANTS)
def test_a_planted_breach_is_named(kind: str) -> None:
    PLANTS[kind](room := honest_room())
    assert kind in judge(room)


@pytest.mark.parametrize(("skips", "is_archived"), [(0, False), (1, False), (1, True)])
def test_a_saved_may_pass_over_only_frames_that_it_counts_and_the_archive_lacks(skips: int, is_archived: bool) -> None:
    drop(kind="saved")(room := honest_room())
    for events in room.readers.values():
        for saved in pick(events, "saved", range(SEQ + 1, SEQ + 2)):
            saved["skips"] = skips
    if not is_archived:
        drop("archive")(room)
    assert ("saved_order" in judge(room)) == (is_archived or not skips)


@pytest.mark.parametrize(
    ("target", "servers", "explained"),
    [("gateway", [], {"unmute", "erase"}), ("archive", [0], set()), ("archive", [0, 1], {"erase"})],
)
def test_a_refusal_is_needless_unless_that_order_lacks_a_holder(
    target: str, servers: list[int], explained: set[str]
) -> None:
    for kind in ("mute", "unmute", "erase"):
        both(kill(0, "kept"), order(kind, 200))(room := honest_room())
        room.struck[-1].update(target=target, servers=servers, nodes=[])
        room.chair[-1]["refused_at"] = [AT - 1]
        assert ("refused_needlessly" in judge(room)) == (kind not in explained)


@pytest.mark.parametrize(
    ("plants", "found"),
    [
        ([doubt(AT + 9)], set()),
        ([], {"resume_lacks"}),
        ([doubt(AT + 9, streams=[f"{number}-a" for number in range(3, 13)])], {"resume_lacks"}),
        ([doubt(AT + 9), drop("archive")], {"saved_lost", "live_not_archived"}),
    ],
    ids=["in doubt", "with no doubt", "in a doubt of many others", "destroyed"],
)
def test_a_doubt_excuses_a_client_and_not_the_archive(plants: list[Plant], found: set[str]) -> None:
    withhold = change("hopper", type="gap", first=SEQ, last=SEQ, why="deleted")
    both(withhold, drop("hopper", "saved"), *plants)(room := honest_room())
    room.readers["hopper"].insert(0, {"type": "connected", "received_at": AT + 10})
    assert judge(room).keys() == found


@pytest.mark.parametrize(
    ("erased_at", "found"),
    [(AT + 0.5, set()), (AT + 9, {"saved_order"}), (AT + 31, {"saved_order", "saved_never_said", "resume_lacks"})],
    ids=["before it was told", "after it was passed over", "when it was overdue"],
)
def test_a_doubt_excuses_a_missing_saved_only_from_its_erasure_on(erased_at: float, found: set[str]) -> None:
    both(drop(kind="saved"), doubt(erased_at))(room := honest_room())
    assert judge(room).keys() == found


@pytest.mark.parametrize(
    ("is_archived", "erased_after_s", "is_named"),
    [(True, 1, False), (False, 1, True), (True, 11, True)],
    ids=["withheld", "never made", "overdue"],
)
def test_a_doubt_excuses_a_hole_at_a_join_only_if_it_withheld_that_frame(is_archived, erased_after_s, is_named) -> None:
    room, at = honest_room(), TAKEN_OVER * FRAME_S
    both(drop("steady" if is_archived else "", seqs=range(1)), doubt(at + erased_after_s, start=at))(room)
    assert any("steady lacks" in breach.detail for breach in check_joins(room)) == is_named


def test_every_kind_of_breach_is_planted() -> None:
    source = "".join(path.read_text() for path in Path(strict.__file__).parent.glob("*.py"))
    assert {*re.findall(r'Breach\(\s*"(\w+)"', source)} <= PLANTS.keys()


_GOOD = {"kbps_mean": 2800, "kbps_peak": 3400, "late_share": 0, "clock_error_ppm": 2, "epochs_per_min": 7}


@pytest.mark.parametrize(
    ("figure", "value"),
    [
        *(("kbps_mean", 4001), ("kbps_peak", 4001), ("late_share", 0.02), ("late_share", None)),
        *(("clock_error_ppm", 11), ("epochs_per_min", 21), ("worst_gain_db", 0.5), ("worst_gain_db", None)),
    ],
)
def test_a_full_rooms_figure_that_is_beyond_its_limit_is_named(figure: str, value: float | None) -> None:
    (breach,) = check_figures(_GOOD | {"worst_gain_db": 6, figure: value}, is_calm=True)
    assert breach.startswith(figure)
