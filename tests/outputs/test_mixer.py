"""The mixer keeps streams aligned, whole and level, whatever the network and the clocks do."""

import heapq
from collections.abc import Iterable
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame, to_audio
from micmesh.orders.facts import Link
from micmesh.outputs.mixer import BLOCK, LATENCY_S, MOST_BEHIND_S, Leveller, Mixer, soft_clip
from micmesh.protocol.plan import nameless_id
from tests.proxy.earlier import Meeting, Talker, room_of
from tests.speech import voice

SLOT_S = 0.064


def frame(stream: str, seq: int, slot: int, level: float = 0.01, age_s: float = 0.14, slot_s: float = SLOT_S) -> Frame:
    tone = level * np.sin(2 * np.pi * 310 * np.arange(1024 * slot, 1024 * (slot + 1)) / RATE_HZ)
    at = 1e9 + slot * slot_s
    return Frame("aspen", stream, seq, 1, (0,), (), 0, False, False, 1024, "", at, at + age_s, to_audio(tone))


def play(arrivals: Iterable[tuple[float, Frame]], seconds: float, *, gated: bool = True) -> dict[str, Samples]:
    """Arrival times count from the capture of slot 0."""
    mixer, waiting = Mixer(0, gated=gated), [(at_s, number, each) for number, (at_s, each) in enumerate(arrivals)]
    heapq.heapify(waiting)
    blocks = []
    while mixer.due_at_s < seconds:
        while waiting and waiting[0][0] <= mixer.due_at_s:
            at_s, _, each = heapq.heappop(waiting)
            mixer.receive(each, at_s)
        blocks.append(mixer.read())
    silence, streams = np.zeros(BLOCK, np.float32), {stream for block in blocks for stream in block}
    return {stream: np.concatenate([block.get(stream, silence) for block in blocks]) for stream in streams}


def on_time(frames: Iterable[Frame]) -> list[tuple[float, Frame]]:
    return [(each.emitted_at - 1e9, each) for each in frames]


def test_talkers_30_db_apart_come_out_aligned_and_equally_loud() -> None:
    loud = [frame("1", slot, slot, 0.1) for slot in range(50)]
    quiet = [frame("2", slot - 20, slot, 0.003, age_s=0.24) for slot in range(20, 50)]
    out = play(on_time(loud + quiet), 3)
    assert np.flatnonzero(out["1"])[0] / RATE_HZ == pytest.approx(LATENCY_S, abs=0.002)
    assert 20 * np.log10(out["1"][-8000:].std()) == pytest.approx(-23, abs=0.2)
    assert np.abs(out["1"] - out["2"])[-8000:].max() < 0.002


@pytest.mark.parametrize("drift_ppm", [-300, 300])
def test_a_drifting_room_and_a_jittery_network_cause_no_click(drift_ppm: float) -> None:
    random, slot_s = Random(0), SLOT_S * (1 + drift_ppm * 1e-6)
    frames = [frame("1", slot, slot, age_s=random.uniform(0.13, 0.25), slot_s=slot_s) for slot in range(4000)]
    arrivals = np.maximum.accumulate([each.emitted_at - 1e9 + random.uniform(0, 0.03) for each in frames])
    out = play(zip(arrivals.tolist(), frames, strict=True), 250)["1"][RATE_HZ:]
    assert np.abs(np.diff(out, 2)).max() < 0.002  # a sample dropped or repeated would make 0.012


def test_a_backlog_after_an_outage_is_played_with_no_click_and_its_delay_is_made_up() -> None:
    ages_s = [0.14 + max(0, (60 - slot) * SLOT_S / 1.1) * (slot >= 20) for slot in range(400)]
    out = play(on_time(frame("1", slot, slot, age_s=age_s) for slot, age_s in enumerate(ages_s)), 30)["1"]
    assert not out[round(1.6 * RATE_HZ) : round(3.7 * RATE_HZ)].any()
    after = out[round(3.8 * RATE_HZ) : 25 * RATE_HZ]
    assert np.abs(np.diff(after, 2)).max() < 0.002 and after.reshape(-1, BLOCK).std(axis=1).min() > 0.06
    assert np.flatnonzero(out)[-1] / RATE_HZ == pytest.approx(400 * SLOT_S + LATENCY_S, abs=0.02)


@pytest.mark.parametrize("gated", [True, False])
def test_a_stream_that_is_behind_is_on_time_again_after_a_pause(gated: bool) -> None:
    frames = [frame("1", slot, slot, age_s=max(1.5 - slot * SLOT_S, 0.14)) for slot in range(80)]
    out = play(on_time(replace(it, active=float(not 30 <= it.seq < 60)) for it in frames), 8, gated=gated)["1"]
    assert np.flatnonzero(out)[-1] / RATE_HZ == pytest.approx(80 * SLOT_S + LATENCY_S, abs=0.002)


