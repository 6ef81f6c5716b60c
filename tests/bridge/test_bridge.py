"""The bridge keeps devices in step whatever befalls one of them, and says why it leaves one out."""

import numpy as np
import pytest
from scipy import ndimage, signal

from micmesh.bridge.bridge import MOST_DEVICES, Bridge
from micmesh.common import InputError
from micmesh.dsp.primitives.units import RATE_HZ
from tests.bridge.table import Phone, Table


def table_with(odd, **keys):
    return Table(Phone(0, 0.01, -60, **keys), Phone(1, 0.03, 40, **keys), Phone(3, 0.02, 10, **keys), odd)


def lag_of(table, phone, start_s, for_s=0.5):
    return phone.lag(start_s, for_s) - table.phones[0].lag(start_s, for_s)


def test_devices_of_any_rate_and_delay_are_put_in_step_and_stay_so():
    table = Table(Phone(0, 0.05, 90, 48000), Phone(1, 0.01, -80, 44100), Phone(2, 0.03, 0, 8000), Phone(3, 0.04, -30))
    table.run_until(14)
    for phone in table.phones:
        assert table.status(phone).state == "in_step"
        assert abs(lag_of(table, phone, 0.5)) < 0.003 * RATE_HZ  # the seconds that it took are not lost
        assert abs(lag_of(table, phone, 13) - lag_of(table, phone, 5)) <= 2  # 170 ppm would make 22
        assert 0 < phone.lag(13) < 0.02 * RATE_HZ


def test_bands_are_levelled():
    odd = Phone(2, shape=lambda sound: signal.lfilter([0.1], [1, -0.6], sound))
    table = table_with(odd).run_until(5)
    own, other = (signal.welch(it.between(2, 4), nperseg=16)[1][1:-1] for it in (odd, table.phones[0]))
    assert np.abs(10 * np.log10(own / other)).max() < 3  # of 12 to 24 dB


@pytest.mark.parametrize(
    ("missing", "jitter_s"), [(160, 0.004), (320, 0.03), (437, 0.004), (1600, 0.01), (-160, 0.004)]
)
def test_a_slip_is_mended_to_the_sample_within_half_a_second(missing, jitter_s):
    table = table_with(odd := Phone(2, jitter_s=jitter_s)).run_until(5.1)
    odd.taken += missing
    table.run_until(6.3)
    assert abs(lag_of(table, odd, 5.6) - lag_of(table, odd, 4.4)) <= 1
    assert np.isnan(odd.between(5.05, 5.3)).any()  # no frame is made across it


