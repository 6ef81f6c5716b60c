"""Repairs take only the air that live traffic leaves."""

from unittest.mock import Mock

from micmesh.gateway.playout.backfill import Backfill
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Signal

_DATAGRAM_BYTES = 1000


def offered_kbps(before_kbps: int, live_kbps: int, changes_ms: int) -> float:
    """In the second after live traffic has changed, while the gateway has much to catch up on."""
    budget, sent_bytes, repaired_bytes = RepairBudget(), 0, 0
    for ms in range(changes_ms + 1000):
        budget.measure(before_kbps if ms < changes_ms else live_kbps, sent_bytes, ms / 1000)
        if budget.free_at_s <= ms / 1000:
            budget.spend(_DATAGRAM_BYTES, ms / 1000)
            sent_bytes += _DATAGRAM_BYTES
            repaired_bytes += _DATAGRAM_BYTES * (ms >= changes_ms)
    return live_kbps + repaired_bytes / 125


def test_catching_up_beside_steady_live_traffic_fits_the_channel() -> None:
    assert max(offered_kbps(2900, 2900, ms) for ms in range(5000, 5200, 20)) < 4000


def test_catching_up_fits_the_channel_in_the_second_in_which_full_rates_return() -> None:
    assert max(offered_kbps(1000, 2900, ms) for ms in range(5000, 5200, 20)) < 4000


def test_asking_many_nodes_at_once_for_sound_that_others_lack_fits_the_channel() -> None:
    """Five nodes were off. Each of the other eleven would answer whatever it is asked."""
    link, received, budget, nodes = Mock(), ReceiveBuffer(), RepairBudget(), range(16)
    context = Mock(link=link, received=received, budget=budget, time=Mock(first_slot=0))
    backfill, slots = Backfill(context), range(1000, 2000)
    for slot in slots:
        received.slots[slot].unrecorded.update(nodes[:5])
    for ms in range(1150):  # it first listens for 150 ms
        received.receive(Heard(ms % len(nodes), Signal(0, b""), ms / 1000))
        backfill.fetch(slots, nodes, frozenset(), ms / 1000)
    answers = sum(len(request.slots) for (_, request), _ in link.send.call_args_list)
    assert 1000 < answers * received.backfill_bytes / 125 < 4000


def test_repairs_keep_their_rate_when_the_level_only_swings_back() -> None:
    budget, waits_s = RepairBudget(), []
    for step, level in enumerate([0] * 20 + [1] * 4 + [0] * 2):
        budget.follow(level, now_s := step / 4)
        budget.measure(2000 - 300 * level, 0, now_s)
        budget.spend(20_000, now_s)
        waits_s.append(budget.free_at_s - now_s)
        budget.spend(-20_000, now_s)
    assert waits_s[-1] < 1.1 * waits_s[19]
