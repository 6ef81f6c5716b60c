"""The gateway knows how much a room offers to its radio, and what is worth least gives way first."""

from collections import deque

import pytest

from micmesh.gateway.repair_budget import RepairBudget
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import AirShortage, Signal, Sketches
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.rate_control import RateController
from micmesh.protocol.station import HEADER_BYTES

_STEP_S = 0.004
_REPORT_STEPS = 64
_NODES = 4


class Room:
    """Nodes send evenly, and say how much. The gateway's word reaches the coordinator at once."""

    def __init__(self) -> None:
        self.budget, self.controller = RepairBudget(), RateController(0)
        self.meter = self.budget.meter
        self.told: list[AirShortage] = []
        self._steps = self._sent_bytes = 0
        self._nodes_kbps = deque[int](maxlen=_REPORT_STEPS)

    @property
    def now_s(self) -> float:
        return self._steps * _STEP_S

    def play(self, for_s: float, heard_kbps: int, unheard_kbps: int = 0, own_kbps: int = 0) -> None:
        for _ in range(round(for_s / _STEP_S)):
            self._steps += 1
            turn, node = divmod(self._steps % _REPORT_STEPS, _NODES)
            report = Sketches(0, (), 0, 0, sum(self._nodes_kbps) // _REPORT_STEPS // _NODES)
            message = Signal(0, b"") if turn else report
            self._nodes_kbps.append(heard_kbps + unheard_kbps)
            self.meter.hear(Heard(node, message, self.now_s), round(heard_kbps * 125 * _STEP_S) - HEADER_BYTES)
            self._sent_bytes += round(own_kbps * 125 * _STEP_S)
            self.meter.measure(self._sent_bytes, self.now_s)
            if shortage := self.meter.take_shortage(self.controller.level, self.now_s):
                self.told.append(shortage)
                self.controller.note(Heard(GATEWAY_ID, shortage, self.now_s), self.now_s)
            self.controller.update(self.now_s)

    @property
    def state(self) -> tuple[bool, bool, bool, int]:
        """Whether hedges, the gateway's repairs and a second look have air, and the congestion level."""
        controller, now_s = self.controller, self.now_s
        may_repair = self.budget.free_at_s <= now_s
        return not controller.is_air_short(now_s), may_repair, controller.has_air_for_repairs(now_s), controller.level


def test_it_counts_what_it_hears_what_it_sends_and_what_nodes_only_report() -> None:
    room = Room()
    room.play(4, heard_kbps=2000, unheard_kbps=400, own_kbps=500)
    assert room.meter.kbps == pytest.approx(2900, abs=40)


def test_a_room_with_air_to_spare_is_told_nothing() -> None:
    room = Room()
    room.play(5, 3300)
    assert not room.told
    assert room.state == (True, True, True, 0)


@pytest.mark.parametrize(
    ("kbps", "state"),
    [
        (3450, (False, True, True, 0)),
        (3560, (False, False, False, 0)),
        (3660, (False, False, False, 1)),
        (3780, (False, False, False, 2)),
        (4200, (False, False, False, 3)),
    ],
)
def test_what_is_worth_least_gives_way_first_and_all_comes_back(kbps: int, state: tuple[bool, bool, bool, int]) -> None:
    room = Room()
    room.play(2, 3000)
    room.play(0.9, kbps)
    assert room.state == state
    room.play(2.5, 2500)
    assert room.state == (True, True, True, 0)


def test_a_quarter_of_a_second_that_fills_the_radio_is_answered_before_the_window_shows_it() -> None:
    room = Room()
    room.play(2, 2500)
    room.play(0.3, 4000)
    assert room.meter.kbps < 3500
    assert room.controller.level == 2


def test_live_traffic_makes_room_for_repairs_that_have_waited_a_second() -> None:
    room = Room()
    room.play(2, 3560)
    assert room.controller.level == 1


def test_hedges_do_not_come_back_only_because_they_have_stopped() -> None:
    room = Room()
    room.play(2, 3450)
    room.play(5, 3450 - 300)
    assert room.controller.is_air_short(room.now_s)


def test_a_spell_of_loss_at_the_gateway_is_not_taken_for_a_burst() -> None:
    room = Room()
    room.play(2, 3150)
    room.play(0.08, heard_kbps=100, unheard_kbps=3050)
    room.play(2, 3150)
    assert not room.told


def test_nodes_that_are_cut_off_still_count_for_some_seconds() -> None:
    room = Room()
    for _ in range(8):
        room.meter.hear(Heard(9, Sketches(0, (), 0, 0, 300), room.now_s), round(300 * 125 * 0.256))
        room.play(0.256, 2000)
    room.play(3, 2000)
    assert room.meter.kbps == pytest.approx(2300, abs=40)
    room.play(3, 2000)
    assert room.meter.kbps == pytest.approx(2000, abs=40)


def test_one_false_report_takes_nothing_from_a_calm_room() -> None:
    room = Room()
    for _ in range(8):
        room.meter.hear(Heard(9, Sketches(0, (), 0, 0, 10**7), room.now_s), 100)
        room.play(0.256, 2500)
    assert not room.told


@pytest.mark.parametrize("kbps", [3560, 3660, 4500])
def test_repairs_do_not_wait_for_room_that_live_traffic_never_makes(kbps: int) -> None:
    """AM1: the sketches of 180 nodes fill the air at every level that the meter asks for."""
    room = Room()
    room.play(2, 3000)
    room.play(3, kbps)
    for _ in range(20):
        room.play(0.5, kbps)
        has_hedges, may_repair, may_look_again, level = room.state
        assert may_repair
        assert may_look_again
        assert not has_hedges
        assert level >= 1


def test_repairs_wait_again_once_the_air_has_had_room() -> None:
    room = Room()
    room.play(2, 3000)
    room.play(4, 3660)
    room.play(1, 3000)
    room.play(0.9, 3660)
    assert room.state == (False, False, False, 1)
