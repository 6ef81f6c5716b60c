"""Real senders, the bridge and the pipes to its nodes, on virtual time: a backlog arrives whole and rightly dated."""

import asyncio
import heapq
import itertools
import math
import os
from contextlib import closing
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from micmesh.bridge.bridge import Bridge
from micmesh.bridge.device import Device
from micmesh.devices.bridged_sound import BridgedSound
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.phones.device import Line
from micmesh.phones.sender import Sender
from micmesh.phones.table import Table
from micmesh.phones.wire import Report, Sound
from tests.bridge.table import BEGINS_S, Phone
from tests.bridge.test_absent_phones import carried, carried_out
from tests.phones.bench import RATE_HZ, asynchronous

pytestmark = pytest.mark.slow


class Room:
    def __init__(self, folder):
        self.phones, self.tick, self.loss, self._random = [Phone(it) for it in range(4)], 0, 0.0, Random(0)
        self.span, self._air, self._numbers, self._file = (BEGINS_S, math.inf), [], itertools.count(), folder / "none"
        for it in self.phones:
            it.sender, it.ends = Sender(it.seat, RATE_HZ), os.pipe2(os.O_NONBLOCK)
            it.playout, it.delay_s = BridgedSound(it.ends[0]), 0.005
            it.line = Line(lambda message, it=it: self.post(it, message), lambda: None)
        self.start_a_bridge()

    def start_a_bridge(self):
        self.bridge = Bridge()
        self._table = Table(self._file, None, self.bridge)
        for it in self.phones:
            it.device = self._table.add(it.name)
            it.device.heard_at_s = BEGINS_S + self.tick / 200  # the table has read the machine's clock
            node = SimpleNamespace(name=it.name, is_revoked=False, pipe=it.ends[1], needed_from_s=math.inf)
            node.listening, node.label, node.gateway_ahead_s = lambda _: self.span, "", None
            it.device.seat(node)

    def close(self):
        for end in (end for it in self.phones for end in it.ends):
            os.close(end)

    async def run_until(self, stop_s, away=()):
        for it in self.phones:
            it.is_stalled = it in away
        while self.tick < 200 * stop_s:
            self.tick += 1
            now_s = BEGINS_S + self.tick / 200
            for it in self.phones if self.tick % 2 == 0 else ():
                block = 32768 * it.sound[80 * self.tick - 160 : 80 * self.tick]
                self.post(it, *it.sender.capture(block.astype("<i2").tobytes(), now_s))
                while due := it.playout.read(now_s):
                    it.got[due.first_sample - round(BEGINS_S * RATE_HZ) :][: due.samples.shape[1]] = due.samples[0]
            while self._air and self._air[0][0] <= self.tick:
                self._deliver(*heapq.heappop(self._air)[2:], now_s)
            await asyncio.sleep(0)
            if self.tick % 4 == 0:
                self._table.follow(now_s)
            if job := self.bridge.take_job(now_s):
                self.bridge.finish(job(), now_s)

    def awaited_from_s(self, phone):
        return phone.device.node.awaited_from_s(BEGINS_S + self.tick / 200) - BEGINS_S

    def post(self, phone, *messages):
        for message in messages:
            if not phone.is_stalled and self._random.random() >= self.loss:
                heapq.heappush(self._air, (self.tick + round(200 * phone.delay_s), next(self._numbers), phone, message))

    def _deliver(self, phone, message, now_s):
        if isinstance(message, Report):
            self._table.take_report(phone.device, message, phone.line, now_s)
        elif isinstance(message, Sound):
            phone.device.hear(message, now_s)
        else:
            self.post(phone, *phone.sender.receive(message))


@pytest.fixture
def room(tmp_path):
    with closing(Room(tmp_path)) as it:
        yield it


def served(phone, start_s, stop_s):
    """Returns what its node has had of that time, less what the gateway is told to withhold."""
    sound = phone.got.copy()
    for span in phone.playout.notice.unproved:
        sound[slice(*(max(round((at_s - BEGINS_S) * RATE_HZ), 0) for at_s in span))] = np.nan
    return sound[round(start_s * RATE_HZ) : round(stop_s * RATE_HZ)]