@pytest.mark.parametrize(("first_slot", "played_frames"), [(10, 0), (40, 16)])
def test_a_nameless_remark_is_played_unless_it_would_repeat_a_talker(first_slot: int, played_frames: int) -> None:
    chair = on_time(replace(frame("1", slot, slot), active=float(not 30 < slot < 65)) for slot in range(160))
    name = str(nameless_id(1, 1))
    remark = (frame(name, seq, first_slot + seq, 0.1 if seq > 11 else 0.01, 5 - seq * SLOT_S) for seq in range(16))
    out = play(chair + on_time(replace(it, active=0.5, late=True) for it in remark), 11)
    played = out.get(name, np.zeros(BLOCK))
    assert (
        round(np.count_nonzero(played) / 1024) == played_frames and played.reshape(-1, BLOCK).std(axis=1).max() < 0.25
    )
    assert np.array_equal(out["1"], play(chair, 11)["1"])


def test_an_outage_that_every_stream_has_from_a_bare_microphone_is_played_once() -> None:
    def fetched(stream: int, slot: int) -> Frame:
        is_lost, age_s = 20 <= slot < 36, (2.5 + stream / 10 - slot * SLOT_S) * (slot >= 20)
        it = frame(str(stream), slot, slot, 0.01 * is_lost, max(age_s, 0.14))
        return replace(it, active=0.5 * is_lost, degraded=is_lost)

    (played,) = play(on_time(fetched(stream, slot) for stream in range(3) for slot in range(80)), 6).values()
    assert np.count_nonzero(played) > 0.99 * 16 * 1024


@pytest.mark.parametrize(("age_s", "opens_at_slot"), [(0.14, 18), (0.25, 20)])
def test_a_resting_stream_is_muted_with_what_look_ahead_has_arrived(age_s: float, opens_at_slot: int) -> None:
    frames = [replace(frame("1", slot, slot, age_s=age_s), active=float(20 <= slot < 30)) for slot in range(50)]
    gated, ungated = (play(on_time(frames), 4, gated=each)["1"] for each in (True, False))
    first, last = (np.flatnonzero(gated)[[0, -1]] - np.flatnonzero(ungated)[0]) / 1024
    assert (first, last) == pytest.approx((opens_at_slot, 34), abs=0.1)
    speech = slice(round((20.1 * SLOT_S + LATENCY_S) * RATE_HZ), round((30 * SLOT_S + LATENCY_S) * RATE_HZ))
    assert np.array_equal(gated[speech], ungated[speech])


def test_a_loud_mix_never_clips_and_a_quiet_one_is_untouched() -> None:
    samples = np.linspace(-3, 3, 601, dtype=np.float32)
    assert np.abs(clipped := soft_clip(samples)).max() <= 1.000001 and (np.diff(clipped) > -1e-6).all()
    assert np.array_equal(clipped[240:360], samples[240:360])


def test_a_talker_keeps_their_channel_until_all_are_taken() -> None:
    def channels(*wanted: str) -> list[int | None]:
        return [next(it.channel for it in room.latest.listed_talkers.values() if one in it.streams) for one in wanted]

    streams = list(map(str, range(100, 118)))
    room = room_of(Meeting("m", "aspen", "", 0, 1, talkers={at: Talker([it]) for at, it in enumerate(streams, 1)}))
    room.assign_channels(streams[:2])
    room.ledger.add(Link("m", 102, 100))
    room.assign_channels(streams[2:4])
    assert channels(*streams[:4]) == [1, 2, 1, 3]
    room.assign_channels(streams[2:])
    assert channels("101", "102", "116", "117") == [None, 1, 16, 2]


def test_nothing_is_played_of_the_old_history_that_comes_after_a_break() -> None:
    """The connection is away from 2 s to 62 s. The history then comes at 30 times the speed of speech."""
    frames = [frame("1", slot, slot, level=0.01 * (31 < slot < (63 - MOST_BEHIND_S) / SLOT_S)) for slot in range(1050)]
    arrivals = [(max(at_s, 62 + (at_s - 2) / 30) if at_s > 2 else at_s, it) for at_s, it in on_time(frames)]
    marked = [(at_s, replace(it, late=at_s - (it.captured_at - 1e9) > 0.25)) for at_s, it in arrivals]
    assert not play(marked, 67)


