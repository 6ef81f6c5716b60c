"""The congestion level follows the channel's queue and heavy loss, and nothing else."""

from random import Random

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.grouping import SENDERS
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import MAX_CONGESTION_LEVEL, ReplicaSet, Signal
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.rate_control import BITRATE_PROFILES, RateController
from micmesh.protocol.send_schedule import by_rank, signal_offsets_s
from micmesh.protocol.standing_delay import StandingDelay

pytestmark = pytest.mark.virtual

PLAN = Plan(1, 0, 99, tuple(Group(stream, 0, (stream, 10 + stream, 20 + stream), stream) for stream in range(8)))


class Room:
    """A queue that is offered each level's signals, then the frames, the sketches and the rest."""

    def __init__(self, delay_s: float = 0.003, jitter_s: float = 0.002, loss: float = 0.02, held_ms: int = 0) -> None:
        self.controller, self._random = RateController(0), Random(0)
        self.controller.follow(PLAN)
        self.delay_s, self._jitter_s, self._loss = delay_s, jitter_s, loss
        self.late_s = 0.0  # the senders' own, which no round trip has
        self.slot, self._free_at_s, self._most_held_ms = 0, 0.0, held_ms

    def play(self, span_s: float, kbps: int, repairs: int = 0) -> list[tuple[int, float]]:
        """For each slot, the level and the queue at its start."""
        history = []
        for _ in range(round(span_s / SLOT_S)):
            self.slot += 1
            end_s, profile = (self.slot + 1) * SLOT_S, BITRATE_PROFILES[self.controller.level]
            history.append((self.controller.level, self._free_at_s - end_s))
            for node in by_rank(PLAN, profile.depth):
                at_s = self._queue(end_s + signal_offsets_s(PLAN)[node], profile.signal_bytes + 70, kbps)
                if self._random.random() > self._loss:
                    at_s += self.late_s + self.delay_s + self._jitter_s * self._random.expovariate(1)
                    held_ms = self._random.randint(0, self._most_held_ms) if self._most_held_ms else 0
                    at_s += held_ms / 1000
                    self.controller.note(Heard(node, Signal(self.slot, b"", held_ms=held_ms), at_s), at_s)
            self._queue(end_s + 0.025, 3500 + 2500 * profile.frames + 3600 * profile.sketches, kbps)
            for _ in range(repairs):
                self.controller.note(Heard(0, Signal(self.slot, b"", repeated=True), end_s + 0.04), end_s + 0.04)
            self.controller.update(end_s + SLOT_S)
            self._answer(end_s + SLOT_S, kbps)
        return history

    def _answer(self, now_s: float, kbps: int) -> None:
        """The question and its answer each meet the queue, and either may be lost."""
        if (question := self.controller.time_a_round_trip(now_s)) and self._random.random() < (1 - self._loss) ** 2:
            at_s = now_s + 2 * (max(self._free_at_s - now_s, 0) + self.delay_s) + 400 * 8e-3 / kbps
            self.controller.note(Heard(question[0], Signal(question[1].slots[0], b"", repeated=True), at_s), at_s)
            for slot in question[1].slots[1:]:
                at_s += 270 * 8e-3 / kbps
                if self._random.random() > self._loss:
                    self.controller.note(Heard(question[0], Signal(slot, b"", repeated=True), at_s), at_s)

    def _queue(self, at_s: float, size: int, kbps: int) -> float:
        self._free_at_s = min(max(self._free_at_s, at_s) + size * 8e-3 / kbps, at_s + 0.1)
        return self._free_at_s


def test_each_level_allows_no_more_than_the_last() -> None:
    assert len(BITRATE_PROFILES) == MAX_CONGESTION_LEVEL + 1
    for column in zip(*(profile._replace(depth=profile.depth or 99) for profile in BITRATE_PROFILES), strict=True):
        assert list(column) == sorted(column, reverse=True)


@pytest.mark.parametrize("radio", [(0.003, 0.002, 0.25), (0.01, 0.008, 0.02), (0.04, 0, 0)])
def test_loss_alone_or_delay_or_jitter_is_not_congestion(radio: tuple[float, float, float]) -> None:
    assert not any(level for level, _ in Room(*radio).play(30, 4000))


def test_a_late_sound_card_is_not_congestion_and_hides_none() -> None:
    room = Room(held_ms=50)
    assert not any(level for level, _ in room.play(10, 4000))
    assert room.play(5, 1000)[-1][0] > 0


