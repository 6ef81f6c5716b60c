"""What the clients of a `Site` got, and which promises that breaks."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, TypeAlias, TypeVar

from micmesh.archive.summary import FRAME_S
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved

E = TypeVar("E", bound=Event)
Breach: TypeAlias = tuple[str, object]  # its kind, and the case

HIDDEN = "not in history", "no frame of history has", "never sent to the resuming client"  # in the kinds of breaches

_ORDER_TAKES_S = 0.1  # to reach the proxy
_MOST_REPEATED = 16  # frames, at a takeover


class Order(NamedTuple):
    action: str
    asked_at: float
    answered_at: float
    is_confirmed: bool
    read_by: float = -math.inf  # when the proxy had surely had the time to read it


@dataclass
class Record:
    """The clients are `events`, `frames`, `raw`, and once the story has finished `history` and `archive`."""

    got: dict[str, list[tuple[float, Event]]] = field(default_factory=lambda: defaultdict(list))  # by client, with when
    orders: list[Order] = field(default_factory=list)
    failures: list[Breach] = field(default_factory=list)  # of processes, commands and clients
    slips: list[float] = field(default_factory=list)  # when a starved machine made a node drop sound
    began_at: float = 0.0
    settled_at: float | None = None
    _offset_s: float = field(default_factory=lambda: time.time() - time.monotonic())

    def now(self) -> float:
        """As a room's time does, it ignores a step of this machine's date."""
        return time.monotonic() + self._offset_s

    def note(self, client: str, event: Event) -> None:
        self.got[client].append((self.now(), event))

    def of(self, client: str, kind: type[E]) -> list[E]:
        return [event for _, event in self.got[client] if isinstance(event, kind)]

    def pauses(self) -> list[tuple[Order, float]]:
        """Each order that stopped the room, with when the room was next asked to listen."""
        pauses: list[tuple[Order, float]] = []
        for order in self.orders:
            is_stopped = bool(pauses) and pauses[-1][1] == math.inf
            if order.action in ("mute", "close") and not is_stopped:
                pauses.append((order, math.inf))
            elif order.action in ("open", "unmute") and is_stopped:
                pauses[-1] = pauses[-1][0], order.asked_at
        return pauses

    def is_near_a_pause(self, at: float) -> bool:
        return any(order.answered_at - 1.5 < at < until + 0.5 for order, until in self.pauses())

    def when(self, at: float) -> float:
        return round(at - self.began_at, 1)


def broken(record: Record, *kinds: str) -> list[str]:
    """One line for each kind of breach. With `kinds`, only those whose names have one of them."""
    cases = defaultdict[str, list[object]](list)
    checks = [record.failures, _contents(record), _mutes(record), _ends(record), _groups(record)]
    checks += [_order(record, client) for client in ("events", "history", "frames")]
    checks += [_saving(record), _recovery(record, record.settled_at)] if record.settled_at else []
    for kind, case in (breach for check in checks for breach in check):
        cases[kind].append(case)
    lines = {kind: f"{kind}: {len(its)}, {its[0]} .. {its[-1]}" for kind, its in cases.items()}
    print(*(f"BROKEN {line}" for line in lines.values()), sep="\n")
    return [line for kind, line in lines.items() if not kinds or any(it in kind for it in kinds)]


def has_sent_the_archive(record: Record) -> bool:
    """Whether history and the resuming client have all that was read from the archive."""
    return not any(words in kind for kind, _ in _saving(record) for words in HIDDEN)


def _key(event: Frame | Saved) -> tuple[str, int]:
    return event.stream, event.seq


def _contents(record: Record) -> Iterator[Breach]:
    digests: dict[tuple[str, int], str] = {}
    for _, event in (it for client, got in record.got.items() if client != "frames" for it in got):
        if isinstance(event, Frame | Saved) and digests.setdefault(_key(event), event.digest) != event.digest:
            yield "two contents", _key(event)
    for frame in record.of("events", Frame):
        if frame.lost:
            has_slipped = any(abs(at - frame.captured_at) < 5 for at in record.slips)
            yield "lost" + ", while the sound slipped" * has_slipped, record.when(frame.captured_at)


def _mutes(record: Record) -> Iterator[Breach]:
    """A client may hear the room live until the order has been answered. No proxy obeys what it has yet to read."""
    for order, until in record.pauses():
        kind = "confirmed mute" if order.is_confirmed else "unconfirmed mute"
        given_at, known_at = max(order.asked_at + _ORDER_TAKES_S, order.read_by), order.answered_at + _ORDER_TAKES_S
        for client, got in record.got.items():
            for at, frame in got:
                since = given_at if at > known_at else known_at
                if isinstance(frame, Frame) and since < frame.captured_at < until - _ORDER_TAKES_S:
                    what = "kept" if client == "archive" else f"heard by {client}"
                    yield f"{kind} {what}", record.when(frame.captured_at)


def _order(record: Record, client: str) -> Iterator[Breach]:
    next_seq, last, taken = defaultdict[str, int](int), dict[str, Frame](), set[str]()
    for at, event in record.got[client]:
        match event:
            case Frame(stream=stream):
                before, case = last.get(stream), (*_key(event), record.when(at))
                around = (before, event) if before and client == "frames" else ()  # that client is shown no `gap`
                if not (around and all(record.is_near_a_pause(it.captured_at) for it in around)):
                    yield from ((f"{client}: {it}", case) for it in _steps(before, event, next_seq[stream]))
                if stream in taken and client == "events" and not event.late:
                    yield "events: a live frame after its stream was taken over", case
                next_seq[stream], last[stream] = event.seq + 1, event
            case Gap(stream=stream):
                next_seq[stream] = event.last + 1
                last.pop(stream, None)
                if event.why == "damaged":
                    yield f"{client}: damaged", (stream, event.first, event.last)
            case SameTalker(takeover=True):
                taken.add(event.earlier)


def _steps(before: Frame | None, frame: Frame, next_seq: int) -> Iterator[str]:
    if frame.seq != next_seq:
        yield "seq"
    if before and frame.epoch < before.epoch:
        yield "epoch falls in a stream"
    if before and abs(frame.captured_at - before.captured_at - FRAME_S) > 0.02:
        yield "time jumps"


def _groups(record: Record) -> Iterator[Breach]:
    for client in ("events", "history"):
        epoch = 0
        for groups in record.of(client, Groups):
            if groups.epoch < epoch:
                yield f"{client}: groups' epoch falls", groups.epoch
            epoch, members = groups.epoch, [node for group in groups.groups.values() for node in group]
            if len(members) != len(set(members)):
                yield "a node in two groups", groups.epoch


def _takeovers(record: Record) -> dict[str, SameTalker]:
    return {link.earlier: link for link in record.of("events", SameTalker) if link.takeover}


def _ends(record: Record) -> Iterator[Breach]:
    sent = (event for _, event in record.got["events"] if isinstance(event, Frame | Gap))
    lengths = {it.stream: (it.seq if isinstance(it, Frame) else it.last) + 1 for it in sent}
    taken, ended = _takeovers(record), {end.stream for end in record.of("events", End)}
    yield from (("events: no end", stream) for stream in lengths.keys() - taken.keys() - ended)
    for earlier, link in taken.items():
        repeated = lengths[earlier] - (link.from_seq or 0) if {earlier, link.stream} <= lengths.keys() else 0
        if not 0 <= repeated <= _MOST_REPEATED:
            yield "events: a takeover repeats over 1 s, or skips", (earlier, repeated)


def _saving(record: Record) -> Iterator[Breach]:
    archived, had, told = ({_key(it): it for it in record.of(who, Frame)} for who in ("archive", "events", "history"))
    saved, taken = {*map(_key, record.of("events", Saved))}, _takeovers(record)
    for key in (key for key, frame in had.items() if not record.is_near_a_pause(frame.captured_at)):
        if key not in archived:
            yield "saved frame lost" if key in saved else "live frame not archived", key
        elif key not in saved:
            yield "saved never said", key
    moments = {round(4 * frame.captured_at) for frame in told.values()}
    for key, frame in archived.items():
        if (link := taken.get(frame.stream)) and 0 <= frame.seq - (link.from_seq or 0) < 2 * _MOST_REPEATED:
            continue  # its successor repeats it
        if key not in had:
            yield "archived, but never sent to the resuming client", key
        if key not in told:
            yield "archived, but not in history", key
        if round(4 * frame.captured_at) not in moments:
            yield "a saved moment that no frame of history has", record.when(frame.captured_at)


def _recovery(record: Record, settled_at: float) -> Iterator[Breach]:
    if not any(order.answered_at < settled_at < until for order, until in record.pauses()):
        for client in ("events", "frames", "raw"):
            lately = (it for at, it in record.got[client] if isinstance(it, Frame) and at < settled_at + 1)
            if not any(settled_at - 3 < frame.captured_at < settled_at for frame in lately):
                yield f"{client}: not live again", record.when(settled_at)