@pytest.mark.parametrize("longer_s", [0.2, 0.4, 2])
def test_an_output_whose_way_has_grown_longer_for_good_is_soon_whole_again(longer_s: float) -> None:
    """From 3 s on every frame is marked late, by the proxy or by the output's own client (BS1)."""
    random = Random(0)
    frames = on_time(replace(frame("1", slot, slot), active=float(not 150 < slot < 210)) for slot in range(400))
    arrivals = [(at_s + longer_s + random.uniform(0, 0.03) if at_s > 3 else at_s, each) for at_s, each in frames]
    mixer = Mixer(0)
    for at_s, each in arrivals:
        while mixer.due_at_s < at_s:
            mixer.read()
            assert mixer.due_at_s < 17 or mixer.behind_s == {"1": 0}
        mixer.receive(replace(each, late=at_s > 3), at_s)


def test_a_stream_whose_end_was_missed_is_forgotten() -> None:
    mixer = Mixer(0)
    mixer.receive(frame("1", 0, 0), 0.14)
    while mixer.due_at_s < 62:
        mixer.read()
    assert not mixer._streams


def test_an_output_has_a_new_talkers_first_words() -> None:
    frames = [frame("1", slot, slot, age_s=max(1.5 - slot * SLOT_S, 0.14)) for slot in range(50)]
    assert np.count_nonzero(play(on_time(frames), 8)["1"]) > 0.95 * 50 * 1024


def test_a_new_mixer_does_not_play_the_past_of_a_young_stream() -> None:
    frames = [frame("1", slot + 80, slot, 0.01 * (slot < -5)) for slot in range(-80, 20)]
    assert not play([(max(at_s, 0), replace(it, late=at_s < -0.2)) for at_s, it in on_time(frames)], 3)


@pytest.mark.parametrize(("hiss_db", "swing_db"), [(-38, 0), (-18, 0), (-50, 12)])
def test_noise_that_a_head_takes_for_speech_does_not_make_the_next_turn_too_loud(hiss_db: int, swing_db: int) -> None:
    leveller, turn = Leveller(), voice(6.4, -30, 1).astype(np.float32).reshape(-1, 1024)
    hiss = np.random.default_rng(0).normal(0, turn.std() * 10 ** (hiss_db / 20), (700, 1024)).astype(np.float32)
    hiss[::2] *= 10 ** (swing_db / 20)
    before, _, after = ([leveller.apply(it, 0.7) for it in sound] for sound in (turn, hiss, turn))
    assert np.std(after[:32]) < 1.4 * np.std(before[:32])


def test_nor_if_that_noise_is_the_first_that_an_output_hears():
    leveller, turn = Leveller(), voice(6.4, -30, 1).astype(np.float32).reshape(-1, 1024)
    for hiss in np.random.default_rng(0).normal(0, turn.std() / 100, (700, 1024)).astype(np.float32):
        leveller.apply(hiss, 0.7)
    assert 20 * np.log10(np.std([leveller.apply(it, 0.7) for it in turn[:48]])) == pytest.approx(-23, abs=3)


def test_a_talkers_pause_that_comes_again_as_a_remark_is_not_raised_to_speech():
    chair = on_time(replace(frame("1", slot, slot, 0.1), active=float(not 30 < slot < 65)) for slot in range(160))
    breath = (frame(name := str(nameless_id(1, 1)), seq, 40 + seq, 0.002, 5 - seq * SLOT_S) for seq in range(16))
    out = play(chair + on_time([replace(it, active=0.5, late=True) for it in breath]), 11)
    assert out.get(name, np.zeros(BLOCK)).reshape(-1, BLOCK).std(axis=1).max() < 0.1 * out["1"][-40_000:-20_000].std()


def test_a_soft_answer_just_after_a_turn_is_raised_to_speech():
    chair = on_time(replace(frame("1", slot, slot, 0.1), active=float(slot < 30)) for slot in range(160))
    answer = (frame(name := str(nameless_id(1, 1)), seq, 35 + seq, 0.01, 5 - seq * SLOT_S) for seq in range(12))
    played = play(chair + on_time([replace(it, active=0.5, late=True) for it in answer]), 11)[name]
    assert 20 * np.log10(played[played != 0].std()) == pytest.approx(-23, abs=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WK47: an output leaves out what is over 8 s old")
def test_an_output_has_all_the_speech_of_a_long_outage() -> None:
    frames = [frame("1", slot, slot, 0.01 * (slot < 30), max(12 - slot * SLOT_S, 0.14)) for slot in range(200)]
    assert play(on_time(frames), 16)
