"""A hole counts as made good only if the same talker's other streams have all of its sound."""

from collections.abc import Iterable
from unittest.mock import Mock

import pytest

from micmesh.archive.refetched import Refetched
from micmesh.archive.summary import FRAME_S
from micmesh.events import Gap


def with_a_hole_beside(other: str, slots: Iterable[int], *, lost: bool = False) -> Refetched:
    """The stream 7-a lacks its frames from 3 to 5, and all after 7."""
    refetched = Refetched()
    for seq in (0, 1, 2, 6, 7):
        refetched.note(Mock(stream="7-a", seq=seq, captured_at=seq * FRAME_S, lost=False))
    for seq, slot in enumerate(slots):
        refetched.note(Mock(stream=other, seq=seq, captured_at=slot * FRAME_S + 0.003, lost=lost))
    return refetched


@pytest.mark.parametrize(
    ("other", "slots", "lost", "is_made_good"),
    [
        ("7-b", (3, 4, 5), False, True),
        ("7-b", (3, 4), False, False),
        ("7-b", (3, 5), False, False),
        ("7-b", (3, 4, 5), True, False),
        ("8-b", (3, 4, 5), False, False),
    ],
)
def test_a_hole_between_two_frames(other: str, slots: tuple[int, ...], lost: bool, is_made_good: bool) -> None:
    assert with_a_hole_beside(other, slots, lost=lost).has(Gap("aspen", "7-a", 3, 5, "damaged")) == is_made_good


def test_a_missing_end_is_never_made_good() -> None:
    assert not with_a_hole_beside("7-b", range(20)).has(Gap("aspen", "7-a", 8, 9, "damaged"))
