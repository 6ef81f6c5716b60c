"""The one owner of identity: which places are filtered, and whose stream each of them feeds.

A new track is a *candidate*: it is filtered but not published, so that its voice can be heard. A stream goes to
wherever its talker most likely is, and goes back if that changes. Only what cannot be undone waits for long odds:
starting a stream, ending one, and linking two.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from micmesh.dsp.identity.evidence import Odds, Seat, Talker, weigh
from micmesh.dsp.identity.seating import seat_everyone
from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.identity.separability import Separability
from micmesh.dsp.identity.snapshot import Snapshot
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import TrackNews
from micmesh.dsp.tracking.track import WINDOW_SLOTS

MOST_FILTERED = 20  # tracks. The talker who has been silent longest gives way, and costs nothing until they speak.
MOST_KNOWN = 64
_MOST_CANDIDATES = 3
_CANDIDATE_SLOTS = round(6 / SLOT_S)  # how long a candidate is filtered unheard
_FORGOTTEN_SLOTS = round(60 / SLOT_S)  # and remembered
_PAUSE_SLOTS = 20  # a longer silence ends a turn
_UNREPORTED_HEARINGS = 8  # after which a candidate is believed, though no head has reported on it
_SPEECH_KEPT = 0.8
_MOST_DOUBTS = 8  # so that a heartbeat fits its datagram
_LINKS_REPEATED = 8


class Thresholds(NamedTuple):
    """The chances at which something is done."""

    doubt: float = 0.3  # a stream is opened while another place sounds
    follow: float = 0.5  # it goes to that place
    stay: float = 0.3  # and stays there
    settle: float = 0.99  # a seat is another known talker's for good
    stranger: float = 0.9  # or a stranger's
    settle_s: float = 1.4  # of their speech, at least
    long_s: float = 4.2  # after this much, a candidate waits no longer
    lasting: float = 0.8  # and this chance settles a seat
    newcomer: float = 0.95  # a candidate gets a stream
    wait_s: float = 2.0  # from the start of its turn. Later, backfill would not reach its first words.
    late_newcomer: float = 0.8  # so from then on this is enough


class Talkers:
    """Give it each refresh's news and each segment. `streams`, `links` and `doubts` are its answer."""

    def __init__(self, new_serial: Callable[[], int]) -> None:
        self.streams: Mapping[int, int | None] = {}  # by each track that is to be filtered; None for a candidate
        self.speakers: Mapping[int, Talker] = {}  # by each of those tracks that feeds a stream
        self.links = deque[tuple[int, int]](maxlen=_LINKS_REPEATED)  # a stream, and an earlier one of its talker
        self.doubts: tuple[tuple[int, int], ...] = ()  # a stream, and another track where its talker may be
        self.seats: dict[int, Seat] = {}  # by track. The tracker may forget any other.
        self.known: list[Talker] = []
        self.separability = Separability()
        self.odds, self.thresholds = Odds(), Thresholds()
        self._new_serial = new_serial
        self._slot = 0

    def follow(self, news: TrackNews) -> None:
        self._slot = news.slot
        for gone, kept in news.merged.items():
            if gone in self.seats and kept in self.seats:
                self._join(self.seats.pop(gone), self.seats[kept])
        for track in sorted(news.tracks - self.seats.keys()):
            self.seats[track] = Seat(Talker(news.slot), news.slot, news.slot - WINDOW_SLOTS)
        self.seats = {track: seat for track, seat in self.seats.items() if track in news.tracks and self._is_kept(seat)}
        for track in news.heard.keys() & self.seats.keys():
            seat = self.seats[track]
            seat.turn_slot = seat.turn_slot if self._is_in_turn(seat) else news.slot - WINDOW_SLOTS
            seat.heard_slot = news.slot
            seat.holder.heard_slots.append(news.slot)
            seat.kin = self._kin({other: it for other, it in news.heard[track].items() if other != track})
            seat.next_change = self.odds.after_jump if track in news.moved else seat.next_change
        if self.separability.update(news.are_nodes_together):
            self.known = []
            for seat in self.seats.values():
                seat.hand_to(Talker(news.slot))
        if self.separability.is_lost and self.seats and not self._homes():
            self.known = [max(self.seats.values(), key=lambda seat: seat.heard_slot).holder]  # stands for everybody
        for track in [track for track, seat in self.seats.items() if self._is_in_turn(seat)]:
            self._judge(track)
        self._answer()

    def hear(self, track: int, segment: Segment) -> None:
        """A segment that comes again is ignored."""
        if (seat := self.seats.get(track)) is None or 0 <= seat.reported_slot - segment.first_slot < _FORGOTTEN_SLOTS:
            return
        seat.reported_slot = segment.last_slot
        seat.speech_log_odds = _SPEECH_KEPT * seat.speech_log_odds + segment.speech_log_odds
        if segment.speech_log_odds > 0:
            self.separability.hear(bool(seat.holder.voiceprint.log_likelihood_ratio(segment.voiceprint) < 0))
            seat.add(segment, self.odds.change if segment.starts_turn else self.odds.mid_turn)
            self._judge(track)
            self._answer()

    def snapshot(self, talker: Talker) -> Snapshot:
        return Snapshot(talker.first_stream, talker.last_stream, self._homes().get(talker, 0), talker.voiceprint)

    def adopt(self, track: int, stream: int, slot: int) -> None:
        """Takes over a stream from another coordinator's plan."""
        talker = self._talker_of(stream, stream)
        talker.last_stream, talker.is_live = stream, True
        self.seats = {each: seat for each, seat in self.seats.items() if seat.holder is not talker}
        self.seats[track] = Seat(talker, slot, slot)
        self.streams = {**self.streams, track: stream}

    def recall(self, snapshot: Snapshot) -> None:
        """Learns a talker from another coordinator."""
        talker = self._talker_of(snapshot.first_stream, snapshot.last_stream)
        talker.first_stream = snapshot.first_stream
        talker.voiceprint = max(talker.voiceprint, snapshot.voiceprint, key=lambda it: float(it.seconds))
        if snapshot.track and talker not in self._homes():
            self.seats.setdefault(snapshot.track, Seat(talker, heard_slot=-_FORGOTTEN_SLOTS))

    def _talker_of(self, first: int, last: int) -> Talker:
        for talker in self.known:
            if {first, last} & {talker.first_stream, talker.last_stream}:
                return talker
        return self._enrol(Talker(0, first_stream=first, last_stream=last))

    def _homes(self) -> dict[Talker, int]:
        return {seat.holder: track for track, seat in self.seats.items() if seat.holder in self.known}

    def _kin(self, by_track: Mapping[int, float]) -> dict[Talker, float]:
        """The tracker's log odds by talker: each track counts for whoever may have been speaking there."""
        odds = defaultdict[Talker, float](float)
        for track in by_track.keys() & self.seats.keys():
            seat = self.seats[track]
            for talker in filter(None, seat.beliefs or [seat.holder]):
                odds[talker] += math.exp(min(by_track[track], 30)) * max(seat.chance_of(talker), talker is seat.holder)
        return {talker: math.log(odds[talker] + 1e-30) for talker in self._homes()}

    def _is_kept(self, seat: Seat) -> bool:
        return seat.holder in self.known or self._slot - seat.heard_slot < _FORGOTTEN_SLOTS

    def _is_in_turn(self, seat: Seat) -> bool:
        return self._slot - seat.heard_slot <= _PAUSE_SLOTS

    def _judge(self, track: int) -> None:
        if (seat := self.seats.get(track)) is None or self.separability.is_lost:
            return
        homes = {it.holder: it for it in self.seats.values()}
        seat.beliefs = weigh(seat, {it: homes.get(it) for it in self.known if it is not seat.holder}, self.odds)
        likeliest, (chance, segments) = max(seat.beliefs.items(), key=lambda item: item[1].chance)
        limits, seconds = self.thresholds, seat.tail(segments).seconds
        is_candidate, is_long = seat.holder not in self.known, seconds >= limits.long_s
        if likeliest is seat.holder:
            if is_candidate and (is_long or self._is_newcomer(seat, chance)):
                self._enrol(seat.holder)
            return
        is_sure = chance > (limits.settle if likeliest else limits.stranger) and seconds >= limits.settle_s
        has_lasted = is_long and chance > limits.lasting and (segments or is_candidate)
        is_unserved = is_long and is_candidate and likeliest and not likeliest.is_live
        if is_sure or has_lasted or is_unserved:
            self._settle(seat, likeliest, segments)

    def _is_newcomer(self, seat: Seat, chance: float) -> bool:
        limits = self.thresholds
        is_late = SLOT_S * (self._slot - seat.turn_slot) > limits.wait_s
        if seat.reported_slot < 0:
            return is_late and len(seat.holder.heard_slots) >= _UNREPORTED_HEARINGS
        return seat.speech_log_odds > 0 and chance > (limits.late_newcomer if is_late else limits.newcomer)

    def _enrol(self, talker: Talker) -> Talker:
        if len(self.known) >= MOST_KNOWN:
            homes = self._homes()
            self.known.remove(min(self.known, key=lambda it: self.seats[homes[it]].heard_slot if it in homes else -1))
        self.known.append(talker)
        return talker

    def _settle(self, seat: Seat, talker: Talker | None, segments: int | None) -> None:
        """The seat has another holder from now on."""
        former, tail = seat.holder, seat.tail(segments)
        since_slot = former.born_slot if segments is None else int(seat.segments[segments - 1, 0])
        talker = talker or self._enrol(Talker(since_slot))
        home = self._homes().get(talker)
        talker.voiceprint += tail
        former.voiceprint -= tail
        while former.heard_slots and former.heard_slots[-1] > since_slot:
            former.heard_slots.pop()
        seat.hand_to(talker)
        if segments is None:
            self._merge(former, talker, keeps_younger=True)
        if home is not None and former in self.known:
            left = self.seats[home]
            there = left.tail(int(np.sum(left.segments[:, 1] >= since_slot)))
            talker.voiceprint, former.voiceprint = talker.voiceprint - there, former.voiceprint + there
            left.hand_to(former, self.odds.unswapped)
        elif home is not None:
            del self.seats[home]

    def _merge(self, younger: Talker, older: Talker, keeps_younger: bool) -> None:
        """One person has been taken for two. One of their streams goes on."""
        if younger in self.known:
            self.known.remove(younger)
            self.links.append((younger.first_stream, older.last_stream))
            if younger.is_live and (keeps_younger or not older.is_live):
                older.last_stream, older.is_live = younger.last_stream, True

    def _join(self, gone: Seat, kept: Seat) -> None:
        """The tracker has found two tracks to be one place. If their voices differ, one talker has left it."""
        older, younger = sorted((kept.holder, gone.holder), key=lambda it: (it not in self.known, it.first_stream))
        if older is not kept.holder:
            kept.hand_to(older)
        kept.beliefs = {}
        if older.voiceprint.log_likelihood_ratio(younger.voiceprint) >= 0:
            self._merge(younger, older, keeps_younger=False)

    def _answer(self) -> None:
        limits, latest = self.thresholds, dict(sorted(self.seats.items(), key=lambda item: -item[1].heard_slot))
        speakers = seat_everyone(latest, self._homes(), self.speakers, limits.follow, limits.stay)
        lately = [track for track, seat in latest.items() if self._slot - seat.heard_slot < _CANDIDATE_SLOTS]
        served = [track for track, it in speakers.items() if it.is_live or track in self.streams or track in lately]
        candidates = [track for track in lately if track not in speakers][:_MOST_CANDIDATES]
        left = [track for track, seat in latest.items() if track not in speakers and seat.holder.is_live]
        filtered = [track for track in latest if track in {*served, *candidates, *left}][:MOST_FILTERED]
        self.speakers = speakers = {track: speakers[track] for track in filtered if track in speakers}
        for talker in self.known:
            self._set_live(talker, talker in speakers.values())
        self.streams = {track: speakers[track].last_stream if track in speakers else None for track in filtered}
        doubts = sorted(
            (self.seats[track].chance_of(talker), talker.last_stream, track)
            for track in filtered
            for talker in speakers.values()
            if talker is not speakers.get(track)
        )
        self.doubts = tuple(sorted(it[1:] for it in doubts[-_MOST_DOUBTS:] if it[0] > limits.doubt))

    def _set_live(self, talker: Talker, is_live: bool) -> None:
        if is_live and not talker.is_live:
            earlier, talker.last_stream = talker.last_stream, self._new_serial()
            talker.first_stream = talker.first_stream or talker.last_stream
            self.links += [(talker.last_stream, earlier)] if earlier else []
        talker.is_live = is_live
