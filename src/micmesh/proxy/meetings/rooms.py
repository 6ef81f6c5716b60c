"""The proxy's folder: a ledger for each room. It needs no backup, since gateways and the archive hold the same."""

from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from micmesh import durable
from micmesh.common import InputError
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.room import Room

_SUFFIX = ".sqlite"


def path_of(state: Path, room: str) -> Path:
    return state / "orders" / f"{room}{_SUFFIX}"


def key_file_of(state: Path) -> Path:
    return state / "orders" / "key"


def is_of_format_2(state: Path) -> bool:
    return (state / "meetings").exists()


class Rooms(Mapping[str, Room]):
    """With those that only the folder has, whose meetings still close and expire."""

    def __init__(self, state: Path, names: Iterable[str], secret: str | None) -> None:
        """Raises InputError."""
        if is_of_format_2(state):
            raise InputError(f"{state} is of an earlier version; run `micmesh upgrade`")
        (folder := state / "orders").mkdir(mode=0o700, parents=True, exist_ok=True)
        self._key = key = key_from(secret)
        stored = file.read_bytes() if (file := key_file_of(state)).exists() else b""
        keys = dict.fromkeys([key, *(stored[at - len(key) : at] for at in range(len(key), len(stored) + 1, len(key)))])
        self.seals = Seals(*keys)
        held = (path.name.removesuffix(_SUFFIX) for path in sorted(folder.glob(f"*{_SUFFIX}")))
        self._state, self._rooms = state, dict[str, Room]()
        for name in (*names, *held):
            self.add(name)
        if stored != b"".join(keys):
            self._store_keys(b"".join(keys))

    def drop_former_keys(self) -> None:
        """Once no holder can have a note that it has not sealed anew. Raises InputError."""
        self._store_keys(self._key)

    def add(self, name: str) -> Room:
        """Unless it has that one."""
        if name not in self._rooms:
            self._rooms[name] = Room(name, path_of(self._state, name), self.seals)
        return self._rooms[name]

    def __getitem__(self, name: str) -> Room:
        return self._rooms[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._rooms)

    def __len__(self) -> int:
        return len(self._rooms)

    def _store_keys(self, keys: bytes) -> None:
        """Titles and names outlast a change of the venue's secret, if one proxy has kept its folder."""
        file = key_file_of(self._state)
        try:
            durable.replace_file(file, keys)
        except OSError as error:
            raise InputError(f"cannot write to {file.parent} ({error})") from None
