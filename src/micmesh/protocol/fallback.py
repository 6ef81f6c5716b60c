"""Builds one-microphone fallback frames from the nodes' signals. A gateway and its keepers get the same bytes."""

from collections import defaultdict

from micmesh.dsp.codec import MAX_BYTES
from micmesh.dsp.codec.framing import pair
from micmesh.protocol.messages import BackfillFrame, Signal

_BLOCKS_KEPT = 4  # of each node: a repaired block comes after its successor


class Fallbacks:
    def __init__(self, most_bytes: float = MAX_BYTES) -> None:
        self._most_bytes = most_bytes
        self._blocks: defaultdict[int, dict[int, bytes]] = defaultdict(dict)  # by node, then slot

    def hear(self, node: int, sound: Signal | BackfillFrame) -> list[tuple[int, bytes]]:
        """The slot and the coded audio of each frame that this message completes."""
        slot, coded = sound.slot, sound.coded
        if type(sound) is not Signal:
            return [(slot, coded)] if len(coded) <= self._most_bytes else []
        if sound.fused or sound.smeared:
            return []
        blocks, frames = self._blocks[node], []
        blocks[slot] = coded
        if slot - 1 in blocks and len(both := pair(blocks[slot - 1], coded)) <= self._most_bytes:
            frames.append((slot - 1, both))
        if slot + 1 in blocks and len(both := pair(coded, blocks[slot + 1])) <= self._most_bytes:
            frames.append((slot, both))
        if len(blocks) > _BLOCKS_KEPT:
            del blocks[next(iter(blocks))]
        return frames
