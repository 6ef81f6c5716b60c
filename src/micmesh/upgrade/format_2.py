"""What format 2 kept of a room's orders, in the proxy's folder and on the archive's servers."""

import hmac
import math
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct, field

from micmesh.archive.replica import Announced, Replica
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.orders.facts import Why
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.files import read_file

_VOLUMES = 16  # of the annals


class Tombstone(Struct, array_like=True, frozen=True):
    start: float
    stop: float
    stream: str | None = None
    why: Why = "deleted"


class Erasure(Struct, frozen=True):
    """It had been ordered, and had yet to become a tombstone."""

    start: float
    stop: float
    stream: str | None = None
    is_voice: bool = False  # the moments in which that stream's talker spoke were yet to be found
    is_guess: bool = False
    is_missed: bool = False  # it was of a pause


class Doubt(Struct):
    erasure: Erasure


class BlindSpan(Struct):
    """Other meetings may have been held in it."""

    start: float
    revision: int
    stop: float | None = None
    witnessed: int | None = None
    is_checked: bool = False

    @property
    def is_cleared(self) -> bool:
        return 0 < (self.witnessed or 0) <= self.revision and self.is_checked and self.stop is not None


class Talker(Struct):
    streams: list[str]
    name: str = ""
    channel: int | None = None
    erased_at: float | None = None
    is_guessed: bool = False


class Closing(Struct):
    by_proxy: float


class Listening(Struct):
    stop: float | None = None


class Meeting(Struct):
    id: str
    room: str
    title: str
    opened_at: float
    retention_days: float | None
    closes_at: float | None = None
    closed_at: float | None = None
    code: str = ""
    listening: Listening = field(default_factory=Listening)
    talkers: dict[int, Talker] = {}
    erasures: list[Erasure] = []
    unconfirmed_stop: float | None = None
    guessed_from: float | None = None  # later times were by the proxy's own clock
    deleted: bool = False
    expired: bool = False
    closing: Closing | None = None
    blind_spans: list[BlindSpan] = []
    doubts: list[Doubt] = []
    watched: list[Erasure] = []
    suspected: dict[str, float] = {}
    is_saving: bool = False
    first_used: dict[str, float] = {}
    age_s: float = 0.0  # since its close, as `uptime.json` has it


class Entry(Struct, array_like=True, frozen=True):
    """A meeting in the archive's register, which may know more than the folder."""

    revision: int
    meeting: str
    opened_at: float
    closed_at: float = 0.0
    is_unsure: bool = False
    retention_days: float | None = None
    deleted_until: float = 0.0
    is_gone: bool = False
    codes: int = 0
    erased: tuple[tuple[str, float], ...] = ()
    deferred: tuple[tuple[float, float], ...] = ()  # pauses whose erasure had to wait
    closing: tuple[float, float] = 0.0, 0.0
    is_misdated: bool = False
    has_expired: bool = False
    missed_from: float = 0.0  # its last stop, if a gateway may have missed that


class Rules(Struct):
    term: int = 0
    announced: Announced = Announced()
    deletions: frozenset[str] = frozenset()
    retention: tuple[float, float, float] = 0.0, math.inf, 0.0  # when it was set, its seconds, and what had expired
    meetings: tuple[Entry, ...] = ()
    count_s: float = 0.0
    expired_until: float = 0.0
    revoked: frozenset[str] = frozenset()


class State(Struct):
    format: int = 0  # 0 if the server has nothing of the room
    rules: Rules = field(default_factory=Rules)


class Tokens(Struct):
    issued: list[Grant] = []
    revoked: set[str] = set()


class Archived(NamedTuple):
    rules: list[Rules]  # each server's
    tombstones: set[Tombstone]
    entries: list[Entry]


def read_meetings(state: Path) -> dict[Path, Meeting]:
    """Of every room. Raises InputError."""
    ages_s = read_file(path, dict[str, float]) if (path := state / "uptime.json").exists() else {}
    meetings = {it: read_file(it, Meeting) for it in sorted((state / "meetings").glob("*.json"))}
    for meeting in meetings.values():
        meeting.age_s = ages_s.get(meeting.id, 0.0)
    return meetings


def read_tokens(state: Path) -> Tokens:
    return read_file(path, Tokens) if (path := state / "tokens.json").exists() else Tokens()


def revoked_by(marks: Iterable[str], secret: str | None) -> set[str]:
    """The ids in those of the archive's marks that the venue has signed."""
    key = hmac.digest((secret or "").encode(), b"revocations", "sha256")
    parts = (mark.partition(".") for mark in marks)
    return {id for id, _, signature in parts if signature == hmac.digest(key, id.encode(), "sha256")[:6].hex()}


async def read_state(replica: Replica) -> State:
    return msgspec.msgpack.decode(packed, type=State) if (packed := await note(replica, "state")) else State()


async def read_archive(replicas: Iterable[Replica]) -> Archived:
    """The union of what they have. Raises ArchiveUnreachableError."""
    found = Archived([], set(), [])
    for replica in replicas:
        found.rules.append(rules := (await read_state(replica)).rules)
        found.entries.extend(rules.meetings)
        for name in sorted(rules.deletions):
            packed = await note(replica, f"deletions.{name}")
            found.tombstones.update(msgspec.msgpack.decode(packed, type=list[Tombstone]) if packed else ())
        for volume in range(_VOLUMES):
            packed = await note(replica, f"annals.{volume}")
            found.entries.extend(msgspec.msgpack.decode(packed, type=list[Entry]) if packed else ())
    return found


async def note(replica: Replica, name: str) -> bytes:
    if (packed := await replica.get_note(name)) is None:
        raise ArchiveUnreachableError(f"{replica.name} does not answer, and may know of a deletion that no other does")
    return packed
