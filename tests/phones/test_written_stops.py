"""A stop is written once, in a device's own sample numbers, so no later word of its time moves it (YS2)."""

import asyncio
import math
import os
from types import SimpleNamespace

import pytest

from micmesh.bridge.bridge import Bridge
from micmesh.devices.bridged_sound import BridgedSound
from micmesh.phones.device import Line
from micmesh.phones.sender import Sender
from micmesh.phones.table import Table
from micmesh.phones.wire import Report
from tests.orders.test_restarted_host import confirmed, fetched, restarted
from tests.phones.bench import asynchronous
from tests.phones.test_protocol import BLOCK, RATE_HZ, TICK_S, ticks_in


class Host:
    """A real sender and a real table, with a node whose word the test gives. Each sample is its own tick."""

    def __init__(self, folder):
        self.tick, self.sent, self.sender = 0, set(), Sender(7, RATE_HZ)
        self._file, self._ends = folder / "devices.json", os.pipe2(os.O_NONBLOCK)
        self._to_the_phone = []
        self._line = Line(self._to_the_phone.append, lambda: None)
        self.boot(uptime_s=1000.0)
        self.device = self.table.add_phone("phone")

    def take(self, wanted=""):
        self.node = SimpleNamespace(name="device-1", is_revoked=False, needed_from_s=-math.inf, pipe=self._ends[1])
        self.node.listening, self.node.label, self.node.gateway_ahead_s = lambda _: None, "", None
        return self.node

    def boot(self, uptime_s):
        self.zero_s = uptime_s - self.tick * TICK_S
        self.table, self.sound = Table(self._file, self, Bridge()), BridgedSound(self._ends[0])
        self.device = next(iter(self.table.devices.values()), None)

    def order(self, label, start_tick, stop_tick=math.inf):
        span = self.zero_s + start_tick * TICK_S, self.zero_s + stop_tick * TICK_S
        self.node.listening, self.node.label = lambda _: span, label

    def play(self, ticks, is_in_reach=True):
        for _ in range(ticks):
            self.tick += 1
            now_s = self.zero_s + self.tick * TICK_S
            self.device.heard_at_s = max(min(self.device.heard_at_s, now_s), now_s - 100)
            messages = self.sender.capture(self.tick.to_bytes(2, "little") * BLOCK, self.tick * TICK_S)
            orders, self._to_the_phone[:] = self._to_the_phone[:], []
            messages += [sound for order in orders if is_in_reach for sound in self.sender.receive(order)]
            for message in messages if is_in_reach else ():
                if isinstance(message, Report):
                    self.table.take_report(self.device, message, self._line, now_s)
                else:
                    self.sent.update(ticks_in(message))
                    self.device.receiver.take_sound(message, now_s)
            self.table.follow(now_s)
            self.sound.read(now_s)

    async def store(self):
        await self.table.store_the_bounds()
        await self.table.save()


async def closed_in_an_outage(folder):
    """The room listens from tick 100 to 300 and from 500 to 1000. The phone is out of reach from 400."""
    host = Host(folder)
    host.play(100)
    host.order("a", 100)
    host.play(200)
    host.order("a", 100, 300)
    host.play(100)
    host.play(100, is_in_reach=False)
    host.order("b", 500)
    host.play(500, is_in_reach=False)
    await host.store()
    host.order("b", 500, 1000)
    host.play(30, is_in_reach=False)
    host.sent.clear()
    return host


@asynchronous
async def test_a_node_may_confirm_a_stop_only_once_that_is_on_the_disk(tmp_path):
    host = await closed_in_an_outage(tmp_path)
    assert host.sound.notice.stopped == ""
    await host.store()
    host.play(1, is_in_reach=False)
    assert host.sound.notice.stopped == "b"


@pytest.mark.parametrize("uptime_s", [20.0, 1030.0, 5000.0])
@pytest.mark.parametrize("misplaced_ticks", [-300, 0, 300, 1500])
@asynchronous
async def test_no_later_bridge_asks_beyond_it_wherever_a_new_gateway_puts_it(tmp_path, misplaced_ticks, uptime_s):
    host = await closed_in_an_outage(tmp_path)
    await host.store()
    host.play(2000, is_in_reach=False)
    host.boot(uptime_s + 20)
    host.order("b", 500 + min(misplaced_ticks, 0), 1000 + misplaced_ticks)
    host.play(800)
    assert host.sent <= {*range(100, 301), *range(501, 1001)}
    assert host.sent >= {*range(570, 960 + min(misplaced_ticks, 0))}


@pytest.mark.parametrize("date_error_s", [-3600, -10, -1, 0, 1, 3600])
@pytest.mark.parametrize("late_s", [0, 8, 70])
@asynchronous
async def test_a_real_recorder_that_starts_late_gets_the_backlog_served_and_no_more(tmp_path, late_s, date_error_s):
    """The room listens from tick 500 to 800, and its host is off from 1000 to 2000."""
    host = Host(tmp_path)
    host.order("a", -math.inf, -math.inf)
    host.play(500)
    host.order("b", 500)
    host.play(300, is_in_reach=False)
    host.order("b", 500, 800)
    host.play(200, is_in_reach=False)
    await host.store()
    host.play(1000 + 100 * late_s, is_in_reach=False)
    host.boot(20.0 + late_s)

    second, (span,) = restarted(late_s, date_error_s)
    opened_at = span.start + date_error_s  # on the new gateway's clock
    host.order("b", *(500 + (at - opened_at) / TICK_S for at in second.recorder.spans[-1][1:]))
    host.play(600)
    assert host.sent <= {*range(501, 801)}
    if not date_error_s:
        assert host.sent >= {*range(570, 760)}
        assert fetched(confirmed(second), span, *(opened_at + (it - 500) * TICK_S for it in host.sent)) == {"served"}


@asynchronous
async def test_nor_does_the_same_bridge_if_only_its_node_and_the_gateway_restart(tmp_path):
    host = await closed_in_an_outage(tmp_path)
    host.play(1000, is_in_reach=False)
    host.order("b", 1200, 1700)
    host.play(800)
    assert {*range(570, 960)} <= host.sent <= {*range(501, 1001)}


@asynchronous
async def test_a_node_that_has_missed_a_whole_mute_gets_none_of_it_sent(tmp_path):
    host = Host(tmp_path)
    host.play(100)
    host.order("a", 100)
    host.play(200)
    host.play(700, is_in_reach=False)
    host.order("b", 700, 1000)
    host.play(800)
    assert host.sent >= {*range(770, 960)} and host.sent.isdisjoint(range(400, 700))


@asynchronous
async def test_the_first_writes_of_both_files_may_come_at_once(tmp_path):
    for number in range(20):
        (folder := tmp_path / str(number)).mkdir()
        host = Host(folder)
        await asyncio.gather(host.table.store_the_bounds(), host.table.save())
        host.boot(uptime_s=20.0)
        assert host.device


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="YS4: a wrong date cuts a lone phone's backlog short")
@asynchronous
async def test_a_date_that_is_ahead_costs_none_of_the_backlog(tmp_path):
    host = await closed_in_an_outage(tmp_path)
    await host.store()
    host.play(2000, is_in_reach=False)
    host.boot(40.0)
    host.order("b", 200, 700)
    host.play(800)
    assert host.sent >= {*range(570, 960)}
