"""Builds one-microphone fallback frames from the nodes' signals. A gateway and its keepers get the same bytes."""

from collections import defaultdict
from collections.abc import Iterator

from micmesh.dsp.codec import MAX_BYTES
from micmesh.dsp.codec.framing import pair
from micmesh.protocol.messages import BackfillFrame, Signal

_BLOCKS_KEPT = 4  # of each node: a repaired block comes after its successor


class Fallbacks:
    def __init__(self, most_bytes: float = MAX_BYTES) -> None:
        self._most_bytes = most_bytes
        self._blocks: defaultdict[int, dict[int, bytes]] = defaultdict(dict)  # by node, then slot

    def hear(self, node: int, sound: Signal | BackfillFrame) -> Iterator[tuple[int, bytes]]:
        """The slot and the coded audio of each frame that this message completes."""
        if isinstance(sound, BackfillFrame):
            frames = [(sound.slot, sound.coded)]
        elif sound.fused or sound.smeared:
            frames = []
        else:
            blocks = self._blocks[node]
            blocks[sound.slot] = sound.coded
            slots = [slot for slot in (sound.slot - 1, sound.slot) if slot in blocks and slot + 1 in blocks]
            frames = [(slot, pair(blocks[slot], blocks[slot + 1])) for slot in slots]
            if len(blocks) > _BLOCKS_KEPT:
                del blocks[next(iter(blocks))]
        return (frame for frame in frames if len(frame[1]) <= self._most_bytes)
