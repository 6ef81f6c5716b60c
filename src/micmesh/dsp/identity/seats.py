"""What has been heard at one place, whoever said it, cut into turns. Each turn is taken to be one person's."""

import math
from collections import Counter, deque
from collections.abc import Collection, Hashable, Iterable, Mapping
from dataclasses import dataclass, field

from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.speaker.scoring import Voiceprint

_PAUSE_SLOTS = 20  # a longer silence ends a turn
_MOST_SEGMENTS = 12  # a longer turn is cut, since the place may have changed hands without a pause
_MOST_SLOTS = 200  # and so is one on which no head reports
_LEAST_FED_S = 0.1
_CHANGEOVER_SLOTS = 80  # in under 5 s, nobody leaves a seat and another takes it
_SPOKEN_S = 1.2  # a shorter turn is too often given to the wrong person
_TOGETHER_HEARINGS = 8  # a walker's two tracks are both heard for fewer
_VOICE_KEPT = 0.99  # of a seat's, at each segment


@dataclass(eq=False)
class Turn:
    track: int
    first_slot: int
    last_slot: int
    pause_slots: float = math.inf  # since the last turn here
    has_jumped: bool = False  # the track was found somewhere else as it began
    kin: Mapping[int, float] = field(default_factory=dict)  # the tracker's log odds that it is each track's talker's
    rivals: Collection[int] = ()  # see `Seat`
    hearings: int = 0  # by the tracker
    segments: int = 0  # from a head, of speech or not
    speech_log_odds: float = 0.0  # the sum of theirs
    voiceprint: Voiceprint = field(default_factory=Voiceprint)
    fed_s: dict[Hashable, float] = field(default_factory=dict)  # how much of it each talker's stream carried


class Seat:
    """A track. Its methods return the turn that they have ended, if any."""

    def __init__(self, track: int, slot: int) -> None:
        self.track = track
        self.turn: Turn | None = None  # that is going on
        self.heard_slot = slot  # by the tracker
        self.turn_slot = slot  # when the last turn began
        self.reported_slot = -1  # the end of the last segment
        self.latest = Voiceprint()  # of that segment, if it was speech
        self.voiceprint = Voiceprint()  # of whoever has spoken here lately
        self.rivals: set[int] = set()  # tracks that have sounded at once with it, and so are other people's
        self.is_shared = False  # two people speak from here, whom the tracker cannot tell apart
        self._speakers = deque[Hashable](maxlen=4)  # the last to have spoken here, without repeats in a row
        self._spoke_slot = 0  # when the last of them did
        self._together = Counter[int]()
        self._ended_slot = -math.inf
        self._heard_slots = deque[int](maxlen=4)

    def end_turn(self) -> Turn | None:
        ended, self.turn = self.turn, None
        self._ended_slot = ended.last_slot if ended else self._ended_slot
        return ended

    def wait(self, slot: int) -> Turn | None:
        if self.turn and (abs(slot - self.turn.last_slot) > _PAUSE_SLOTS or slot - self.turn.first_slot > _MOST_SLOTS):
            return self.end_turn()
        return None

    def hear(
        self, first_slot: int, slot: int, kin: Mapping[int, float], has_jumped: bool, hearings: int = 1
    ) -> Turn | None:
        """The tracker has heard it since `first_slot`."""
        ended = self.end_turn() if has_jumped and self.turn and self.turn.segments > 1 else None
        turn = self.turn or self._begin(first_slot)
        turn.hearings, turn.kin, turn.has_jumped = turn.hearings + hearings, kin, turn.has_jumped or has_jumped
        self.heard_slot, turn.last_slot = slot, max(turn.last_slot, slot)
        self._heard_slots.append(slot)
        return ended

    def hear_with(self, others: Iterable[int]) -> None:
        self._together.update(others)
        self.rivals |= {track for track, hearings in self._together.items() if hearings >= _TOGETHER_HEARINGS}

    def add(self, segment: Segment, talker: Hashable | None) -> Turn | None:
        """`talker` is the one whose stream has carried it."""
        is_full = self.turn and self.turn.segments >= (1 if segment.starts_turn else _MOST_SEGMENTS)
        ended = self.end_turn() if is_full else None
        if ended:
            self._ended_slot = self.reported_slot
        turn = self.turn or self._begin(segment.first_slot)
        if ended:
            turn.kin, turn.hearings = ended.kin, sum(slot > segment.first_slot for slot in self._heard_slots)
        turn.segments, turn.last_slot = turn.segments + 1, max(turn.last_slot, segment.last_slot)
        turn.speech_log_odds += segment.speech_log_odds
        if segment.speech_log_odds > 0:
            turn.voiceprint += segment.voiceprint
            self.voiceprint = Voiceprint(_VOICE_KEPT * self.voiceprint.sums) + segment.voiceprint
            if talker:
                turn.fed_s[talker] = turn.fed_s.get(talker, 0) + float(segment.voiceprint.seconds)
        self.reported_slot = segment.last_slot
        self.latest = segment.voiceprint if segment.speech_log_odds > 0 else Voiceprint()
        return ended

    def note_speaker(self, talker: Hashable, turn: Turn) -> None:
        """A finished turn has proved to be theirs. Two share a place if one comes back, or they take turns promptly."""
        if turn.voiceprint.seconds < _SPOKEN_S:
            return
        if talker not in [*self._speakers][-1:]:
            is_prompt = bool(self._speakers) and turn.first_slot - self._spoke_slot < _CHANGEOVER_SLOTS
            self.is_shared |= is_prompt or talker in self._speakers
            self._speakers.append(talker)
        self._spoke_slot = turn.last_slot

    def open_stream(self, talker: Hashable) -> None:
        """A newcomer's stream has the turn so far as backfill. It is theirs even if no head has reported on it."""
        if self.turn:
            self.turn.fed_s[talker] = max(float(self.turn.voiceprint.seconds), _LEAST_FED_S)

    def _begin(self, slot: int) -> Turn:
        pause_slots = slot - self._ended_slot
        if -_MOST_SLOTS < pause_slots < 0:  # any further back, room time has been set anew
            slot, pause_slots = int(self._ended_slot), 0
        self.turn, self.turn_slot = Turn(self.track, slot, slot, abs(pause_slots), rivals=self.rivals), slot
        return self.turn
