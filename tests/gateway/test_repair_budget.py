"""Repairs take only the air that live traffic leaves."""

from micmesh.gateway.repair_budget import RepairBudget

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
