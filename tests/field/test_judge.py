"""The judge of a `Site` dates what it sees as the room does."""

import time

import pytest

from micmesh.events import End, Frame
from tests.field.judge import Order, Record, broken


def test_a_step_of_this_machines_date_moves_nothing_in_a_record(monkeypatch: pytest.MonkeyPatch) -> None:
    record, date = Record(), time.time()
    monkeypatch.setattr(time, "time", lambda: date + 86_400)
    record.note("events", End(room="aspen", stream="a", seq=0))
    ((noted_at, _),) = record.got["events"]
    assert noted_at == pytest.approx(date, abs=3600)


@pytest.mark.parametrize(("read_by", "first_breach_at"), [(100.01, 100.15), (100.5, 100.55)])
def test_a_mute_is_judged_from_a_tenth_of_a_second_on_unless_the_proxy_stood_still(read_by, first_breach_at) -> None:
    def is_a_breach(captured_at: float) -> bool:
        record = Record(orders=[Order("mute", 100.0, 101.0, True, read_by)])
        record.note("archive", Frame("a", "1-x", 0, 8, (1,), (), 1, False, False, 1024, "d", captured_at, 102.0, b""))
        return bool(broken(record, "mute"))

    assert is_a_breach(first_breach_at) and not is_a_breach(first_breach_at - 0.1)
