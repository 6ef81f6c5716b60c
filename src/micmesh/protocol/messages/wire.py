"""The topics that a station can listen to, and the form of every message."""

from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import DecodeError, Meta, Struct

# All that a decoder may raise on bytes from the radio. The last is what deep nesting causes.
MALFORMED = (ValueError, DecodeError, RecursionError)

Handicap: TypeAlias = Annotated[int, Meta(ge=0, le=127)]  # see `protocol.fitness`


class Topic(IntEnum):
    NEWS = 0  # a plan that has just changed: worth waking for
    HEARTBEATS = 1
    TIME = 2
    SKETCHES = 3
    FRAMES = 4
    REPLICATION = 5
    REPORTS = 6
    SNAPSHOTS = 7
    ACKS = 8  # echoes from keepers, who need not hear each other's
    DENSE_TIME = 9  # the beacons that only a station unsure of its rate has a use for
    PATHS = 10  # the snapshots of talkers who are speaking, several times a second: only heads need them so often
    ECHOES = 11  # for the time master, which need not wake for them
    RECORDS = 12  # replication that asks for no ack, and so need not wake the keepers
    WEIGHTS = 13  # from heads, for members, who need not wake for them
    CLEAR = 20  # the clear signal's frames, for the gateway alone
    CLEAR_WANTED = 21  # for heads
    PROBES = 24  # this and the next only during a check-up
    PROBE_REPLIES = 25


GROUP_SOURCES = 2048  # and up


def group_source(reference: int) -> int:
    """A signal's *source* is a node, or this number for the fused signal of that node's group."""
    return GROUP_SOURCES + reference


def signal_topic(source: int) -> int:
    return 1024 + source


def inbox_topic(station: int) -> int:
    return 2048 + station


class Wire(Struct, array_like=True, frozen=True):
    """A message is a MessagePack array that starts with its tag."""
