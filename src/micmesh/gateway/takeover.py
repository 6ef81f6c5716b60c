"""How a gateway comes to lead. It writes a higher term to the archive, which shuts out every other writer; has the
nodes shut out lower terms too; and collects from them the choices that may have been published but not archived."""

import math
from collections import defaultdict

from msgspec.structs import replace

from micmesh.archive.log import NoAnswer, Offer, Tip
from micmesh.dsp.units import SLOT_S
from micmesh.gateway.checkpoint import Checkpoint
from micmesh.gateway.choices import WITNESSES, Entry, Position
from micmesh.gateway.track import WINDOW, Senses
from micmesh.mesh.messages import Choice, Muster, Recall, Recalled, Topic, inbox_topic
from micmesh.mesh.shelf import note_version
from micmesh.mesh.station import MAX_DATAGRAM_BYTES

GIVE_UP_ON_KEEPERS_S = 20.0
_ROUND_S = 0.08
_LEAST_S = 0.25  # of hearing answers: a node that knows of newer keepers gets a few chances to say so
_RETRY_ARCHIVE_S = 0.2
_STREAMS_NAMED = 48


class Takeover:
    def __init__(self, senses: Senses) -> None:
        self.tip: Tip | None = None  # the archive's, once it ends with this gateway's term
        self.checkpoint = Checkpoint()
        self.deposed = False
        self._senses = senses
        self._seen: Tip | None = None
        self._above_term = 0
        self._offer_at_s = -math.inf
        self._start_recall()

    def _start_recall(self) -> None:
        newest_last = sorted(
            self.checkpoint.positions.items(), key=lambda item: (not item[1].ended, item[1].reached_at)
        )
        archived = {stream: position.seq for stream, position in newest_last[-_STREAMS_NAMED:]}
        self._recall = Recall(self.checkpoint.term, archived)
        self._muster = self.checkpoint.muster
        self._standing: dict[tuple[int, int], Choice] = {}
        self._held_by: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
        self._finished: set[int] = set()
        self._paging: dict[int, tuple[tuple[int, int], float]] = {}  # by node: its last page's end, and when to ask
        self._round_at_s = -math.inf
        self._answering_since_s = math.inf

    def due_at_s(self) -> float:
        return self._offer_at_s if self.tip is None else math.inf

    def offer(self, now_s: float) -> Offer:
        self._offer_at_s = math.inf
        if self._seen is None:
            return Offer()
        last = Checkpoint.at(self._seen)
        # With the time in it, a term is not used twice even if the archive has lost the last.
        term = max(last.term + 1, self._above_term + 1, int(now_s))
        return Offer(
            replace(last, term=term, writer=self._senses.link.boot, number=0).batch(now_s), self._seen.position
        )

    def answered(self, answer: Tip | NoAnswer, now_s: float) -> None:
        if isinstance(answer, NoAnswer):
            self._offer_at_s = now_s + _RETRY_ARCHIVE_S
            return
        self._seen, self._offer_at_s, last = answer, now_s, Checkpoint.at(answer)
        if last.writer == self._senses.link.boot and last.term > self._above_term:
            self.tip, self.checkpoint = answer, last
            self._start_recall()
        elif 0 < self.checkpoint.term < last.term:
            self.deposed = True

    def recalled(self, node: int, page: Recalled, at_s: float) -> None:
        if self.tip is None or page.term < self.checkpoint.term:
            return
        if page.term > self.checkpoint.term:  # the archive will show whether that gateway came before or after
            self.tip, self._seen, self._above_term = None, None, page.term
            return
        self._answering_since_s = min(self._answering_since_s, at_s)
        self._muster = max(self._muster, page.muster, key=_recency)
        for choice in page.choices:
            note_version(self._standing, choice)
            self._held_by[choice.stream, choice.seq].add(node)
        if not page.more:
            self._finished.add(node)
            self._paging.pop(node, None)
        elif node not in self._finished:
            last = page.choices[-1].stream, page.choices[-1].seq
            if node not in self._paging or last > self._paging[node][0]:
                self._paging[node] = last, at_s

    def step(self, now_s: float) -> float:
        if self.tip is None:
            return math.inf
        link, air = self._senses.link, self._senses.air
        if self._senses.earshot.hearing_for_s(now_s) == 0:
            self._answering_since_s = math.inf
        if now_s >= self._round_at_s:
            self._round_at_s = now_s + _ROUND_S
            # Someone must go on answering, or the gateway could not tell that it is still heard.
            excused = tuple(sorted(self._finished | self._paging.keys()))[: 200 * (self._answering_since_s < now_s)]
            link.send(Topic.NEWS, replace(self._recall, excused=excused))
        for node, (after, due_s) in sorted(self._paging.items(), key=lambda item: item[1][1]):
            if now_s >= max(due_s, air.free_at_s):
                link.send(inbox_topic(node), replace(self._recall, after=after))
                air.spend(MAX_DATAGRAM_BYTES, now_s)
                self._paging[node] = after, now_s + _ROUND_S
        page_at_s = min((due_s for _, due_s in self._paging.values()), default=math.inf)
        return min(self._round_at_s, max(page_at_s, air.free_at_s))

    def is_complete(self, now_s: float) -> bool:
        """Each published choice has `WITNESSES` among the last keepers, so fewer than that may stay unheard."""
        waited_s = now_s - self._answering_since_s
        if self.tip is None or waited_s < _LEAST_S:
            return False
        if any(self._senses.earshot.reaches(node, now_s) for node in self._paging):
            return False
        wanted = {*self._muster.keepers, *self._muster.former} if self._muster else set()
        return len(wanted - self._finished) < WITNESSES or waited_s > GIVE_UP_ON_KEEPERS_S

    def adoptions(self) -> dict[int, tuple[Position, list[Entry]]]:
        """For each open stream, where the archive leaves it and the choices that follow on."""
        positions = self.checkpoint.positions
        released_before = self.checkpoint.muster.release_before if self.checkpoint.muster else 0.0
        found = defaultdict(list)
        for _, choice in sorted(self._standing.items()):
            if choice.emitted_at >= released_before:
                found[choice.stream].append(choice)
        adoptions = {}
        for stream in sorted(positions.keys() | found.keys()):
            position, run = _following_on(positions.get(stream), found[stream])
            if position is not None and not position.ended:
                held_by = [frozenset(self._held_by[stream, choice.seq]) for choice in run]
                entries = [Entry(c, adopted=True, recalled_from=by) for c, by in zip(run, held_by, strict=True)]
                adoptions[stream] = position, entries
        return adoptions


def _recency(muster: Muster | None) -> tuple[int, int]:
    return (muster.term, muster.number) if muster else (0, 0)


def _following_on(position: Position | None, choices: list[Choice]) -> tuple[Position | None, list[Choice]]:
    """Frames are published in order, so nothing was published after a gap, or after a step back in epoch."""
    run: list[Choice] = []
    reached = position
    for choice in choices:
        expected_seq = reached.seq if reached else 0
        if choice.seq < expected_seq or (position and position.ended):
            continue
        begins = reached is None and choice.seq == 0
        # Only what was published can be that far ahead: the archive has lost more than the nodes still hold.
        after_a_hole = choice.seq >= expected_seq + WINDOW and not run
        if begins or after_a_hole:
            reached = position = Position(
                choice.seq, choice.slot, choice.epoch, choice.reference, reached_at=choice.captured_at - SLOT_S
            )
        if reached and (choice.seq, choice.slot) == (reached.seq, reached.slot) and choice.epoch >= reached.epoch:
            run.append(choice)
            reached = reached.after(choice)
    return position, run
