"""Late sound reaches a node only once it has been compared with what the other devices heard at that time.

A device may have been carried out during an outage, and the bridge's jobs see only the present. A backlog is served if
its place is proved, and dropped only if other devices have the room's sound. Otherwise it is saved, and withheld.
"""

from collections.abc import Collection, Mapping
from copy import copy

import numpy as np

from micmesh.bridge.analysis import clarities_of
from micmesh.bridge.device import Device, Hold, Place
from micmesh.bridge.lone_sound import may_be_other_speech
from micmesh.bridge.outages import KEPT_S
from micmesh.bridge.rates import SEGMENT
from micmesh.bridge.whereabouts import Whereabouts, talking_parties
from micmesh.dsp.primitives.units import RATE_HZ, Samples
from micmesh.dsp.sync.pairs import Pair

_FOR_THE_ABSENT_S = 10.0  # however many they are, since live sound queues behind a backlog that waits
_OLDEST_S = KEPT_S - 15  # sound that is so old does not even wait for a backlog that is on its way
_TOGETHER = 2 * RATE_HZ  # a device that fell silent earlier than that was not lost in the same outage


class Vetting:
    def __init__(self) -> None:
        self.present = Whereabouts()  # as the last job left it
        self._past = Whereabouts()
        self._witnesses: dict[int, dict[int, Samples]] = {}  # by date and device, for backlogs that are yet to come

    def step(self, devices: Collection[Device], sounding: Collection[Device], newest: int, now_s: float) -> None:
        """Vets the oldest segment that is ready, and any empty ones before it. None after `newest` is whole yet."""
        holds = {it: it.hold for it in devices if it.hold and it.is_used and not it.doubted}
        self._witnesses = {at: it for at, it in self._witnesses.items() if at > (now_s - KEPT_S) * RATE_HZ}
        if not holds:
            self._past = copy(self.present)
        numbers = {hold.segment for hold in holds.values()}
        while numbers and (number := min(numbers)) <= newest:
            numbers.remove(number)
            start, stop = number * SEGMENT, (number + 1) * SEGMENT
            due = {
                it: hold
                for it, hold in holds.items()
                if hold.segment == number and it.heard_until > (stop if it in sounding else start)
            }
            if not due:
                continue
            company = [it for it in devices if it.heard_until > min(h.given_until for h in due.values()) - _TOGETHER]
            is_backlog = any(it.came_back_at > start for it in due)
            if now_s < start / RATE_HZ + _OLDEST_S and _awaits(
                due, company if is_backlog else (), sounding, stop, now_s
            ):
                continue
            found = self._judge([*{*company, *due}], start, is_backlog)
            for it, hold in due.items():
                if not is_backlog and sum(each.heard_until > start for each in company) < 3:
                    _end_the_doubt(it, hold)
                is_last = number == newest or it.heard_until <= stop
                _note(it, hold, (found or {}).get(it.number, hold.places[1]), is_last)
                if number == newest and hold.places[1] is not Place.ELSEWHERE:
                    it.hold = None
            if found is not None:
                return
            numbers.add(number + 1)

    def _judge(self, company: list[Device], start: int, is_backlog: bool) -> dict[int, Place] | None:
        """Returns the place of each device for which that segment shows it, or None if no device has sound in it."""
        sounds = {it.number: it.sound(start, SEGMENT) for it in company}
        lacks = {it: np.isnan(sound).mean() for it, sound in sounds.items()}
        if not (sounds := {it: sound for it, sound in sounds.items() if lacks[it] < 1}):
            return None
        kept = self._witnesses.get(start, {})
        witnesses = sounds | {it: kept[it] for it in kept if np.isnan(kept[it]).mean() < lacks.get(it, 1)}
        if len(sounds) < min(len(company), 3):
            self._witnesses[start] = witnesses
        if len(sounds) < 3 and not is_backlog:
            return {it: Place.ELSEWHERE if it in self._past.left else Place.HERE for it in sounds}
        if is_backlog and not kept:
            witnesses = _whole_segment_ending_with(sounds, company, start)
        clarities = clarities_of(witnesses)
        found = {it: is_out for it, is_out in self._past.judge(witnesses, clarities).items() if it in sounds}
        alone = {it for it in found if found[it]} - self._past.left
        if is_backlog:
            places = self._place_the_backlog(company, start, witnesses, clarities)
        else:  # as in the present, most devices stay
            may_go = len(sounds) - len(alone) >= max(len(sounds) / 2, 2)
            places = {it: Place.HERE for it in found if not found[it]}
            if may_go:
                places |= dict.fromkeys(alone, Place.ELSEWHERE)
            else:
                places |= {device: Place.UNPROVED for device in alone if may_be_other_speech(device, sounds)}
        places = {it: place for it, place in places.items() if it not in alone or lacks[it] < 0.5}
        return places | dict.fromkeys(self._past.left, Place.ELSEWHERE)

    def _place_the_backlog(
        self, company: list[Device], start: int, sounds: Mapping[int, Samples], clarities: Mapping[Pair, float]
    ) -> dict[int, Place]:
        """Returns the place of each device whose party has heard talk.

        A party is in the room if it has every device, or if its echoes show that. To be most is no proof, unless
        those were in reach, and so have been judged and served live.
        """
        everybody = {device.number for device in company if not device.is_elsewhere} - self._past.left
        places = dict[int, Place]()
        parties = [party for party in talking_parties(sounds, clarities) if not party <= self._past.left]
        is_every_device_heard = len(sounds) > 1 and sounds.keys() >= everybody
        if is_every_device_heard and all(_is_a_rustle(party, sounds) for party in parties):
            return places
        live = {device.number for device in company if device.is_used and device.came_back_at <= start}
        for party in parties:
            was_served = len(party & live) >= max(len(everybody) / 2, 2)
            is_here = was_served or party >= everybody or self._past.echo_as_before({it: sounds[it] for it in party})
            places |= dict.fromkeys(party, Place.HERE if is_here else Place.UNPROVED)
        if Place.HERE in places.values():
            alone = (min(party) for party in parties if len(party) == 1)
            places |= {it: Place.ELSEWHERE for it in alone if places[it] is Place.UNPROVED}
        return places


