"""Keeps the rate of a node's crystal on its disk, so that it need not be learned again after a reboot.

Beacons take seconds to show a rate. A node that lost its master sooner would coast or stand in, up to 100 ppm out.
"""

import struct
from collections.abc import Mapping

from micmesh.protocol.link import Link
from micmesh.protocol.station import Append, Remove

RECALLED_STD = 5e-6  # both crystals may have warmed or cooled since
_FILE = "crystal"
_RECORD = struct.Struct(">Id")  # a time base, and the drift of its count against this crystal
_NO_TOKEN = -1


class CrystalFile:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self._link = link
        self._has_file = _FILE in files
        stored = files.get(_FILE, b"")
        self._drifts: dict[int, float] = dict([_RECORD.unpack(stored)] if len(stored) == _RECORD.size else [])

    def recall(self, time_base: int) -> float | None:
        """Another time base may count at any rate."""
        return self._drifts.get(time_base)

    def note(self, time_base: int, drift: float, drift_std: float) -> None:
        """Writes only what is sure, and new."""
        known = self.recall(time_base)
        if drift_std > RECALLED_STD / 3 or (known is not None and abs(drift - known) < RECALLED_STD):
            return
        if self._has_file:
            self._link.emit(Remove(_FILE))
        self._link.emit(Append(_FILE, _RECORD.pack(time_base, drift), _NO_TOKEN))
        self._has_file, self._drifts = True, {time_base: drift}
