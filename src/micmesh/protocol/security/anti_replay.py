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
        self._seen: defaultdict[int, dict[tuple[bytes, int], bytearray]] = defaultdict(dict)
        self.last_blocks: dict[int, tuple[bytes, int, bytearray]] = {}  # each sender's last heard, for `_link.c`

    def admits(self, sender: int, boot: bytes, count: int) -> bool:
        """True at most once for each recent count. Ask only about datagrams that were sealed with the room key."""
        blocks, block, byte, bit = self._seen[sender], count // BLOCK, count % BLOCK // 8, 1 << count % 8
        blocks[boot, block] = seen = blocks.pop((boot, block), None) or bytearray(BLOCK // 8)
        self.last_blocks[sender] = boot, block, seen
        if len(blocks) > _BLOCKS_KEPT:
            del blocks[next(iter(blocks))]
        is_new = not seen[byte] & bit
        seen[byte] |= bit
        return is_new
