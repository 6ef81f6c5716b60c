"""What a client gets in place of the frames that are older than its token allows."""

from collections.abc import Callable

from micmesh.archive.exchange import Holds
from micmesh.events import Event, Frame, Gap, Groups, Saved


class HistoryLimit:
    def __init__(self, history_from: Callable[[str], float]) -> None:
        """`history_from` gives, by stream, the time of the oldest frame that may be sent."""
        self._history_from = history_from
        self._withheld = Holds()

    def applied_to(self, run: list[Event]) -> list[Event]:
        """A gap stands for those frames and their `saved`. None grows past a plan, since that would move a position."""
        events, places = list[Event](), dict[str, tuple[int, Gap]]()  # by stream, the gap that may yet grow
        for event in run:
            if isinstance(event, Frame) and event.captured_at < self._history_from(event.stream):
                self._withheld.add(event.stream, range(event.seq, event.seq + 1))
                gap, place = Gap(event.room, event.stream, event.seq, event.seq, "expired", withheld=True), len(events)
                if (last := places.get(event.stream)) and len(joined := last[1].followed_by(gap)) == 1:
                    place, gap = last[0], joined[0]
                events[place : place + 1], places[event.stream] = [gap], (place, gap)
            elif not (isinstance(event, Saved) and self._withheld.has(event.stream, event.seq)):
                events.append(event)
                if isinstance(event, Groups):
                    places.clear()
        return events
