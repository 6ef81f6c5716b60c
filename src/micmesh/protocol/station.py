"""All that passes between a station (a node or a gateway) and its devices.

A station does no I/O. Its driver gives it the time and what happened since the last step, carries out the effects
that come back, and steps it again at `wake_at_s`, or sooner if an urgent datagram arrives or a sync finishes.
If it has a `needs_sound_at_s`, an earlier step with no other input need not be given the new sound.
If it has a `lend_routine`, the driver may ask that for a `Routine` before it sleeps.
Every time here is in seconds on the station's own clock.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Protocol, TypeAlias

from msgspec import Struct

from micmesh.dsp.primitives.units import Samples

MAX_DATAGRAM_BYTES = 1400
HEADER_BYTES = 28  # what IP and UDP add to each datagram


class Arrival(Struct, frozen=True):
    datagram: bytes
    at_s: float


class Capture(Struct, frozen=True):
    """New audio, (microphone, sample). A node's clock is its sample clock: sample i is taken at i / RATE_HZ."""

    first_sample: int
    samples: Samples
    wait_s: float = 0.0  # a bridge hands each sample over that long after it was taken


class Synced(Struct, frozen=True):
    """The end of the `Append` with this token. If not `ok`, any part of it may or may not be on the disk."""

    token: int
    ok: bool


class Overslept(Struct, frozen=True):
    """The station was woken well after the time that it asked for, as when other programs have all the processors."""

    late_s: float


class Send(Struct, frozen=True):
    topic: int
    datagram: bytes
    restamp: Callable[[float], bytes] | None = None  # the datagram to send instead, given the time as it leaves


class Tune(Struct, frozen=True):
    """Replaces the subscriptions. An urgent topic wakes the station; a lazy one waits for its next step.

    With `patience_s`, lazy datagrams may also be passed over by steps that come sooner than that after the last to
    get any. Opening ten at once costs hardly more than opening one.
    """

    lazy: frozenset[int]
    urgent: frozenset[int]
    patience_s: float = 0.0


class Append(Struct, frozen=True):
    """Adds to a file in the station's folder and syncs it, off the audio path."""

    file: str
    data: bytes
    token: int
    frees_room: bool = False  # a file that is no smaller will be removed, so it may use the disk's reserve


class Remove(Struct, frozen=True):
    file: str


class Note(Struct, frozen=True):
    """A line for the log. Nothing in the mesh ever reads it."""

    kind: str
    fields: Mapping[str, object]


Input: TypeAlias = Arrival | Capture | Synced | Overslept
Effect: TypeAlias = Send | Tune | Append | Remove | Note


class Station(Protocol):
    wake_at_s: float

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]: ...


class Routine(Protocol):
    """Takes a station's steps for as long as they bring no news. It must be closed before the station is used again."""

    wake_at_s: float
    needs_sound_at_s: float

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect] | None:
        """Its effects are all `Send`. None declines the step, and changes nothing."""

    def close(self) -> None: ...
