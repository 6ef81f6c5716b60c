"""What the frames that a client names show about the rest, where its query does not say.

Their times of capture say when the client left, and so what else it must have had. Whatever they do not prove that it
has had, it is sent again.
"""

import math
from collections.abc import Iterator

from micmesh.archive.summary import FRAME_S, Extent
from micmesh.events import End, SameTalker
from micmesh.gateway.api.known_streams import KnownStreams
from micmesh.gateway.api.position import Start, went_on_after
from micmesh.gateway.api.query import Query
from micmesh.terms import term_of

YOUNG_S = 10.0  # a client that joins a stream this soon after its birth is given all of it
UNSEEN_S = 60.0  # for so long a stream may have run unseen by a client that was catching up on others
RECOVERY_S = 300.0  # a dead gateway's last frames may be saved this long after it, and in any order
TOGETHER_S = 2.0  # streams that finish so close together may reach a client in any order
_NAMED = 32  # a client may forget all but so many finished streams
_ENDED_WITHIN_S = 0.5  # from a stream's last frame to its `end`


class Evidence:
    def __init__(self, query: Query, known: KnownStreams, now: float, left_at: float = -math.inf) -> None:
        """`left_at` stands in if none of the streams that the client names is known."""
        self._query, self._known, self._recent = query, known, known.recent
        self._extents = {stream: extent for stream in query.frames if (extent := known.extent_of(stream))}
        # By known stream, when the client's last frame of it was captured.
        self.had_at = {
            stream: min(extent.time_of(query.frames[stream] - 1), now) for stream, extent in self._extents.items()
        }
        self.left_at = max(self.had_at.values(), default=left_at)
        self._unsettled_from = self.left_at - RECOVERY_S
        if (self._recent.opened_at or now) < self.left_at < self._recent.knows_the_past_since + TOGETHER_S:
            self._unsettled_from = -math.inf  # it left while this gateway had yet to hear from the archive
        newest_term = max(map(term_of, self.had_at), default=0)
        # Earlier gateways' streams, without whose last events it may have gone on.
        self.unsettled = {
            stream for stream, at in self.had_at.items() if term_of(stream) < newest_term and at > self._unsettled_from
        }

    @property
    def is_lost(self) -> bool:
        """The client has had frames, but none of a stream that is known."""
        return not self.had_at and any(self._query.frames.values())

    def left_term_at(self, term: int) -> float:
        """Returns when the client's last frame from gateways up to that one was captured, if it has had any."""
        return max((at for stream, at in self.had_at.items() if term_of(stream) <= term), default=self.left_at)

    def saves_had_at(self, stream: str) -> float:
        """Returns a time before which the client has had every `saved` of a stream that it names."""
        if stream not in self.had_at:
            return self.left_at
        at, extent = self.had_at[stream], self._extents[stream]
        if self._recent.published_from(stream) > max(extent.reached_at, self._unsettled_from):
            return at  # it was published late, and may have come after the others' later frames
        was_left_behind = stream in self.unsettled or self._unsettled_from < at < self.left_at - TOGETHER_S
        if not was_left_behind:
            return self.left_at
        return self.left_term_at(term_of(stream)) if self._has_all_of(stream) else at

    def told(self) -> set[End | SameTalker]:
        """Returns the ends and links that were published before a client with no `since=` left."""
        frames, recent = self._query.frames, self._recent
        told: set[End | SameTalker] = {
            End(recent.room, stream, extent.frames - 1)
            for stream, extent in self._extents.items()
            if self._ended_before(stream, self.left_at - _ENDED_WITHIN_S) and stream not in self.unsettled
        }
        for link in recent.links:
            has_both = bool(frames.get(link.stream)) and link.earlier in frames
            if has_both and link.stream not in self.unsettled:  # an earlier gateway's may be rescued after its frames
                told.add(link)
        return told

    @property
    def was_told_older_links(self) -> bool:
        """The client was there for long enough after this gateway had heard from the archive."""
        return self.left_at > self._recent.knows_the_past_since + YOUNG_S and not self.unsettled

    def start(self, no_later_than: float) -> Start:
        """Returns the start of a client that may have left out streams which it has had."""
        query, recent = self._query, self._recent
        if self.is_lost and self.left_at == -math.inf:  # until the archive is asked, it is owed this gateway's streams
            opened_at = (recent.opened_at or -math.inf) - FRAME_S
            return Start(at=opened_at, ended_at=opened_at, whole_from=-math.inf)
        met_at = sorted(max(at, recent.published_from(stream)) for stream, at in self.had_at.items())[-_NAMED:]
        at = min(self.left_at, no_later_than)
        if met_at:
            at = min(at, met_at[0] + (TOGETHER_S if len(query.frames) >= _NAMED else 0))
        forgets_at_ends = self._forgets_at_ends
        terms = sorted(map(term_of, query.frames))[-_NAMED:]
        later_terms = range(0)
        if terms and terms[0]:  # an id with no term may be any gateway's
            later_terms = range((terms[-1] if forgets_at_ends else terms[0]) + 1, recent.term + 1)
        return Start(
            later_terms=later_terms,
            at=at,
            # Frames of one moment come in any order of their streams.
            ended_at=self.left_at + FRAME_S if forgets_at_ends else at,
            whole_from=at - UNSEEN_S,
            rescued_from=max(at - TOGETHER_S, 0) if query.frames else math.inf,
            joined_at=-math.inf if query.since is None else query.since,
        )

    def missed_streams(self) -> Iterator[str]:
        """Yields the streams that ended before a client which forgets them left, and that it cannot have had."""
        if not self._forgets_at_ends:
            return
        for stream, extent in self._recent.extents.items():
            if extent.ended and stream not in self._query.frames:
                # Frames of one moment come in any order of their streams.
                at = min(self._left_behind_at(stream, extent), default=math.inf) + FRAME_S
                if went_on_after(at, extent.whole, self._recent.published_from(stream)):
                    yield stream

    def _left_behind_at(self, stream: str, extent: Extent) -> Iterator[float]:
        """Yields where the client left each earlier gateway's stream that went on beside this one, or before it."""
        for other in self.unsettled:
            went_on_beside = self._extents[other].reached_at > extent.began_at
            was_left_early = self._query.frames[other] < self._extents[other].frames
            came_before = term_of(other) == term_of(stream) and self.had_at[other] < extent.began_at
            if went_on_beside or (was_left_early and came_before):
                yield self.had_at[other]

    @property
    def _forgets_at_ends(self) -> bool:
        """Nothing shows that the client goes on naming a stream after its `end`."""
        if self._query.epoch is not None or self._query.since is not None or not self.had_at:
            return False
        return not any(self._ended_before(stream, self.left_at - TOGETHER_S) for stream in self._extents)

    def _has_all_of(self, stream: str) -> bool:
        extent = self._extents[stream]
        return extent.ended and self._query.frames[stream] >= extent.frames

    def _ended_before(self, stream: str, at: float) -> bool:
        return self._has_all_of(stream) and self._extents[stream].reached_at < at
