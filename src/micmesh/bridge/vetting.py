"""Late sound reaches a node only once it has been compared with what the other devices heard at that time.

A device may have been carried out during an outage, and the bridge's jobs see only the present.
"""

from collections.abc import Collection
from copy import copy

import numpy as np

from micmesh.bridge.analysis import clarities_of
from micmesh.bridge.device import Device, Hold
from micmesh.bridge.outages import KEPT_S
from micmesh.bridge.rates import SEGMENT
from micmesh.bridge.whereabouts import Whereabouts
from micmesh.dsp.primitives.units import RATE_HZ, Samples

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
                _note(it, hold, (found or {}).get(it.number, hold.was_elsewhere[1]), is_last)
                if number == newest and not hold.was_elsewhere[1]:
                    it.hold = None
            if found is not None:
                return
            numbers.add(number + 1)

    def _judge(self, company: list[Device], start: int, is_backlog: bool) -> dict[int, bool] | None:
        """As in the present, most devices stay. But a backlog that lacks a witness is not given the doubt's benefit."""
        sounds = {it.number: it.sound(start, SEGMENT) for it in company}
        lacks = {it: np.isnan(sound).mean() for it, sound in sounds.items()}
        if not (sounds := {it: sound for it, sound in sounds.items() if lacks[it] < 1}):
            return None
        kept = self._witnesses.get(start, {})
        witnesses = sounds | {it: kept[it] for it in kept if np.isnan(kept[it]).mean() < lacks.get(it, 1)}
        if len(sounds) < min(len(company), 3):
            self._witnesses[start] = witnesses
        if len(sounds) < 3 and not is_backlog:
            return {it: it in self._past.left for it in sounds}
        found = {
            it: is_out for it, is_out in self._past.judge(witnesses, clarities_of(witnesses)).items() if it in sounds
        }
        alone = {it for it in found if found[it]} - self._past.left
        is_strict = is_backlog and len(company) > max(len(sounds), 2)  # of two, neither could outvote the other
        may_go = is_strict or len(sounds) - len(alone) >= max(len(sounds) / 2, 2)
        return {it: is_out for it, is_out in found.items() if it not in alone or (may_go and lacks[it] < 0.5)}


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
    if any(hold.was_elsewhere):
        device.blank(hold.segment - 1)
    hold.was_elsewhere = False, False


def _note(device: Device, hold: Hold, is_elsewhere: bool, is_last: bool) -> None:
    """A segment next to one from elsewhere may be partly from there. So each waits for the verdict on the next."""
    if is_elsewhere or any(hold.was_elsewhere):
        device.blank(hold.segment - 1)
    hold.was_elsewhere = hold.was_elsewhere[1], is_elsewhere
    device.vetted_until = hold.segment * SEGMENT
    if is_last and not is_elsewhere:
        device.vetted_until += SEGMENT
        if hold.was_elsewhere[0]:
            device.blank(hold.segment)
    hold.segment += 1
