"""Remembers which of each sender's recent datagrams have been seen, with a sliding window as in RFC 4303."""

from collections import defaultdict

WINDOW = 2048  # how far out of order a datagram may be
_BOOTS_KEPT = 4  # of each sender: two gateways can be alive at once
_WINDOW_MASK = 2**WINDOW - 1


class ReplayFilter:
    def __init__(self) -> None:
        # By sender and boot, the last heard last: the highest count, and bit i for the count i below it.
        self._windows: defaultdict[int, dict[bytes, tuple[int, int]]] = defaultdict(dict)

    def admits(self, sender: int, boot: bytes, count: int) -> bool:
        """True at most once for each count. Ask only about datagrams that are authentic."""
        boots = self._windows[sender]
        highest, seen = boots.pop(boot, (count, 0))
        if count > highest:
            highest, seen = count, seen << min(count - highest, WINDOW) & _WINDOW_MASK
        bit = 1 << highest - count if highest - count < WINDOW else 0
        boots[boot] = highest, seen | bit
        if len(boots) > _BOOTS_KEPT:
            del boots[next(iter(boots))]
        return bit != 0 and not seen & bit
