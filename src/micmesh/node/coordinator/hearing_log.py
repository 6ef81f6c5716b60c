"""The coordinator's log of all the speech that its tracker has heard, and of the slots that it has looked at.

The gateway reads it, and fetches what no stream has carried. It also keeps the list of the slots that nobody has looked
at, and asks for those until they are told. So neither a lost datagram nor a dead coordinator loses any.
"""

import math
from bisect import bisect_right, insort
from collections import Counter
from collections.abc import Callable, Container, Mapping
from operator import attrgetter

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder, Speech, TrackNews, are_too_few
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.second_look import SecondLook
from micmesh.node.coordinator.turnout import Turnout
from micmesh.node.coordinator.undetected import Undetected
from micmesh.orders.spans import Moments
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Hearing, Hearings, HearingsRequest, PastSketches, Topic
from micmesh.protocol.messages.groups import KEPT_SKETCHES, MOST_BLIND_SPANS, MOST_HEARINGS
from micmesh.protocol.quorum import nodes_in
from micmesh.protocol.timing import SPOOL_S

_KEPT_SLOTS = round(SPOOL_S / SLOT_S)
_slot_of = attrgetter("slot")


class HearingLog:
    """It belongs to the node, since a meeting's close ends the coordinator before the gateway has read the last."""

    def __init__(self, link: Link, own_sketch: Callable[[int], bytes | None] = lambda _: b"") -> None:
        """`own_sketch` gives this node's sketch of a past slot."""
        self._own_sketch = own_sketch
        self._link = link
        self.start_over()

    def start_over(self) -> None:
        """Room time has stepped."""
        self._hearings: list[Hearing] = []  # in order
        self._seen, self._soundless = Moments(), Moments()
        self._looked_again = Moments()  # the part of those that a second look has seen
        self.turnout = Turnout()
        self._undetected = Undetected()
        self._blind_slot = 0.0  # where the live tracker was last blind
        self._sketches = Counter[int]()  # by slot
        self.tracked_slot = 0  # the live tracker will look at no earlier slot
        self._wanted = range(0)  # of a second look
        self._request = HearingsRequest(0)  # the gateway's last
        self._second_look: SecondLook | None = None

    @property
    def is_asked(self) -> bool:
        """For a second look."""
        return bool(self._wanted or self._second_look)

    @property
    def is_awaited(self) -> bool:
        """By the gateway's word, somebody waits for that look."""
        return self._request.is_awaited

    def forget_voices(self) -> None:
        if self._second_look and self._second_look.adopted:
            self._second_look = None

    def erase(self, first_slot: float, last_slot: float) -> None:
        self._hearings = [it for it in self._hearings if it.slots[0] < first_slot or it.slots[-1] > last_slot]

    def note_sketch(self, slot: int) -> None:
        self._sketches[slot] += 1

    def note_refresh(self, slot: int, finder: PlaceFinder, streams: Mapping[int, int | None]) -> None:
        """`streams` are by track."""
        window = range(slot - WINDOW_SLOTS, slot)
        self._seen |= ((each, each + 1) for each in window if self._has_enough_sketches(each, finder))
        self.turnout.note_refresh(slot)
        if window.start not in self._seen:
            self._blind_slot = max(self._blind_slot, window.start + REFRESH_SLOTS)
        self._sketches = Counter({it: n for it, n in self._sketches.items() if 0 < it - window.start < KEPT_SKETCHES})
        first = self._undetected.undecided_from(slot - REFRESH_SLOTS)
        is_seen = self._seen.overlap(slot - REFRESH_SLOTS, slot)  # a phone's last sketch often comes after the look
        news = _with_lone_sound(finder.news) if is_seen else finder.news
        self._note(news, finder.places, streams, self._undetected)
        stop = min(self._undetected.undecided_from(slot), slot)
        if first < min(stop, self._blind_slot + WINDOW_SLOTS) and not news.speech:
            self._seen -= [(first, stop)]  # it may go on from speech that only a second look will hear
            self._blind_slot = stop
        self._forget_before(slot - _KEPT_SLOTS)

    def _has_enough_sketches(self, slot: int, finder: PlaceFinder) -> bool:
        count = self._sketches[slot]
        return count > 0 and not are_too_few(count, finder.awaited_nodes)

    def _unsee_without_a_quorum(self, request: HearingsRequest) -> None:
        """Only the gateway knows the meeting's microphones. A node that was alone took itself for the whole room."""
        seen_live, with_a_quorum = self._seen - self._looked_again, self.turnout.with_a_quorum
        unseen = (seen_live & [(request.from_slot, math.inf)]) - with_a_quorum(nodes_in(request.microphones))
        unseen |= (seen_live & [request.blind]) - with_a_quorum(nodes_in(request.blind_microphones))
        if unseen:
            self._seen -= unseen
            self._hearings = [each for each in self._hearings if each.track or each.slot - 1 not in unseen]

    def receive(self, heard: Heard) -> None:
        match heard.message:
            case PastSketches() as page if self._second_look:
                self._second_look.add(heard.sender, page)
            case HearingsRequest() as request:
                self._request, self._wanted = request, range(*request.blind)
                self._unsee_without_a_quorum(request)
                self._tell(request.from_slot, self.tracked_slot)
                self._tell_the_wanted()
                self._forget_before(request.settled_before_slot - KEPT_SKETCHES)

    def look_again(self, live: PlaceFinder, streams: Mapping[int, int | None], nodes: int, now_s: float) -> None:
        """Call it only with air and processor time to spare, or it would bring a jam back. `nodes` are those alive."""
        if not (unseen := Moments([(self._wanted.start, self._wanted.stop)]) - self._seen):
            self._end_the_look()
            self._tell_the_wanted()
            self._wanted = range(0)
            return
        look, slot = self._second_look, int(unseen.spans[0][0])
        if not look or not look.tracked_slot <= slot <= look.tracked_slot + 2 * WINDOW_SLOTS:
            self._end_the_look()
            look = self._second_look = SecondLook(self._link, live, slot, self._own_sketch)
        news = look.step(nodes - 1, self._request, now_s)
        if news and news.slot > slot:
            self._seen |= [(slot, news.slot)]
            self._looked_again |= [(slot, news.slot)]
            self._soundless |= Moments([(slot, news.slot)]) - look.sounded
            self._note(_with_lone_sound(news), look.adopted, streams, look.undetected)

    def _end_the_look(self) -> None:
        look, self._second_look = self._second_look, None
        for hearing in look.undetected.follow(-1, (), None) if look else ():
            insort(self._hearings, hearing, key=_slot_of)

    def _note(
        self, news: TrackNews, tracks: Container[int], streams: Mapping[int, int | None], undetected: Undetected
    ) -> None:
        """`tracks` are those that the live tracker knows by the same serials."""
        hearings = []
        for speech in news.speech:
            track = speech.track if speech.track and speech.track in tracks else 0
            percent, stream = round(100 * speech.chance), streams.get(track) or 0
            share_percent = round(100 * speech.share)
            hearings.append(Hearing(news.slot, speech.voiced, percent, speech.nodes, stream, track, share_percent))
        for hearing in (*hearings, *undetected.follow(news.slot, hearings, news.loud)):
            insort(self._hearings, hearing, key=_slot_of)

    def _tell_the_wanted(self) -> None:
        if self._wanted.start in self._seen:
            self._tell(
                self._wanted.start, min(self._wanted.stop + WINDOW_SLOTS, self.tracked_slot) * bool(self._wanted)
            )

    def _tell(self, first_slot: int, stop_slot: int) -> None:
        first = bisect_right(self._hearings, first_slot, key=_slot_of)
        undecided = [self._undetected.undecided_from(self.tracked_slot)]
        undecided += [look.undetected.undecided_from(look.tracked_slot)] if (look := self._second_look) else []
        stop_slot = int(min([stop_slot, *(it for it in undecided if it > first_slot - REFRESH_SLOTS)]))
        if len(self._hearings) > first + MOST_HEARINGS:
            stop_slot = min(stop_slot, max(self._hearings[first + MOST_HEARINGS].slot - 1, first_slot + 1))
        if first_slot < stop_slot:
            page = Moments([(first_slot, stop_slot)])
            spans = [
                [(int(start), int(stop)) for start, stop in it] for it in (page - self._seen, page & self._soundless)
            ]
            stop_slot = min([stop_slot, *(it[MOST_BLIND_SPANS][0] for it in spans if len(it) > MOST_BLIND_SPANS)])
            blind, soundless = (tuple(it[:MOST_BLIND_SPANS]) for it in spans)
            hearings = tuple(it for it in self._hearings[first : first + MOST_HEARINGS] if it.slot <= stop_slot)
            self._link.send(Topic.REPORTS, Hearings(first_slot, stop_slot, hearings, blind, soundless))

    def _forget_before(self, slot: int) -> None:
        del self._hearings[: bisect_right(self._hearings, slot, key=_slot_of)]
        self.turnout.forget_before(slot)
        self._seen -= [(-math.inf, slot)]
        self._soundless -= [(-math.inf, slot)]
        self._looked_again -= [(-math.inf, slot)]


def _with_lone_sound(news: TrackNews) -> TrackNews:
    """Returns the news, with loud sound as speech if only one microphone had any. Nothing can show that it is none."""
    if not (news.loud and news.loud.is_lone):
        return news
    return news._replace(speech=[Speech(news.loud.voiced, 1.0, (news.loud.node,), None)], loud=None)
