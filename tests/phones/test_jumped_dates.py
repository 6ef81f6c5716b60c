"""A meeting closes while its phones are out of reach, and the host comes back with another date (YS4).

Real senders and a real bridge play on virtual time. A node's clock is the host's, so a date that is ahead puts the
meeting that much earlier on it.
"""

import math
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from micmesh.bridge.bridge import Bridge
from micmesh.devices.bridged_sound import BridgedSound
from micmesh.phones.table import Table
from micmesh.phones.wire import Sound
from tests.bridge.table import BEGINS_S
from tests.phones.bench import RATE_HZ, asynchronous
from tests.phones.test_backlogs import Room, assert_whole_and_in_time

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

OPENS_S, CUT_OFF_S, CLOSES_S, RESTARTS_S = 4, 7, 15, 16


class RestartedRoom(Room):
    def __init__(self, folder, phones):
        self.date_s, self.sent_until = 1.8e9, {}
        super().__init__(folder)
        self.span, self.absent = (-math.inf, -math.inf), self.phones[phones:]

    def start_a_bridge(self):
        self.bridge, self._unseated = Bridge(), iter(self.phones)
        self._table = Table(self._file, self, self.bridge)
        devices = [*self._table.devices.values()] or [self._table.add_phone(phone.name) for phone in self.phones]
        for phone, device in zip(self.phones, devices, strict=True):
            phone.device, device.heard_at_s = device, BEGINS_S + self.tick / 200

    def take(self, wanted=""):
        phone = next(self._unseated)
        node = SimpleNamespace(name=phone.name, is_revoked=False, pipe=phone.ends[1], needed_from_s=-math.inf)
        node.listening, node.label, node.gateway_ahead_s = lambda _: self.span, "a" if self.tick else "", self.date_s
        return node

    def release(self, node):
        """As a pool of nodes does, with `take`."""

    def _deliver(self, phone, message, now_s):
        if isinstance(message, Sound):
            self.sent_until[phone] = message.stop
        super()._deliver(phone, message, now_s)

    async def close_in_an_outage(self):
        await self.run_until(OPENS_S)
        self.span = BEGINS_S + OPENS_S, math.inf
        for phone in self.phones:
            phone.device.node.label = "a"
        await self.run_until(CUT_OFF_S)
        await self.run_until(CLOSES_S, away=self.phones)
        self.span = BEGINS_S + OPENS_S, BEGINS_S + CLOSES_S
        await self.run_until(RESTARTS_S, away=self.phones)
        await self._table.store_the_bounds()
        await self._table.save()

    async def restart(self, ahead_s):
        """Afterwards each phone's `got` is by the meeting's own dates."""
        self.date_s += ahead_s
        self.span = tuple(at_s - ahead_s for at_s in self.span)
        self.start_a_bridge()
        for phone in self.phones:
            phone.playout, phone.got[:] = BridgedSound(phone.ends[0]), np.nan
        await self.run_until(31.9, away=self.absent)
        for phone in self.phones:
            phone.got = np.roll(phone.got, round(ahead_s * RATE_HZ))

    def drop_unnoticed(self, phone, seconds):
        """Its count falls behind, as if that had happened early in the outage."""
        del phone.sender._kept[2 * 8 * RATE_HZ : 2 * (8 + seconds) * RATE_HZ]
        phone.sender._position -= seconds * RATE_HZ


@pytest.mark.parametrize("ahead_s", [4, 0, -3])
@asynchronous
async def test_a_jump_of_the_date_costs_none_of_the_backlog_and_leaves_it_in_its_place(tmp_path, ahead_s):
    with closing(RestartedRoom(tmp_path, phones=4)) as room:
        await room.close_in_an_outage()
        await room.restart(ahead_s)
    assert_whole_and_in_time(room.phones, CUT_OFF_S, CLOSES_S - 1)
    assert all(abs(phone.lag(CUT_OFF_S)) < 0.05 * RATE_HZ for phone in room.phones)
    assert max(room.sent_until.values()) < CLOSES_S * RATE_HZ


@asynchronous
async def test_a_phone_that_never_returns_does_not_keep_the_others_from_showing_the_jump(tmp_path):
    with closing(RestartedRoom(tmp_path, phones=3)) as room:
        await room.close_in_an_outage()
        await room.restart(ahead_s=4)
    assert all(room.sent_until[phone] > (CLOSES_S - 0.5) * RATE_HZ for phone in room.phones[:3])


@pytest.mark.parametrize("phones", [1, 4])
@asynchronous
async def test_a_phone_that_has_dropped_samples_unnoticed_sends_nothing_from_after_the_close(tmp_path, phones):
    """It shows the very jump that a wrong date would, so one phone is not believed."""
    with closing(RestartedRoom(tmp_path, phones)) as room:
        await room.close_in_an_outage()
        room.drop_unnoticed(room.phones[0], seconds=4)
        await room.restart(ahead_s=0)
    assert CUT_OFF_S * RATE_HZ < room.sent_until[room.phones[0]] < (CLOSES_S - 4) * RATE_HZ
    assert all(room.sent_until[phone] > (CLOSES_S - 0.5) * RATE_HZ for phone in room.phones[1:phones])


@asynchronous
async def test_a_rooms_only_phone_leaves_what_it_may_not_send_as_a_hole(tmp_path):
    """The gateway names a hole as a gap. Sound that was dated late would hide it."""
    with closing(RestartedRoom(tmp_path, phones=1)) as room:
        await room.close_in_an_outage()
        for phone in room.absent:
            room._table.remove(phone.device)
        await room._table.save()
        room.phones, room.absent = room.phones[:1], []
        await room.restart(ahead_s=4)
    (phone,) = room.phones
    assert abs(phone.lag(CUT_OFF_S + 1)) < 0.05 * RATE_HZ
    assert np.isnan(phone.between(CLOSES_S - 4, CLOSES_S)).all()
