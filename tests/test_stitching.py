"""Streams that takeovers join read as one."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from micmesh.archive.summary import FRAME_S
from micmesh.client.one_talker import OneTalker
from micmesh.events import End, Event, Frame, Gap, SameTalker
from micmesh.gateway.terms import Names
from micmesh.stitching import Stitcher
from micmesh.terms import has_its_own_clock

B, C = "7-b-x-90000", "7-c-x-90000"  # of later gateways, whose clocks were compared with their predecessors'


def frames(stream: str, count: int) -> list[Event]:
    return [Frame("r", stream, seq, 1, (1,), (), 1, False, False, 1024, "", 0, 0) for seq in range(count)]


def takeover(stream: str, earlier: str, from_seq: int) -> SameTalker:
    return SameTalker("r", stream, earlier, takeover=True, from_seq=from_seq)


def places(stitcher: Stitcher, events: list[Event]) -> list[tuple[str, int]]:
    return [(it.stream, it.seq) for it in map(stitcher.push, events) if isinstance(it, Frame | End)]


def test_a_talker_keeps_their_id_through_a_stream_that_never_had_a_frame_and_nothing_is_repeated() -> None:
    links = [takeover(B, "7-a", 3), takeover(C, B, 0)]
    events = [*frames("7-a", 5), *links, *frames(C, 4), End("r", C, 3)]
    assert places(Stitcher(), events) == [("7-a", seq) for seq in (0, 1, 2, 3, 4, 5, 6, 6)]


def test_a_listener_who_never_heard_the_earlier_stream_gets_the_new_one_whole() -> None:
    assert places(Stitcher([takeover(B, "7-a", 3)]), frames(B, 2)) == [(B, 0), (B, 1)]


def test_a_stream_that_was_asked_for_by_name_keeps_it() -> None:
    events = [*frames("7-a", 1), takeover(B, "7-a", 0), *frames(B, 1)]
    assert places(Stitcher(kept=[B]), events) == [("7-a", 0), (B, 0)]


def test_a_link_between_voices_names_the_stitched_streams() -> None:
    stitcher = Stitcher([takeover(B, "7-a", 0)])
    places(stitcher, [*frames("7-a", 1), *frames(B, 2)])
    assert stitcher.push(SameTalker("r", "9-b", B)) == SameTalker("r", "9-b", "7-a")


def timed(stream: str, seqs: range, from_slot: int = 0, epoch: int = 1) -> list[Event]:
    """The stream's frame 0 is of `from_slot`."""
    times = ((seq, 1000 + (from_slot + seq) * FRAME_S) for seq in seqs)
    return [Frame("r", stream, seq, epoch, (1,), (), 1, False, False, 1024, "", at, at) for seq, at in times]


def stitched(events: list[Event]) -> list[Event]:
    stitcher = Stitcher()
    return [it for event in events for it in stitcher.stitch(event)] + stitcher.flush()


def slots(events: list[Event]) -> dict[str, list[int]]:
    """By stitched stream. Each must count from 0, join end to end, keep its epochs, and have nothing after its end."""
    streams, ended = defaultdict[str, list[Frame]](list), set[str]()
    for event in events:
        if isinstance(event, Frame | End):
            assert event.stream not in ended
            assert event.seq == len(streams[event.stream]) - isinstance(event, End) or not streams[event.stream]
            ended.add(event.stream) if isinstance(event, End) else streams[event.stream].append(event)
    given = {name: [round((it.captured_at - 1000) / FRAME_S) for it in its] for name, its in streams.items() if its}
    for name, its in given.items():
        assert its == [*range(its[0], its[-1] + 1)] and streams[name][0].seq == 0
        assert all(before.epoch <= after.epoch for before, after in pairwise(streams[name]))
    return given


