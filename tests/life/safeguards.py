"""Each rule of the orders, and how to take it out, to show that the stories would notice."""

import math
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from types import SimpleNamespace
from typing import Any, NamedTuple
from unittest.mock import patch

from micmesh.archive.segment import Segment
from micmesh.archive.servers import notary_for
from micmesh.archive.union import Union
from micmesh.gateway.api.door import Door
from micmesh.orders.erasing import erasure_of
from micmesh.orders.facts import Clock, Erase, Fact, Horizon, Stop
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.recorder import Recorder, Span
from micmesh.orders.takes import label_of
from micmesh.orders.verdict import Cover, Piece, Verdict, Verdicts
from micmesh.proxy.meetings.room import Room
from tests.archive.servers import TOKEN
from tests.life.machines import ROOM


class Removal(NamedTuple):
    target: str
    stand_in: Callable[..., Any]

    def applied(self) -> AbstractContextManager[object]:
        return patch(f"micmesh.{self.target}", self.stand_in)


def _always(answer: object) -> Callable[..., Any]:
    return lambda *_, **__: answer


async def _yes(*_: object, **__: object) -> bool:
    return True


def _erasures_of_every_take(ledger: Ledger, take: str, kind: type, of_take: Any = Ledger.of_take) -> list[Any]:
    return [it for one in (ledger.takes if kind is Erase else [take]) for it in of_take(ledger, one, kind)]


def _closes_age_by_the_date(ledger: Ledger, fact: Fact, age_s: Any = Ledger.age_s) -> float:
    return max(time.time() - fact.date, 0) if isinstance(fact, Stop) and fact.closes else age_s(ledger, fact)


def _clocks_age_by_the_date(ledger: Ledger, fact: Fact, age_s: Any = Ledger.age_s) -> float:
    return max(time.time() - fact.at, 0) if isinstance(fact, Clock) else age_s(ledger, fact)


def _cut_at_the_floor(recorder: Recorder, order: Any, now: float, ceiling: Any = Recorder._ceiling) -> float:
    at, floor = ceiling(recorder, order, now), recorder._ledger.floor(order, recorder._term)
    recorder._ceilings[order.id] = min(at, max(floor, 0)) if isinstance(order, Stop) else at
    return recorder._ceilings[order.id]


def _place_only_its_own(recorder: Recorder, take: str, span: Span, reach: float, write: Any = Recorder._write) -> None:
    if span.listen.label == label_of(take):
        write(recorder, take, span, reach)


def _erase_to_the_end(recorder: Recorder, span: Span, _: list[Span], write: Any = Recorder._write_take) -> None:
    write(recorder, span, [])


def _unless(kind: str) -> Callable[..., Cover]:
    def withheld(piece: Piece, its: str, span: Any, *more: Any, of: Any = Piece._withheld, **named: Any) -> Cover:
        return of(piece, its, (0, 0) if its == kind else span, *more, **named)

    return withheld


def _only_if_gone(union: Union, *frame: Any, **_: Any) -> Verdict | None:
    return verdict if (verdict := union.verdicts.of(*frame[:2])) and verdict.is_gone else None


def _with_no_date(verdicts: Verdicts, stream: str, at: float, *_: float, of: Any = Verdicts.of) -> Verdict | None:
    return of(verdicts, stream, at)


def _erase_all_their_streams(room: Room, meeting: Any, erasure: Any, erase: Any = Room.erase) -> None:
    erase(room, meeting, erasure_of(meeting.facts, meeting.talkers, erasure.talker, erasure.talker.streams))


def _unsearched(verdicts: Verdicts, *frame: Any, of: Any = Verdicts.of) -> Verdict | None:
    return None if (verdict := of(verdicts, *frame)) and verdict.kind == "searched" else verdict


def _open_door(door: Door, *more: Any, init: Any = Door.__init__) -> None:
    init(door, *more)
    door._verdicts = SimpleNamespace(ledger=door._verdicts.ledger, of=_always(None))


def _vouch_at_once(liaison: Any, _: object) -> str:
    return live.label if (live := liaison.room.ledger.live) else ""


