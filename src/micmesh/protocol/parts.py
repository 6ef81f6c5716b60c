"""An announcement, an order or a page of a log is never cut short. It goes in parts, and counts only when whole."""

import msgspec

from micmesh.protocol.messages import MOST_PARTS, Listening, ListeningReply, LogPage, Part, ReplicaSet, TakeoverReply
from micmesh.protocol.messages.wire import MALFORMED

PART_BYTES = 1270  # what is left of a datagram by its header, seal and signature
Divisible = ReplicaSet | TakeoverReply | Listening | ListeningReply | LogPage
_decode = msgspec.msgpack.Decoder(Divisible).decode


def parts_of(message: Divisible, whole: int) -> list[Part]:
    """None if it would take too many."""
    encoded = msgspec.msgpack.encode(message)
    pieces = [encoded[at : at + PART_BYTES] for at in range(0, len(encoded), PART_BYTES)]
    return [Part(whole, index, len(pieces), it) for index, it in enumerate(pieces) if len(pieces) <= MOST_PARTS]


class Assembler:
    """Holds one message's parts for each sender, so that none can crowd out another's."""

    def __init__(self) -> None:
        self._parts: dict[int, tuple[tuple[bytes, int, int], dict[int, bytes]]] = {}

    def add(self, sender: int, boot: bytes, part: Part) -> Divisible | None:
        """The message, once this part completes it."""
        key = boot, part.whole, part.count
        if sender not in self._parts or self._parts[sender][0] != key:
            self._parts[sender] = key, {}
        pieces = self._parts[sender][1]
        pieces[part.index] = part.data
        if pieces.keys() != set(range(part.count)):
            return None
        del self._parts[sender]
        try:
            message: Divisible = _decode(b"".join(pieces[index] for index in range(part.count)))
        except MALFORMED:
            return None
        return message
