"""Chooses a microphone for each piece of the room track, and fetches its sound with the air that is spare.

A piece goes through these states:

    scored    enough nodes have told how loud it was, in their sketches or when they were asked
    asked     the best of them has been asked for its sound
    done      that has come, or no node that answers has it

A node that denies the sound or does not answer is passed over for the next best. No piece is scored or given up
without a quorum of its microphones.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice, takewhile

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.replication.room_track.choice import Chooser, Scorer
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import (
    Loudness,
    LoudnessRequest,
    RoomSoundRequest,
    Sketches,
    Topic,
    inbox_topic,
)
from micmesh.protocol.messages.room_track import (
    AT_THE_FLOOR,
    AWAITED,
    MOST_FRAMES_ASKED,
    NOT_RECORDED,
    PAGE_PIECES,
    PIECE_SLOTS,
)
from micmesh.protocol.quorum import is_a_quorum
from micmesh.protocol.send_schedule import USUAL_CODED_BYTES

_SKETCHED_SLOTS = 7  # after a piece's end, by when every node has sent its sketches
_OVERDUE_SLOTS = round(2 / SLOT_S)  # likewise a starved room's nodes. Then they are asked.
_REMEMBERED_SLOTS = round(120 / SLOT_S)  # for which overheard scores are kept
_ENOUGH_SHARE = 0.75  # of the nodes, to choose among them
_ANSWERS_S, _SURVEYED_S = 0.35, 1.2  # a survey wakes no node, so its answers come later
_TRIES = 4  # of one node, or of a survey that some nodes do not answer
_MOST_FAILURES = 3  # of nodes that said they had a piece
_PIECES_AT_ONCE = 4 * PAGE_PIECES
_SURVEY_EVERY_S = 0.3  # or the answers to several would come at once
_YIELDS_SLOTS = round(60 / SLOT_S)  # to a jam or to repairs. A channel that stays narrow must carry the track too
_MOST_SLACK_S = 1.0
_ENVELOPE_BYTES = 70


@dataclass(slots=True)
class _Piece:
    scores_db: dict[int, float] = field(default_factory=dict)  # by each node that is thought to have its sound
    sketched: dict[int, int] = field(default_factory=dict)  # by node, of how many slots its score is the mean
    told: set[int] = field(default_factory=set)  # the nodes that have answered a survey, and await no sound
    is_awaited: bool = False  # some node may yet get its sound, by the last survey
    surveys: int = 0
    node: int | None = None  # that is being asked
    tries: int = 0  # of that node
    denied: set[int] = field(default_factory=set)  # the slots that that node lacks
    denials: int = 0
    failures: int = 0  # since the last survey
    due_at_s: float = -math.inf  # when it is next asked for


class Fetcher:
    """It serves one time base. Pieces are numbered by their first slot, divided by `PIECE_SLOTS`."""

    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._scorer, self._chooser = Scorer(), Chooser()
        self._pieces = defaultdict[int, _Piece](_Piece)
        self._sketched_slots: dict[int, int] = {}  # by node, the latest of which it has sent a sketch
        self._lacking = defaultdict[int, Moments](Moments)  # by node, long gaps in its recording
        self._survey_at_s = -math.inf

    def hear_sketches(self, node: int, message: Sketches, now_slot: int) -> None:
        if not -_OVERDUE_SLOTS < now_slot - message.first_slot < _REMEMBERED_SLOTS:
            return
        for slot, score_db in self._scorer.scores_db(node, message):
            self._sketched_slots[node] = slot
            piece = self._pieces[slot // PIECE_SLOTS]
            if not piece.surveys:
                piece.sketched[node] = count = piece.sketched.get(node, 0) + 1
                mean_db = piece.scores_db.get(node, 0.0)
                piece.scores_db[node] = mean_db + (score_db - mean_db) / count

    def hear_loudness(self, node: int, message: Loudness) -> None:
        if message.lacking_slots and message.first_slot // PIECE_SLOTS in self._pieces:
            self._lacking[node] |= [(message.first_slot, message.first_slot + message.lacking_slots)]
        for number, told in enumerate(message.pieces, message.first_slot // PIECE_SLOTS):
            piece = self._pieces.get(number)
            if piece is None or not piece.surveys or node in piece.told:
                continue
            if told == AWAITED:
                piece.is_awaited = True
                continue
            piece.told.add(node)
            if told != NOT_RECORDED:
                piece.scores_db[node] = told - AT_THE_FLOOR

    def is_asking(self, node: int, slot: int) -> bool:
        piece = self._pieces.get(slot // PIECE_SLOTS)
        return piece is not None and piece.node == node

    def note_denial(self, node: int, slot: int) -> None:
        if self.is_asking(node, slot):
            self._pieces[slot // PIECE_SLOTS].denied.add(slot)

    def forget(self, slots: Moments) -> None:
        """The nodes are asked anew of those slots."""
        self._lacking.clear()
        for number in [number for number in self._pieces if slots.overlap(*_span_of(number))]:
            del self._pieces[number]

    def step(self, pending: Moments, now_slot: int, now_s: float) -> Moments:
        """Asks for some of the pending slots, the oldest first. Returns those that no node in reach can give."""
        context = self._context
        self._scorer.review()
        pending -= context.attendance.awaited(now_s)
        numbers = takewhile(lambda number: _span_of(number)[1] + _SKETCHED_SLOTS <= now_slot, _pieces_of(pending))
        in_hand = list(islice(numbers, _PIECES_AT_ONCE))
        self._forget_the_needless(pending, in_hand, now_slot)
        in_reach = {node for node in context.received.heard_at_s if context.received.reaches(node, now_s)}
        if not in_reach or not in_hand:
            return Moments()
        is_air_short = context.budget.rtt.is_congested or context.budget.is_short
        if is_air_short and _span_of(in_hand[0])[0] > now_slot - _YIELDS_SLOTS:
            return Moments()
        if long_gaps := self._lacked_by_all(pending, in_reach):
            return long_gaps
        unobtainable, unscored, scored = [], [], []
        sketchers = self._count_sketchers()
        for number in in_hand:
            piece = self._pieces[number]
            _follow_its_node(piece, pending & [_span_of(number)], in_reach, now_s)
            has_a_quorum = self._has_a_quorum(number, in_reach)
            if has_a_quorum and _is_unobtainable(piece, in_reach, now_s):
                unobtainable.append(_span_of(number))
            elif piece.node is not None or (has_a_quorum and _is_scored(piece, in_reach, sketchers, now_s)):
                scored.append(number)
            elif now_s >= piece.due_at_s:
                unscored.append(number)
        if now_s >= context.budget.free_at_s:
            if unscored and now_s >= self._survey_at_s and self._is_overdue(unscored[0], now_slot, now_s):
                self._survey(unscored, now_s)
            self._ask(scored, pending, in_reach, now_s)
        return pending & unobtainable

    def _has_a_quorum(self, number: int, in_reach: set[int]) -> bool:
        """Returns whether enough of that piece's microphones have told how loud it was, and can be asked for it."""
        piece = self._pieces[number]
        told = piece.told if piece.surveys else piece.sketched.keys()
        return is_a_quorum(told & in_reach, self._context.attendance.microphones_at(_span_of(number)[0]))

    def _lacked_by_all(self, pending: Moments, in_reach: set[int]) -> Moments:
        for node in in_reach:
            if not (pending := pending & self._lacking[node]):
                break
        return pending

    def _count_sketchers(self) -> int:
        """Returns how many nodes have lately sent sketches. One with no microphone, or a frozen phone, sends none."""
        latest_slot = max(self._sketched_slots.values(), default=0)
        return sum(slot > latest_slot - _OVERDUE_SLOTS for slot in self._sketched_slots.values())

    def _is_overdue(self, number: int, now_slot: int, now_s: float) -> bool:
        """Returns whether nothing is gained by waiting for more of that piece's sketches."""
        has_stopped = now_s > self._context.listening.stopped_at_s
        return has_stopped or _span_of(number)[1] + _OVERDUE_SLOTS <= now_slot or self._pieces[number].failures > 0

    def _forget_the_needless(self, pending: Moments, in_hand: list[int], now_slot: int) -> None:
        if not in_hand:
            self._lacking.clear()
        for number in self._pieces.keys() - in_hand:
            first, stop = _span_of(number)
            is_settled = stop + _OVERDUE_SLOTS < now_slot and not pending.overlap(first, stop)
            if is_settled or stop < now_slot - _REMEMBERED_SLOTS:
                del self._pieces[number]

    def _survey(self, numbers: list[int], now_s: float) -> None:
        """Asks every node of one page, which begins with the first of those pieces."""
        for piece in (self._pieces[number] for number in numbers if number < numbers[0] + PAGE_PIECES):
            if piece.failures or not piece.surveys:  # the scores of sketches and of a survey cannot be compared
                piece.scores_db, piece.told, piece.surveys, piece.failures = {}, set(), 0, 0
            piece.surveys += 1
            piece.is_awaited, piece.due_at_s = False, now_s + _SURVEYED_S + self._slack_s
        self._survey_at_s = now_s + _SURVEY_EVERY_S
        first_slot, context = numbers[0] * PIECE_SLOTS, self._context
        context.link.send(Topic.HEARTBEATS, LoudnessRequest(first_slot, self._date_s(first_slot)))
        context.budget.spend((_ENVELOPE_BYTES + PAGE_PIECES) * (1 + len(context.received.heard_at_s)), now_s)

    def _ask(self, numbers: list[int], pending: Moments, in_reach: set[int], now_s: float) -> None:
        """Asks for up to `MOST_FRAMES_ASKED` frames, which is as much as may queue ahead of live ones."""
        due = (number for number in numbers if self._pieces[number].node is None or now_s >= self._due_at_s(number))
        wanted = defaultdict[int, Moments](Moments)  # by node
        for number in islice(due, MOST_FRAMES_ASKED // PIECE_SLOTS):
            piece = self._pieces[number]
            if piece.node is None:
                piece.node = self._chooser.choose(
                    {node: db for node, db in piece.scores_db.items() if node in in_reach}
                )
            piece.tries += 1
            piece.due_at_s = now_s + _ANSWERS_S + self._context.budget.rtt.timeout_s + self._slack_s
            wanted[piece.node] |= pending & [_span_of(number)]
        for node, slots in wanted.items():
            for first, stop in slots:
                request = RoomSoundRequest(int(first), int(stop - first), self._date_s(first))
                self._context.link.send(inbox_topic(node), request)
                self._context.budget.spend(2 * _ENVELOPE_BYTES + request.count * USUAL_CODED_BYTES, now_s)

    @property
    def _slack_s(self) -> float:
        """A starved room's spares answer when they have time, and asking again would only give them more to do."""
        starvation = self._context.plans.starvation
        return min(starvation.slack_s, _MOST_SLACK_S) * starvation.is_room_starved

    def _due_at_s(self, number: int) -> float:
        return self._pieces[number].due_at_s

    def _date_s(self, slot: float) -> float | None:
        time = self._context.time
        return time.date_s if slot < time.first_slot else None


def _span_of(number: int) -> tuple[int, int]:
    """Returns a piece's first slot, and the one after its last."""
    return number * PIECE_SLOTS, (number + 1) * PIECE_SLOTS


def _pieces_of(slots: Moments) -> Iterator[int]:
    """Yields each piece that has some of those slots, in order."""
    reached = -math.inf
    for first, stop in slots:
        numbers = range(int(max(first // PIECE_SLOTS, reached)), math.ceil(stop / PIECE_SLOTS))
        yield from numbers
        reached = numbers.stop


def _pass_over(piece: _Piece) -> None:
    """Gives up the node that is being asked."""
    if piece.node is not None:
        piece.scores_db.pop(piece.node, None)
    piece.node, piece.tries, piece.due_at_s = None, 0, -math.inf
    piece.denied = set()
    piece.failures += 1


def _follow_its_node(piece: _Piece, pending: Moments, in_reach: set[int], now_s: float) -> None:
    """A node that lacks some of a piece may be the only one that has the rest, so it is asked until that has come."""
    if piece.denied and not pending - ((slot, slot + 1) for slot in piece.denied):
        piece.denials += 1
        _pass_over(piece)
    is_unanswered = piece.node is not None and now_s >= piece.due_at_s
    if is_unanswered and (piece.tries >= _TRIES or piece.node not in in_reach):
        _pass_over(piece)


def _is_scored(piece: _Piece, in_reach: set[int], sketchers: int, now_s: float) -> bool:
    """Returns whether a node can be chosen for it."""
    if in_reach.isdisjoint(piece.scores_db) or piece.failures >= _MOST_FAILURES:
        return False
    if not piece.surveys:
        return len(piece.scores_db) + piece.failures >= _ENOUGH_SHARE * sketchers
    if in_reach <= piece.told:
        return True
    return now_s >= piece.due_at_s and (len(piece.told) >= _ENOUGH_SHARE * len(in_reach) or piece.surveys >= _TRIES)


def _is_unobtainable(piece: _Piece, in_reach: set[int], now_s: float) -> bool:
    """Returns whether every node that answers lacks its sound.

    A node that is heard and answers no survey is as good as silent. So that no piece takes a question to each node,
    a few denials by nodes that have part of it stand for all: it then lies at the edge of what was recorded.
    """
    if piece.node is not None or not piece.surveys:
        return False
    if piece.denials >= 2 * _MOST_FAILURES:
        return True
    have_all_told = in_reach <= piece.told or (piece.surveys >= 2 * _TRIES and now_s >= piece.due_at_s)
    is_unanswered = piece.failures > piece.denials or not piece.told
    return have_all_told and in_reach.isdisjoint(piece.scores_db) and not (piece.is_awaited or is_unanswered)
