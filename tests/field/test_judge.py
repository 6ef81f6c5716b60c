"""The judge of a `Site` dates what it sees as the room does."""

import time

import pytest

from micmesh.events import End
from tests.field.judge import Record


def test_a_step_of_this_machines_date_moves_nothing_in_a_record(monkeypatch: pytest.MonkeyPatch) -> None:
    record, date = Record(), time.time()
    monkeypatch.setattr(time, "time", lambda: date + 86_400)
    record.note("events", End(room="aspen", stream="a", seq=0))
    ((noted_at, _),) = record.got["events"]
    assert noted_at == pytest.approx(date, abs=3600)
