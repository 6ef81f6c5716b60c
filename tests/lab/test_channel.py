"""The channel has the statistics that a scenario asks for."""

from itertools import groupby
from random import Random

import numpy as np
import pytest

from micmesh.lab.emulation.channel import Channel, Conditions, Partition
from micmesh.lab.scenario import Radio
from micmesh.protocol.station import Tune

TOPIC = 5
PERFECT = Radio(loss=0, delay_ms=0, jitter_ms=0)


def channel_for(radio: Radio, stations: int = 3) -> Channel:
    channel = Channel(radio, Random(1))
    for station in range(stations):
        channel.tune(station, Tune(frozenset({TOPIC}), frozenset()))
    return channel


def hearers(channel: Channel, sender: int, at_s: float = 0) -> set[int]:
    return {receiver for receiver, *_ in channel.transmit(sender, TOPIC, 10, at_s)}


def test_only_subscribers_hear_and_never_the_sender() -> None:
    channel = channel_for(PERFECT)
    channel.tune(1, Tune(frozenset(), frozenset({TOPIC})))
    channel.tune(3, Tune(frozenset({TOPIC + 1}), frozenset()))
    assert [(receiver, urgent) for receiver, _, _, urgent in channel.transmit(0, TOPIC, 10, 0)] == [
        (1, True),
        (2, False),
    ]


def test_each_datagram_pays_its_toll_of_airtime() -> None:
    channel = channel_for(Radio(loss=0, delay_ms=0, jitter_ms=0, toll_us=370), stations=2)
    arrivals_s = [channel.transmit(0, TOPIC, 72, 0)[0][1] for _ in range(3)]  # 200 us of bytes each
    assert arrivals_s == pytest.approx([570e-6, 1140e-6, 1710e-6])


def test_a_shared_loss_is_a_loss_for_every_receiver() -> None:
    channel = channel_for(Radio(loss=0, shared_loss=0.2))
    counts = [len(hearers(channel, 0, at_s)) for at_s in range(2000)]
    assert set(counts) == {0, 2}
    assert counts.count(0) / 2000 == pytest.approx(0.2, abs=0.03)


def test_datagrams_queue_and_are_dropped_past_100_ms_but_still_counted() -> None:
    channel = channel_for(PERFECT, stations=2)
    sent = [channel.transmit(0, TOPIC, 1372, 0) for _ in range(50)]  # 2.8 ms each
    assert [each[0][1] for each in sent if each] == pytest.approx(0.0028 * np.arange(1, 37))
    assert channel.read_meter(before_s=0.05) == []
    assert channel.read_meter() == [(0, 50 * 1400, 14 * 1400, 50)]


def test_an_oversized_datagram_is_dropped() -> None:
    assert channel_for(PERFECT).transmit(0, TOPIC, 1401, 0) == []


@pytest.mark.parametrize(("burst_ms", "mean_run"), [(0, 1 / 0.8), (20, 10.6)])
def test_loss_has_its_share_and_its_bursts_and_is_each_receivers_own(burst_ms: float, mean_run: float) -> None:
    channel = channel_for(Radio(loss=0.2, burst_ms=burst_ms))
    heard = [hearers(channel, 0, index * 0.002) for index in range(100_000)]
    lost = np.array([[1 not in each, 2 not in each] for each in heard])
    assert lost.mean() == pytest.approx(0.2, abs=0.01)
    assert lost.all(axis=1).mean() == pytest.approx(0.04, abs=0.008)
    runs = [len(list(run)) for deaf, run in groupby(lost[:, 0]) if deaf]
    assert np.mean(runs) == pytest.approx(mean_run, rel=0.07)


def test_bursts_are_spans_of_time_so_sparse_datagrams_are_lost_independently() -> None:
    channel = channel_for(Radio(loss=0.2, burst_ms=20))
    lost = np.array([1 not in hearers(channel, 0, index * 0.5) for index in range(20_000)])
    assert lost.mean() == pytest.approx(0.2, abs=0.01)
    assert lost[1:][lost[:-1]].mean() == pytest.approx(0.2, abs=0.02)


def test_delay_jitter_and_stamp_noise() -> None:
    channel = channel_for(Radio(loss=0, delay_ms=3, jitter_ms=2), stations=2)
    times = np.array([channel.transmit(0, TOPIC, 472, at_s)[0][1:3] for at_s in range(10_000)])
    delays_ms = 1000 * (times[:, 0] - np.arange(10_000))
    assert (delays_ms.min(), delays_ms.mean(), delays_ms.std()) == pytest.approx((1 + 3, 1 + 3 + 2, 2), rel=0.03)
    assert np.std(times[:, 1] - times[:, 0]) == pytest.approx(20e-6, rel=0.03)


@pytest.mark.parametrize(("one_way", "hear_the_rest"), [(False, {3}), (True, {0, 1, 3})])
def test_a_partition(one_way: bool, hear_the_rest: set[int]) -> None:
    channel = channel_for(PERFECT, stations=4)
    channel.impose(Conditions(PERFECT, (Partition(frozenset({0, 1}), one_way),)))
    assert hearers(channel, 0) == {1}
    assert hearers(channel, 2) == hear_the_rest
    channel.impose(Conditions(PERFECT))
    assert hearers(channel, 0) == {1, 2, 3}


@pytest.mark.parametrize("radio", [Radio(loss=0.2), Radio(loss=0.2, burst_ms=0), Radio(shared_loss=0.2)])
def test_one_stations_traffic_shifts_no_other_link(radio: Radio) -> None:
    def from_station_0(others_send_every: int) -> list:
        channel, receptions = channel_for(radio, stations=4), []
        for index in range(3000):
            receptions.append(channel.transmit(0, TOPIC, 100, index * 0.007))
            if index % others_send_every == 0:
                channel.transmit(1, TOPIC, others_send_every, index * 0.007 + 0.003)
        return receptions

    receptions = from_station_0(others_send_every=2)
    assert 0.7 < sum(map(len, receptions)) / (3 * 3000) < 0.85
    assert from_station_0(others_send_every=3) == receptions