def _whole_segment_ending_with(sounds: Mapping[int, Samples], company: list[Device], start: int) -> dict[int, Samples]:
    """Returns a segment's length of each device's sound, up to the last sample that any of them has.

    A stop may leave only a syllable in a backlog's last segment, and that is too little for devices to match.
    """
    length = 1 + max(int(np.flatnonzero(~np.isnan(sound))[-1]) for sound in sounds.values())
    first = start + length - SEGMENT
    return {device.number: device.sound(first, SEGMENT) for device in company if device.number in sounds}


def _is_a_rustle(party: set[int], sounds: Mapping[int, Samples]) -> bool:
    return len(party) == 1 and not may_be_other_speech(min(party), sounds)


def _awaits(
    due: dict[Device, Hold], company: Collection[Device], sounding: Collection[Device], stop: int, now_s: float
) -> bool:
    """Whether another device may yet bring that segment."""
    if any(it.heard_until <= stop and (it.is_used or it.is_catching_up) for it in sounding):
        return True
    wanted_until = min(stop, *(it.heard_until for it in due)) - SEGMENT // 2
    has_waited = now_s > min(hold.since_s for hold in due.values()) + _FOR_THE_ABSENT_S
    return not has_waited and any(it.heard_until < wanted_until for it in company)


def _end_the_doubt(device: Device, hold: Hold) -> None:
    """What it has heard since it came back needs no witness, as it would not have live."""
    device.put(hold.segment - 1, max(hold.places))
    hold.places = Place.HERE, Place.HERE


def _note(device: Device, hold: Hold, place: Place, is_last: bool) -> None:
    """A segment next to one from elsewhere may be partly from there. So each waits for the verdict on the next."""
    device.put(hold.segment - 1, max(place, *hold.places))
    hold.places = hold.places[1], place
    device.vetted_until = hold.segment * SEGMENT
    if is_last and place is not Place.ELSEWHERE:
        device.vetted_until += SEGMENT
        device.put(hold.segment, max(hold.places))
    hold.segment += 1
