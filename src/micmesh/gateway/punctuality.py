"""When a gateway must act for its frames to be on time at a client, and how seldom it may step."""

import math
from collections.abc import Sequence

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.room_wait import RoomWait
from micmesh.protocol.timing import CLIENT_S, EARLIEST_FALLBACK_AGE_S, FALLBACK_AGE_S, LATEST_FRAME_AGE_S, RTT_S

_MOST_OVERSLEEP_S, _MOST_DELIVERY_S, _MEMORY_S = 0.014, 0.018, 4.0
_MOST_UNSEEN_S = 0.02
STARVED_FALLBACK_AGE_S = 0.236  # at most: `Punctuality` takes off as much as a late gateway or client needs
# Just after the references' signals make a fallback, and twice for the heads' frames. A fourth step gives those up.
_STARVED_AGES_S = (0.176, 0.192, 0.21)
_MOST_GATHERING_S = RTT_S  # a stream waits so long for the others, so that one step serves them all
_GATHERS_UNTIL_AGE_S, _LOOK_EVERY_S = 0.18, 0.004
_CHORES_AGE_S = 0.144  # half a slot from those steps, so that the keepers' answers have come


class FadingWorst:
    """The longest of some delays, each of which counts for less as it ages."""

    def __init__(self, most_s: float) -> None:
        self.worst_s, self._at_s = 0.0, -math.inf
        self._most_s = most_s

    def note(self, delay_s: float, now_s: float) -> None:
        kept = math.exp(min(self._at_s - now_s, 0) / _MEMORY_S)
        self.worst_s, self._at_s = max(min(delay_s, self._most_s), kept * self.worst_s), now_s


class Punctuality:
    """A fallback is chosen sooner by as much as the gateway is woken late, and as frames take to reach a client."""

    def __init__(self, room: RoomWait | None = None) -> None:
        self._room = room or RoomWait()
        self._oversleeps = FadingWorst(_MOST_OVERSLEEP_S)
        self._deliveries: dict[object, FadingWorst] = {}  # by client
        self._delivery_s = 0.0

    @property
    def oversleep_s(self) -> float:
        return self._oversleeps.worst_s

    @property
    def margin_s(self) -> float:
        return self.oversleep_s + self._delivery_s

    @property
    def unseen_s(self) -> float:
        """By which frames may be older than their dates. No bridge can see the delay that all its devices share."""
        return min(self._room.wait_s / 2, _MOST_UNSEEN_S)

    def give_up_age_s(self, latest_s: float = FALLBACK_AGE_S) -> float:
        """When a wait must end if a fallback is at hand."""
        latest_s = min(latest_s, FALLBACK_AGE_S - self.unseen_s)
        return min(latest_s, max(FALLBACK_AGE_S - self.margin_s, EARLIEST_FALLBACK_AGE_S))

    @property
    def last_resort_age_s(self) -> float:
        """Likewise if there is only silence or a far microphone, which a mere risk of oversleeping is not worth."""
        return FALLBACK_AGE_S - max(self._delivery_s, self.unseen_s)

    def note(self, due_s: float, now_s: float) -> None:
        self._oversleeps.note(now_s - due_s if math.isfinite(due_s) else 0.0, now_s)

    def note_round_trip(self, client: object, round_trip_s: float, now_s: float) -> None:
        """Only the nearest client counts, so that a slow one cannot degrade the frames of the others."""
        delivery = self._deliveries.setdefault(client, FadingWorst(_MOST_DELIVERY_S))
        delivery.note(max(round_trip_s / 2 - CLIENT_S, 0.0), now_s)
        self._review()

    def forget(self, client: object) -> None:
        self._deliveries.pop(client, None)
        self._review()

    def _review(self) -> None:
        self._delivery_s = min((it.worst_s for it in self._deliveries.values()), default=0.0)


def gathered_wake_s(wakes_s: Sequence[float], captured_at: float, now_s: float) -> float:
    """When a steady gateway next looks for frames. Its streams ask for `wakes_s`, and await none from before then."""
    if (until_s := captured_at + _GATHERS_UNTIL_AGE_S) > now_s + _LOOK_EVERY_S:
        return min(max(wakes_s), min(wakes_s) + _MOST_GATHERING_S, until_s)
    return min(*wakes_s, now_s + _LOOK_EVERY_S)


def may_gather(captured_at: float, awaited_at: float, now_s: float) -> bool:
    """Whether a slot's frames wait for one that is missing. Each publication costs a sync, and wakes the keepers."""
    return awaited_at < captured_at + SLOT_S / 2 and captured_at + _GATHERS_UNTIL_AGE_S > now_s + _LOOK_EVERY_S


def is_last_look(captured_at: float, now_s: float) -> bool:
    """A frame that is sent by the next look may come with no time left to wait for another, so it must wake."""
    return now_s + _LOOK_EVERY_S + RTT_S >= captured_at + LATEST_FRAME_AGE_S


def chores_rest_s(room_s: float, announces_in_s: float) -> float:
    """Until a steady gateway does all that no frame waits for. That is in every second slot, or for an announcement."""
    rest_s = _until_age_s(_CHORES_AGE_S, room_s)
    return rest_s + SLOT_S * (announces_in_s > rest_s)


def starved_rest_s(
    room_s: float, give_up_age_s: float = STARVED_FALLBACK_AGE_S, awaited_age_s: float = math.inf
) -> float:
    """Until the next of four steps a slot. A step costs more than what it handles, and all streams keep one beat.

    A steady gateway gives the age of the oldest frame that it awaits, and skips the steps before that is due.
    """
    if awaited_age_s < _STARVED_AGES_S[0]:
        return _until_age_s(_STARVED_AGES_S[1], room_s)
    return min(_until_age_s(age_s, room_s) for age_s in (*_STARVED_AGES_S, give_up_age_s + 0.001))


def _until_age_s(age_s: float, room_s: float) -> float:
    """Until some slot's frames are so old, and at least 2 ms."""
    return (frame_start_s(0) + age_s - room_s - 0.002) % SLOT_S + 0.002