def assert_whole_and_in_time(phones, start_s, stop_s):
    assert_saved_in_time(phones, start_s, stop_s)
    assert not any(np.isnan(served(it, start_s, stop_s)).any() for it in phones)


def assert_saved_in_time(phones, start_s, stop_s):
    for it in phones:
        assert not np.isnan(it.between(start_s, stop_s)).any()
        assert all(abs(it.lag(at_s) - it.lag(start_s)) < 0.01 * RATE_HZ for at_s in range(start_s, stop_s))


_UNPROVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="ED2: nothing shows that those phones stayed")
saved_and_served = pytest.mark.parametrize(
    "assert_kept",
    [
        pytest.param(assert_saved_in_time, id="saved"),
        pytest.param(assert_whole_and_in_time, id="served", marks=_UNPROVED),
    ],
)


@pytest.mark.parametrize("restarts", [False, True])
@asynchronous
async def test_an_outage_of_the_network_or_the_bridge_loses_nothing(room, restarts):
    await room.run_until(5)
    await room.run_until(19, away=room.phones)
    if restarts:
        room.start_a_bridge()
    assert all(room.awaited_from_s(it) < 5 for it in room.phones)
    await room.run_until(31)
    assert_whole_and_in_time(room.phones, 2, 30)
    assert all(room.awaited_from_s(it) == 26 for it in room.phones)


@asynchronous
async def test_nor_does_one_after_which_a_connection_delivers_old_reports(room):
    await room.run_until(5)
    await room.run_until(19, away=room.phones)
    for it in room.phones:
        order = it.device.order(it.seat, BEGINS_S + 19)
        it.is_stalled = False
        room.post(it, Report(it.seat, RATE_HZ, order.answers + 320, order.challenge))
    await room.run_until(31)
    assert_whole_and_in_time(room.phones, 2, 30)


@asynchronous
async def test_a_phone_that_alone_was_out_of_reach_is_not_awaited_and_sends_little_of_what_it_heard_there(room):
    await room.run_until(5)
    await room.run_until(22, away=(away := room.phones[:1]))
    assert room.awaited_from_s(away[0]) == 17
    await room.run_until(27)
    assert np.isnan(away[0].between(5.1, 15)).all()
    assert_whole_and_in_time(away, 22, 26)


@pytest.mark.parametrize("restarts", [False, True])
@asynchronous
async def test_a_meeting_that_closes_in_an_outage_gets_its_end(room, restarts):
    await room.run_until(5)
    await room.run_until(15, away=room.phones)
    room.span = BEGINS_S, BEGINS_S + 15
    await room.run_until(23, away=room.phones)
    if restarts:
        room.start_a_bridge()
    assert room.awaited_from_s(room.phones[0]) < 5
    await room.run_until(31.9)
    assert_whole_and_in_time(room.phones, 2, 14)
    assert all(np.isnan(it.between(15, 32)).all() and room.awaited_from_s(it) > 15 for it in room.phones)


@pytest.mark.parametrize(("loss", "delay_s"), [(0.02, 0.025), (0, 0.3)])
@asynchronous
async def test_a_slow_or_lossy_network_loses_nothing(room, loss, delay_s):
    await room.run_until(5)
    for it in room.phones:
        it.delay_s, room.loss = delay_s, loss
    await room.run_until(16)
    assert_whole_and_in_time(room.phones, 2, 14)


@asynchronous
async def test_a_phone_that_comes_back_to_a_slow_network_still_gives_its_backlog(room):
    await room.run_until(5)
    await room.run_until(19, away=room.phones)
    room.phones[0].delay_s = 0.15
    await room.run_until(30)
    assert_whole_and_in_time(room.phones, 2, 19)