def test_frames_from_before_a_takeover_that_come_late_are_kept_and_hold_up_nothing() -> None:
    early = [*timed("7-a", range(10)), takeover(B, "7-a", 30), *timed(B, range(20), 30)]
    stitcher = Stitcher()
    assert slots([it for event in early for it in stitcher.stitch(event)])[B] == [*range(30, 50)]
    events = stitched([*early, *timed("7-a", range(10, 34))])
    assert slots(events) == {"7-a": [*range(30)], B: [*range(30, 50)]}
    assert [it for it in events if not isinstance(it, Frame)] == [SameTalker("r", B, "7-a"), End("r", "7-a", 29)]


def test_a_talker_keeps_their_id_across_a_gap_at_a_takeover() -> None:
    gaps = Gap("r", "7-a", 2, 4, "deleted"), takeover(B, "7-a", 4), Gap("r", B, 0, 1, "deleted")
    events = [*timed("7-a", range(2)), *gaps, *timed(B, range(2, 4), 4)]
    assert places(Stitcher(), events) == [("7-a", seq) for seq in (0, 1, 6, 7)]


def test_what_a_plain_link_repeats_is_dropped_and_the_end_of_a_successor_with_no_frames_waits_for_earlier_ones() -> (
    None
):
    in_doubt = takeover("7-b-1", "7-a", 20), End("r", "7-b-1", -1), SameTalker("r", B, "7-a")
    repeating = stitched([*timed("7-a", range(200)), *in_doubt, *timed(B, range(300), 20)])
    assert slots(repeating) == {"7-a": [*range(200)], B: [*range(200, 320)]}
    late = stitched([*timed("7-a", range(5)), *in_doubt, *timed(B, range(9), 20), *timed("7-a", range(5, 20))])
    assert slots(late) == {"7-a": [*range(20)], B: [*range(20, 29)]} and late[-1] == End("r", "7-a", 19)


def test_frames_that_are_rescued_after_their_stream_has_been_ended_get_an_end_of_their_own() -> None:
    """Captions would otherwise wait for the rest of that phrase, and hold every later subtitle back."""
    ended: list[Event] = [*timed("7-a", range(20)), takeover(B, "7-a", 19), End("r", B, -1)]
    events = stitched([*ended, *timed("9-b", range(9)), *timed("7-a", range(20, 25)), *timed("9-b", range(9, 300))])
    assert slots(events)["7-a+20"] == [*range(20, 25)] and End("r", "7-a+20", 4) in events


def test_a_late_stream_is_not_ended_by_a_backlog_of_other_frames_that_comes_at_once() -> None:
    backlog = [replace(it, emitted_at=1030) for it in timed(B, range(400), 25) if isinstance(it, Frame)]
    events = stitched([*timed("9-b", range(1)), *timed("7-a", range(20)), *backlog, *timed("7-a", range(20, 25))])
    assert slots(events)["7-a"] == [*range(25)]


def test_where_two_gateways_both_went_on_the_earlier_one_only_fills_in() -> None:
    random = Random(1)
    both = [*timed("7-a", range(500)), *timed(B, range(400), 50, epoch=2)]
    both.sort(key=lambda it: it.captured_at + random.uniform(0, 0.01) if isinstance(it, Frame) else 0)
    events = stitched([takeover(B, "7-a", 50), *both])
    assert slots(events) == {"7-a": [*range(450)], "7-a+450": [*range(450, 500)]}
    assert {it.epoch for it in events[52:450] if isinstance(it, Frame)} == {2}


def given_before_the_room_closes(events: list[Event]) -> list[Event]:
    stitcher = Stitcher()
    return [it for event in events for it in stitcher.stitch(event)]


@pytest.mark.parametrize("late_frames", [0, 5])
def test_an_earlier_gateways_last_words_are_not_held_for_a_successor_that_has_died(late_frames: int) -> None:
    """The talker has left by the time that a third gateway ends the successor's stream, with no frame of its own."""
    split = [*timed("7-a", range(50)), takeover(B, "7-a", 50), *timed(B, range(20), 50, epoch=2)]
    went_on: list[Event] = [*timed("7-a", range(50, 150)), takeover(C, B, 25), End("r", C, -1)]
    late: list[Event] = [*timed(B, range(20, 20 + late_frames), 50, epoch=2), *timed("7-a", range(150, 200))]
    given = slots(given_before_the_room_closes([*split, *went_on, *late]))
    assert sorted(slot for its in given.values() for slot in its) == [*range(200)]


