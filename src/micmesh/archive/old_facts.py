"""Seals, once, the facts that a server had before there were seals, or before its token was changed.

Only the server's folder can tell which those are. So as it starts, it notes the rooms that are due, and their gateways
get no rights until their movers have sealed them. After a change of the token it seals only what an earlier one sealed.
"""

from collections.abc import Iterable
from pathlib import Path

from micmesh import durable
from micmesh.archive.servers import archive_key
from micmesh.archive.tiers.objects import Keys
from micmesh.orders.facts import Fact
from micmesh.orders.meeting import Meeting
from micmesh.orders.notary import Notary, needs_a_seal

_KEY_ID = "seals.key"  # in the server's folder: the id of the key under which its facts are sealed, or due to be
_DUE = "seals.due"  # a folder beside it, with a file for each room
_EVERY_FACT, _SEALED_FACTS = b"every fact", b"sealed facts"


class OldFacts:
    def __init__(self, folder: Path, keys: Keys) -> None:
        self._folder, self._keys = folder, keys

    def note_rooms(self, rooms: Iterable[str], *, has_a_token: bool) -> None:
        """Call it with the stored rooms, before NATS starts. Raises OSError."""
        key_file = self._folder / _KEY_ID
        last_id = key_file.read_text() if key_file.exists() else ""
        if not has_a_token:
            key_file.unlink(missing_ok=True)
        elif last_id != self._keys.current:
            for room in set(rooms) - rooms_to_seal(self._folder):
                (self._folder / _DUE).mkdir(exist_ok=True)
                durable.replace_file(self._file_of(room), _SEALED_FACTS if last_id else _EVERY_FACT)
            durable.replace_file(key_file, self._keys.current.encode())

    def due_in(self, room: str, document: Meeting, notary: Notary) -> list[Fact]:
        """Returns the facts of a due room that are to be sealed."""
        if self._file_of(room).read_bytes() == _EVERY_FACT:
            return document.facts
        return sealed_before(document, self._keys, notary)

    def note_sealed(self, room: str) -> None:
        self._file_of(room).unlink()
        durable.sync(self._folder / _DUE)

    def _file_of(self, room: str) -> Path:
        return self._folder / _DUE / f"{room}.room"


def rooms_to_seal(folder: Path) -> set[str]:
    return {path.name.removesuffix(".room") for path in folder.glob(f"{_DUE}/*.room")}


def sealed_before(document: Meeting, keys: Keys, notary: Notary) -> list[Fact]:
    """Returns the facts that any token of this archive has sealed. Anybody can make the key of no token."""
    notaries = [notary.with_key(key) for key in keys.every - {archive_key(None)}]
    facts = filter(needs_a_seal, document.facts)
    return [fact for fact in facts if any(former.is_sealed(fact, document) for former in notaries)]