@pytest.mark.parametrize("rate_hz", [16000, 48000])
def test_zeros_that_a_browser_made_up_are_cut_out(rate_hz):
    odd = Phone(2, rate_hz=rate_hz)
    odd.sound = np.insert(odd.sound, round(4.115 * rate_hz), np.zeros(rate_hz // 100))
    table = table_with(odd).run_until(5.5)
    assert odd.between(4, 5).all() and not np.isnan(odd.between(4, 5)).any()
    assert abs(lag_of(table, odd, 4.13, 0.1) - lag_of(table, odd, 4, 0.1)) <= 1


def test_a_stall_and_a_slower_network_lose_no_sound_and_are_no_slip():
    table = table_with(odd := Phone(2)).run_until(4)
    odd.is_stalled = True
    table.run_until(6)
    assert table.status(odd).state == "silent"
    odd.is_stalled, odd.delay_s = False, odd.delay_s + 0.02
    table.run_until(12)
    assert not np.isnan(odd.between(1, 11)).any()
    assert abs(lag_of(table, odd, 11) - lag_of(table, odd, 3.5)) <= 2


def test_packets_may_come_twice_or_out_of_order_and_a_lost_one_is_a_gap():
    odd, held = Phone(2, rate_hz=44100), []

    def spoil(first, samples):
        held.append((first, samples))
        if (count := first // len(samples)) % 7 == 3:
            return []
        return [held.pop() for _ in [*held]] * (0 if count == 201 else 1 + (count % 9 == 0))

    odd.spoil = spoil
    table = table_with(odd).run_until(5.5)
    assert 320 <= np.isnan(odd.between(1, 5)).sum() < 640
    assert abs(lag_of(table, odd, 4.5) - lag_of(table, odd, 3.3)) <= 1


def test_a_page_that_reloads_is_put_back_just_where_it_was():
    table = table_with(odd := Phone(2)).run_until(6)
    odd.is_muted = True
    table.run_until(7.3)
    odd.is_muted, odd.delay_s = False, 0.047
    table.join(odd)
    table.run_until(12)
    assert abs(lag_of(table, odd, 11) - lag_of(table, odd, 5)) <= 1
    assert not np.isnan(odd.between(7.5, 11)).any()


@pytest.mark.parametrize("counts", [True, False])
def test_the_room_is_in_step_after_a_mute_whether_or_not_devices_counted_it(counts):
    table = table_with(Phone(2)).run_until(6)
    for is_muted, until_s in (True, 9), (False, 16):
        for phone in table.phones:
            phone.is_muted, phone.counts_while_muted = is_muted, counts
        table.run_until(until_s)
    for phone in table.phones:
        assert np.isnan(phone.between(6.1, 8.8)).all()
        assert not np.isnan(phone.between(9.2, 15)).any()
        assert abs(lag_of(table, phone, 15) - lag_of(table, phone, 5)) <= (3 if counts else 0.003 * RATE_HZ)


def test_the_wait_follows_the_slowest_device_that_is_not_too_late():
    slow, late = Phone(2, 0.06), Phone(4, 0.25)
    table = table_with(slow)
    table.join(late)
    table.run_until(5)
    assert (table.status(slow).state, table.status(late).state) == ("in_step", "left_out")
    assert "too late" in table.status(late).reason and np.isnan(late.got).all()
    assert 0.07 < (wait_s := table.bridge.wait_s) < 0.088
    table.bridge.leave(slow.name)
    assert table.run_until(10).bridge.wait_s < wait_s - 0.006


def test_a_device_that_suppresses_noise_is_left_out_and_a_faint_one_is_not():
    def gated(sound):
        return sound * np.where(ndimage.maximum_filter1d(np.abs(sound), 64) > 0.004, 1, 0.2)

    table = table_with(odd := Phone(2, shape=gated))
    table.join(Phone(4, shape=lambda sound: sound / 8))
    table.run_until(10)
    assert [it for it in table.phones if table.status(it).state != "in_step"] == [odd]
    assert "suppresses noise" in table.status(odd).reason


def test_a_room_whose_devices_are_all_late_keeps_them():
    table = table_with(Phone(2, jitter_s=0.14), jitter_s=0.14).run_until(8)
    assert {table.status(it).state for it in table.phones} == {"in_step"}


def test_one_device_whose_sound_comes_far_sooner_gets_no_other_left_out():
    table = Table(Phone(0, 0.01), *(Phone(seat, 0.16) for seat in (1, 2, 3))).run_until(8)
    assert {table.status(it).state for it in table.phones} == {"in_step"}
    assert all(abs(lag_of(table, it, 6.5)) < 0.003 * RATE_HZ for it in table.phones)


@pytest.mark.parametrize("at_s", [0.6, 1.1, 1.8])
def test_a_drop_while_a_device_is_being_found_does_not_misplace_it(at_s):
    table = table_with(odd := Phone(2)).run_until(at_s)
    odd.taken += 192
    table.run_until(8)
    assert abs(lag_of(table, odd, 7)) < 0.003 * RATE_HZ


def test_a_lone_device_is_used():
    table = Table(phone := Phone(0)).run_until(6)
    assert table.status(phone).state == "in_step" and 0 < phone.lag(1) < 0.02 * RATE_HZ


RUBBISH = {
    "not numbers": lambda first, samples: [(first, np.nan * samples)],
    "far too loud": lambda first, samples: [(first, 1e30 * samples)],
    "wild numbers": lambda first, samples: [(first**5 % 2**64, samples)],
    "stuck numbers": lambda first, samples: [(0, samples)],
    "numbers that leap": lambda first, samples: [(first + first // 16000 * 4800, samples)],
    "too fast": lambda first, samples: [(3 * first, samples.repeat(3))],
    "too slow": lambda first, samples: [(first // 2, samples[::2])],
    "a flood": lambda first, samples: [(9 * first + 2 * it, samples[: it % 3]) for it in range(100)],
}


@pytest.mark.slow
@pytest.mark.parametrize("kind", RUBBISH)
def test_one_devices_rubbish_harms_no_other(kind):
    table = table_with(odd := Phone(2)).run_until(3)
    odd.spoil = RUBBISH[kind]
    table.run_until(11)
    assert table.status(odd).state == "left_out"
    for phone in table.phones[:3]:
        assert table.status(phone).state == "in_step" and not np.isnan(phone.between(1, 10.8)).any()
        assert abs(lag_of(table, phone, 10) - lag_of(table, phone, 4)) <= 2
        assert abs(phone.lag(10) - phone.lag(2)) <= 16


def test_a_device_that_hears_another_room_is_not_used():
    table = table_with(odd := Phone(2, shape=lambda sound: sound[::-1])).run_until(7)
    assert table.status(odd).state == "finding" and np.isnan(odd.got).all()


def test_an_odd_rate_and_a_full_room_are_refused():
    bridge = Bridge()
    with pytest.raises(InputError, match="12345 Hz"):
        bridge.join("odd", 12345, 0)
    for device in [*range(MOST_DEVICES), 0]:
        bridge.join(str(device), RATE_HZ, 0)
    with pytest.raises(InputError, match="already has 24"):
        bridge.join("one more", RATE_HZ, 0)
