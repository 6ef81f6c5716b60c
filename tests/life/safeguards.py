"""Safeguards that a story can be played without, to show that the stories would notice."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partialmethod
from typing import Any, NamedTuple
from unittest.mock import patch

from micmesh.archive.expiry import Expiry
from micmesh.archive.segment import Segment
from micmesh.archive.union import Union
from micmesh.proxy.ageing import Age
from micmesh.proxy.erasures import Erasure


class Removal(NamedTuple):
    breach: str  # how the breach that must follow begins
    seed: int  # one that shows it, to be tried first
    target: str
    stand_in: Callable[..., Any]

    def applied(self) -> AbstractContextManager[object]:
        return patch(f"micmesh.{self.target}", self.stand_in)


def _nothing(*_: object, **__: object) -> None:
    """In place of a safeguard."""


def _by_the_date(sure_s: float, least_s: float, most_s: float) -> Age:
    return Age(max(sure_s, most_s), least_s, most_s)


def _sure(*span: Any, is_guess: bool = False, **more: Any) -> Erasure:
    return Erasure(*span, **more)


async def _store_one_copy(union: Union, segment: Segment) -> None:
    await union.replicas[0].put(segment)


_BY_THE_DATES: Any = partialmethod(Expiry.remove, is_ordered=True)

REMOVALS = {
    "an old folder's erasures are vetted": Removal("destroyed", 164, "proxy.meetings.Meetings.unsure", lambda *_: []),
    "no date alone expires a meeting": Removal("destroyed", 26, "proxy.ageing.Age", _by_the_date),
    "a guessed link widens no erasure": Removal("destroyed", 11, "proxy.meetings.Erasure", _sure),
    "orders go by the room's clock": Removal("", 4, "proxy.room_clock.RoomClock.now", lambda _: time.time()),
    "a frame is stored twice": Removal("destroyed", 2, "archive.union.Union.store", _store_one_copy),
    "a gateway withholds": Removal("readable", 0, "gateway.api.recent.Recent.withhold", _nothing),
    "a missed stop is erased": Removal("", 2, "proxy.meetings.Meeting.settle_stop", _nothing),
    "the disks are swept": Removal("kept", 0, "archive.segment.Segment.redacted", lambda segment, _: segment),
    "no date alone expires a room": Removal("destroyed", 331, "archive.expiry.Expiry.remove", _BY_THE_DATES),
    "history waits for a search": Removal("readable", 37, "gateway.api.recent.Recent.awaits_a_search", _nothing),
    "keepers erase": Removal("kept by a keeper", 0, "protocol.wal.WriteAheadLog.erase", _nothing),
    "a forgotten meeting expires": Removal("kept", 22, "proxy.meetings.Meetings.follow_the_register", lambda *_: []),
    "meetings expire": Removal("kept", 7, "proxy.meetings.Meetings.expire_if_sure", _nothing),
}
