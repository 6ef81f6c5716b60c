"""Merges the connections by which one client reads a room. It takes the first copy of each event.

That is SMPTE ST 2022-7's seamless protection, with each stream's seq as the sequence number. Every connection resumes
from where the client is, so each has all that the client lacks. See journal/two-paths.md.
"""

import copy

from msgspec.structs import replace

from micmesh.client.progress import Progress
from micmesh.events import Event, Frame, Gap, Joined, SameTalker
from micmesh.terms import term_of


class OutOfStepError(Exception):
    """A connection cannot be merged, and must resume from where the client is."""


class Merge:
    def __init__(self, from_start: bool, back_s: float = 0.0) -> None:
        self.progress = Progress(from_start)
        self.term = 0  # of the latest gateway that it has been told has taken over
        self._back_s = back_s

    def skip_to_the_present(self) -> None:
        self.progress, self.term = Progress(from_start=False), 0

    def take(self, event: Event) -> bool:
        """Returns whether the client is to be given it. Raises OutOfStepError."""
        if self._back_s and not isinstance(event, Joined):  # it now knows the room's time, and asks again
            self.progress = copy.deepcopy(self.progress)
            self.progress.go_back(self._back_s, event)
            self._back_s = 0.0
            raise OutOfStepError
        self.term = max(self.term, _term_after(event))
        return self.progress.record(event) and not isinstance(event, Joined)


class Path:
    """One connection, from the moment that its query is made."""

    def __init__(self, merge: Merge) -> None:
        self._merge, self._shared = merge, merge.progress
        self._own, self._term = copy.deepcopy(merge.progress), merge.term

    def query(self) -> dict[str, str]:
        return self._own.query()

    def take(self, event: Event) -> Event | None:
        """Returns what is new to the client. Raises OutOfStepError.

        What this one connection repeats is passed on, so that no server's fault is hidden.
        """
        if self._shared is not self._merge.progress or self._begins_too_late(event):
            raise OutOfStepError
        is_a_copy = self._shared.has_had(event) and not self._own.has_had(event)
        self._own.record(event)
        self._term = max(self._term, _term_after(event))
        if is_a_copy:
            return None
        is_of_a_replaced_gateway = self._term < self._merge.term
        if is_of_a_replaced_gateway and isinstance(event, Frame) and not self._shared.has_left_out(event.stream):
            raise OutOfStepError
        if isinstance(event, Gap) and event.first < (next_seq := self._shared.next_seq(event.stream)) <= event.last:
            event = replace(event, first=next_seq)
        return event if self._merge.take(event) else None

    def _begins_too_late(self, event: Event) -> bool:
        """Two connections may begin a stream that neither has named at different frames."""
        if isinstance(event, Joined):
            return self._shared.has_joined and not self._own.has_joined
        if not isinstance(event, Frame | Gap) or self._own.first_lacked(event.stream) is not None:
            return False
        lacked = self._shared.first_lacked(event.stream)
        return lacked is not None and lacked < (event.first if isinstance(event, Gap) else event.seq)


def _term_after(event: Event) -> int:
    return term_of(event.stream) if isinstance(event, SameTalker) and event.takeover else 0
