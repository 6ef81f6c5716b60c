"""What a connected client is shown of sound that is fetched late, while an erased talker is searched for in it."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from micmesh.archive.summary import Record
from micmesh.events import Frame, Gap, Saved
from micmesh.gateway.api.bookmark import YOUNG_S
from micmesh.gateway.api.recent import SEARCH_POLL_S, Recent

_PATIENCE_S = 15.0  # after the last such frame; a search that can end takes less
_JUST_NOW_S = YOUNG_S + 1
_HELD_S = 1.0  # from `emitted_at` to publication, which waits for the lease or the archive
_FIRST_ANSWER_S = 4.0  # a new gateway has heard from the archive by then, unless that is away


class LateFrames:
    """The present of every stream waits behind them, so they wait only while the search can soon be over."""

    def __init__(self, recent: Recent, is_archive_steady: Callable[[], bool], unix_s: Callable[[], float]) -> None:
        self._recent = recent
        self._is_archive_steady = is_archive_steady
        self._unix_s = unix_s
        self._asked_at = unix_s()
        self._has_waited = False
        self._gaps: dict[tuple[str, int], Gap] = {}  # until their `saved` have passed

    async def screened(self, entries: list[Record], is_owed: Callable[[Frame], bool] | None = None) -> list[Record]:
        """With a gap for each frame that has been erased meanwhile, and an `unsure` one for each that yet may be.

        `is_owed` names the frames that the client lacks. Those from just before it came are late too, since it has
        joined a young stream or has been cut off by a takeover. If it lacks older ones, it has asked for history.
        """
        has_waited = False
        while (unsure := self._unsure(entries, is_owed)) and self._may_end_soon():
            has_waited = self._has_waited = True
            await asyncio.sleep(SEARCH_POLL_S)
        self._has_waited &= self._recent.is_searching(self._unix_s())
        self._gaps |= {key: replace(gap, unsure=True) for key, gap in unsure.items()}
        if has_waited:
            self._gaps |= self._recent.gaps_of(event for _, event in entries)
        return [self._screened(it) for it in entries] if self._gaps else entries

    def _unsure(self, entries: list[Record], is_owed: Callable[[Frame], bool] | None) -> dict[tuple[str, int], Gap]:
        if not self._recent.is_searching(self._unix_s()):
            return {}
        own = self._recent.own_streams  # an earlier gateway's frame is dated here by its rescue
        frames = [(at if it.stream in own else it.emitted_at, it) for at, it in entries if isinstance(it, Frame)]
        late = [it for at, it in frames if at >= self._asked_at and self._is_late(it, at)]
        earlier = [it for at, it in frames if at < self._asked_at and is_owed and is_owed(it)]
        wants_history = self._recent.searched_of(it for it in earlier if it.emitted_at < self._asked_at - _JUST_NOW_S)
        return {} if wants_history else self._recent.searched_of([*earlier, *late])

    def _is_late(self, frame: Frame, published_at: float) -> bool:
        """Once it has waited, no frame is live to this client. Nor is one that the gateway has held back."""
        was_held = frame.emitted_at < max(self._asked_at, published_at - _HELD_S)
        return self._has_waited or was_held or self._recent.is_fetched(frame)

    def _may_end_soon(self) -> bool:
        recent, now = self._recent, self._unix_s()
        is_new = now < (recent.opened_at or now) + _FIRST_ANSWER_S
        archive_answers = self._is_archive_steady() if recent.knows_the_past else is_new
        return archive_answers and now < recent.search_grew_at + _PATIENCE_S

    def _screened(self, entry: Record) -> Record:
        at, event = entry
        if isinstance(event, Saved):
            return at, self._gaps.pop((event.stream, event.seq), event)
        return (at, self._gaps.get((event.stream, event.seq), event)) if isinstance(event, Frame) else entry
