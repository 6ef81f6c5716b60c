"""A take is the sound that one gateway recorded, in one term, under one order to listen.

A stream's id is `PLAN-TERM-LABEL`, and perhaps `-N`. The label is the id of that order. So every frame names its take,
whatever else has been lost. A place in a take is a frame's `captured_at`. A gateway's clock never steps within a term,
so a place means the same to everybody, however wrong it is as a date.
"""

import re
from functools import lru_cache

import numpy as np

from micmesh.terms import term_of

UNORDERED = "x"  # the label of nodes that listen from their boot, as the lab's do
UNLABELLED = ""  # the label and the take of all that format 2 stored
BESIDE = "+"
ROOM_TRACK = 2**29 - 1  # the plan id by which orders name a take's room track. No plan or gateway gives it to a stream.
_LABELLED = re.compile(r"[0-9]+-([a-z0-9]+-[a-z][a-z0-9]*)(-[0-9]+)?")


def take_for(term: int, label: str) -> str:
    return f"{np.base_repr(term, 36).lower()}-{label}" if label else UNLABELLED


@lru_cache(4096)
def take_of(stream: str) -> str:
    return found[1] if (found := _LABELLED.fullmatch(stream)) else UNLABELLED


def label_of(take: str) -> str:
    return take.partition("-")[2]


def term_of_take(take: str) -> int:
    return term_of(f"-{take}")


def room_track_of(take: str) -> str:
    """Returns the id of that take's room track. It has the form of a stream's, so that every order reaches it."""
    return f"{ROOM_TRACK}-{take}"


def is_room_track(stream: str) -> bool:
    return stream.startswith(f"{ROOM_TRACK}-")


def beside(plan_id: int) -> str:
    """As an `only`: every stream, for as long as that plan id's are in doubt."""
    return f"{BESIDE}{plan_id}-*"


def is_named(stream: str, only: str) -> bool:
    """`only` is a stream's id, or a plan id and `-*`, or empty for every stream. See also `beside`."""
    return only in ("", stream, f"{stream.partition('-')[0]}-*") or only.startswith(BESIDE)