def test_a_signal_that_is_sent_before_its_turn_does_not_make_the_radios_delay_look_like_a_queue() -> None:
    room = Room(delay_s=0.012)
    for _ in range(20):
        early_s = (room.slot + 2) * SLOT_S + 0.013
        room.controller.note(Heard(27, Signal(room.slot + 1, b""), early_s), early_s)
        assert room.play(1, 4000)[-1][0] == 0


def test_a_shrunken_channel_soon_drains_and_seldom_queues_again() -> None:
    room = Room()
    room.play(2, 4000)
    settled = room.play(30, 1500)[24:]
    assert sum(queue_s > 0.02 for _, queue_s in settled) < 0.05 * len(settled)
    assert BITRATE_PROFILES[settled[-1][0]].frames


@pytest.mark.parametrize("kbps", [600, 1500, 2000])
def test_full_rates_are_back_within_three_seconds(kbps: int) -> None:
    room = Room()
    room.play(2, 4000)
    assert room.play(10, kbps)[-1][0] > 0
    assert room.play(3, 4000)[-1][0] == 0


def test_a_coordinator_that_takes_over_in_a_jam_neither_starts_afresh_nor_takes_it_for_normal() -> None:
    room = Room()
    room.play(3, 600)
    room.controller = RateController((room.slot + 2) * SLOT_S, level=3)
    room.controller.follow(PLAN)
    levels = [level for level, _ in room.play(3, 600)]
    assert (min(levels), levels[-1]) == (3, MAX_CONGESTION_LEVEL)


def test_a_channel_with_no_room_for_repairs_is_given_some() -> None:
    levels = [level for level, _ in Room().play(40, 2400)[50:]]
    assert levels.count(0) < 0.2 * len(levels)
    assert BITRATE_PROFILES[max(levels)].sketches


def test_many_repairs_call_for_one_level_while_they_last() -> None:
    room = Room()
    assert room.play(10, 4000, repairs=4)[-1][0] == 0
    assert room.play(10, 4000, repairs=12)[-1][0] == 1
    assert room.play(3, 4000, repairs=2)[-1][0] == 0


def test_a_gateway_that_is_behind_gets_the_air_only_while_it_asks() -> None:
    room = Room()
    room.controller.note(Heard(GATEWAY_ID, ReplicaSet(1, 1, (), (), (), 0.0, wants_air=True), SLOT_S), SLOT_S)
    assert room.play(0.5, 4000)[-1][0] > 0
    assert room.play(0.7, 4000)[-1][0] == 0


def test_nodes_that_have_lost_the_gateway_leave_the_air_to_those_that_have_not_until_they_hear_it_again() -> None:
    controller, levels = RateController(0), []
    for now_s, gateway_heard_at_s in ((5, None), (6, 5), (7, 5), (7.5, 7.4), (8, 7.9)):
        controller.update(now_s, gateway_heard_at_s)
        levels.append(controller.level)
    assert levels == [0, 0, 3, 3, 0]


def test_a_jam_stops_the_sketches_at_once_and_they_are_not_tried_while_the_channel_is_plainly_narrow() -> None:
    room = Room()
    room.play(2, 4000)
    levels = [level for level, _ in room.play(10, 1200) if level]
    assert not any(BITRATE_PROFILES[level].sketches for level in levels)


def test_a_coordinator_that_is_the_only_sender_finds_its_way_back_from_a_jam() -> None:
    controller = RateController(0, MAX_CONGESTION_LEVEL)
    controller.follow(PLAN)
    for slot in range(round(10 / SLOT_S)):
        controller.update(slot * SLOT_S)
    assert controller.level == 0


@pytest.mark.parametrize("delay_s", [0.055, 0.07, 0.15])
def test_senders_that_stay_late_on_a_clear_channel_do_not_keep_the_room_degraded(delay_s: float) -> None:
    room = Room()
    room.play(2, 4000)
    room.play(5, 600)
    room.delay_s = delay_s
    room.play(30, 4000)
    assert all(level <= 1 for level, _ in room.play(60, 4000))


def test_a_radio_that_is_both_slow_and_lossy_does_not_keep_the_room_degraded() -> None:
    room = Room(delay_s=0.1, loss=0.08)
    room.play(30, 4000)
    assert all(level <= 1 for level, _ in room.play(60, 4000))


@pytest.mark.parametrize("loss", [0.08, 0.15, 0.3])
def test_senders_that_stay_late_on_a_lossy_channel_do_not_keep_the_room_degraded(loss: float) -> None:
    room = Room(loss=loss)
    room.late_s = 0.097
    room.play(30, 4000)
    assert all(level <= 1 for level, _ in room.play(60, 4000))


