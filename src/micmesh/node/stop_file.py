"""The stops that a node has confirmed, kept on its disk until a gateway says that a start has lifted them."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

import msgspec

from micmesh.protocol.link import Link
from micmesh.protocol.messages.listening import MOST_HELD_STOPS, HeldStop, StopId
from micmesh.protocol.station import Append, Remove, Synced

_FILE = "stops"  # each line is a JSON list of all that the node held then, so the last whole one counts
_FIRST_TOKEN = 2**60  # far above those of the frames' log


class StopFile:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self.held: tuple[HeldStop, ...] = ()  # the last to be heard comes last
        for line in files.get(_FILE, b"").splitlines():
            with suppress(msgspec.MsgspecError):
                self.held = msgspec.json.decode(line, type=tuple[HeldStop, ...])
        self._link = link
        self._token = _FIRST_TOKEN
        self._is_writing = False
        self._on_disk: tuple[HeldStop, ...] = ()  # it may have read a line that its last life never synced
        self._written: tuple[HeldStop, ...] = ()

    @property
    def ids(self) -> tuple[StopId, ...]:
        return tuple(stop.id for stop in self.held)

    @property
    def is_safe(self) -> bool:
        """Whether all that it holds would outlast a power cut."""
        return set(self.held) <= set(self._on_disk)

    def hold(self, stops: Iterable[HeldStop]) -> None:
        """Adds those stops, and has them written unless the disk has them. A failed write is thus tried again."""
        by_giver = {stop.giver: stop for stop in self.held}
        for stop in stops:
            if stop.giver not in by_giver or by_giver[stop.giver].number < stop.number:
                by_giver.pop(stop.giver, None)
                by_giver[stop.giver] = stop
        self.held = tuple(by_giver.values())[-MOST_HELD_STOPS:]
        self._write()

    def lift(self, ids: Iterable[StopId]) -> None:
        """Forgets those stops. If one stays on the disk, the next boot only has to ask about it again."""
        if not self.held:
            return
        lifted_until = dict(ids)
        self.held = tuple(stop for stop in self.held if stop.number > lifted_until.get(stop.giver, -1))
        if not self.held:
            self._link.emit(Remove(_FILE))
            self._on_disk, self._is_writing = (), False

    def synced(self, result: Synced) -> bool:
        """Returns whether that was one of this file's writes."""
        if self._is_writing and result.token == self._token:
            self._is_writing = False
            if result.ok:
                self._on_disk = self._written
                self._write()
        return result.token > _FIRST_TOKEN

    def _write(self) -> None:
        """It may use the disk's reserve, so that a full disk still takes a stop."""
        if self._is_writing or self.is_safe:
            return
        self._token += 1
        self._written, self._is_writing = self.held, True
        self._link.emit(Append(_FILE, msgspec.json.encode(self.held) + b"\n", self._token, frees_room=True))
