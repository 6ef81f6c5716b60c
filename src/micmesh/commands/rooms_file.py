"""A file that names a venue's rooms, for commands that follow it while they run."""

import logging
import re
from pathlib import Path

from micmesh.archive.servers import escaped
from micmesh.client.failover import parse_urls
from micmesh.common import InputError

_LONGEST_NAME = 229  # a file's name has up to 255 bytes, and a server adds 26

_log = logging.getLogger(__name__)


def is_too_long(room: str) -> bool:
    """For the files that the archive's servers and the proxy name after it."""
    return len(escaped(room)) > _LONGEST_NAME


def read_rooms(path: Path) -> dict[str, str]:
    """Each line is `ROOM` or `ROOM=URL`, and `#` begins a comment. Gives the URLs by room. Raises InputError."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeError:
        raise InputError(f"{path} is not UTF-8; save it as that") from None
    rooms = dict[str, str]()
    for number, line in enumerate(lines, 1):
        room, has_url, url = (it.strip() for it in line.partition("#")[0].partition("="))
        if room in rooms or not re.fullmatch(r"[\w-]*", room) or (has_url and not (room and url)):
            form = "as ROOM or ROOM=URL, in UTF-8; a name has only letters, digits, - and _"
            raise InputError(f"line {number} of {path} must name one more room, {form}")
        if is_too_long(room):
            raise InputError(f"the name in line {number} of {path} is too long")
        try:
            if url:  # a server has no use for it, but must not take a file that the proxy refuses
                parse_urls(url)
        except InputError as error:
            raise InputError(f"line {number} of {path} must name one room: {error}") from None
        rooms.update({room: url} if room else {})
    if not rooms:
        raise InputError(f"{path} names no room")
    return rooms


class RoomsFile:
    def __init__(self, path: Path) -> None:
        """Raises InputError."""
        self.rooms = self._seen = read_rooms(path)
        self._path, self._problem = path, ""

    def has_changed(self) -> bool:
        """Call it every second. A change counts when it has been read twice, since a file may be half written."""
        try:
            seen, self._seen, self._problem = self._seen, read_rooms(self._path), ""
        except InputError as error:
            if str(error) != self._problem:
                _log.warning("the rooms stay as they were: %s", error)
            self._problem = str(error)
            return False
        if has_changed := seen == self._seen != self.rooms:
            self.rooms = seen
        return has_changed
