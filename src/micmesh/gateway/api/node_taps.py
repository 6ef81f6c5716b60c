"""Hands a node's signals to those who listen to that one microphone."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from micmesh.dsp.codec.filtered import is_filtered
from micmesh.protocol.link import Link
from micmesh.protocol.messages import PlainRequest, Signal, inbox_topic, signal_topic

_TAP_BLOCKS = 32
_ASK_EVERY_SLOTS = 10  # a request holds for three times as long


class NodeTaps:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._nodes: dict[asyncio.Queue[Signal], int] = {}
        self._asked_slots: dict[int, int] = {}  # by node, if its signal was filtered

    def hear(self, sender: int, signal: Signal) -> None:
        queues = [queue for queue, node in self._nodes.items() if node == sender]
        is_unfit = signal.smeared and is_filtered(signal.coded)  # as until the node has heard the request
        for queue in () if is_unfit else queues:
            if not queue.full():
                queue.put_nowait(signal)
        if queues:
            self._ask_for_plain_sound(sender, signal)

    @contextmanager
    def open(self, node: int) -> Iterator[asyncio.Queue[Signal]]:
        queue = asyncio.Queue[Signal](_TAP_BLOCKS)
        self._nodes[queue] = node
        self._tune()
        try:
            yield queue
        finally:
            del self._nodes[queue]
            self._asked_slots.pop(node, None)
            self._tune()

    def __bool__(self) -> bool:
        """Whether anybody listens."""
        return bool(self._nodes)

    def _ask_for_plain_sound(self, node: int, signal: Signal) -> None:
        """A filtered signal is fit only for the heads, and may have noise in place of its high band."""
        is_lapsing = abs(signal.slot - self._asked_slots.get(node, signal.slot)) >= _ASK_EVERY_SLOTS
        if is_lapsing or is_filtered(signal.coded):
            self._asked_slots[node] = signal.slot
            self._link.send(inbox_topic(node), PlainRequest())

    def _tune(self) -> None:
        self._link.listen(self, lazy=map(signal_topic, self._nodes.values()))