@pytest.mark.xfail(raises=AssertionError, reason="PH4: sound waits for a round trip")
@asynchronous
async def test_phones_whose_packets_take_40_ms_are_used(room):
    for it in room.phones[2:]:
        it.delay_s = 0.04
    await room.run_until(10)
    assert_whole_and_in_time(room.phones, 6, 9)


def let_two_take_turns(room):
    keys = {"nodes": 4, "talkers": 2, "size_m": [7, 5, 3], "rt60_s": 0.3, "at_once": 1.0}
    scene = Scene.load(render(parse({"seed": 3, "duration_s": 60, "room": [keys]}))["aspen"])
    sounds = np.array([scene.mic(it, 0, 32 * RATE_HZ) for it in range(4)])
    for it in room.phones:
        it.sound = 0.3 * sounds[it.seat] / np.abs(sounds[:, : 20 * RATE_HZ]).max()
        it.sound = it.sound.clip(-0.99, 0.99)


@asynchronous
async def test_talkers_who_take_turns_are_no_slips(room, monkeypatch):
    upsets = []
    monkeypatch.setattr(Device, "upset", lambda it: upsets.append(it.number))
    let_two_take_turns(room)
    await room.run_until(20)
    assert not upsets


@pytest.mark.parametrize("restarts", [False, True])
@asynchronous
async def test_nor_is_their_backlog_in_doubt_if_every_phone_brings_it(room, restarts):
    let_two_take_turns(room)
    await room.run_until(8)
    await room.run_until(20, away=room.phones)
    if restarts:
        room.start_a_bridge()
    await room.run_until(31)
    assert not any(np.isnan(served(it, 7, 30)).any() for it in room.phones)


@pytest.mark.parametrize("closed_at_s", [16.1, 16.4])
@asynchronous
async def test_nor_is_its_end_if_the_close_leaves_only_a_syllable_in_the_last_segment(room, closed_at_s):
    """That segment begins at 15.36 s, just before the talker pauses. The sound ends 0.3 s before the close."""
    keys = {"nodes": 3, "talkers": 1, "size_m": [5, 4, 3], "rt60_s": 0.3}
    scene = Scene.load(render(parse({"duration_s": 20, "room": [keys]}))["aspen"])
    sounds = np.array([scene.mic(seat, 0, scene.samples) for seat in range(3)])
    sounds = 0.3 * np.roll(sounds, round(0.3 * RATE_HZ), axis=1) / np.abs(sounds).max()
    for phone, seat in zip(room.phones, (0, 1, 2, 2), strict=True):
        phone.sound = np.tile(sounds[seat], 2)
    await room.run_until(8)
    await room.run_until(closed_at_s, away=room.phones)
    room.span = BEGINS_S, BEGINS_S + closed_at_s
    await room.run_until(18, away=room.phones)
    room.start_a_bridge()
    await room.run_until(28)
    assert not any(np.isnan(served(phone, 7, closed_at_s - 0.4)).any() for phone in room.phones)


@pytest.mark.parametrize("stallers", [1, 4])
@asynchronous
async def test_a_stall_that_loses_samples_in_an_outage_costs_only_those(room, stallers):
    await room.run_until(5)
    await room.run_until(10, away=room.phones)
    senders = [it.sender for it in room.phones]
    for it in room.phones[:stallers]:
        it.sender = SimpleNamespace(capture=lambda *_: [], receive=lambda _: [])
    await room.run_until(12, away=room.phones)
    for it, sender in zip(room.phones, senders, strict=True):
        it.sender = sender
    await room.run_until(18, away=room.phones)
    await room.run_until(30)
    assert_saved_in_time(room.phones, 2, 9)
    assert_saved_in_time(room.phones, 13, 29)
    assert all(abs(it.lag(14) - it.lag(3)) < 0.01 * RATE_HZ for it in room.phones)


