"""The bridge: devices' numbered samples and their times of arrival go in, and sound for each one's node comes out.

That sound is in step, levelled, and dated by the host's clock. No sound shows the delay that all devices share, so the
promptest is taken to have none, as any node's sound card is. See journal/bridge.md.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial
from itertools import count
from typing import Literal

from msgspec import Struct

from micmesh.bridge.analysis import Analyst, Findings
from micmesh.bridge.dated import Dated
from micmesh.bridge.device import Device
from micmesh.bridge.outages import KEPT_S, Outages
from micmesh.bridge.paths import LESSON, Paths
from micmesh.bridge.rates import SEGMENT
from micmesh.bridge.vetting import Vetting
from micmesh.bridge.watch import SlipWatch
from micmesh.common import InputError
from micmesh.dsp.primitives.units import RATE_HZ, Samples
from micmesh.orders.spans import Moment

RATES_HZ = (8000, 11025, 12000, 16000, 22050, 24000, 32000, 44100, 48000, 88200, 96000)
MOST_DEVICES = 24
MOST_WAIT_S = 0.09  # a head waits 96 ms for its signals

_WAIT_MARGIN_S, _WAIT_FALL_S = 0.003, 0.002  # the wait rises at once, and falls by so much in a segment
_TOO_LATE_S, _IN_TIME_S = MOST_WAIT_S + 0.02, MOST_WAIT_S + 0.01  # most blocks of a device at the limit are in time
_PROMPT_S = 0.07
_SUPPRESSED_DB, _PLAIN_DB = 5.0, 2.0
_UNSTEADY_UPSETS, _STEADY_UPSETS = 2.5, 2.0
_SILENT_S = 1.5
_SEGMENT_WAIT_S = 0.2
_PPM_A_SECOND_LATE, _MOST_COMMON_PPM, _MOST_PPM_STEP = 30_000, 400, 3.0
_MISDATED_S = 0.04
_UNSEEN_SEGMENTS = 1  # before the first that is wholly from elsewhere, one may be partly so

_TOO_LATE = (
    "Its sound comes too late to be used live. Disconnect any Bluetooth headset, close other apps, or move nearer to "
    "the access point."
)
_SUPPRESSES = "It suppresses noise, which spoils the separation. Turn off voice isolation or noise reduction."
_MISNUMBERED = "Its sound is damaged or wrongly numbered, or does not come at the rate that it named."
_ELSEWHERE = "It hears something that no other device hears. Lay it on the table in the room."
_UNHEARD = "It has not yet heard the same sound as the other devices."


class Status(Struct, frozen=True):
    state: Literal["silent", "finding", "in_step", "left_out"]
    reason: str = ""
    late_ms: int | None = None  # after the promptest device's promptest packets


class Bridge:
    """Call it from one thread. Only the jobs that it hands out may run on another."""

    def __init__(self) -> None:
        self.wait_s = 0.0  # from a sound until the nodes have it
        self.outages = Outages()
        self._devices: dict[str, Device] = {}
        self._by_number: dict[int, Device] = {}
        self._watches: dict[Device, SlipWatch] = {}
        self._paths, self._next_lesson = Paths(), 0
        self._numbers = count()
        self._analyst, self._vetting = Analyst(), Vetting()
        self._next_segment, self._has_job_out = 0, False
        self._common_ppm = 0.0
        self._together_from = 0  # the date of the last segment in which all devices in use heard one talk

    def join(self, device: str, rate_hz: int, now_s: float) -> None:
        """A new numbering begins. If the device was here before, its rate and its levels are remembered."""
        if rate_hz not in RATES_HZ:
            raise InputError(f"{rate_hz} Hz is no common sampling rate; use 16000, 44100 or 48000")
        if device in self._devices:
            self._devices[device].start(rate_hz)
        elif len(self._devices) < MOST_DEVICES:
            it = self._devices[device] = Device(next(self._numbers), rate_hz)
            self._by_number[it.number], self._watches[it] = it, SlipWatch(it)
        else:
            raise InputError(f"the room already has {MOST_DEVICES} devices, which is the most")

    def leave(self, device: str) -> None:
        if it := self._devices.pop(device, None):
            del self._by_number[it.number], self._watches[it]
            self._paths.forget(it.number)

    def hear(
        self, device: str, first: int, samples: Samples, now_s: float, held_s: float = 0, awaited_from: int = 0
    ) -> list[Dated]:
        """Takes a packet of up to a second, numbered at the device's rate. Returns sound for that device's node.

        The device has held its last sample back for `held_s`. No sample before `awaited_from` can still come.
        """
        if not (it := self._devices.get(device)):
            return []
        end, it.is_held_up = it.tape.end, it.delays.may_be_held_up and self._is_the_network_slow(now_s)
        it.hear(first, samples, now_s, held_s, awaited_from)
        if it.tape.end == end or not it.is_placed:
            return []
        if it.is_held_up or it.is_catching_up:  # its times of arrival tell nothing of slips
            self._watches[it].start_again()
        else:
            self._watches[it].look(self._paths, self._by_number, now_s)
        if (lesson := math.floor((now_s - self.wait_s) * RATE_HZ / LESSON) - 1) >= self._next_lesson:
            self._next_lesson = lesson + 1
            self._learn_the_paths(lesson * LESSON, now_s)
        return self._give(it, now_s)

    def take_vetted(self, device: str, now_s: float) -> list[Dated]:
        """Sound that has been vetted since the device's last packet."""
        it = self._devices.get(device)
        return self._give(it, now_s) if it and not it.doubted and it.given_until < it.vetted_until else []

    def _give(self, it: Device, now_s: float) -> list[Dated]:
        given = it.give(self.wait_s, now_s)
        if given and (until_s := it.given_until / RATE_HZ) > now_s - _SILENT_S:
            self.outages.note_heard(max(given[0].first / RATE_HZ, now_s - _SILENT_S), until_s)
        return given

    def given_until_s(self, device: str, now_s: float) -> float:
        """Its node will get no earlier sound."""
        if not (it := self._devices.get(device)):
            return -math.inf
        return now_s if it.is_placed and not it.is_used else it.given_until / RATE_HZ

    def unproved(self, device: str) -> tuple[Moment, ...]:
        """Returns when it may not have been in the room, as far as its node has had that sound or will have it."""
        return tuple(self._devices[device].unproved) if device in self._devices else ()

    def status(self, device: str, now_s: float) -> Status:
        if not (it := self._devices.get(device)) or now_s > it.heard_s + _SILENT_S:
            return Status("silent")
        late_ms = round(1000 * it.delays.usual.most_s) if it.is_placed else None
        if it.is_unsteady or now_s > it.sounded_s + _SILENT_S + _SEGMENT_WAIT_S:
            return Status("left_out", _MISNUMBERED, late_ms)
        if not it.is_placed:
            return Status("finding", _UNHEARD)
        if it.is_used:
            return Status("in_step", "", late_ms)
        reason = _ELSEWHERE if it.is_elsewhere else _TOO_LATE if it.is_too_late else _SUPPRESSES
        return Status("left_out", reason, late_ms)

    def levelling(self, device: str) -> Samples:
        """The taps of the filter that a device's sound now goes through."""
        return self._devices[device].taps

    def take_job(self, now_s: float) -> Callable[[], Findings] | None:
        """About once a second there is one. Its result must go to `finish`."""
        sounding, number = self._sounding(now_s), math.floor((now_s - _SEGMENT_WAIT_S) * RATE_HZ / SEGMENT) - 1
        self._vetting.step(self._devices.values(), sounding, number, now_s)
        if all(it.is_catching_up for it in sounding):  # then devices are placed by their backlogs, once two have come
            number = min([number, *(it.heard_until // SEGMENT - 1 for it in sounding if not it.is_placed)])
            if not sounding or len(sounding) < min(len(self._devices), 2):
                return None
        if self._has_job_out or number < self._next_segment:
            return None
        heard = {it.number: it.segment(number) for it in sounding}
        self._next_segment, self._has_job_out = number + 1, True
        return partial(self._analyst.analyse, number, heard, {it.number for it in self._devices.values()})

    def finish(self, findings: Findings, now_s: float) -> None:
        self._has_job_out, self._vetting.present = False, findings.whereabouts or self._vetting.present
        sounding = self._sounding(now_s)
        were_placed = sum(it.is_placed for it in sounding)
        for it in sounding:
            if not it.doubted:
                it.delays.judge()
            if it.number in findings.heard and findings.heard[it.number].breaks == it.breaks:
                self._correct(it, findings, now_s)
            it.is_unsteady = it.upsets > (_STEADY_UPSETS if it.is_unsteady else _UNSTEADY_UPSETS)
        if placed := [it for it in sounding if it.is_placed]:
            if len(placed) > 1 and all(it.is_unsteady for it in placed):  # yet their sound agrees
                for it in placed:
                    it.is_unsteady = False
            self._withhold_the_absent(placed, findings)
            self._find_the_absent(placed, findings.are_elsewhere)
            self._keep_the_date([it for it in placed if not it.is_unsteady], are_new=len(placed) >= 2 * were_placed)
            _leave_out(placed, findings.suppressions_db)
            needed_s = max([0.0, *(it.delays.usual.most_s for it in placed if it.is_used)]) + _WAIT_MARGIN_S
            self.wait_s = min(max(needed_s, self.wait_s - _WAIT_FALL_S), MOST_WAIT_S)
            sure = {it.number for it in placed} - findings.slipped.keys()
            self._paths.choose([pair for pair in findings.pairs if {*pair} <= sure])
        if len(placed) > were_placed:  # a newcomer may have slipped since the segment that placed it
            for date in range((self._next_segment - 1) * SEGMENT, self._next_segment * SEGMENT, LESSON):
                self._learn_the_paths(date, now_s)
        for it in sounding:
            it.set_rate(findings.ppm.get(it.number, 0.0) + self._common_ppm)

    def _is_the_network_slow(self, now_s: float) -> bool:
        """Devices that fail to count a pause do so one at a time."""
        placed = [it for it in self._sounding(now_s) if it.is_placed]
        return sum(it.delays.may_be_held_up for it in placed) > max(len(placed) / 2, 1)

    def _withhold_the_absent(self, placed: list[Device], findings: Findings) -> None:
        """Live sound has left before it can be compared. A party may have gone at any time since all were together."""
        start = (self._next_segment - 1) * SEGMENT
        if findings.are_together:
            self._together_from = start
        for device in placed:
            if device.number in findings.are_apart and not device.is_elsewhere:
                is_in_a_party = device.number in self._vetting.present.left
                since = max(self._together_from, start - KEPT_S * RATE_HZ) if is_in_a_party else start
                device.withhold(min(since, start - _UNSEEN_SEGMENTS * SEGMENT), device.given_until)

    def _find_the_absent(self, placed: list[Device], are_elsewhere: Mapping[int, bool]) -> None:
        """Half of the devices stay, and at least two, unless echoes show which have left."""
        for it in placed:
            if it.is_elsewhere:  # so that it does not give that sound when it returns
                it.given_until = max(it.given_until, self._next_segment * SEGMENT)
            others_here = sum(not each.is_elsewhere for each in placed if each is not it)
            may_go = (
                it.is_elsewhere or it.number in self._vetting.present.left or others_here >= max(len(placed) / 2, 2)
            )
            it.is_elsewhere = are_elsewhere.get(it.number, it.is_elsewhere) and may_go

    def _learn_the_paths(self, date: int, now_s: float) -> None:
        self._paths.learn({it.number: it.sound(date, LESSON) for it in self._sounding(now_s) if it.is_sure})

    def _sounding(self, now_s: float) -> list[Device]:
        return [it for it in self._devices.values() if now_s <= it.sounded_s + _SILENT_S and it.tape.end]

    def _correct(self, it: Device, findings: Findings, now_s: float) -> None:
        if it.is_placed and it.number in findings.slipped | findings.late:
            it.upset()
            self._paths.forget(it.number)
        if it.number in findings.slipped:
            self._watches[it].start_again()
            it.mend(-findings.slipped[it.number])
        if it.number in findings.late:
            it.move(findings.late[it.number])
            self._watches[it].start_again()
            if not it.is_placed:
                has_company = any(other.is_sure for other in self._sounding(now_s))
                it.settle()
                if it.is_placed and it.given_until and has_company:
                    self._watches[it].expect_a_return(now_s)
        if it.number in findings.gains_db:
            it.level(findings.gains_db[it.number])

    def _keep_the_date(self, placed: list[Device], are_new: bool) -> None:
        """Steers all rates alike, which is nothing to the filter, so that the promptest device stays on time.

        A step makes every stream jump, so there is one only at the start, or when the dates are of no use.
        """
        late_s = min((it.delays.usual.least_s for it in placed), default=0.0)
        are_overdue = late_s > _MISDATED_S and any(it.delays.usual.most_s > _TOO_LATE_S for it in placed)
        if are_new or late_s < -_MISDATED_S or are_overdue:
            for it in self._devices.values():
                it.move(-late_s * RATE_HZ)
        else:
            wanted_ppm = min(max(-_PPM_A_SECOND_LATE * late_s, -_MOST_COMMON_PPM), _MOST_COMMON_PPM)
            self._common_ppm += min(max((wanted_ppm - self._common_ppm) / 4, -_MOST_PPM_STEP), _MOST_PPM_STEP)


def _leave_out(placed: list[Device], suppressions_db: Mapping[int, float]) -> None:
    """Lateness of all devices, or suppression on most, does less harm than to go without them would."""
    steady_s = sorted(it.delays.usual.most_s for it in placed if not it.is_unsteady)
    needed_s = steady_s[: 2 if len(steady_s) > 2 else 1]  # one device alone separates nobody
    excused_s = max(max(needed_s, default=0.0) - _PROMPT_S, 0)
    for it in placed:
        if not it.hold:  # a backlog is late anyway, and would be dropped
            it.is_too_late = it.delays.usual.most_s - excused_s > (_IN_TIME_S if it.is_too_late else _TOO_LATE_S)
        if it.number in suppressions_db:
            it.suppresses_noise = suppressions_db[it.number] > (_PLAIN_DB if it.suppresses_noise else _SUPPRESSED_DB)
    if sum(it.is_used for it in placed) < max(sum(it.suppresses_noise for it in placed), 2):
        for it in placed:
            it.suppresses_noise = False
