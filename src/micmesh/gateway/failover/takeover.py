"""How a gateway comes to lead.

It writes a higher term to the archive, which shuts out every other writer; has the nodes shut out lower terms too; and
adopts the versions that may have been published but not archived.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from micmesh.archive.log import AppendRequest, LogHead, NoAnswer
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.log_recovery import LogRecovery
from micmesh.gateway.playout.stream import WINDOW
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.gateway.versions import Entry, Position
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Superseded

_RETRY_ARCHIVE_S = 0.2


class Takeover:
    def __init__(self, context: GatewayContext) -> None:
        self.log_head: LogHead | None = None  # the archive's, once it ends with this gateway's term
        self.checkpoint = Checkpoint()
        self.recovery = LogRecovery(context, self.checkpoint)
        self.deposed = False
        self._context = context
        self._seen: LogHead | None = None
        self._above_term = 0
        self._request_at_s = -math.inf

    def due_at_s(self) -> float:
        return self._request_at_s if self.log_head is None else math.inf

    def request(self, now_s: float) -> AppendRequest:
        self._request_at_s = math.inf
        if self._seen is None:
            return AppendRequest()
        last = Checkpoint.at(self._seen)
        # With the time in it, a term is not used twice even if the archive has lost the last.
        term = max(last.term + 1, self._above_term + 1, int(now_s))
        return AppendRequest(
            replace(last, term=term, writer=self._context.link.boot, number=0).batch(now_s), self._seen.position
        )

    def is_won_by(self, log_head: LogHead) -> bool:
        last = Checkpoint.at(log_head)
        return last.writer == self._context.link.boot and last.term > self._above_term

    def answered(self, answer: LogHead | NoAnswer, now_s: float) -> None:
        if isinstance(answer, NoAnswer):
            self._seen, self._request_at_s = None, now_s + _RETRY_ARCHIVE_S
            return
        self._seen, self._request_at_s, last = answer, now_s, Checkpoint.at(answer)
        if self.is_won_by(answer):
            self.log_head, self.checkpoint = answer, last
            self.recovery = LogRecovery(self._context, last)
        elif 0 < self.checkpoint.term < last.term:
            self.deposed = True

    def receive(self, heard: Heard) -> None:
        if self.log_head is None:
            return
        if isinstance(refusal := heard.message, Superseded) and refusal.term > self.checkpoint.term:
            # The archive will show whether that gateway came after this one, or before and has been forgotten.
            self.log_head, self._seen, self._above_term = None, None, refusal.term
        else:
            self.recovery.receive(heard)

    def step(self, now_s: float) -> float:
        return self.recovery.step(now_s) if self.log_head else math.inf

    @property
    def is_complete(self) -> bool:
        return self.log_head is not None and self.recovery.is_complete


def adopt(checkpoint: Checkpoint, recalled: Iterable[Entry]) -> dict[int, tuple[Position, list[Entry]]]:
    """For each open stream, where the archive leaves it and the versions that follow on. `recalled` is in order."""
    released_before = checkpoint.replica_set.release_before if checkpoint.replica_set else 0.0
    found = defaultdict(list)
    for entry in recalled:
        if entry.version.emitted_at >= released_before:  # or it is from the disk of a node that was long switched off
            found[entry.version.stream].append(entry)
    adoptions = {}
    for stream in sorted(checkpoint.positions.keys() | found.keys()):
        position = checkpoint.positions.get(stream)
        if not (position and position.ended):
            position, run = _following_on(position, found[stream])
            if position is not None:
                adoptions[stream] = position, run
    return adoptions


def _following_on(position: Position | None, entries: list[Entry]) -> tuple[Position | None, list[Entry]]:
    """Frames are published in order, so nothing was published after a gap, or after a step back in epoch."""
    run: list[Entry] = []
    reached = position
    for entry in entries:
        version = entry.version
        begins = reached is None and version.seq == 0
        # Only what was published can be that far ahead: the archive has lost more than the nodes still hold.
        after_a_hole = not run and version.seq >= (reached.seq if reached else 0) + WINDOW
        if begins or after_a_hole:
            reached_at = version.captured_at - SLOT_S
            reached = position = Position(version.seq, version.slot, version.epoch, version.reference, 0.0, reached_at)
        if reached and (version.seq, version.slot) == (reached.seq, reached.slot) and version.epoch >= reached.epoch:
            run.append(entry)
            reached = reached.after(version)
    return position, run