@pytest.mark.parametrize(("sooner_s", "restarts"), [(0, False), (3, False), (0, True), (3, True)])
@saved_and_served
@asynchronous
async def test_a_phone_that_was_carried_out_in_an_outage_gives_nothing_of_that(room, assert_kept, sooner_s, restarts):
    (absent := room.phones[0]).sound = carried_out(0, 7).sound
    await room.run_until(5)
    await room.run_until(19 - sooner_s, away=room.phones)
    if restarts:
        room.start_a_bridge()
    await room.run_until(19, away=room.phones[1:])
    await room.run_until(28)
    assert_kept(room.phones[1:], 2, 27)
    assert_whole_and_in_time(room.phones[1:], 2, 3)
    assert_whole_and_in_time(room.phones[1:], 22, 27)
    assert np.isnan(served(absent, 7, 28)).all()


@pytest.mark.parametrize("leavers", [1, 3])
@asynchronous
async def test_echoes_that_the_bridge_has_had_time_to_learn_show_who_stayed(room, leavers):
    outside = slice(13 * RATE_HZ, None)
    for it in room.phones[:leavers]:
        it.sound[outside] = Phone(it.seat, shape=carried).sound[outside]
    await room.run_until(12)
    await room.run_until(22, away=room.phones)
    await room.run_until(30)
    assert all(np.isnan(served(it, 13, 21)).all() for it in room.phones[:leavers])
    (assert_whole_and_in_time if leavers == 1 else assert_saved_in_time)(room.phones[leavers:], 2, 20)


@asynchronous
async def test_nor_does_one_that_alone_was_out_of_reach(room):
    absent, outside = room.phones[0], slice(6 * RATE_HZ, 12 * RATE_HZ)
    absent.sound[outside] = carried_out(0, 0).sound[outside]
    await room.run_until(5)
    await room.run_until(12, away=[absent])
    await room.run_until(18)
    assert np.isnan(absent.between(6, 12)).all()
    assert_whole_and_in_time([absent], 15, 17)


@asynchronous
async def test_nor_do_two_that_left_together_and_come_back_first(room):
    for it in room.phones[:2]:
        it.sound = Phone(it.seat, shape=carried).sound
    await room.run_until(5.5)
    await room.run_until(16, away=room.phones)
    await room.run_until(19, away=room.phones[2:])
    await room.run_until(28)
    assert_whole_and_in_time(room.phones[2:], 2, 27)
    assert all(np.isnan(it.between(6, 28)).all() for it in room.phones[:2])


@saved_and_served
@asynchronous
async def test_a_phone_that_never_comes_back_costs_the_others_no_sound(room, assert_kept):
    await room.run_until(5)
    await room.run_until(12, away=room.phones)
    await room.run_until(30, away=room.phones[:1])
    assert_kept(room.phones[1:], 2, 29)
    assert_whole_and_in_time(room.phones[1:], 2, 3)
    assert_whole_and_in_time(room.phones[1:], 14, 29)


@asynchronous
async def test_the_only_phone_to_come_back_is_heard_from_then_on(room):
    await room.run_until(5)
    await room.run_until(9, away=room.phones)
    await room.run_until(30, away=room.phones[1:])
    assert_whole_and_in_time(room.phones[:1], 10, 29)


@asynchronous
async def test_and_its_backlog_is_saved_and_withheld(room):
    await room.run_until(5)
    await room.run_until(9, away=room.phones)
    await room.run_until(24, away=room.phones[1:])
    assert_saved_in_time(room.phones[:1], 2, 9)
    assert np.isnan(served(room.phones[0], 5.2, 8)).all()


@pytest.mark.parametrize(("restarts", "last_back_s"), [(False, 17), (True, 17), (False, 31)])
@asynchronous
async def test_most_phones_that_left_together_are_not_served(room, restarts, last_back_s):
    for it in room.phones[:3]:
        it.sound = Phone(it.seat, shape=carried).sound
    await room.run_until(5.9)
    await room.run_until(17, away=room.phones)
    if restarts:
        room.start_a_bridge()
    await room.run_until(last_back_s, away=room.phones[3:])
    await room.run_until(31.9)
    assert all(np.isnan(served(it, 6, 17)).all() for it in room.phones[:3])
    if last_back_s == 17 and not restarts:  # a new bridge cannot date a phone that shares no sound
        assert_saved_in_time(room.phones[3:], 7, 16)


