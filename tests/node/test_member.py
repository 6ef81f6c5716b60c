"""What a member puts on the air, when, and how finely."""

from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.member import Member
from micmesh.node.sender.sketcher import Sketcher
from micmesh.node.sender.spool import AudioSpool
from micmesh.protocol.fallback import Fallbacks
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import MAX_CONGESTION_LEVEL, DetailRequest, Signal, SignalsRequest, Sketches
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.send_schedule import signal_offsets_s
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.protocol.bare_link import BareLink

ME, FLOOR = 5, 1e-3
HISS = np.random.default_rng(0).standard_normal(BLOCK, np.float32)
VOICE = np.convolve(HISS, np.hanning(12), "same").astype(np.float32) / 20 + FLOOR * HISS[::-1]


class Harness:
    def __init__(
        self,
        nodes: tuple[int, ...],
        head: int,
        congestion_level: int = 0,
        first: Samples = FLOOR * HISS,
        timed: bool = True,
    ) -> None:
        self.link = BareLink(ME)
        plans = PlanFollower(self.link)
        plans.adopt(Plan(1, 0, 0, (Group(1, 0, nodes, head),)))
        plans.congestion_level = congestion_level
        time = Timekeeper(BareLink(ME), Random(0))
        for now_s in (0, 0.7, 8) if timed else ():  # nobody answers, so it founds room time
            time.step(now_s)
        self.capture = CaptureBuffer(time)
        self.member = Member(self.link, plans, self.capture, AudioSpool(self.link, time, {}))
        self.hear(9, first)

    def hear(self, slot: int, block: Samples, late_s: float = 0) -> list[Signal]:
        self.member.push_block(slot, block[None], (slot + 1) * SLOT_S + late_s)
        return self._signals()

    def asked_for_detail(self) -> "Harness":
        self.member.receive(Heard(1, DetailRequest(), 0))
        return self

    def ask(self, heads: range, slot: int, room_s: float) -> list[Signal]:
        for head in heads:
            self.member.receive(Heard(head, SignalsRequest((slot,)), room_s))
        self.member.step(room_s)
        return self._signals()

    def _signals(self) -> list[Signal]:
        return [message for _, message in self.link.said() if isinstance(message, Signal)]


def error_power(signal: Signal, block: Samples) -> float:
    return float(np.mean((codec.decode(signal.coded) - block) ** 2))


def test_references_have_the_first_send_offsets_and_no_two_share_one() -> None:
    turns_s = signal_offsets_s(
        Plan(1, 0, 0, (Group(1, 0, (1, 2, 3), 1), Group(2, 0, (), None), Group(3, 0, (7, 8), 7)))
    )
    assert sorted(turns_s, key=turns_s.__getitem__) == [1, 7, 2, 8, 3]
    assert len({*turns_s.values()}) == 5
    assert Harness((ME, 1), ME).member.send_offset_s < Harness((1, ME), 1).member.send_offset_s


def test_a_signal_keeps_to_its_bitrate_profile_and_congestion_silences_the_last_of_a_group_first() -> None:
    for congestion_level, profile in enumerate(BITRATE_PROFILES):
        (signal,) = Harness((ME, 1, 2), ME, congestion_level).hear(10, VOICE)
        assert 0.8 * profile.signal_bytes < len(signal.coded) <= profile.signal_bytes
    sixteen = tuple(range(10, 26))
    assert Harness((*sixteen, ME), 10).hear(10, VOICE)
    assert not Harness((*sixteen, ME), 10, congestion_level=1).hear(10, VOICE)
    assert Harness((*sixteen[:-1], ME), 10, congestion_level=1).hear(10, VOICE)
    assert not Harness((1, ME), 1, congestion_level=3).hear(10, VOICE)


@pytest.mark.parametrize("block", [VOICE, 0.1 * HISS], ids=["voice", "hiss"])
def test_under_any_congestion_a_signal_is_fit_to_be_a_degraded_frame(block: Samples) -> None:
    (signal,) = Harness((ME, 1), ME, MAX_CONGESTION_LEVEL).hear(10, block)
    assert error_power(signal, block) < 0.045 * block.var()


