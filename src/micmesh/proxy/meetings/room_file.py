"""A proxy's file of one room's ledger, with a reserve beside it.

The reserve has what the file would lose otherwise: the facts that a full disk has refused, and how far the room's
clock had come when the proxy last ran.
"""

import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from micmesh.common import MALFORMED, InputError
from micmesh.devices.ledger_file import LedgerFile
from micmesh.orders.facts import Clock, Fact, Floor, Stop
from micmesh.orders.ledger import DRIFT, Document, Ledger
from micmesh.proxy.meetings import stamps
from micmesh.reserved_file import ReservedFile

_SLOT_BYTES = 2**15
_BYTES_BESIDE_A_FACT = 48  # at most: its age, and the framing of its document
# No machine goes down, boots and starts a proxy in less, and it is more than lies between two writes in a meeting.
# It is no longer, since a disk's snapshot that is given to a running machine looks like a reboot.
_LEAST_REBOOT_S = 5.0


class KeptInReserveError(OSError):
    """The file has refused a write, but the reserve has the stops, so no restart undoes those."""

    def __init__(self, refusal: OSError, *, has_all: bool) -> None:
        super().__init__(str(refusal))
        self.has_all = has_all  # the other facts too


class _Reserve(Struct, array_like=True):
    stamp: str = ""  # see `stamps.py`
    reached: dict[int, float] = {}  # by term: a place that its clock had then passed
    documents: tuple[Document, ...] = ()


class RoomFile(LedgerFile):
    """No copy has the file's inode, which is noted beside it. A disk's snapshot does have it."""

    def __init__(self, path: Path, ledger: Ledger) -> None:
        self._stamp_file = path.with_suffix(".stamp")
        noted = self._stamp_file.read_bytes().split() if self._stamp_file.exists() else []
        self.is_a_copy = bool(noted) and path.exists() and _stamp(path) != noted[0]
        super().__init__(path, ledger)
        self._reserved, reserve = _read_the_reserve(path.with_suffix(".reserve"))
        for document in reserve.documents:
            ledger.merge(document)
        # By term: a place that its clock had passed when this proxy started.
        self.reached = _reached_by_now(reserve, is_a_copy=self.is_a_copy)
        self._holds_facts = bool(reserve.documents)  # the reserve does
        self._reading = _Reserve()  # of the clocks, as the last write began

    def _changes(self) -> tuple[float, list[Document]]:
        live = self._ledger.live
        clocks = self._ledger.meeting(live.meeting).all(Clock) if live else ()
        self._reading = _Reserve(stamps.stamp(0.0), {clock.term: self._ledger.reached(clock) for clock in clocks})
        return super()._changes()

    def _write(self, uptime_s: float, documents: list[Document]) -> None:
        try:
            super()._write(uptime_s, documents)
        except OSError as refusal:
            has_all = self._keep_in_reserve(documents, refusal)
            raise KeptInReserveError(refusal, has_all=has_all) from None
        with suppress(OSError):
            self._stamp_file.write_bytes(_stamp(self._path))
        with suppress(OSError):
            self._renew_the_reserve()

    def _renew_the_reserve(self) -> None:
        """After a write that the file has taken. A stop waits for no second sync, since no clock is read then."""
        self._reserved.set_aside()
        record = msgspec.msgpack.encode(self._reading)
        if self._holds_facts:
            self._reserved.write(record)  # both slots, since either may have a name that has been erased since
        if self._holds_facts or self._reading.reached:
            self._reserved.write(record)
        self._holds_facts = False

    def _keep_in_reserve(self, documents: list[Document], refusal: OSError) -> bool:
        """Writes the facts that the file lacks, stops first. Returns whether all had room. Raises that refusal."""
        stored = self._stored_facts([document.meeting for document in documents])
        ages = {id: age_s for document in documents for id, age_s in document.ages.items()}
        lacking = [fact for document in documents for fact in document.facts if fact not in stored]
        lacking.sort(key=lambda fact: (_urgency(fact), ages.get(fact.id, 0.0)))
        kept = _as_many_as_fit(lacking, self._reserved.most_bytes - len(msgspec.msgpack.encode(self._reading)))
        self._holds_facts = True
        try:
            self._reserved.write(msgspec.msgpack.encode(replace(self._reading, documents=_documents(kept, ages))))
        except OSError:
            raise refusal from None
        return len(kept) == len(lacking)


def _read_the_reserve(path: Path) -> tuple[ReservedFile, _Reserve]:
    """Raises InputError."""
    try:
        file = ReservedFile(path, _SLOT_BYTES)
        return file, msgspec.msgpack.decode(file.record, type=_Reserve) if file.record else _Reserve()
    except (OSError, *MALFORMED) as error:
        raise InputError(f"cannot read {path} ({error}); keep the file, and check its permissions") from None


def _reached_by_now(reserve: _Reserve, *, is_a_copy: bool) -> dict[int, float]:
    """Adds the time that has surely passed since the reading: by this boot's steady clock, or by a reboot.

    A copy may have been made a moment ago on another machine, so its boot id proves no reboot.
    """
    passed_s = stamps.age_s(reserve.stamp)
    if passed_s is None:
        has_rebooted = bool(stamps.clock_id()) and not is_a_copy
        passed_s = min(time.monotonic(), _LEAST_REBOOT_S) if has_rebooted else 0.0
    return {term: at + passed_s * (1 - DRIFT) for term, at in reserve.reached.items()}


def _urgency(fact: Fact) -> int:
    """A close is for good, a mute ends the listening, and without its floor either withholds the whole take."""
    if isinstance(fact, Stop):
        return 0 if fact.closes else 1
    return 2 if isinstance(fact, Floor) else 3


def _as_many_as_fit(facts: list[Fact], room_bytes: int) -> list[Fact]:
    for count, fact in enumerate(facts):
        room_bytes -= len(msgspec.msgpack.encode(fact)) + len(fact.meeting) + _BYTES_BESIDE_A_FACT
        if room_bytes < 0:
            return facts[:count]
    return facts


def _documents(facts: list[Fact], ages: dict[str, float]) -> tuple[Document, ...]:
    by_meeting = defaultdict[str, list[Fact]](list)
    for fact in facts:
        by_meeting[fact.meeting].append(fact)
    return tuple(
        Document(id, tuple(own), {fact.id: ages[fact.id] for fact in own if fact.id in ages})
        for id, own in by_meeting.items()
    )


def _stamp(path: Path) -> bytes:
    return b"%d" % path.stat().st_ino
