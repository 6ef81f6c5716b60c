"""Open bugs of the bridge, on virtual time. Each has a page in journal/bugs."""

import numpy as np
import pytest

from tests.open_bugs import BugError, demand
from tests.phones.bench import asynchronous
from tests.phones.test_backlogs import room

__all__ = ["room"]

pytestmark = pytest.mark.slow

_UNDATED = pytest.mark.xfail(strict=True, raises=BugError, reason="KU6: a new bridge drops what it cannot date")


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=_UNDATED)])
@asynchronous
async def test_the_backlog_of_a_phone_that_shares_no_sound_with_the_others_is_saved(room, restarts: bool) -> None:
    apart = room.phones[0]
    apart.sound = np.append(apart.sound[: 5 * 16_000], apart.sound[5 * 16_000 :][::-1])
    await room.run_until(5)
    await room.run_until(19, away=room.phones)
    if restarts:
        room.start_a_bridge()
    await room.run_until(31)
    assert not any(np.isnan(phone.between(7, 17)).any() for phone in room.phones[1:])
    demand(not np.isnan(apart.between(7, 17)).any(), np.isnan(apart.between(7, 17)).mean())