def test_a_jam_that_drops_signals_is_never_taken_for_late_senders() -> None:
    room = Room(loss=0.3)
    assert {level for level, _ in room.play(120, 300)[50:]} == {MAX_CONGESTION_LEVEL}


def test_a_jam_is_still_noticed_where_the_senders_are_late() -> None:
    room = Room(delay_s=0.07)
    assert room.play(40, 4000)[-1][0] == 0
    assert room.play(3, 600)[-1][0] >= MAX_CONGESTION_LEVEL - 1


@pytest.mark.parametrize("kbps", [300, 600, 900, 1200, 1500, 2000])
@pytest.mark.parametrize("jam_s", [45, 70, 150])
def test_however_long_the_channel_was_narrow_full_rates_are_back_within_half_a_minute(kbps: int, jam_s: int) -> None:
    room = Room()
    room.play(2, 4000)
    room.play(jam_s, kbps)
    assert room.play(28, 4000)[-1][0] == 0


@pytest.mark.parametrize(("missed_every", "wanders_s"), [(5, 0.0), (1000, 0.03)])
def test_a_queue_that_now_and_then_drops_signals_or_shortens_is_not_taken_for_late_senders(
    missed_every: int, wanders_s: float
) -> None:
    standing = StandingDelay(0.006)
    for slot in range(2000):
        is_spell = slot % 150 < 100
        standing.hear(is_spell and slot % missed_every == 1)
        assert not standing.allowance_s(0.08 - wanders_s * is_spell, 0.003, slot * SLOT_S)


@pytest.mark.slow
def test_a_whole_room_finds_by_round_trips_that_its_lossy_radio_has_no_queue(monkeypatch: pytest.MonkeyPatch) -> None:
    """To the coordinator every signal seems 100 ms late, as it would by a wrong clock."""
    note = RateController.note
    monkeypatch.setattr(RateController, "note", lambda self, heard, room_s: note(self, heard, room_s + 0.1))
    with StubbedRoom(loss=0.15) as room:
        room.run(25)
        assert room.node(0)._plans.congestion_level <= 1


@pytest.mark.slow
@pytest.mark.parametrize(
    ("radio", "level"), [({"delay_ms": 60, "loss": 0.15}, 0), ({"kbps": 250}, MAX_CONGESTION_LEVEL)]
)
def test_a_whole_room_tells_a_slow_radio_from_a_full_one(radio: dict[str, float], level: int) -> None:
    with StubbedRoom(nodes=10, talkers=3) as room:
        room.run(2)
        room.strike(do="radio", for_s=60, **radio)
        room.run(20)
        levels = []
        for _ in range(10):
            room.run(1)
            assert room.node(0)._plans.congestion_level in (level, max(level, 4))  # that one is for a catch-up
            levels.append(room.node(0)._plans.congestion_level)
        assert levels.count(level) > 5


@pytest.mark.slow
def test_a_room_that_has_just_split_has_no_more_senders_than_fit_the_channel() -> None:
    with StubbedRoom(nodes=40, talkers=3) as room:
        room.strike(do="partition", target="half", for_s=5)
        room.run(0.4)
        senders = []
        for _ in range(12):
            room.run(0.1)
            slot = int(room.gateway._context.time.room_s(room.now) / SLOT_S)
            senders.append(sum(room.node(node)._member.sends(slot) for node in range(40)))
        assert max(senders) <= SENDERS


@pytest.mark.slow
@pytest.mark.parametrize("has_lasted", [False, True])
def test_a_room_that_is_split_with_a_gateway_on_each_side_has_no_more_senders_than_fit_the_channel(
    has_lasted: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if has_lasted:
        monkeypatch.setattr("micmesh.gateway.leader._YIELDS_S", 0)
    with StubbedRoom(nodes=40, talkers=3, standby_gateway=True) as room:
        room.run(3)
        room.strike(do="kill", target="archive", count=3, for_s=8)
        room.world.wire.follows_the_radio = True
        room.strike(do="partition", target="any", count=18, with_gateway=True, for_s=8)
        room.run(6)
        slot = int(room.gateway._context.time.room_s(room.now) / SLOT_S)
        assert sum(room.node(node)._member.sends(slot) for node in range(40)) <= SENDERS


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L12: after ten minutes, each side fills its seats")
def test_so_has_one_whose_silent_nodes_count_no_more(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("micmesh.gateway.announcing.progress.NODES_COUNT_S", 1)
    test_a_room_that_is_split_with_a_gateway_on_each_side_has_no_more_senders_than_fit_the_channel(True, monkeypatch)
