"""A device and the bridge, with a network that loses, delays and replays, in a room that is often muted."""

import heapq
from itertools import pairwise
from random import Random

import numpy as np
import pytest

from micmesh.phones.receiver import Receiver
from micmesh.phones.sender import Sender
from micmesh.phones.wire import Order, Report, Resend, Sound, State, Token, decode, encode

RATE_HZ, BLOCK, TICK_S = 8000, 80, 0.01


class Pair:
    """Each sample's value is the tick at which it was captured."""

    def __init__(self, seed=0, loss=0.0, delays=(1,), replays=0.0):
        self.random, self.loss, self.delays, self.replays = Random(seed), loss, delays, replays
        self.sender, self.receiver = Sender(7, RATE_HZ), Receiver(Random(seed))
        self.tick, self.captured, self.muted = 0, 0, set()
        self.since_s = None
        self.up, self.down, self.sent, self.taken = [], [], [], []
        self.pieces = []  # that were taken: the first sample's number, and the stop

    def play(self, ticks, is_listening, is_frozen=False):
        for self.tick in range(self.tick + 1, self.tick + 1 + ticks):  # noqa: B020
            if not is_listening:
                self.muted.add(self.tick)
            self._bridge(is_listening)
            if not is_frozen:
                self._device()

    def _bridge(self, is_listening):
        now_s = self.tick * TICK_S
        self.since_s = (self.since_s or now_s) if is_listening else None
        if self.receiver.listen(self.since_s, now_s) if is_listening else self.receiver.stop_listening(now_s, now_s):
            self._post(self.down, self.receiver.order(7, State.STOPPED))
        for message in self._due(self.up):
            if isinstance(message, Report):
                self.receiver.take_report(message, self.tick * TICK_S)
                self._post(self.down, self.receiver.order(7, State.STOPPED))
                continue
            new, resend = self.receiver.take_sound(message, self.tick * TICK_S)
            self.taken += ticks_in(new) if new else []
            self.pieces += [(new.first, new.stop)] if new else []
            if resend:
                self._post(self.down, resend)

    def _device(self):
        """After a freeze it works its backlog off at twenty times the speed."""
        messages = [it for message in self._due(self.down) for it in self.sender.receive(message)]
        for self.captured in range(self.captured + 1, min(self.captured + 20, self.tick) + 1):  # noqa: B020
            messages += self.sender.capture(np.full(BLOCK, self.captured, "<i2").tobytes(), self.tick * TICK_S)
        for message in messages:
            self.sent += ticks_in(message) if isinstance(message, Sound) else []
            self._post(self.up, message)

    def _post(self, queue, message):
        if self.random.random() >= self.loss:
            heapq.heappush(queue, (self.tick + self.random.choice(self.delays), len(self.sent), encode(message)))
        if self.random.random() < self.replays:
            heapq.heappush(queue, (self.tick + self.random.randrange(2, 500), 0, encode(message)))

    def _due(self, queue):
        while queue and queue[0][0] <= self.tick:
            yield decode(heapq.heappop(queue)[2])


def ticks_in(sound):
    return np.frombuffer(sound.pcm, "<i2")[::BLOCK].tolist()


@pytest.mark.parametrize("seed", range(8))
def test_the_bridge_takes_nothing_from_a_mute_and_nothing_twice_whatever_the_network_does(seed):
    pair, random = Pair(seed, loss=0.1, delays=(1, 1, 1, 2, 5, 90), replays=0.2), Random(seed)
    for _ in range(100):
        pair.play(random.choice([3, 40, 150]), random.random() < 0.6, random.random() < 0.15)
    assert len(pair.taken) > 300 and all(one[1] <= later[0] for one, later in pairwise(sorted(pair.pieces)))
    assert pair.muted.isdisjoint(pair.taken) and pair.muted.isdisjoint(pair.sent)


@pytest.mark.parametrize("seed", range(8))
def test_a_device_that_gets_its_orders_sends_nothing_from_a_mute_despite_freezes_and_replays(seed):
    pair, random = Pair(seed, delays=(0,), replays=0.3), Random(seed)
    for _ in range(100):
        pair.play(random.choice([40, 150]), random.random() < 0.6, random.random() < 0.15)
    assert len(pair.sent) > 300 and pair.muted.isdisjoint(pair.sent)


def test_a_device_that_hears_nothing_stops_by_itself():
    (pair := Pair()).play(200, True)
    pair.loss = 1
    pair.play(500, False)
    assert 190 < max(pair.sent) <= 200


def test_not_even_the_bridge_can_have_a_mute_sent_again():
    pair = Pair(delays=(0,))
    for ticks, is_listening in ((100, True), (30, False), (40, True)):
        pair.play(ticks, is_listening)
    pair.sender.receive(Order(7, State.LISTENING, 0, 170 * BLOCK, 0))
    again = [tick for it in pair.sender.receive(Resend(7, 0, 2**60)) for tick in ticks_in(it)]
    assert again and min(again) > 130


def test_resending_mends_most_losses():
    (pair := Pair(loss=0.05)).play(6000, True)
    assert len(set(range(200, 5900)) - set(pair.taken)) < 0.015 * 5700


def test_sound_is_taken_little_faster_than_it_can_be_captured():
    receiver, taken = Receiver(Random(0)), 0
    receiver.listen(0.0, 0.0)
    for first in range(0, 100 * RATE_HZ, BLOCK):
        receiver.take_report(Report(7, RATE_HZ, first, receiver.order(7, State.STOPPED).challenge), 0.0)
        taken += receiver.take_sound(Sound(7, first, bytes(2 * BLOCK)), 0.0)[0] is not None
    assert 1 < taken * TICK_S < 5


def test_a_datagram_opens_only_whole_and_with_its_own_token():
    token, other, message = Token(bytes(40)), Token(bytes(39) + b"1"), Sound(1, 2, b"secret")
    sealed = token.seal(message, bytes(12))
    assert token.open(sealed) == message and b"secret" not in sealed and other.open(sealed) is None
    assert not any(token.open(sealed[:size]) for size in range(len(sealed)))


def test_rubbish_is_no_message_or_a_harmless_one():
    random, pair = Random(0), Pair()
    pair.play(100, True)
    for _ in range(3000):
        data = random.choice([b"R", b"S", b"O", b"A", b""]) + bytes([7, *bytes(7)]) + random.randbytes(60)
        match decode(data[: random.randrange(70)]):
            case Report() as report:
                assert not pair.receiver.take_report(report, 1.0)
            case Sound() as sound:
                assert pair.receiver.take_sound(sound, 1.0) == (None, None)
