"""Events as they were written down, each a JSON object, and ways to sort them."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import TypeVar

from audit.record import Json
from audit.truth import RATE_HZ

T = TypeVar("T")
Key = tuple[str, int]

FRAME_S = 0.064
SEAM_S = 0.032  # a smaller hole is no gap


def key(event: Json) -> Key:
    return event["stream"], event["seq"]


def name(event: Json) -> str:
    return f"{event['stream']}:{event['seq']}"


def ends_at(frame: Json) -> float:
    return float(frame["captured_at"] + frame["samples"] / RATE_HZ)


def follows(one: Json, other: Json) -> bool:
    return (one["stream"], one["seq"] + 1) == key(other)


def track_of(stream: str) -> str:
    return stream.partition("-")[0]


def of(events: Iterable[Json], *kinds: str) -> list[Json]:
    return [event for event in events if event["type"] in kinds]


def by_stream(frames: Iterable[Json]) -> dict[str, list[Json]]:
    streams = defaultdict(list)
    for frame in frames:
        streams[frame["stream"]].append(frame)
    return dict(streams)


def spells(items: Iterable[T], together: Callable[[T, T], object]) -> list[list[T]]:
    """The items in their order, cut between any two that are not `together`."""
    found: list[list[T]] = []
    for item in items:
        if not found or not together(found[-1][-1], item):
            found.append([])
        found[-1].append(item)
    return found


def families(links: Iterable[tuple[str, str]]) -> dict[str, frozenset[str]]:
    """For each linked stream, all that these links join it to, and itself."""
    found: dict[str, frozenset[str]] = {}
    for link in links:
        family = frozenset(link).union(*(found.get(stream, ()) for stream in link))
        found |= dict.fromkeys(family, family)
    return found
