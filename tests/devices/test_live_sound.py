"""A node is given each sample under the number of its own moment, or not at all."""

import time
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import pytest

from micmesh import vital
from micmesh.common import InputError
from micmesh.devices import sound
from micmesh.dsp.primitives.units import RATE_HZ

PIECE = 128
CAPTURED_AT_S = 0.01  # audit/PROMISES.md


class Card:
    """Feeds a `LiveSound` on virtual time, in place of its thread. Each piece holds its own number."""

    def __init__(
        self,
        patch: pytest.MonkeyPatch,
        rate_hz: float = RATE_HZ,
        jitter_s: float = 3e-4,
        early_drops: Sequence[tuple[float, float]] = (),
        paused_s: float = 0,
    ) -> None:
        """Each of `early_drops` is when, and for how many seconds."""
        self._early_drops = early_drops
        self.now_s = self._delivered_s = 500.0 + paused_s
        self.errors_s: list[float] = []  # of each piece that the node was given
        self.waits_s: list[float] = []  # from its last sample until then
        self._piece_s, self._jitter_s, self._pieces = PIECE / rate_hz, jitter_s, 0
        self._random, self._kind = np.random.default_rng(0), bytes
        patch.setattr(sound, "_host_s", lambda: self.now_s)
        patch.setattr(sound, "_process_age_s", lambda: self.now_s - 500)
        patch.setattr(vital, "start_thread", lambda *_: None)
        patch.setattr(time, "sleep", self.play)
        self.sound = sound.LiveSound(bytes, 1)
        self.sound.settle()

    def play(self, seconds: float, held_s: float = 0) -> None:
        """The last piece comes `held_s` late."""
        for _ in range(max(round(seconds / self._piece_s), 1)):
            for at_s, dropped_s in self._early_drops:
                if self._pieces == round(at_s / self._piece_s):
                    self.drop(dropped_s, says_so=False)
            self._pieces += 1
            self.now_s = max(self.now_s, self._taken_s(self._pieces) + held_s + self._random.uniform(0, self._jitter_s))
            self.sound._deliveries.append((self.now_s, self._kind(np.full(PIECE, self._pieces, "<i2").tobytes())))
            self._kind = bytes

    def drop(self, seconds: float, says_so: bool) -> None:
        self._pieces += round(seconds / self._piece_s)
        self._kind = sound._AfterOverrun if says_so else bytes

    def read(self) -> None:
        if capture := self.sound.read(self.sound.now_s()):
            taken_s = self._taken_s(0) + self._piece_s * np.rint(capture.samples[0, ::PIECE] * 32768).astype(int)
            said_s = (capture.first_sample + PIECE * np.arange(1, len(taken_s) + 1)) / RATE_HZ
            self.errors_s += np.abs(said_s - [self.sound._clock.local_s(it) for it in taken_s]).tolist()
            self.waits_s += (self.now_s - taken_s).tolist()

    def listen(self, seconds: float) -> None:
        for _ in range(round(seconds / self._piece_s)):
            self.play(0)
            self.read()

    def _taken_s(self, piece: int) -> float:
        return 500 + piece * self._piece_s


@pytest.mark.parametrize(("says_so", "most_withheld_s"), [(False, 1.8), (True, 0.06)])
@pytest.mark.parametrize("dropped_s", [0.024, 3])
def test_after_a_card_drops_samples_no_sound_is_given_as_another_moments(
    monkeypatch: pytest.MonkeyPatch, dropped_s: float, says_so: bool, most_withheld_s: float
) -> None:
    (card := Card(monkeypatch)).listen(10)
    card.drop(dropped_s, says_so)
    card.listen(10)
    assert max(card.errors_s) < CAPTURED_AT_S
    assert len(card.errors_s) * PIECE / RATE_HZ > 20 - most_withheld_s


def test_the_first_piece_after_an_overrun_may_itself_be_held_up(monkeypatch: pytest.MonkeyPatch) -> None:
    (card := Card(monkeypatch)).listen(10)
    card.drop(0.2, says_so=True)
    card.play(0, held_s=0.02)
    card.read()
    card.listen(3)
    assert max(card.errors_s) < 0.001 and len(card.errors_s) * PIECE / RATE_HZ > 12.9