def _expire_anywhere(giver: Giver, follow: Any = Giver.follow_the_ages) -> Any:
    closes, expired = follow(giver)
    with patch.object(giver._ledger, "notary", notary_for(TOKEN, ROOM)):  # or a gateway's would only withhold
        for id in expired:
            giver.delete(giver._ledger.meeting(id), "expired")
    return closes, []


def _expire_by_the_date(verdicts: Verdicts, date: float) -> None:
    ledger = verdicts.ledger
    ledger.add(*(Horizon(ledger.document_for(it), it, date - verdicts.retention_s) for it in ledger.takes))


class _Briefed(Recorder):
    def step(self, now: float, *others) -> None:
        self._briefed_at = now
        super().step(now, *others)


async def _store_one_copy(union: Union, segment: Segment) -> None:
    await union.replicas[0].put(segment)


REMOVALS = {
    "an erasure names a take": Removal("orders.ledger.Ledger.of_take", _erasures_of_every_take),
    "two terms' clocks agree only if the nodes say so": Removal("orders.ledger.Ledger.family", _always(0)),
    "no date ages a meeting": Removal("orders.ledger.Ledger.age_s", _closes_age_by_the_date),
    "no date places an order": Removal("orders.ledger.Ledger.age_s", _clocks_age_by_the_date),
    "no date alone expires a room": Removal("orders.retention.expire", _expire_by_the_date),
    "dates withhold": Removal("orders.verdict.Verdicts.of", _with_no_date),
    "meetings close and expire": Removal("orders.giver.Giver.follow_the_ages", _always(([], []))),
    "a stop withholds from its floor": Removal("orders.verdict.Piece._withheld", _unless("stopped")),
    "a stop destroys only from its ceiling": Removal("orders.recorder.Recorder._ceiling", _cut_at_the_floor),
    "a stop destroys only until the next order": Removal("orders.recorder.Recorder._write_take", _erase_to_the_end),
    "a stop spares what a proxy showed as listening": Removal(
        "orders.recorder.Recorder._attended_until", _always(-math.inf)
    ),
    "a stop destroys only what a proxy has since spoken for": Removal("gateway.orders.Recorder", _Briefed),
    "only a proxy that has read the archive expires a meeting": Removal(
        "orders.giver.Giver.follow_the_ages", _expire_anywhere
    ),
    "a missed stop is erased": Removal("orders.recorder.Recorder._is_against_a_stop", _always(False)),
    "a missed opening gets its sound": Removal("orders.recorder.Recorder._write", _place_only_its_own),
    "a stop from an old folder stops the room": Removal("orders.giver.Giver._stop_the_others", _always(None)),
    "a deletion ends at the close": Removal("orders.verdict.Piece._surely_its_until", _always(math.inf)),
    "a deletion withholds what it has not seen": Removal("orders.verdict.Piece._withheld", _unless("unseen")),
    "a talker's erasure withholds until the search": Removal("orders.verdict.Verdicts.of", _unsearched),
    "a search destroys only what came before its order": Removal(
        "proxy.meetings.search._surely_before", _always(math.inf)
    ),
    "a guessed link widens no erasure": Removal("proxy.meetings.room.Room.erase", _erase_all_their_streams),
    "the gateway judges each frame": Removal("gateway.api.door.Door.__init__", _open_door),
    "the archive's reader judges each frame": Removal("archive.union.Union.verdict", _only_if_gone),
    "a gateway is told before a client is served": Removal("proxy.meetings.liaison.Liaison.brief", _yes),
    "an old folder switches no node on": Removal("proxy.meetings.liaison.Liaison._vouched", _vouch_at_once),
    "nodes hand their orders on": Removal("gateway.listening.ListeningAnnouncer._overhear", _always(None)),
    "a frame is stored twice": Removal("archive.union.Union.store", _store_one_copy),
    "the disks are swept": Removal("archive.segment.Segment.erased", lambda segment, *_: segment),
    "keepers erase": Removal("protocol.wal.WriteAheadLog.erase", _always(None)),
}