@pytest.mark.parametrize(("rise_db", "usable"), [(15, True), (45, False)])
def test_a_block_whose_onset_drowns_its_quiet_half_is_no_fallback(rise_db: float, usable: bool) -> None:
    harness, quiet, fallbacks = Harness((ME, 1), ME), FLOOR * HISS, Fallbacks()
    onset = np.append(quiet[: BLOCK // 2], quiet[BLOCK // 2 :] * 10 ** (rise_db / 20))
    signals = [*harness.hear(10, quiet), *harness.hear(11, onset)]
    assert (error_power(signals[1], onset) < 0.1 * FLOOR**2) == usable
    assert bool([frame for signal in signals for frame in fallbacks.hear(ME, signal)]) == usable


def test_a_node_that_has_heard_only_speech_since_it_booted_still_sends_a_quiet_block_faithfully() -> None:
    harness, quiet = Harness((ME, 1), ME, first=0.1 * HISS), (0.1 * VOICE).astype(np.float32)
    (signal,) = harness.hear(10, quiet)
    assert error_power(signal, quiet) < 0.045 * quiet.var()


def test_a_reference_that_is_asked_for_detail_sends_all_of_it_or_says_that_it_has_not() -> None:
    (signal,) = Harness((ME, 1), 1).asked_for_detail().hear(10, VOICE)
    assert signal.fine
    assert error_power(signal, VOICE) < 0.03 * FLOOR**2
    assert not Harness((ME, 1), 1, MAX_CONGESTION_LEVEL).asked_for_detail().hear(10, VOICE)[0].fine
    assert not Harness((ME, 1), 1).asked_for_detail().hear(10, HISS)[0].fine  # too loud for a datagram


def test_a_reference_sends_its_detail_only_for_a_while_after_it_is_asked() -> None:
    assert not Harness((ME, 1), 1).hear(10, VOICE)[0].fine
    harness = Harness((ME, 1), 1).asked_for_detail()
    fine = [harness.hear(slot, VOICE)[0].fine for slot in range(10, 50)]
    assert all(fine[:18])
    assert not any(fine[30:])


def test_a_signal_cut_on_an_unsteady_clock_is_not_fit_for_a_passthrough() -> None:
    assert not Harness((ME, 1), 1, timed=False).asked_for_detail().hear(10, VOICE)[0].fine


def test_a_signal_says_how_long_it_waited_for_its_sound_card_or_its_processor() -> None:
    harness = Harness((ME, 1), ME)
    harness.capture.overdue_slot, late_s = 11, harness.member.send_offset_s + 0.03
    assert [harness.hear(slot, VOICE, late_s)[0].held_ms for slot in (10, 11)] == [30, 30]
    assert harness.hear(12, VOICE, harness.member.send_offset_s)[0].held_ms == 0


def test_one_retransmission_serves_every_head_that_asks_at_once() -> None:
    harness, room_s = Harness((ME, 1), ME), 11.4 * SLOT_S
    (sent,) = harness.hear(10, VOICE)
    (repair,) = harness.ask(range(10, 18), 10, room_s)
    assert (repair.coded, repair.repeated, sent.repeated) == (sent.coded, True, False)
    assert not harness.ask(range(1), 10, room_s + 0.003)
    assert harness.ask(range(1), 10, room_s + 0.012)


def test_a_node_that_wakes_from_a_pause_does_not_send_its_backlog() -> None:
    assert not Harness((ME, 1), ME).hear(10, VOICE, late_s=0.2)


def test_sketches_wait_for_their_send_offset_even_if_the_node_is_awake_for_its_signal() -> None:
    class TrueTime(Timekeeper):
        def room_s(self, local_s: float) -> float:
            return local_s

        def local_s(self, room_s: float) -> float:
            return room_s

    link = BareLink(ME)
    time = TrueTime(BareLink(ME), Random(0))
    sketcher = Sketcher(link, PlanFollower(link), time, CaptureBuffer(time), codec.NoiseFloor())
    send_offset_s, _ = sketcher.step(10.0)
    assert send_offset_s % SLOT_S > SLOT_S / 4
    assert sketcher.step(send_offset_s - send_offset_s % SLOT_S + 0.002) == (send_offset_s, None)
    assert isinstance(sketcher.step(send_offset_s)[1], Sketches)


@pytest.mark.parametrize("quiet_samples", [128, 256, 384])
def test_spooled_sound_that_is_cut_anew_just_before_an_onset_is_still_its_microphones(quiet_samples: int) -> None:
    """As after a reboot of every node, when slots begin at other moments."""
    sound = FLOOR * np.random.default_rng(1).standard_normal(2 * BLOCK, np.float32)
    sound[BLOCK + quiet_samples :] *= 18
    node, cut = Harness((ME,), ME), slice(quiet_samples, BLOCK + quiet_samples)
    with patch.object(node.capture, "replay", dict(enumerate(np.split(sound, 2))).get):
        spooled = np.concatenate([*map(codec.decode, node.member._code_for_the_spool(range(2)).values())])
    assert np.mean((spooled - sound)[cut] ** 2) < np.mean(sound[cut] ** 2) / 16