def test_last_words_are_not_held_for_a_successor_whose_stream_nobody_ends() -> None:
    split = [*timed("7-a", range(50)), takeover(B, "7-a", 50), *timed(B, range(20), 50, epoch=2)]
    went_on: list[Event] = [*timed("7-a", range(50, 200)), End("r", "7-a", 199), *timed("9-c", range(200), 200)]
    given = slots(given_before_the_room_closes([*split, *went_on]))
    assert given == {"7-a": [*range(70)], "7-a+70": [*range(70, 200)], "9-c": [*range(200, 400)]}


def test_an_earlier_gateway_that_goes_on_alone_is_held_back_once_and_not_for_ever() -> None:
    split = [*timed("7-a", range(50)), takeover(B, "7-a", 50), *timed(B, range(20), 50, epoch=2)]
    given = slots(given_before_the_room_closes([*split, *timed("7-a", range(50, 500))]))
    assert given == {"7-a": [*range(70)], "7-a+70": [*range(70, 500)]}


def test_sound_that_only_the_earlier_gateway_had_is_given_though_its_successor_called_it_lost() -> None:
    later = timed(B, range(100), 50, epoch=2)
    later[30:60] = [replace(it, lost=True) for it in later[30:60]]
    events = stitched([*timed("7-a", range(50)), takeover(B, "7-a", 50), *later, *timed("7-a", range(50, 140))])
    assert slots(events) == {"7-a": [*range(150)], "7-a+80": [*range(80, 110)]}


def slewing(stream: str, count: int, from_slot: int, ahead_s: float) -> list[Event]:
    """It begins by its predecessor's clock, and comes half a millisecond a frame nearer to its own."""
    own = [it for it in timed(stream, range(count), from_slot, epoch=2) if isinstance(it, Frame)]
    return [replace(it, captured_at=it.captured_at + min(max(ahead_s, -it.seq / 2000), it.seq / 2000)) for it in own]


def true_slots(events: Iterable[Event]) -> list[int]:
    return [round((it.emitted_at - 1000) / FRAME_S) for it in events if isinstance(it, Frame)]


@pytest.mark.parametrize("ahead_s", [-0.2, -0.1, -0.04, 0.04, 0.2])
@pytest.mark.parametrize("repeated", [0, 30, 150, 500])
def test_a_plain_link_loses_nothing_and_repeats_little_whichever_gateways_clock_is_ahead(
    ahead_s: float, repeated: int
) -> None:
    events = [*timed("7-a", range(20 + repeated)), SameTalker("r", B, "7-a"), *slewing(B, 600, 20, ahead_s)]
    talker = OneTalker("7-a")
    for given in stitched(events), [it for event in events for it in talker.push(event)] + talker.flush():
        assert {*true_slots(given)} == {*range(620)} and len(true_slots(given)) <= 620 + 3 * (ahead_s > 0)
    assert not talker.missed_s


@pytest.mark.parametrize("ahead_s", [-0.2, -0.1, -0.04, 0.04, 0.1, 0.2])
@pytest.mark.parametrize("link", [takeover(B, "7-a", 20), SameTalker("r", B, "7-a")])
def test_an_earlier_gateway_fills_in_all_that_follows_a_successor_with_another_clock_and_nothing_before(
    ahead_s: float, link: SameTalker
) -> None:
    both = [*timed("7-a", range(600)), *slewing(B, 500, 20, ahead_s)]
    events = [link, *sorted(both, key=lambda it: true_slots([it]))]
    talker = OneTalker("7-a")
    for given in stitched(events), [it for event in events for it in talker.push(event)] + talker.flush():
        assert {*true_slots(given)} == {*range(600)} and len(true_slots(given)) <= 600 + 3 * (ahead_s < 0)
        sources = [(it.stream, it.epoch) for it in given if isinstance(it, Frame)]
        assert sum(before != after for before, after in pairwise(sources)) == 2


