"""Streams that takeovers join read as one."""

from micmesh.events import End, Event, Frame, SameTalker
from micmesh.stitching import Stitcher


def frames(stream: str, count: int) -> list[Event]:
    return [Frame("r", stream, seq, 1, (1,), (), 1, False, False, 1024, "", 0, 0) for seq in range(count)]


def takeover(stream: str, earlier: str, from_seq: int) -> SameTalker:
    return SameTalker("r", stream, earlier, takeover=True, from_seq=from_seq)


def places(stitcher: Stitcher, events: list[Event]) -> list[tuple[str, int]]:
    return [(it.stream, it.seq) for it in map(stitcher.push, events) if isinstance(it, Frame | End)]


def test_a_talker_keeps_their_id_through_a_stream_that_never_had_a_frame_and_nothing_is_repeated() -> None:
    links = [takeover("7-b", "7-a", 3), takeover("7-c", "7-b", 0)]
    events = [*frames("7-a", 5), *links, *frames("7-c", 4), End("r", "7-c", 3)]
    assert places(Stitcher(), events) == [("7-a", seq) for seq in (0, 1, 2, 3, 4, 5, 6, 6)]


def test_a_listener_who_never_heard_the_earlier_stream_gets_the_new_one_whole() -> None:
    assert places(Stitcher([takeover("7-b", "7-a", 3)]), frames("7-b", 2)) == [("7-b", 0), ("7-b", 1)]


def test_a_stream_that_was_asked_for_by_name_keeps_it() -> None:
    events = [*frames("7-a", 1), takeover("7-b", "7-a", 0), *frames("7-b", 1)]
    assert places(Stitcher(kept=["7-b"]), events) == [("7-a", 0), ("7-b", 0)]


def test_a_link_between_voices_names_the_stitched_streams() -> None:
    stitcher = Stitcher([takeover("7-b", "7-a", 0)])
    places(stitcher, [*frames("7-a", 1), *frames("7-b", 2)])
    assert stitcher.push(SameTalker("r", "9-b", "7-b")) == SameTalker("r", "9-b", "7-a")
