"""What the coordinator tells the heads of who may be speaking where, and their answer if a stream cannot go on."""

from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import Serial


class GuessReport(Wire, frozen=True, tag=125):
    """For the heads: the coordinator's guesses about those streams' persons and those tracks.

    `dsp/identity/guesses.py` has the layout of the table. Each report replaces the last, so none is sent again.
    """

    streams: tuple[Serial, ...]
    tracks: tuple[Serial, ...]
    table: bytes


class EndRequest(Wire, frozen=True, tag=112):
    """From a head, in each frame: that stream has waited too long. From a gateway: its `Purse` has stayed shut."""

    track: Serial
    stream: Serial
    is_mixed: bool  # most of its sound is not its talker's, so nothing may be linked to it. Only version 4 says so.