def test_a_reader_that_begins_late_in_a_repeat_loses_nothing_to_a_successors_slower_clock() -> None:
    events = [*timed("7-a", range(450, 520)), *slewing(B, 600, 20, -0.18)[430:]]
    assert {*true_slots(stitched(events))} == {*range(450, 620)}


def test_a_successor_with_a_faster_clock_fills_in_the_whole_of_a_hole_in_the_earlier_stream() -> None:
    earlier = [*timed("7-a", range(400)), *timed("7-a", range(410, 520))]
    events = [*earlier, SameTalker("r", B, "7-a"), *slewing(B, 600, 20, 0.18)]
    assert {*true_slots(stitched(events))} == {*range(620)}


def test_nothing_is_lost_to_a_stored_successor_of_version_0_4_that_began_by_its_own_slower_clock() -> None:
    frames = [it for it in slewing("7-b", 100, 20, 0) if isinstance(it, Frame)]
    later = [replace(it, captured_at=it.captured_at - 0.18) for it in frames]
    assert {*true_slots(stitched([*timed("7-a", range(50)), *later]))} == {*range(120)}


@pytest.mark.parametrize("stream", ["7-b-x", "7-b-x-3", "7-b-x-0", "7-b-x-03"])
@pytest.mark.parametrize("behind_s", [0.04, 2 * FRAME_S, 0.18])
def test_nothing_is_lost_to_a_successor_that_began_by_its_own_slower_clock(stream: str, behind_s: float) -> None:
    frames = [it for it in slewing(stream, 100, 20, 0) if isinstance(it, Frame)]
    later = [replace(it, captured_at=it.captured_at - behind_s) for it in frames]
    given = true_slots(stitched([*timed("7-a-x", range(50)), *later]))
    assert {*given} == {*range(120)} and len(given) <= 120 + 4


def test_another_talkers_frames_of_the_same_moment_are_no_repeat_even_if_their_voices_are_linked() -> None:
    events = stitched([SameTalker("r", "9-a", "7-a"), *timed("7-a", range(5)), *timed("9-a", range(5))])
    assert slots(events) == {"7-a": [*range(5)], "9-a": [*range(5)]}


@pytest.mark.parametrize("seed", range(200))
def test_each_moment_is_given_once_however_a_talkers_streams_overlap_and_arrive(seed: int) -> None:
    random, published, earlier, earlier_slot = Random(seed), set[int](), "", 0
    queues: list[list[Event]] = []
    for term, letter in enumerate("abcde"):
        stream, slot, length = (
            f"7-{letter}-x-90000",
            earlier_slot + random.randrange(40),
            random.choice([0, 3, 30, 90, 400]),
        )
        link = random.choice([takeover(stream, earlier, slot - earlier_slot), SameTalker("r", stream, earlier)])
        queues.append([*[link] * bool(earlier), *timed(stream, range(length), slot, term)])
        queues[-1] += [End("r", stream, length - 1)] * (random.random() < 0.3)
        published |= {*range(slot, slot + length)}
        earlier, earlier_slot = stream, slot
    events: list[Event] = []
    while queues := [it for it in queues if it]:
        queue, count = random.choice(queues[: random.choice([1, 2, 5])]), random.choice([1, 1, 5, 50])
        events, queue[:] = events + queue[:count], queue[count:]
    assert sorted(slot for its in slots(stitched(events)).values() for slot in its) == sorted(published)


def test_a_client_of_version_0_4_1_does_not_doubt_a_clock_that_was_checked() -> None:
    """It doubts any count that begins with 0, and then repeats up to 0.25 s."""
    names = Names(term=7)
    for stream in names.open(1, "x"), names.aside(1, "x"):
        assert not stream.split("-")[3].startswith("0") and not has_its_own_clock(stream)