@saved_and_served
@asynchronous
async def test_half_of_the_phones_are_not_awaited_for_long(room, assert_kept):
    await room.run_until(5)
    await room.run_until(9, away=room.phones)
    await room.run_until(23, away=room.phones[:2])
    assert_kept(room.phones[2:], 2, 22)
    assert_whole_and_in_time(room.phones[2:], 2, 3)
    assert_whole_and_in_time(room.phones[2:], 11, 22)


@saved_and_served
@asynchronous
async def test_a_new_bridge_does_not_wait_long_for_phones_that_had_left(room, assert_kept):
    await room.run_until(5)
    await room.run_until(8, away=room.phones[:2])
    await room.run_until(12, away=room.phones)
    room.start_a_bridge()
    await room.run_until(30, away=room.phones[:2])
    assert_kept(room.phones[2:], 2, 29)
    assert_whole_and_in_time(room.phones[2:], 2, 6)
    assert_whole_and_in_time(room.phones[2:], 14, 29)


@asynchronous
async def test_two_that_left_together_and_come_back_long_before_the_rest_give_nothing_of_that(room):
    for it in room.phones[:2]:
        it.sound = Phone(it.seat, shape=carried).sound
    await room.run_until(5.5)
    await room.run_until(12, away=room.phones)
    await room.run_until(26, away=room.phones[2:])
    await room.run_until(31)
    assert all(np.isnan(served(it, 6, 12)).all() for it in room.phones[:2])


@saved_and_served
@asynchronous
async def test_a_room_of_two_phones_that_come_back_far_apart_loses_nothing(room, assert_kept):
    for it in room.phones[2:]:
        it.device.unseat()
    await room.run_until(5, away=room.phones[2:])
    await room.run_until(10, away=room.phones)
    await room.run_until(24, away=room.phones[1:])
    await room.run_until(31, away=room.phones[2:])
    assert_kept(room.phones[:1], 2, 29)
    assert_whole_and_in_time(room.phones[:1], 2, 3)
    assert_whole_and_in_time(room.phones[:1], 12, 29)


@asynchronous
async def test_a_phone_that_comes_back_long_before_the_rest_costs_the_room_no_speech(room):
    await room.run_until(5)
    await room.run_until(10, away=room.phones)
    await room.run_until(22, away=room.phones[1:])
    await room.run_until(31.9)
    assert not np.isnan([it.between(2, 29) for it in room.phones]).all(axis=0).any()


@asynchronous
async def test_a_bridge_that_dies_while_a_backlog_waits_loses_nothing(room):
    await room.run_until(5)
    await room.run_until(9, away=room.phones)
    await room.run_until(17, away=room.phones[:1])
    room.start_a_bridge()
    await room.run_until(31)
    assert_whole_and_in_time(room.phones[1:], 2, 29)


@asynchronous
async def test_a_bridge_that_dies_with_its_nodes_gives_again_what_the_gateway_still_needs(room):
    for it in room.phones:
        it.device.node.needed_from_s = BEGINS_S + 6
    await room.run_until(14)
    room.start_a_bridge()
    for it in room.phones:
        it.got[:], it.playout = np.nan, BridgedSound(it.ends[0])
    await room.run_until(22)
    assert_whole_and_in_time(room.phones, 6, 21)
    assert all(np.isnan(it.between(0, 5)).all() for it in room.phones)


@asynchronous
async def test_phones_that_come_back_singly_and_far_apart_lose_no_speech(room):
    await room.run_until(4)
    await room.run_until(8, away=room.phones)
    await room.run_until(19.5, away=room.phones[1:])
    await room.run_until(31.9, away=room.phones[2:])
    assert not np.isnan([it.between(2, 8) for it in room.phones]).all(axis=0).any()
