"""Reads every node's log of the plans, page by page, after a time in which the gateway may have missed some."""

import math
from collections import defaultdict
from dataclasses import dataclass

import msgspec

from micmesh.gateway.context import GatewayContext
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import LogPage, LogRequest, inbox_topic
from micmesh.protocol.plan import EARLIEST_SLOT

_ANSWERS_S = 0.35  # a node that sends nothing wakes seldom
_AWAITED_TRIES, _MOST_TRIES = 3, 8  # then old frames stop waiting for a node, and then the release of the logs does
_RARELY_S = 5.0
_ROLL_CALL_S = 0.25  # it looks so often for nodes that have come back
_MOST_PAGES = 200  # a full spool has 83 segments
_OVERLAP_SLOTS = 64  # a node logs a plan up to some seconds late
_ASK_BYTES, _ANSWER_BYTES = 100, 300
_KEPT_S = 60.0  # after the last page, for the nodes that come back late


@dataclass(slots=True)
class _Cursor:
    slot: int = EARLIEST_SLOT
    pages: int = 0
    tries: int = 0  # for the next page
    due_at_s: float = -math.inf


class LogReader:
    """Serves one time base."""

    def __init__(self, context: GatewayContext) -> None:
        self.is_done = True  # it has read most of the nodes in reach, and the rest do not answer
        self._context = context
        self._cursors = defaultdict[int, _Cursor](_Cursor)  # by node
        self._stop_slot = EARLIEST_SLOT
        self._told_at_s = self._step_at_s = -math.inf
        context.logs.clear()

    @property
    def is_waiting(self) -> bool:
        """Some node is likely to answer soon."""
        return self._context.logs.read_until_slot < math.inf

    def read(self, first_slot: int, stop_slot: int) -> None:
        for node, cursor in self._cursors.items():
            unread_from = cursor.slot if cursor.slot < self._stop_slot else first_slot
            self._cursors[node] = _Cursor(max(min(unread_from, first_slot - _OVERLAP_SLOTS), EARLIEST_SLOT))
        self._stop_slot, self.is_done, self._step_at_s = stop_slot, False, -math.inf

    def receive(self, heard: Heard) -> None:
        page, cursor = heard.message, self._cursors[heard.sender]
        if isinstance(page, LogPage) and page.from_slot == cursor.slot < self._stop_slot:
            self._context.logs.add(heard.sender, page)
            self._context.budget.spend(len(msgspec.msgpack.encode(page)) - _ANSWER_BYTES, heard.at_s)
            slot = page.stop_slot if cursor.pages < _MOST_PAGES else self._stop_slot
            self._cursors[heard.sender] = _Cursor(slot, cursor.pages + 1)
            self._told_at_s = self._step_at_s = heard.at_s

    def step(self, now_s: float) -> float:
        """Asks as the air allows, the heads first, and returns when to call again."""
        if now_s < self._step_at_s:
            return self._step_at_s
        context, budget = self._context, self._context.budget
        present = [node for node in context.received.heard_at_s if context.received.reaches(node, now_s)]
        unread = {node: cursor for node in present if (cursor := self._cursors[node]).slot < self._stop_slot}
        heads = plan.filterers if (plan := context.plans.newest) else frozenset[int]()
        for node in sorted(unread, key=lambda it: (unread[it].tries, unread[it].slot, it not in heads)):
            if (cursor := unread[node]).due_at_s <= now_s and budget.free_at_s <= now_s:
                context.link.send(inbox_topic(node), LogRequest(cursor.slot, context.time.date_s))
                budget.spend(_ASK_BYTES + _ANSWER_BYTES, now_s)
                cursor.tries += 1
                again_in_s = _ANSWERS_S + budget.rtt.timeout_s if cursor.tries < _MOST_TRIES else _RARELY_S
                cursor.due_at_s = now_s + again_in_s
        awaited = (it.slot for it in unread.values() if it.tries <= _AWAITED_TRIES)
        context.logs.read_until_slot = min(awaited, default=math.inf)
        self.is_done |= 2 * len(unread) < len(present) and all(it.tries >= _MOST_TRIES for it in unread.values())
        due_at_s = max(min((it.due_at_s for it in unread.values()), default=math.inf), budget.free_at_s)
        self._step_at_s = min(due_at_s, now_s + _ROLL_CALL_S)
        return self._step_at_s

    def forget_before(self, slot: int, now_s: float) -> None:
        """The logs say who spoke when, so they are dropped once no earlier sound is to be fetched."""
        if self.is_done and slot >= self._stop_slot and now_s - _KEPT_S > self._told_at_s > -math.inf:
            self._context.logs.clear()
            self._told_at_s = -math.inf
