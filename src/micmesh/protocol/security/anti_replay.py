"""Remembers which of each sender's recent datagrams have been seen, in blocks of bits as in RFC 6479.

Unlike that window, this one does not slide to the highest count. A member can send some messages in another's name,
and one with a high count would then shut the real sender out. Datagrams too old for these blocks fail by their date.
"""

from collections import defaultdict

BLOCK = 2048  # counts
_BLOCKS_KEPT = 8  # of each sender, over all its boots: two gateways can be alive at once


class ReplayFilter:
    def __init__(self) -> None:
        # By sender, then by boot and block, the last heard last: a bit for each count.
        self._seen: defaultdict[int, dict[tuple[bytes, int], int]] = defaultdict(dict)

    def admits(self, sender: int, boot: bytes, count: int) -> bool:
        """True at most once for each recent count. Ask only about datagrams that were sealed with the room key."""
        blocks, (block, bit) = self._seen[sender], divmod(count, BLOCK)
        seen = blocks.pop((boot, block), 0)
        blocks[boot, block] = seen | 1 << bit
        if len(blocks) > _BLOCKS_KEPT:
            del blocks[next(iter(blocks))]
        return not seen >> bit & 1
