"""A head goes ahead as soon as it can, asks only for what is lost, and never lets waiting or asking run away."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from random import Random

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.head.jitter_buffer import JitterBuffer
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Signal, SignalsRequest, inbox_topic
from micmesh.protocol.timing import HEAD_DUE_S
from tests.protocol.bare_link import BareLink

NODES = range(1, 16)


@dataclass
class Outcome:
    waited_s: float = 0.0
    looks: int = 0
    got: set[int] = field(default_factory=set)
    asks: list[tuple[int, tuple[int, ...]]] = field(default_factory=list)


class Air:
    """Fifteen members who send in turn and answer every ask, to a head that has had time to get used to them."""

    def __init__(self, delay_s: float = 0.005, jitter_s: float = 0.001) -> None:
        self.delay_s, self._jitter_s, self._random = delay_s, jitter_s, Random(0)
        self.slot, self._link = 0, BareLink(0)
        self._coming: list[tuple[float, int, Signal]] = []
        self.jitter_buffer = JitterBuffer(self._link)
        self.take_turns(NODES)
        for _ in range(300):
            self.play()

    def take_turns(self, order: Iterable[int]) -> None:
        self._turns_s = {node: 0.001 * turn for turn, node in enumerate(order, 1)}
        self.jitter_buffer.tune(self._turns_s)

    def play(
        self,
        lost: Collection[int] = (),
        dead: Collection[int] = (),
        deaf_s: float = 0,
        vital: Collection[int] = (),
        speaking: Collection[int] = (),
        stalled_s: Mapping[int, float] | None = None,
    ) -> Outcome:
        self.slot += 1
        stalled_s = stalled_s or {}
        end_s, outcome = (self.slot + 1) * SLOT_S, Outcome()
        for node in {*NODES} - {*lost, *dead}:
            self._send(end_s + self._turns_s[node] + stalled_s.get(node, 0), node, Signal(self.slot, b""))
        look_at_s: float | None = end_s
        while (now_s := look_at_s) is not None:
            for at_s, node, signal in sorted(self._coming, key=lambda each: each[0]):
                if at_s <= now_s and not end_s < at_s < end_s + deaf_s:
                    self.jitter_buffer.receive(Heard(node, signal, at_s), at_s)
            self._coming = [each for each in self._coming if each[0] > now_s]
            look_at_s = self.jitter_buffer.wait(self.slot, NODES, vital, now_s, speaking)
            outcome.waited_s, outcome.looks = now_s - end_s, outcome.looks + 1
            for topic, wanted in self._link.said():
                assert isinstance(wanted, SignalsRequest)
                outcome.asks.append((node := topic - inbox_topic(0), wanted.slots))
                for slot in wanted.slots * (node not in dead):
                    sent_s = max(now_s + self.delay_s, end_s + self._turns_s[node] + stalled_s.get(node, 0))
                    self._send(sent_s, node, Signal(slot, b"", repeated=True))
        outcome.got = {node for node, _ in self.jitter_buffer.take(self.slot)}
        self.jitter_buffer.move_on(self.slot, repairs=2)
        return outcome

    def _send(self, at_s: float, node: int, signal: Signal) -> None:
        self._coming.append((at_s + self.delay_s + self._jitter_s * self._random.expovariate(1), node, signal))


@pytest.mark.parametrize(("delay_s", "jitter_s"), [(0.002, 0), (0.005, 0.002), (0.012, 0.008)])
def test_without_loss_a_head_seldom_asks_or_wakes_or_waits_for_nothing(delay_s: float, jitter_s: float) -> None:
    air = Air(delay_s, jitter_s)
    outcomes = [air.play() for _ in range(200)]
    assert sum(len(outcome.asks) for outcome in outcomes) < 30
    assert sum(outcome.got >= {*NODES[:9]} for outcome in outcomes) > 190
    assert sum(len(outcome.got) for outcome in outcomes) > 14.3 * 200
    assert sum(outcome.looks for outcome in outcomes) < 3.2 * 200
    assert sorted(outcome.waited_s for outcome in outcomes)[100] < 0.017 + delay_s + 3 * jitter_s


def test_only_the_lost_are_asked_for() -> None:
    air = Air()
    outcome = air.play(lost=[3, 8])
    assert outcome.got == {*NODES}
    assert {*outcome.asks} == {(3, (air.slot,)), (8, (air.slot,))}


@pytest.mark.parametrize("node", [10, 14])
def test_a_minor_node_is_not_waited_for_but_is_fetched_for_the_next_window(node: int) -> None:
    air = Air()
    assert air.play(lost=[node]).waited_s < 0.025
    air.play()
    assert (node, 0) in air.jitter_buffer.take(air.slot - 1)


def test_a_spell_of_deafness_is_waited_out_and_the_most_needed_are_then_asked_for() -> None:
    outcome = Air().play(deaf_s=0.04)
    assert outcome.got >= {*NODES[:9]}
    assert len(outcome.asks) <= 20


def test_a_block_that_came_too_late_for_one_window_is_fetched_for_the_next() -> None:
    air = Air()
    assert 1 not in air.play(dead=[1]).got
    air.play()
    assert [*air.jitter_buffer.take(air.slot - 1)] == [(1, 0)]


def test_the_streams_own_reference_is_waited_for_longest_but_not_past_the_frames_deadline() -> None:
    assert Air().play(dead=[2]).waited_s + 0.015 < Air().play(dead=[2], vital=[2]).waited_s < HEAD_DUE_S - 0.015


def test_a_head_whose_talker_is_silent_asks_and_waits_only_for_the_reference() -> None:
    air = Air()
    for _ in range(8):
        air.jitter_buffer.note_speech(False)
    assert air.play(lost=[3, 8], vital=[1]).waited_s < 0.03
    assert {node for node, _ in air.play(deaf_s=0.04, vital=[1]).asks} == {1}
    air.jitter_buffer.note_speech(True)
    assert air.play(lost=[3, 8], vital=[1]).got == {*NODES}


def test_where_most_slots_lose_a_signal_only_the_reference_is_waited_for() -> None:
    air, random = Air(), Random(1)
    outcomes = [air.play(lost=[random.choice(NODES[1:])], vital=[1]) for _ in range(100)]
    assert max(outcome.waited_s for outcome in outcomes[50:]) < 0.03
    assert 1 in air.play(lost=[1], vital=[1]).got


def test_a_dead_node_is_soon_neither_waited_for_nor_asked() -> None:
    air = Air()
    outcome = [air.play(dead=[2]) for _ in range(6)][-1]
    assert outcome.waited_s < 0.03
    assert not outcome.asks


def test_lasting_loss_cannot_make_a_head_ask_for_more_than_its_budget() -> None:
    air, random = Air(), Random(1)
    outcomes = [air.play(lost=random.sample(NODES, 7)) for _ in range(100)]
    assert sum(len(slots) for outcome in outcomes for _, slots in outcome.asks) < 2.4 * 100


def test_a_new_order_of_turns_sets_off_no_asking() -> None:
    air = Air(jitter_s=0)
    air.take_turns(reversed(NODES))
    assert not air.play().asks


def test_a_radio_that_has_slowed_is_not_taken_for_a_lossy_one_for_long() -> None:
    air = Air()
    air.delay_s = 0.025
    before = [air.play() for _ in range(21)][-1]
    for _ in range(20):
        assert before.got >= {*NODES[:9]} and len(before.got) >= 13 and not before.asks
        after = air.play()
        assert before.got | {node for node, _ in air.jitter_buffer.take(air.slot - 1)} == {*NODES}
        before = after


def test_a_spell_of_loss_does_not_jam_the_next_slot_with_repairs() -> None:
    air = Air()
    air.play(dead=NODES[8:])
    assert air.play().asks == [(NODES[8], (air.slot - 1,))]


def test_a_bridges_wait_is_not_taken_for_the_radios_delay() -> None:
    class BridgedAir(Air):
        def _send(self, at_s: float, node: int, signal: Signal) -> None:
            held_s = 0 if signal.repeated else 0.09 - self._turns_s[node]
            held = Signal(signal.slot, b"", repeated=signal.repeated, held_ms=round(1000 * held_s))
            super()._send(at_s + held_s, node, held)

    air = BridgedAir(0.0003, 0.0001)
    assert sum(air.play().got == {*NODES} for _ in range(50)) > 45


def on_a_busy_host(stall_s: float = 0.06) -> Air:
    """One of a pair, which has got used to a fifth of the signals being late by that much, or less."""
    air, random = Air(), Random(1)
    air.jitter_buffer.serves_all, air.jitter_buffer.stall_s = True, stall_s
    for _ in range(200):
        air.play(stalled_s={node: random.uniform(0, stall_s) for node in random.sample(NODES, 3)}, vital=[1, 2])
    air.play()
    return air


def test_where_stations_stall_a_few_stalled_members_are_neither_waited_for_nor_asked() -> None:
    outcome = on_a_busy_host().play(stalled_s={2: 0.06, 12: 0.06, 14: 0.06}, vital=[1, 2], speaking=[1])
    assert outcome.waited_s < 0.035 and outcome.got == {*NODES} - {2, 12, 14}
    assert {node for node, _ in outcome.asks} <= {2}  # its turn is early enough for an answer


def test_but_a_speakers_stalled_reference_is_waited_for() -> None:
    outcome = on_a_busy_host().play(stalled_s={1: 0.04, 12: 0.07}, vital=[1, 2], speaking=[1])
    assert 0.04 < outcome.waited_s < 0.055 and outcome.got == {*NODES} - {12}


def test_and_so_are_most_members_if_they_stall_together() -> None:
    queued_from_25_ms = {node: 0.025 - 0.0002 * node for node in NODES[1:]}
    assert len(on_a_busy_host().play(stalled_s=queued_from_25_ms, vital=[1], speaking=[1]).got) >= len(NODES) - 1


def test_where_stalls_are_short_there_is_time_to_wait_and_to_repair() -> None:
    outcome = on_a_busy_host(0.015).play(lost=[5], stalled_s={12: 0.015}, vital=[1, 2], speaking=[1])
    assert outcome.got == {*NODES}


def test_where_stations_stall_a_lost_block_is_fetched_for_the_next_window() -> None:
    air = on_a_busy_host()
    assert 14 not in air.play(lost=[14], vital=[1]).got
    assert (14, (air.slot,)) in air.play(vital=[1]).asks