def test_a_piece_that_is_held_up_keeps_no_earlier_sound_waiting_and_is_not_lost(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    (card := Card(monkeypatch)).listen(8)
    card.play(0.064)
    card.play(0, held_s=0.012)
    card.read()
    assert len(card.errors_s) == 1000 + 8
    card.listen(0.008)
    assert len(card.errors_s) == 1000 + 10


@pytest.mark.parametrize("jitter_s", [0.006, 0.03])
def test_sound_that_always_comes_unevenly_does_not_wait(monkeypatch: pytest.MonkeyPatch, jitter_s: float) -> None:
    (card := Card(monkeypatch, jitter_s=jitter_s)).listen(32)
    assert len(card.waits_s) == 4000 and max(card.waits_s[250:]) < jitter_s + 1e-6


@pytest.mark.parametrize("rate_hz", [15_625, 15_900, 15_960, 16_040, 16_384])
def test_sound_at_nearly_16_khz_is_refused_or_keeps_its_time(monkeypatch: pytest.MonkeyPatch, rate_hz: int) -> None:
    errors_s = [0.0]
    with suppress(InputError):
        errors_s = (card := Card(monkeypatch, rate_hz)).errors_s
        card.listen(120)
        assert len(errors_s) > 14_000, "it is neither refused nor heard"
    assert max(errors_s, default=0) < CAPTURED_AT_S


@pytest.mark.parametrize("rate_hz", [15_900, 15_960, 15_975, 16_040])
def test_sound_at_a_wrong_rate_is_not_misdated_before_it_is_refused(
    monkeypatch: pytest.MonkeyPatch, rate_hz: int
) -> None:
    card = Card(monkeypatch, rate_hz, jitter_s=0.03)
    with suppress(InputError):
        card.listen(60)
    assert max(card.errors_s, default=0) < CAPTURED_AT_S + 0.03


@pytest.mark.parametrize("rate_hz", [15_985, 16_015])
def test_sound_that_is_within_a_thousandth_of_16_khz_is_all_heard(
    monkeypatch: pytest.MonkeyPatch, rate_hz: int
) -> None:
    (card := Card(monkeypatch, rate_hz)).listen(120)
    assert len(card.errors_s) == round(120 * rate_hz / PIECE) and max(card.errors_s) < CAPTURED_AT_S


def test_a_node_that_was_paused_does_not_take_its_sound_to_have_ended(monkeypatch: pytest.MonkeyPatch) -> None:
    (card := Card(monkeypatch)).listen(1)
    card.now_s += 8  # both threads were stopped, and the one that listens has not had its turn yet
    card.read()
    with pytest.raises(sound.SoundEndedError):
        for _ in range(6):
            card.now_s += 1
            card.read()


def test_a_source_that_is_starved_for_twenty_seconds_and_then_catches_up_is_heard_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    (card := Card(monkeypatch)).listen(5)
    for piece in range(2000):
        card.play(0, held_s=piece * 0.002)
        card.read()
    card.listen(10)
    card.errors_s.clear()
    card.listen(2)
    assert len(card.errors_s) == 250 and max(card.errors_s) < CAPTURED_AT_S


def test_a_source_that_is_starved_while_its_node_starts_is_heard_once_it_keeps_up(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    class Starved(Card):
        def play(self, seconds: float, held_s: float = 0) -> None:
            played_s = self._pieces * self._piece_s
            super().play(seconds, 0.1 * played_s if played_s < 20 else 0)

    heard = 0
    with suppress(InputError):
        (card := Starved(monkeypatch)).listen(30)
        heard = len(card.errors_s)
    assert heard > 2000


def test_a_source_that_a_busy_machine_holds_up_by_a_few_milliseconds_loses_no_sound(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A node denies having sound that it is 0.2 s late with, and all the nodes of one machine are busy together."""
    (card := Card(monkeypatch)).listen(10)
    for held_s in np.random.default_rng(0).uniform(0.004, 0.012, 1000):
        card.play(0, held_s)
        card.read()
    card.listen(5)
    assert len(card.errors_s) > 1250 + 1000 + 625 - 4
    assert max(card.waits_s) < 0.1 and max(card.errors_s) < CAPTURED_AT_S


@pytest.mark.parametrize("dropped_s", [0.024, 0.4])
@pytest.mark.parametrize("at_s", [1.5, 2.2, 2.6])
def test_samples_that_are_dropped_while_a_node_starts_misdate_nothing_later(
    monkeypatch: pytest.MonkeyPatch, at_s: float, dropped_s: float
) -> None:
    (card := Card(monkeypatch, early_drops=[(at_s, dropped_s)])).listen(10)
    assert len(card.errors_s) == 1250 and max(card.errors_s) < CAPTURED_AT_S


@pytest.mark.parametrize("dropped_s", [0.024, 0.4])
@pytest.mark.parametrize("times_s", [(2.2, 4.5), (2.5, 5.9), (1.5, 3.1, 5.2, 7.4, 9.9)])
def test_a_second_drop_while_a_node_starts_misdates_nothing_later(
    monkeypatch: pytest.MonkeyPatch, times_s: Sequence[float], dropped_s: float
) -> None:
    (card := Card(monkeypatch, early_drops=[(at_s, dropped_s) for at_s in times_s])).listen(10)
    assert len(card.errors_s) == 1250 and max(card.errors_s) < CAPTURED_AT_S


def test_sound_at_48_khz_is_refused_within_ten_seconds(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(InputError, match="too fast or too slowly"):
        Card(monkeypatch, 48_000)
    assert sound._host_s() < 510


def test_a_source_that_never_stops_dropping_samples_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(InputError, match="too fast or too slowly"):
        Card(monkeypatch, early_drops=[(at_s, 0.024) for at_s in range(2, 70, 2)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="G2: a drop of under 10 ms passes for lateness")
def test_after_a_pipe_drops_one_piece_no_sound_is_given_as_another_moments(monkeypatch: pytest.MonkeyPatch) -> None:
    (card := Card(monkeypatch)).listen(10)
    card.drop(PIECE / RATE_HZ, says_so=False)
    card.listen(10)
    assert max(card.errors_s) < 0.001  # the most that a stream may jump


def test_a_drop_of_one_piece_cannot_be_told_in_time_from_a_machine_that_is_busy_for_a_second(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The same pieces come at the same times, and their true moments differ by 8 ms. A frame must be out in 250 ms."""
    arrivals_s = []
    for dropped_s, held_s in ((PIECE / RATE_HZ, 0), (0, PIECE / RATE_HZ)):
        (card := Card(monkeypatch)).listen(10)
        card.drop(dropped_s, says_so=False)
        for _ in range(125):
            card.play(0, held_s)
        arrivals_s.append([at_s for at_s, _ in card.sound._deliveries])
    assert arrivals_s[0] == pytest.approx(arrivals_s[1], abs=1e-9, rel=0)


class Frozen(Card):
    """Its machine stands still for 95 s. Then its pipe hands over all that it owes, so many times as fast as usual."""

    def __init__(self, patch: pytest.MonkeyPatch, at_s: float, speed: float, paused_s: float = 0) -> None:
        self._frozen_at_s, self._speed = at_s, speed
        super().__init__(patch, paused_s=paused_s)

    def play(self, seconds: float, held_s: float = 0) -> None:
        until_s = self.now_s + seconds
        while True:
            since_s = self._pieces * self._piece_s - self._frozen_at_s
            super().play(0, max(95 - since_s * (1 - 1 / self._speed), 0) if since_s >= 0 else 0)
            if self.now_s >= until_s:
                return


@pytest.mark.parametrize(("at_s", "speed"), [(0, 4), (2, 4), (2, 2), (10, 4), (10, 2)])
def test_a_node_that_was_frozen_with_its_pipe_waits_for_it_to_catch_up_and_gives_no_old_sound_as_new(
    monkeypatch: pytest.MonkeyPatch, at_s: float, speed: float
) -> None:
    card = Frozen(monkeypatch, at_s, speed)
    while card.now_s < 500 + 220:
        card.listen(1)
    assert len(card.errors_s) > 1000 and max(card.errors_s) < CAPTURED_AT_S


def test_a_node_that_was_frozen_before_it_had_opened_its_pipe_waits_too(monkeypatch: pytest.MonkeyPatch) -> None:
    (card := Frozen(monkeypatch, 0, 4, paused_s=95)).listen(10)
    assert len(card.errors_s) > 1000 and max(card.errors_s) < CAPTURED_AT_S


@pytest.mark.parametrize(("speed", "jitter_s"), [(1.03, 3e-4), (1.01, 3e-4), (1.003, 3e-4), (1.03, 0.03)])
def test_a_backlog_that_clears_slowly_is_not_given_as_new_sound(
    monkeypatch: pytest.MonkeyPatch, speed: float, jitter_s: float
) -> None:
    """Two pauses leave as much as clears in 80 s."""
    (card := Card(monkeypatch, jitter_s=jitter_s)).listen(10)
    gain_s = PIECE / RATE_HZ * (1 - 1 / speed)
    for pieces_owed in (*range(7500, 5000, -1), *range(7500, 0, -1)):
        card.play(0, held_s=pieces_owed * gain_s)
        card.read()
    card.listen(5)
    assert len(card.errors_s) > 1250 + 600 and max(card.errors_s) < CAPTURED_AT_S


def test_a_backlog_that_lacks_some_samples_is_followed_by_true_sound(monkeypatch: pytest.MonkeyPatch) -> None:
    (card := Card(monkeypatch)).listen(10)
    card.drop(1, says_so=False)
    for pieces_owed in range(2500, 0, -1):
        card.play(0, held_s=pieces_owed * 2e-4)
        card.read()
    card.listen(10)
    assert len(card.errors_s) > 1250 + 500 and max(card.errors_s) < CAPTURED_AT_S


def test_a_starting_node_waits_for_a_backlog_that_clears_slowly(monkeypatch: pytest.MonkeyPatch) -> None:
    class Behind(Card):
        def play(self, seconds: float, held_s: float = 0) -> None:
            for _ in range(max(round(seconds / self._piece_s), 1)):
                played_s = self._pieces * self._piece_s
                super().play(0, max(2 - 0.02 * played_s, 0) if played_s > 1 else 0)

    (card := Behind(monkeypatch)).listen(10)
    assert len(card.errors_s) == 1250 and max(card.errors_s) < CAPTURED_AT_S
